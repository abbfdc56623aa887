package client

import (
	"errors"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// These are for a program that stands between a transaction and tools which know nothing of it, as a mount does.

// Glimpse is [Txn.Lstat] for a caller that cannot yet tell whether anyone will act on the answer.
// It counts as a read, unless [Txn.Unglimpse] takes it back. A second one is for good,
// because whoever took the first, perhaps in a process that has since ended, has not taken that back.
func (t *Txn) Glimpse(name string) (*api.Entry, error) {
	p, err := parseName("lstat", name)
	if err != nil {
		return nil, err
	}
	at, err := t.find(p)
	t.mu.Lock()
	glimpse := observation{path: p, glimpse: !t.draft.reads[observation{path: p, glimpse: true}]}
	t.mu.Unlock()
	var it item
	switch {
	case err != nil:
	case at.staged != nil && at.staged.Op == Patch:
		it, err = t.readPatchedAs(glimpse, at.staged, false)
	case at.staged == nil && at.shows && at.source == p:
		it, err = t.readAs(glimpse, false)
	default:
		it, err = t.readAt(at, false)
	}
	return it.entry, failed("lstat", p, err)
}

// Unglimpse says that nobody has acted on any Glimpse of name. Its other reads stand.
func (t *Txn) Unglimpse(name string) error {
	p, err := parseName("lstat", name)
	if err != nil {
		return err
	}
	return failed("lstat", p, t.locked(func() error {
		if at := t.draft.find(p); !at.shows || at.source != p || t.draft.sends > 0 {
			return nil
		}
		t.stuck = false // it may have been what was in the way
		return t.record(edit{unglimpse: []workspace.Path{p}})
	}))
}

// Unread returns the entry of a file that has to be read again after a [Txn.Retry], and otherwise nil.
// It is no read: it is for answering a lookup, before it is known whether anyone will see the file.
func (t *Txn) Unread(p workspace.Path) (*api.Entry, error) {
	t.mu.Lock()
	settled := len(t.draft.open) == 0 // and then it stays so, whatever other processes do
	t.mu.Unlock()
	if settled {
		return nil, nil
	}
	var at place
	if err := t.locked(func() error {
		if at = t.draft.find(p); len(t.draft.undoAt(p).drop) > 0 {
			at = place{shows: true, source: p}
		} else if !t.draft.awaitsRead(at) {
			at = place{}
		}
		return nil
	}); err != nil || !at.shows {
		return nil, failed("lstat", p, err)
	}
	resp, err := t.fetch(&api.ReadRequest{Snapshot: uint64(t.Snapshot()), Path: api.Escape(at.source), StatOnly: true})
	if err != nil || kindOf(resp.Entry) != workspace.File {
		return nil, failed("lstat", p, err)
	}
	return resp.Entry, nil
}

// Foreign returns what other processes have staged in a kept transaction since it was last called.
// A change that they took back has no Op.
func (t *Txn) Foreign() []Change {
	t.catchUp()
	t.mu.Lock()
	defer t.mu.Unlock()
	changes := t.foreign
	t.foreign = []Change{}
	return changes
}

// applyForeign is where every edit by another process comes in, whichever call has found it.
func (t *Txn) applyForeign(e edit) {
	t.ear.suspect() // what it read may have been outdated already
	if t.apply(e); t.foreign != nil {
		t.foreign = append(t.foreign, mapped(e.drop, func(p workspace.Path) Change { return Change{Path: p} })...)
		t.foreign = append(t.foreign, mapped(e.set, func(c *Change) Change { return *c })...)
	}
}

// SyncLazily makes this handle on a kept transaction many times quicker. What it does still
// outlives the process, but outlives the machine only up to the last [Txn.Sync] or Commit.
func (t *Txn) SyncLazily() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.journal != nil {
		t.journal.lazy = true
	}
}

// Sync puts a kept transaction safely on disk.
func (t *Txn) Sync() error {
	return failed("sync", workspace.Root, t.locked(func() error {
		if t.journal == nil {
			return nil
		}
		return t.journal.file.Sync()
	}))
}

// Prune turns into mere reads the changes that leave things as the snapshot has them: a file
// written back as it was, or made and removed again. It reports whether any change is left.
func (t *Txn) Prune() (changed bool, err error) {
	var staged *overlay
	var disputed bool // then its reads would pass for the caller's
	if err := t.locked(func() error { staged, disputed = t.draft.clone(), t.draft.disputed(); return t.checkUnsent() }); err != nil {
		return true, failed("prune", workspace.Root, err)
	}
	// A rename may have taken from a path what a change has since put back. One that
	// is staged from here on replaces the changes under its source, which prune sees.
	sources := map[workspace.Path]bool{}
	for c := range staged.under(workspace.Root) {
		if c.Op == Move {
			sources[c.From] = true
		}
	}
	for c := range staged.under(workspace.Root) {
		covered := slices.ContainsFunc(slices.Collect(c.Path.Ancestors()), func(dir workspace.Path) bool {
			above := staged.get(dir)
			return above != nil && !above.shared || sources[dir]
		})
		if !disputed && !covered && !sources[c.Path] && (c.Op == Put && c.Was == workspace.File || c.Op == Remove && c.Was == workspace.None) {
			if err := t.prune(c); err != nil {
				return true, failed("prune", c.Path, err)
			}
		}
	}
	return slices.ContainsFunc(t.Changes(), func(c Change) bool { return !c.addsNothing() }), nil
}

// addsNothing reports an empty append to a file that is there. It is not pruned, because a read would conflict with more.
func (c *Change) addsNothing() bool {
	return c.Op == Patch && c.Was == workspace.File && !c.Undone &&
		!slices.ContainsFunc(c.Patches.List, func(p *api.Patch) bool { return p.IsSwap() || len(p.New) > 0 })
}

func (t *Txn) prune(c *Change) error {
	it, err := t.readSnapshot(c.Path, false)
	if err != nil && !errors.Is(err, workspace.NotExist) {
		return err
	}
	if !it.same(c.item(false)) {
		return nil
	}
	return t.locked(func() error {
		if t.draft.get(c.Path) != c {
			return nil
		}
		return t.record(edit{drop: []workspace.Path{c.Path}})
	})
}
