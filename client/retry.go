package client

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/attach"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// Retry ends a transaction that has aborted or is doomed, and carries its reads, its changes
// and its age to a new one at the present. It returns that, and what conflicts there. To see
// what a conflict changed, compare [Client.At] just below its At with the new snapshot.
//
// A conflicted path shows the new snapshot, and the transaction's own change to it is set aside: see [Txn.Changes].
// It takes no change and goes on conflicting until the caller has shown the agent what changed, and said so with
// [Txn.Given]. If a change was set aside, the path must then be changed again. The other way out is [Txn.Drop].
// A kept transaction can be retried even once its snapshot has expired: see [workspace.Conflict.Compared].
// So can one whose cluster has given way to another, as after a restore. Content alone then tells what has changed.
// If Retry fails, the old transaction still has all its work.
//
// If the transaction is mounted, the mount goes on in the new one, and the old ID leads there.
func (t *Txn) Retry() (*Txn, []workspace.Conflict, error) {
	next, err := t.retry()
	if err != nil {
		return nil, nil, failed("retry", workspace.Root, err)
	}
	next.mu.Lock() // it may be renewing already
	defer next.mu.Unlock()
	return next, next.draft.Conflicts(), nil
}

func (t *Txn) retry() (*Txn, error) {
	if t.journal != nil && !t.Ended() {
		if err := t.mountPlace().Ask(t.ctx, t.client.timeout, attach.Retry, func(bool) error { return nil }); err != nil {
			return nil, err
		} else if t.Ended() { // or else there is no mount, or it died first
			return t.client.Resume(t.ctx, t.journal.Dir(), t.id)
		}
	}
	next, err := t.successor()
	if err != nil {
		return nil, err
	}
	return next, t.carryTo(next, func([]workspace.Conflict) {})
}

// carryTo hands the work over, and then tells handed, under the lock, what has newly come into conflict.
func (t *Txn) carryTo(next *Txn, handed func(found []workspace.Conflict)) error {
	err := t.revalidate(func() (*api.CheckRequest, error) {
		if !t.isElsewhere(next.cluster) {
			next.draft.Snapshot = max(next.draft.Snapshot, t.draft.Snapshot) // t may have advanced meanwhile
		}
		return &api.CheckRequest{Until: uint64(next.draft.Snapshot), Cluster: next.cluster}, nil
	}, func(_ workspace.Timestamp, found []workspace.Conflict) error {
		err := t.handOver(next, t.draft.Retry(found))
		if err == nil {
			handed(found)
		}
		return err
	})
	if err == nil {
		next.keepRenewing()
	}
	return err
}

// Restart ends a transaction that has aborted or is doomed, and begins an empty one
// for doing the same task again from the start. Only the task's age carries over.
func (t *Txn) Restart() (*Txn, error) {
	next, err := t.successor()
	if err != nil {
		return nil, failed("restart", workspace.Root, err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.draft.Ended || t.journal != nil {
		if err := t.synced(func() error { return t.handOver(next, txn.Edit{}) }); err != nil {
			return nil, failed("restart", workspace.Root, err)
		}
	}
	next.keepRenewing()
	return next, nil
}

// successor begins the task's next transaction, once it is sure that this one will not land.
func (t *Txn) successor() (*Txn, error) {
	t.catchUp()
	t.mu.Lock()
	t.aborted = t.aborted || t.draft.Aborted
	task, landed, inDoubt := t.draft.Task, t.draft.Landed != 0, t.draft.Sends > 0 && !t.aborted
	t.mu.Unlock()
	if inDoubt && !landed {
		outcome, err := t.Outcome()
		if err != nil {
			return nil, err
		}
		t.mu.Lock()
		landed, t.aborted = outcome.Committed, !outcome.Committed
		t.mu.Unlock()
		if !landed { // so that a Drop is allowed, if the retry fails
			_ = t.locked(func() error { return t.record(txn.Edit{Aborted: true}) })
		}
	}
	if landed {
		return nil, workspace.Errorf(workspace.Invalid, "transaction %s has committed, so there is nothing to do again", t.id)
	}
	if err := sleep(t.ctx, backOff(task.Attempt, time.Since(t.began))); err != nil {
		return nil, err
	}
	task.Aliases = nil
	return t.client.begin(t.ctx, task)
}

// backOff parts a crowd of quick tries at one file. Only one lands in each round,
// so if all came straight back, the rounds would grow longer and the crowd larger.
func backOff(attempt int, lasted time.Duration) time.Duration {
	const quick, longest = time.Second, 10 * time.Second
	if lasted > quick {
		return 0
	}
	return rand.N(min(max(lasted, time.Millisecond)*time.Duration(max(attempt*attempt, 1)), longest))
}

// handOver starts next with an edit, and only then ends t. It needs t's lock.
func (t *Txn) handOver(next *Txn, first txn.Edit) error {
	if t.draft.Sends > 0 && !t.aborted {
		return workspace.Errorf(workspace.Invalid, "transaction %s has been sent to commit meanwhile; ask for its outcome", t.id)
	}
	if t.journal == nil {
		next.apply(first)
		return t.end(0)
	}
	dir := t.journal.Dir()
	next.draft.Task.Earlier = append(slices.Clone(t.draft.Task.Earlier), t.id)
	if err := next.keep(dir, first); err != nil {
		return err
	}
	// The link moves the work, in one step. It also gives the new ID if whoever asked for the retry dies before it has told anyone.
	if err := os.Symlink(next.id.String(), successorPath(dir, t.id)); err != nil {
		return errors.Join(err, next.journal.Remove()) // or the work could land twice
	}
	t.retire()
	return nil
}

// retire ends a kept transaction that has a link to its successor. It needs the lock.
func (t *Txn) retire() {
	if end := (txn.Edit{End: true}); t.record(end) != nil {
		t.apply(end) // others learn it from the link
	} else {
		_ = t.journal.Remove() // one that is left behind says that it has ended
	}
}
