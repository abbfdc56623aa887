package client

import (
	"cmp"
	"errors"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A Proxy is a transaction as a program needs it that stands between it and tools which know nothing of it,
// as a mount does. Other callers have no use for one.
type Proxy struct{ tx *Txn }

// Proxy returns t's.
func (t *Txn) Proxy() Proxy { return Proxy{t} }

// Task is the ID of the task's first attempt, which every retry and restart of it shares.
func (x Proxy) Task() workspace.TxnID {
	x.tx.mu.Lock()
	defer x.tx.mu.Unlock()
	return x.tx.draft.Task.First
}

// Cluster is [Client.Cluster], but needs no request if the transaction knows where it began.
func (x Proxy) Cluster() (string, error) {
	if x.tx.cluster != "" {
		return x.tx.cluster, nil
	}
	return x.tx.client.Cluster(x.tx.ctx)
}

// Recoveries is that of [api.Issued], or zero if this process did not begin the transaction.
func (x Proxy) Recoveries() uint64 { return x.tx.recoveries }

// Confirmations is likewise that of [api.Issued].
func (x Proxy) Confirmations() uint64 { return x.tx.confirmations }

// Lookup is [Txn.Lstat] for a caller that cannot yet tell what will be made of the answer. It counts as
// reading the content too, unless [Proxy.Withdraw] takes it back. A second one is for good, because
// whoever made the first, perhaps in a process that has since ended, has not taken that back.
func (x Proxy) Lookup(name string) (*api.Entry, error) {
	t := x.tx
	p, err := parseName("lstat", name)
	if err != nil {
		return nil, err
	}
	var at txn.Place
	var read txn.Read
	err = t.locked(func() error {
		at = t.draft.Find(p)
		if read = txn.ReadOf(at.Source, txn.Tentative); at.Source != p || t.draft.Has(read) {
			read.Extent = txn.Whole
		}
		return nil
	})
	var it item
	switch {
	case err != nil:
	case at.Staged != nil && at.Staged.Op == Patch:
		read.Path = p
		it, err = t.readPatchedAs(read, at.Staged, false)
	case at.Staged == nil && at.Shows:
		it, err = t.readAs(read, false)
	default:
		it, err = t.readAt(at, false)
	}
	return it.entry, failed("lstat", p, err)
}

// Withdraw says that nobody has acted on the Lookup of name. Its other reads stand.
func (x Proxy) Withdraw(name string) error {
	t := x.tx
	p, err := parseName("lstat", name)
	if err != nil {
		return err
	}
	return failed("lstat", p, t.locked(func() error {
		if at := t.draft.Find(p); !at.Shows || at.Source != p || t.draft.Sends > 0 {
			return nil
		}
		t.stuck = false // it may have been what was in the way
		return t.record(txn.Edit{Withdraw: []workspace.Path{p}})
	}))
}

// Untouched reports whether the transaction shows at p what its snapshot has there.
func (x Proxy) Untouched(p workspace.Path) bool {
	x.tx.mu.Lock()
	defer x.tx.mu.Unlock()
	at := x.tx.draft.Find(p)
	return at.Shows && at.Staged == nil && at.Source == p
}

// MayWrite fails if a change to name would be refused: by the token, for a conflict that is still open, or for a commit that has been sent.
func (x Proxy) MayWrite(name string) error {
	t := x.tx
	p, err := parseName("write", name)
	if err != nil {
		return err
	}
	return failed("write", p, cmp.Or(t.client.mayStage(&Change{Path: p}), t.locked(func() error { return cmp.Or(t.checkUnsent(), t.draft.MayChange(p)) })))
}

// Taint records that a tool asked about name and got an error, which it may have taken for an answer.
// From then on no commit is sent, by any process or after any retry, until [Txn.Drop] accepts the risk.
func (x Proxy) Taint(name string, cause error) error {
	t := x.tx
	p, err := workspace.ParsePath(name)
	if err != nil {
		p = workspace.Root
	}
	why := cause.Error()
	if errors.Is(cause, workspace.Expired) {
		why = txn.Lapse
	}
	return failed("taint", p, t.locked(func() error {
		e, isNew := t.draft.Taint(p, why)
		if !isNew {
			return nil
		}
		err := t.record(e)
		if err != nil {
			t.apply(e) // at least this process must not commit
		}
		return err
	}))
}

// Lapses returns the paths that are tainted only because the snapshot had expired when a tool asked about them.
func (x Proxy) Lapses() []workspace.Path {
	x.tx.mu.Lock()
	defer x.tx.mu.Unlock()
	return x.tx.draft.Lapses()
}

// Excuse lifts those of the taints of [Proxy.Lapses] that the agent has been told of.
func (x Proxy) Excuse(told []workspace.Path) error {
	t := x.tx
	return failed("drop", workspace.Root, t.locked(func() error {
		if lifted := slices.DeleteFunc(t.draft.Lapses(), func(p workspace.Path) bool { return !slices.Contains(told, p) }); len(lifted) > 0 {
			return t.record(txn.Edit{Untaint: lifted})
		}
		return nil
	}))
}

// Foreign returns what other processes have staged in a kept transaction since it was last called.
// A change that they took back has no Op.
func (x Proxy) Foreign() []Change {
	t := x.tx
	t.catchUp()
	t.mu.Lock()
	defer t.mu.Unlock()
	changes := t.foreign
	t.foreign = []Change{}
	return changes
}

// applyForeign is where every edit by another process comes in, whichever call has found it.
func (t *Txn) applyForeign(e txn.Edit) {
	t.ear.suspect() // what it read may have been outdated already
	if t.apply(e); t.foreign != nil {
		for _, taint := range e.Taints {
			t.foreignTaint = workspace.Errorf(workspace.Unavailable, "%s", taint.Cause)
		}
		t.foreign = append(t.foreign, unknownAt(e.Unstage)...)
		t.foreign = append(t.foreign, mapped(e.Stage, func(c *Change) Change { return *c })...)
	}
}

// Sync puts a kept transaction safely on disk.
func (x Proxy) Sync() error {
	return failed("sync", workspace.Root, x.tx.locked(func() error {
		if x.tx.journal == nil {
			return nil
		}
		return x.tx.journal.Sync()
	}))
}

// Prune turns into mere reads the changes that leave things as the snapshot has them, so that they doom nobody.
// It reports whether a commit is needed. A file that was written back as it was needs one, which checks
// that the tree still holds those bytes. One that was made and removed again does not.
func (x Proxy) Prune() (needsCommit bool, err error) {
	t := x.tx
	var candidates []*Change
	if err := t.locked(func() error {
		candidates, needsCommit = t.draft.Prunable(), t.draft.InConflict() || t.draft.CheckUntainted() != nil
		return t.checkUnsent()
	}); err != nil {
		return true, failed("prune", workspace.Root, err)
	}
	for _, c := range candidates {
		if err := t.prune(c); err != nil {
			return true, failed("prune", c.Path, err)
		}
		needsCommit = needsCommit || c.Op == Put
	}
	return needsCommit || len(t.Changes()) > 0, nil
}

func (t *Txn) prune(c *Change) error {
	it, err := t.readAs(txn.ReadOf(c.Path, txn.Whole), false)
	if err != nil && !errors.Is(err, workspace.NotExist) {
		return err
	}
	if !it.same(itemOf(c, false)) {
		return nil
	}
	return t.locked(func() error {
		if t.draft.Get(c.Path) != c {
			return nil
		}
		return t.record(txn.Edit{Unstage: []workspace.Path{c.Path}})
	})
}
