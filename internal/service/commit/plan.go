package commit

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/google/btree"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/notice"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A plan is a transaction worked out against its snapshot: every entry that it
// writes, and everything that must not have changed for the result to be right.
// The tree's own rules, that each entry has a directory for a parent, are among
// those, so no client can break them.
type plan struct {
	writes []*write
	// guards must be validated.
	guards []*dependency
	// locked need not be, because intents cover them. They are kept to name conflicts.
	locked []*dependency
}

// all is every dependency, for naming conflicts.
func (p *plan) all() []*dependency { return slices.Concat(p.guards, p.locked) }

// A write is the new state of one entry.
type write struct {
	key     keys.Key
	was     api.Kind         // in the snapshot
	version *statepb.Version // never nil
	// The content is in hand, or if the entry has been moved, still at its source.
	content *api.Content
	source  workspace.Path
	laidBy  uint64 // the last attempt known to have its intent
}

// edits reports whether w leaves the same thing at its path, with other content.
func (w *write) edits() bool { return w.was == w.version.Kind && !w.version.Moved }

func (w *write) onlySwaps() bool { return w.version.Partial && !w.version.Patches.Appends() }

func (w *write) span() keys.Span { return w.key.Only() }

// edits is the writes, as those who listen for them need to know them.
func (p *plan) edits() []notice.Edit {
	edits := make([]notice.Edit, 0, len(p.writes))
	for _, w := range p.writes {
		edits = append(edits, notice.Edit{Path: w.key.Path(), Renames: !w.edits() || w.was == api.Kind_DIR, Patches: w.version.Patches})
	}
	return edits
}

// A planner applies changes, parents first, to an overlay on the snapshot.
type planner struct {
	*Txn
	past   *past
	plan   plan
	staged *btree.BTreeG[*write]
	// fresh is the paths under which the overlay hides all that the snapshot has.
	fresh   map[workspace.Path]bool
	hiding  inherited               // from fresh
	parents map[workspace.Path]bool // those already guarded
	size    expansion               // of staged
}

func makePlan(ctx context.Context, t *Txn, r *router.Router) (*plan, error) {
	ctx, done := admission.Pace(ctx)
	defer done()
	p := planner{
		Txn: t, past: newPast(r, t.snapshot), plan: plan{guards: slices.Clone(t.reads)},
		staged: btree.NewG(16, func(a, b *write) bool { return a.key < b.key }),
		fresh:  map[workspace.Path]bool{}, parents: map[workspace.Path]bool{},
	}
	p.hiding = inherited{func(dir workspace.Path) bool { return p.fresh[dir] }, map[workspace.Path]bool{}}
	changes := slices.SortedFunc(maps.Values(t.changes), func(a, b *change) int { return cmp.Compare(a.path, b.path) })
	if err := p.past.prefetch(ctx, changes); err != nil {
		return nil, err
	}
	for _, c := range changes {
		if err := cmp.Or(p.apply(ctx, c), p.size.check(), ctx.Err()); err != nil {
			return nil, err
		}
	}
	p.plan.guards = distinct(ctx, p.plan.guards)
	if err := cmp.Or(ctx.Err(), p.finish()); err != nil {
		return nil, err
	}
	made := p.plan // a copy, so that the rest of the planner can be freed
	return &made, nil
}

func (p *planner) apply(ctx context.Context, c *change) error {
	if c.shared {
		return p.ensureDir(c.path)
	}
	if c.patches != nil {
		return p.patch(c)
	}
	old, hidden := p.kindAt(c.path), p.hidden(c.path)
	if err := p.admit(c, old); err != nil {
		return err
	}
	if wrote := guard(c.path, workspace.Wrote, p.snapshot, false); hidden || c.removes() && old == api.Kind_NONE {
		p.plan.guards = append(p.plan.guards, wrote) // it may get no intent
	} else {
		p.plan.locked = append(p.plan.locked, wrote)
	}
	if old == api.Kind_DIR {
		if err := p.clear(ctx, c, hidden); err != nil {
			return err
		}
	} else if old == api.Kind_NONE && !c.removes() {
		if err := p.ensureDir(c.path.Parent()); err != nil {
			return err
		}
	}
	w := p.stage(c.path)
	p.fresh[c.path] = true
	if c.from != workspace.Root {
		return p.move(ctx, c, w)
	}
	w.version, w.content, w.source = &statepb.Version{Kind: c.kind}, c.content, workspace.Root
	if c.kind == api.Kind_FILE || c.kind == api.Kind_SYMLINK {
		hash := c.content.Hash()
		w.version.Executable, w.version.Size, w.version.Hash = c.executable, c.content.Len(), hash[:]
	}
	return nil
}

// patch relies on the snapshot only as far as an append may make a new name. A swap may rest on
// a peek, so it says nothing of the tree's shape. If another change needs a shape that leaves
// no room for its file, then both cannot pass their guards, and the guards will say which.
func (p *planner) patch(c *change) error {
	if c.patches.Swaps() {
		swapped := guard(c.path, workspace.Swapped, p.snapshot, false)
		swapped.byContent = &byContent{patches: c.patches, blameSince: min(p.snapshot, cmp.Or(p.birth, p.snapshot))}
		p.plan.guards = append(p.plan.guards, swapped)
	}
	if !c.patches.Appends() && p.underNewName(c.path) {
		return nil
	} else if p.hidden(c.path) {
		return workspace.Errorf(workspace.Invalid, "it cannot be patched under a directory that the commit makes, moves or replaces; put its content instead").At(c.path)
	}
	w := p.stage(c.path)
	w.version, p.fresh[c.path] = &statepb.Version{Kind: api.Kind_FILE, Patches: c.patches, Partial: true}, c.patches.Appends()
	switch {
	case w.onlySwaps():
		w.was = api.Kind_FILE // or else it does not land
		return nil
	case w.was == api.Kind_DIR:
		return workspace.Errorf(workspace.IsDir, "it is a directory, so nothing can be appended to it").At(c.path)
	case w.was == api.Kind_SYMLINK:
		return workspace.Errorf(workspace.Invalid, "it is a symbolic link; append to its target").At(c.path)
	}
	if p.plan.locked = append(p.plan.locked, guard(c.path, workspace.Appended, p.snapshot, false)); w.was == api.Kind_NONE {
		return p.ensureDir(c.path.Parent())
	}
	return nil
}

// admit refuses a change that would destroy what it did not ask to replace.
func (p *planner) admit(c *change, old api.Kind) error {
	switch {
	case c.replace || old == api.Kind_NONE || c.removes():
		return nil
	case c.kind == api.Kind_DIR:
		return workspace.Errorf(workspace.Exist, "it already exists").At(c.path)
	case old == api.Kind_DIR:
		return workspace.Errorf(workspace.IsDir, "it is a directory; remove it first").At(c.path)
	}
	return nil
}

// ensureDir makes dir, and those above it, where they are missing.
func (p *planner) ensureDir(dir workspace.Path) error {
	for ; dir != workspace.Root && !p.parents[dir]; dir = dir.Parent() {
		p.parents[dir] = true
		madeIn, own := guard(dir, workspace.MadeIn, p.snapshot, false), p.fresh[dir] || p.hidden(dir)
		switch kind := p.kindAt(dir); {
		case kind == api.Kind_DIR && own:
			return nil
		case kind == api.Kind_DIR:
			p.plan.guards = append(p.plan.guards, madeIn)
			return nil
		case kind != api.Kind_NONE:
			return workspace.Errorf(workspace.NotDir, "it is not a directory, so nothing can be made in it").At(dir)
		}
		w := p.stage(dir)
		w.version, w.content, w.source = &statepb.Version{Kind: api.Kind_DIR, Shared: !own}, nil, workspace.Root
		if !own {
			p.plan.locked = append(p.plan.locked, madeIn)
		}
	}
	return nil
}

// clear removes all that is under the directory at c's path.
func (p *planner) clear(ctx context.Context, c *change, hidden bool) error {
	if !hidden {
		p.plan.guards = append(p.plan.guards, guard(c.path, workspace.TookTree, p.snapshot, true))
		entries, err := p.past.subtree(ctx, c.path, p.sources[c.path])
		if err != nil {
			return err
		}
		for _, e := range entries {
			if p.size.add(e.path); p.size.check() != nil {
				return p.size.check()
			}
			p.staged.ReplaceOrInsert(&write{key: keys.Entry(e.path), was: e.Kind, version: &statepb.Version{Kind: e.Kind}})
		}
	}
	var err error
	span := keys.Subtree(c.path)
	p.staged.AscendRange(&write{key: span.Start}, &write{key: span.End}, func(w *write) bool {
		listed := w.version.Kind != api.Kind_NONE && (w.version.Kind != api.Kind_FILE || !w.key.Path().IsHistory())
		if !c.replace && listed && !p.leaves(w.key.Path(), c.path) {
			err = workspace.Errorf(workspace.NotEmpty, "the directory is not empty; remove it with all that is in it").At(c.path)
		}
		w.version, w.source = &statepb.Version{}, workspace.Root
		return err == nil
	})
	return err
}

// leaves reports whether the transaction removes path from under dir, or moves it away.
func (p *planner) leaves(path, dir workspace.Path) bool {
	for at := path; at != dir; at = at.Parent() {
		if c := p.changes[at]; c != nil && c.removes() && (at == path || c.replace) || c == nil && p.sources[at] {
			return true
		}
	}
	return false
}

// move gives w, and what is under it, the entries of c's source.
func (p *planner) move(ctx context.Context, c *change, w *write) error {
	top := p.past.entries[c.from]
	if top == nil {
		return workspace.Errorf(workspace.NotExist, "there is nothing there to move").At(c.from)
	}
	if p.changes[c.from] == nil || p.supplanted(c.from) { // no change of its own guards it
		p.plan.guards = append(p.plan.guards, guard(c.from, workspace.Wrote, p.snapshot, false))
		if top.Kind == api.Kind_DIR {
			p.plan.guards = append(p.plan.guards, guard(c.from, workspace.TookTree, p.snapshot, true))
		}
	}
	w.copy(top, c.from)
	if top.Kind != api.Kind_DIR {
		return nil
	}
	entries, err := p.past.subtree(ctx, c.from, true)
	if err != nil {
		return err
	}
	for _, e := range entries {
		to := e.path.Rebase(c.from, c.path)
		if err := cmp.Or(to.CheckLength(), p.size.check()); err != nil {
			return err
		}
		p.stage(to).copy(e.Entry, e.path)
	}
	return nil
}

func (w *write) copy(e *api.Entry, from workspace.Path) {
	w.version = &statepb.Version{Kind: e.Kind, Executable: e.Executable, Size: e.Size, Hash: e.Hash}
	w.content, w.source = nil, from
}

// stage finds or adds the overlay's write to path.
func (p *planner) stage(path workspace.Path) *write {
	w := &write{key: keys.Entry(path), version: &statepb.Version{}}
	if earlier, ok := p.staged.Get(w); ok {
		return earlier
	}
	if !p.hidden(path) {
		w.was = p.past.entries[path].GetKind()
	}
	p.staged.ReplaceOrInsert(w)
	p.size.add(path)
	return w
}

// kindAt is what is at path after the changes so far. A missing parent that has been staged still counts as missing.
func (p *planner) kindAt(path workspace.Path) api.Kind {
	if w, ok := p.staged.Get(&write{key: keys.Entry(path)}); ok && !w.version.Shared && !w.onlySwaps() {
		return w.version.Kind
	}
	if p.hidden(path) {
		return api.Kind_NONE
	}
	return p.past.entries[path].GetKind()
}

// hidden reports whether a change to a directory above path hides what the snapshot has there.
func (p *planner) hidden(path workspace.Path) bool { return p.hiding.at(path.Parent()) }

// An inherited property holds at a path if it is that path's own, or that of any directory above it.
// Answers are kept, or a chain of deep directories would cost the cube of its length. They stay
// true because changes are applied parents first.
type inherited struct {
	own   func(workspace.Path) bool
	known map[workspace.Path]bool
}

func (in *inherited) at(path workspace.Path) bool {
	holds, known := in.known[path]
	if known || path == workspace.Root {
		return holds
	}
	holds = in.own(path) || in.at(path.Parent())
	in.known[path] = holds
	return holds
}

// underNewName reports whether path is hidden by a change to something that was no
// directory. Whoever has put a file at path since then has made one there, and so conflicts.
func (p *planner) underNewName(path workspace.Path) bool {
	for dir := range path.Ancestors() {
		if w, ok := p.staged.Get(&write{key: keys.Entry(dir)}); ok && p.fresh[dir] && !p.hidden(dir) {
			return w.was != api.Kind_DIR
		}
	}
	return false
}

// finish keeps the writes that change anything, and counts a moved entry once.
func (p *planner) finish() error {
	changed, movedAway := 0, inherited{p.takenByRename, map[workspace.Path]bool{}}
	p.staged.Ascend(func(w *write) bool {
		gone := w.version.Kind == api.Kind_NONE
		if gone && w.was == api.Kind_NONE {
			return true
		}
		w.version.Moved = (gone || w.was == api.Kind_FILE && !w.version.Partial) && movedAway.at(w.key.Path())
		if p.plan.writes = append(p.plan.writes, w); !gone || !w.version.Moved {
			changed++
		}
		return true
	})
	if changed > workspace.MaxChanges {
		return errTooManyChanges
	}
	return nil
}

// takenByRename reports whether a rename took away what was at path itself.
func (p *planner) takenByRename(path workspace.Path) bool {
	c := p.changes[path]
	return p.sources[path] || c != nil && c.vacated && !c.removes()
}
