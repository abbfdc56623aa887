package client

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// An agent's conversation may outlive its mount, and be resumed in another. It still knows what it read, and counts on what it wrote.

// Shelve copies what the transaction relies on to another directory, in which [Client.Resume] finds it under the same ID.
func (x Proxy) Shelve(stateDir string) error {
	t := x.tx
	_ = t.describe(t.draft.Undescribed) // or a comparison takes those reads for conflicts
	var shelved *Txn
	var first txn.Edit
	err := t.locked(func() error {
		shelved, first = t.client.newTxn(t.ctx, t.id, t.draft.Snapshot, int(t.home.Load())), t.draft.Retry(nil)
		task := t.draft.Task
		task.Earlier, task.Aliases = nil, nil
		shelved.draft.Apply(txn.Edit{Task: &task, Renewed: t.draft.Renewed})
		return nil
	})
	if err == nil {
		err = shelved.keep(stateDir, first)
	}
	if err != nil {
		return failed("shelve", workspace.Root, err)
	}
	return shelved.Close()
}

// StopRenewing keeps this handle from advancing the snapshot by itself.
func (x Proxy) StopRenewing() {
	x.tx.mu.Lock()
	defer x.tx.mu.Unlock()
	x.tx.stopRenewing()
}

// TakeOver ends an earlier kept transaction, and adds its reads and its changes to this one, as [Txn.Retry] would to an
// empty one. So what has changed between their snapshots is in conflict.
// It calls note before the earlier journal goes, so that a crash cannot leave the caller knowing only an ID that has ended.
func (x Proxy) TakeOver(earlier *Txn, note func(workspace.TxnID) error) error {
	t := x.tx
	if _, err := earlier.successor(); err != nil { // which makes sure that it will not land
		return failed("resume", workspace.Root, err)
	}
	var at workspace.Timestamp
	shelved := earlier.journal.Dir() != t.journal.Dir() // and so it has only reads
	return failed("resume", workspace.Root, earlier.revalidate(func() (*api.CheckRequest, error) {
		if at = t.Snapshot(); at < earlier.draft.Snapshot {
			return nil, workspace.Errorf(workspace.Invalid, "transaction %s is in use elsewhere; try again once it is not", earlier.id)
		}
		return &api.CheckRequest{Until: uint64(at)}, nil
	}, func(_ workspace.Timestamp, found []workspace.Conflict) error {
		e := earlier.draft.Retry(found)
		if err := t.locked(func() error {
			if t.draft.Snapshot != at {
				return errOvertaken
			} else if err := t.checkApart(earlier, e); err != nil {
				return err
			}
			if task := t.draft.Task; !shelved {
				task.Earlier = slices.Concat(task.Earlier, earlier.draft.Task.Earlier, []workspace.TxnID{earlier.id})
				e.Task = &task
			}
			t.takeSpares(earlier)
			t.foreign = append(t.foreign, unknownAt(mapped(e.Stage, func(c *Change) workspace.Path { return c.Path }))...)
			return errors.Join(t.record(e), t.journal.Sync())
		}); err != nil {
			return err
		} else if shelved {
			if err := note(t.id); err != nil {
				return err
			}
			return earlier.end(0)
		} else if err := os.Symlink(t.id.String(), successorPath(t.journal.Dir(), earlier.id)); err != nil {
			return err
		}
		defer earlier.retire()
		return note(t.id)
	}))
}

// checkApart refuses an edit that would mix with what t has staged, unless both have made the same change. It needs both locks.
func (t *Txn) checkApart(earlier *Txn, e txn.Edit) error {
	for ours := range t.draft.Under(workspace.Root) {
		touches := func(p workspace.Path) bool { return p.Contains(ours.Path) || ours.Op != Mkdir && ours.Path.Contains(p) }
		differs := func(c *Change) bool {
			same := c.Op == Mkdir && (ours.Op == Mkdir || c.Path != ours.Path) || c.Op == Put && ours.Op == Put && c.Path == ours.Path && c.Content.Hash() == ours.Content.Hash()
			return touches(c.Path) && !same
		}
		if ours.Op == Move || slices.ContainsFunc(e.Stage, differs) || slices.ContainsFunc(e.Open, func(c workspace.Conflict) bool { return c.Path == ours.Path }) {
			return workspace.Errorf(workspace.Invalid, "this run has changed it, and transaction %s has a stake in it too; resume that in a run of its own", earlier.id).At(ours.Path)
		}
	}
	return nil
}

// takeSpares needs both locks. A copy that it misses is needed only if the cluster loses the chunk.
func (t *Txn) takeSpares(earlier *Txn) {
	spares, _ := os.ReadDir(earlier.spareDir())
	for _, spare := range spares {
		if os.MkdirAll(t.spareDir(), 0o700) == nil {
			_ = os.Link(filepath.Join(earlier.spareDir(), spare.Name()), filepath.Join(t.spareDir(), spare.Name()))
		}
	}
}

// Latest is the transaction in stateDir that now has the work of id, whatever retries there have been.
func Latest(stateDir string, id workspace.TxnID) workspace.TxnID { return lastSuccessor(stateDir, id) }
