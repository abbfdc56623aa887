package client

import (
	"errors"
	"maps"
	"os"
	"slices"

	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A mount outlives its transaction: the next one takes over in place, after a conflict or a commit. The
// programs in the mount have inherited the first ID, so every ID that it has had leads to the present one.
//
// Each call here is for the attached handle, whose owner must hold off all other use of it meanwhile.
// [Proxy.Foreign] of the handle that is returned names the paths that no longer show what they did.

// Retry is [Txn.Retry] in place. It counts as another attempt, towards reserving, only if the agent has finished, or a
// commit has aborted: a conflict that is repaired along the way costs too little to make others wait.
func (x Proxy) Retry(finished bool) (*Txn, error) {
	t := x.tx
	next, err := t.successor()
	if err != nil {
		return nil, failed("retry", workspace.Root, err)
	}
	t.mu.Lock()
	if t.draft.Sends == 0 && !finished {
		next.draft.Task.Attempt--
	}
	t.mu.Unlock()
	t.passMount(next)
	err = t.carryTo(next, func(found []workspace.Conflict) {
		stale := append(mapped(found, stalePath), t.draft.Differences(&next.draft.Overlay)...)
		next.foreign = slices.Concat(t.foreign, unknownAt(stale), next.foreign)
		next.shownFrom = map[workspace.Path]int{}
		maps.Copy(next.shownFrom, t.shownFrom)
		for _, c := range found {
			next.shownFrom[c.Path] = len(next.draft.Task.Aliases)
		}
	})
	if err != nil {
		return nil, failed("retry", workspace.Root, err)
	}
	t.passEar(next)
	return next, nil
}

// Showed reports whether a transaction of this mount, this one or an earlier, showed a path that is in conflict as it is now.
func (x Proxy) Showed(id workspace.TxnID, p workspace.Path) bool {
	t := x.tx
	t.mu.Lock()
	defer t.mu.Unlock()
	first, known := t.shownFrom[p]
	return id == t.id || known && slices.Index(t.draft.Task.Aliases, id) >= first
}

// stalePath is the path that no longer shows what it did. If all that is known is that some
// name in a directory differs, it is one that no entry has, so that the directory itself stays in place.
func stalePath(c workspace.Conflict) workspace.Path {
	if c.OfResult() && (c.Effect == workspace.Changed || c.Effect == workspace.Unverified) {
		return c.Path.Join(".")
	}
	return c.Path
}

// Sequel begins a transaction at the commit that this one has made. It relies on all that this one read or wrote.
func (x Proxy) Sequel() (*Txn, error) {
	t := x.tx
	t.mu.Lock()
	old, landed, first := t.draft.Task, t.draft.Landed, t.draft.Sequel()
	foreign := t.foreign // which the mount has yet to take in
	for c := range t.draft.Under(workspace.Root) {
		if c.Op == Patch {
			foreign = append(foreign, Change{Path: c.Path})
		}
	}
	t.mu.Unlock()
	if landed == 0 {
		return nil, workspace.Errorf(workspace.Invalid, "transaction %s has not committed", t.id)
	}
	next, err := t.client.begin(t.ctx, txn.Task{Follow: old.Follow, Expiring: old.Expiring, Plain: old.Plain, Repairs: old.Repairs, ReserveFrom: old.ReserveFrom})
	if err != nil {
		return nil, err
	}
	t.passMount(next)
	next.cluster, next.draft.Task.Cluster = t.cluster, t.cluster // its snapshot means nothing on another
	next.draft.Snapshot, next.draft.Task.Earlier, next.foreign = landed, next.draft.Task.Aliases, append(next.foreign, foreign...)
	if err := next.keep(t.journal.Dir(), first); err != nil {
		return nil, failed("begin", workspace.Root, err)
	}
	for _, id := range next.draft.Task.Aliases {
		if err := os.Symlink(next.id.String(), successorPath(t.journal.Dir(), id)); err != nil {
			return nil, errors.Join(err, next.Discard())
		}
	}
	next.keepRenewing()
	t.passEar(next)
	return next, nil
}

// passMount is for a successor that nobody else has yet.
func (t *Txn) passMount(next *Txn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	next.draft.Task.Aliases, next.foreign = append(slices.Clone(t.draft.Task.Aliases), t.id), []Change{}
	next.attached.Store(true)
}

func (t *Txn) passEar(next *Txn) {
	t.mu.Lock()
	listened := t.ear != nil
	t.mu.Unlock()
	if listened {
		next.Doomed()
	}
}

// Aborted reports whether a commit of the transaction is known to have aborted, so that only a retry can carry its work on.
func (x Proxy) Aborted() bool {
	x.tx.mu.Lock()
	defer x.tx.mu.Unlock()
	return x.tx.aborted
}

// Answers reports whether an ID is this transaction's, or leads to it.
func (x Proxy) Answers(id workspace.TxnID) bool {
	x.tx.mu.Lock()
	defer x.tx.mu.Unlock()
	return id == x.tx.id || slices.Contains(x.tx.draft.Task.Aliases, id)
}

// mountID is the first ID of the transaction's mount, if it has one. It names the attachment.
func (t *Txn) mountID() workspace.TxnID {
	t.mu.Lock()
	defer t.mu.Unlock()
	if aliases := t.draft.Task.Aliases; len(aliases) > 0 {
		return aliases[0]
	}
	return t.id
}

func unknownAt(paths []workspace.Path) []Change {
	return append([]Change{}, mapped(paths, func(p workspace.Path) Change { return Change{Path: p} })...)
}

// A Mark is what a transaction had staged at some moment.
type Mark struct {
	tx     workspace.TxnID
	staged *txn.Overlay
}

// Mark is for [Proxy.TakeBack]. It is in the journal, so if the mount dies first, the next handle takes back in its place.
func (x Proxy) Mark() (m *Mark, _ error) {
	t := x.tx
	err := t.locked(func() error {
		if err := t.record(txn.Edit{Save: true}); err != nil {
			return err
		}
		m = &Mark{t.id, t.draft.Savepoint.Staged}
		return nil
	})
	return m, failed("mark", workspace.Root, err)
}

// Unmark keeps what has been staged since a mark.
func (x Proxy) Unmark() error {
	t := x.tx
	return failed("unmark", workspace.Root, t.locked(func() error {
		if t.draft.Savepoint == nil {
			return nil
		}
		return t.record(txn.Edit{Release: true})
	}))
}

// TakeBack undoes what has been staged since a mark of the same transaction, unless a commit may have landed it.
func (x Proxy) TakeBack(m *Mark) error {
	t := x.tx
	return failed("take back", workspace.Root, t.locked(func() error {
		if m.tx != t.id || t.draft.Sends > 0 && !t.aborted {
			return workspace.Errorf(workspace.Invalid, "transaction %s has been sent to commit; ask for its outcome", m.tx)
		}
		t.foreign = append(t.foreign, unknownAt(t.draft.Differences(m.staged))...)
		return t.record(t.draft.RollBack(m.staged))
	}))
}
