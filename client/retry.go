package client

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// Retry ends a transaction that has aborted or is doomed, and carries its reads, its changes
// and its age to a new one at the present. It returns that, and what conflicts there. To see
// what a conflict changed, compare [Client.At] just below its At with the new snapshot.
//
// A conflicted path goes on conflicting until it has been read again and, if the transaction had
// changed it, written again; or until [Txn.Drop]. That read shows the new snapshot, not the change.
// If Retry fails, the old transaction still has all its work.
func (t *Txn) Retry() (*Txn, []workspace.Conflict, error) {
	next, err := t.successor()
	if err == nil {
		err = t.revalidate(func() (*api.CheckRequest, error) {
			if now := next.draft.snapshot; now >= t.draft.snapshot {
				return &api.CheckRequest{Until: uint64(now)}, nil
			}
			return nil, workspace.Errorf(workspace.Unavailable, "the transaction has advanced meanwhile; retry again")
		}, func(now workspace.Timestamp, found []workspace.Conflict) error {
			return t.handOver(next, t.draft.carried(now, found))
		})
	}
	if err != nil {
		return nil, nil, failed("retry", workspace.Root, err)
	}
	return next, next.draft.conflicts(), nil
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
	if !t.draft.ended || t.journal != nil {
		if err := t.synced(func() error { return t.handOver(next, edit{}) }); err != nil {
			return nil, failed("restart", workspace.Root, err)
		}
	}
	return next, nil
}

// successor begins the task's next transaction, once it is sure that this one will not land.
func (t *Txn) successor() (*Txn, error) {
	_ = t.locked(func() error { return nil }) // to hear from other processes
	t.mu.Lock()
	task, landed, inDoubt := t.draft.task, t.draft.landed != 0, t.draft.sends > 0 && !t.aborted
	t.mu.Unlock()
	if inDoubt && !landed {
		outcome, err := t.client.Outcome(t.ctx, t.id)
		if err != nil {
			return nil, err
		}
		t.mu.Lock()
		landed, t.aborted = outcome.Committed, !outcome.Committed
		t.mu.Unlock()
	}
	if landed {
		return nil, workspace.Errorf(workspace.Invalid, "transaction %s has committed, so there is nothing to do again", t.id)
	}
	if err := sleep(t.ctx, backOff(task.Attempt, time.Since(t.began))); err != nil {
		return nil, err
	}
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
func (t *Txn) handOver(next *Txn, first edit) error {
	if t.draft.sends > 0 && !t.aborted {
		return workspace.Errorf(workspace.Invalid, "transaction %s has been sent to commit meanwhile; ask for its outcome", t.id)
	}
	if t.journal == nil {
		next.apply(first)
	} else if err := next.keep(filepath.Dir(t.journal.flock.Path()), first); err != nil {
		return err
	}
	err := t.end(0)
	if err != nil && !t.draft.ended {
		_ = next.Discard() // or the work could land twice
		return err
	}
	return nil
}

// Drop gives up a path that has been in conflict since a [Txn.Retry]: the change to it, if any,
// and the reliance on what was read there before. Whatever was worked out from that is the caller's risk.
// At any time, it takes back the appends and swaps to a file.
func (t *Txn) Drop(name string) error {
	p, err := parseName("drop", name)
	if err != nil {
		return err
	}
	return failed("drop", p, t.locked(func() error {
		if err := t.checkUnsent(); err != nil {
			return err
		}
		e := t.draft.dropping(p)
		if len(e.lift)+len(e.waive)+len(e.drop) == 0 {
			return workspace.Errorf(workspace.Invalid, "it is not in conflict; only a path that retry has named, or one with appends or swaps, can be dropped")
		}
		return t.record(e)
	}))
}

// MustReadAgain reports whether a [Txn.Retry] has named the path, perhaps by the name that it had before a rename, and it has not been read since.
// Any look at it would pass for that, so a program that looks on another's behalf asks first.
func (t *Txn) MustReadAgain(p workspace.Path) bool {
	t.catchUp()
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.draft.open[p], func(c workspace.Conflict) bool { return c.Why != workspace.Searched }) ||
		len(t.draft.undoAt(p).drop) > 0 || t.draft.awaitsRead(t.draft.find(p))
}

// findUnseen is find, for a read that shows the caller nothing, and so must not pass for reading p again.
func (t *Txn) findUnseen(p workspace.Path) (at place, err error) {
	err = t.locked(func() error {
		if at = t.draft.find(p); t.draft.awaitsRead(at) {
			return workspace.Errorf(workspace.Invalid, "it has changed since it was read; read it again, or drop it, first")
		}
		return nil
	})
	return at, err
}

// checkSeen is for an operation that reads much and shows none of it. It needs the lock.
func (t *Txn) checkSeen() error {
	if len(t.draft.open) > 0 {
		return workspace.Errorf(workspace.Invalid, "the retry has left conflicts; read those paths again, or drop them, first")
	}
	return nil
}

func (t *Txn) inDispute(p workspace.Path) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.draft.open[p]) > 0
}

// revisit readies p for being read again. It needs the lock.
func (t *Txn) revisit(p workspace.Path) error {
	if e := t.draft.undoAt(p); len(e.drop) > 0 && t.draft.sends == 0 {
		return t.record(e)
	}
	return nil
}
