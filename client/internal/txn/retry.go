package txn

import (
	"maps"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// Retry is the first edit of the draft that takes over from d at a later snapshot, up to which d has met
// these conflicts. It carries everything over, but sets aside the changes that are in conflict.
func (d *Draft) Retry(found []workspace.Conflict) Edit {
	e := Edit{Reads: d.reads.carried(), Credits: d.reads.credits(), Trees: d.validatedTrees(found), Open: Merge(d.open.all(), found)}
	d.stillSeen(e.Reads, found)
	e.Writing = maps.Clone(d.Writing)
	for p, cause := range d.taints {
		e.Taints = append(e.Taints, Taint{p, cause})
	}
	r := d.newRetry(e.Open)
	maps.Copy(r.setAside, d.setAside)
	done := map[workspace.Conflict]bool{}
	for _, c := range Merge(found) {
		// All that has changed under one directory is in conflict with the same changes.
		if dependency := (workspace.Conflict{Why: c.Why, Via: c.Via}); overChange(c) && !done[dependency] {
			done[dependency] = true
			r.takeOut(c)
		}
	}
	for _, c := range r.returned {
		r.staged.set(c)
	}
	e.Stage, e.SetAside = slices.Collect(r.staged.Under(workspace.Root)), slices.Collect(maps.Values(r.setAside))
	return e
}

// A retry is one call of [Draft.Retry].
type retry struct {
	from    *Draft
	moves   []*Change               // all that from has
	sources map[workspace.Path]bool // theirs, and the directories above those
	open    openConflicts

	staged   *Overlay // what is left of from's
	returned []*Change
	setAside map[workspace.Path]SetAside
}

func (d *Draft) newRetry(open []workspace.Conflict) *retry {
	r := &retry{from: d, sources: map[workspace.Path]bool{}, staged: d.Clone(), setAside: map[workspace.Path]SetAside{}}
	for c := range d.Under(workspace.Root) {
		if c.isRenamed() {
			r.moves = append(r.moves, c)
			for p := c.From; p != workspace.Root && !r.sources[p]; p = p.Parent() {
				r.sources[p] = true
			}
		}
	}
	for _, c := range open {
		r.open.add(c)
	}
	return r
}

// takeOut removes from the overlay the changes that a conflict is over. Edits under a renamed directory
// return with it to its old name, so that renaming it again brings them along, unless they too conflict.
func (r *retry) takeOut(conflict workspace.Conflict) {
	group := r.entangled(conflict)
	for p, c := range group {
		if r.staged.Get(p) == nil {
			continue // it has gone for an earlier conflict
		}
		if r.staged.drop(p); r.isImplied(c) {
			continue
		}
		move := moveOf(c, group)
		if back := r.underOldName(c, move); back != nil {
			r.returned = append(r.returned, back...)
		} else if older, ok := r.setAside[p]; ok {
			older.Change = older.Change.withPatchesOf(c)
			r.setAside[p] = older
		} else {
			aside := *c
			aside.SetAside, aside.Since, aside.Base = true, r.from.Snapshot, r.from.baseOf(c)
			r.setAside[p] = SetAside{&aside, r.ownConflict(c, move, conflict), oldName(c, move)}
		}
	}
}

// moveOf is the rename in a group that has put c where it is: c itself, or else the nearest above it. It is nil if there is none.
func moveOf(c *Change, group map[workspace.Path]*Change) *Change {
	for p := c.Path; p != workspace.Root; p = p.Parent() {
		if at := group[p]; at != nil && at.isRenamed() {
			return at
		}
	}
	return nil
}

// oldName is where c would be without the rename that has put it where it is, if any has.
func oldName(c, move *Change) workspace.Path {
	if move == nil {
		return c.Path
	}
	return c.Path.Rebase(move.Path, move.From)
}

// ownConflict is the one for which c is set aside. For an edit that is one at or above its old name, if there is any,
// so that it stays when some other path is dropped, and goes with its own.
func (r *retry) ownConflict(c, move *Change, otherwise workspace.Conflict) workspace.Conflict {
	if !c.hasOwnContent() && (move == nil || move == c) {
		return otherwise
	}
	for p := oldName(c, move); p != workspace.Root; p = p.Parent() {
		if at := r.open.byPath[p]; len(at) > 0 {
			return at[max(slices.IndexFunc(at, overChange), 0)]
		}
	}
	return otherwise
}

// isImplied reports whether c is a missing parent that comes back with the changes under it. An empty one was asked for.
func (r *retry) isImplied(c *Change) bool {
	for range r.from.Children(c.Path) {
		return c.shared
	}
	return false
}

// entangled is the changes that a conflict is over, and all that cannot stand without them, or they without it.
func (r *retry) entangled(conflict workspace.Conflict) map[workspace.Path]*Change {
	group := map[workspace.Path]*Change{}
	for todo, seen := []workspace.Path{conflict.Via}, map[workspace.Path]bool{}; len(todo) > 0; todo = todo[1:] {
		at := todo[0]
		if seen[at] {
			continue
		}
		seen[at] = true
		c := r.from.Get(at)
		for _, move := range r.moves {
			if move.From == at || c != nil && at.Contains(move.From) {
				todo = append(todo, move.Path)
			}
		}
		if c != nil {
			group[at] = c
		}
		if c != nil && c.isRenamed() {
			todo = append(append(todo, c.From), r.formerSites(c.From)...)
		}
		if c != nil || at == conflict.Via && conflict.Why == workspace.MadeIn {
			for below := range r.from.Under(at) {
				todo = append(todo, below.Path)
			}
		}
	}
	return group
}

// formerSites is where else the snapshot's p has been: under a directory that has been moved or removed.
func (r *retry) formerSites(p workspace.Path) (sites []workspace.Path) {
	for dir := range p.Ancestors() {
		if c := r.from.Get(dir); c != nil && !c.shared {
			sites = append(sites, dir)
		}
	}
	for _, move := range r.moves {
		if move.From != p && move.From.Contains(p) {
			sites = append(sites, p.Rebase(move.From, move.Path))
		}
	}
	return sites
}

// underOldName is c under the old name of a renamed directory, with the changes between the two, which it cannot stand without.
// It is nil if c is not under one or cannot return.
func (r *retry) underOldName(c, move *Change) (back []*Change) {
	if move == nil || c == move {
		return nil
	}
	for p := c.Path; p != move.Path; p = p.Parent() {
		if at := r.from.Get(p); at != nil {
			moved := *at
			if moved.Path = oldName(at, move); !r.isFreeFor(at, moved.Path) {
				return nil
			}
			back = append(back, &moved)
		}
	}
	top := back[len(back)-1].Path
	inConflict := func(p workspace.Path) bool { return len(r.open.byPath[p]) > 0 }
	if r.open.within[top] > 0 || slices.ContainsFunc(slices.Collect(top.Ancestors()), inConflict) {
		return nil
	}
	return back
}

// isFreeFor reports whether c can return to p. It must not cover the source of a rename, which is
// set aside with it, nor meet another change to p, since a later retry could set aside only one of the two.
func (r *retry) isFreeFor(c *Change, p workspace.Path) bool {
	_, isSetAside := r.setAside[p]
	return !r.sources[p] && (p == c.Path || r.from.Get(p) == nil && !isSetAside)
}

// SetAsideCheck is a check that finds what others have done, since the snapshot, to the paths of the changes
// that are set aside. Those are no longer staged, but to make them again would overwrite that. It is nil if there are none.
//
// Before an advance it also covers the other paths of their conflicts, whose diffs may be on their way to the agent.
func (d *Draft) SetAsideCheck(advancing bool) *api.CheckRequest {
	check := &api.CheckRequest{Snapshot: uint64(d.Snapshot)}
	for _, p := range d.unsettled() {
		switch c := d.setAside[p].Change; {
		case c != nil && c.Was == workspace.Dir:
			check.Changes = append(check.Changes, EncodeChange(&Change{Path: p, Op: Remove, Was: workspace.Dir}))
		case c != nil || advancing:
			check.Reads = append(check.Reads, Subject{Path: p}.Encode())
		}
	}
	if len(check.Reads)+len(check.Changes) == 0 {
		return nil
	}
	return check
}

// SetAsideConflicts words the answer to a [Draft.SetAsideCheck] as the transaction would have met it.
func SetAsideConflicts(found []workspace.Conflict) []workspace.Conflict {
	for i, c := range found {
		if overRead(c) {
			found[i].Why = workspace.Wrote
		}
	}
	return found
}
