package client

import (
	"maps"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// disputes is the conflicts that a retry has carried over. While there is any, no commit lands.
//
// Say that the transaction wrote f, and so did another. After the retry the conflict is
// open, and our change is still staged. Reading f undoes the change, so that the read can
// show the other's content, and closes the conflict. But now f is owed: it is in conflict
// until it has been written again, or dropped.
type disputes struct {
	open map[workspace.Path][]workspace.Conflict // by Via
	owed map[workspace.Path]debt
}

// A debt is a change that has been undone, and why.
type debt struct {
	change   *Change
	conflict workspace.Conflict
}

// A ruling is what an edit does to the disputes, besides what its reads and changes do.
type ruling struct {
	open        []workspace.Conflict
	owed        []debt
	lift, waive []workspace.Path // closes the conflicts via these, and forgives their debts
	unread      []workspace.Path // no longer relied on
}

func (d *disputes) rule(r ruling) {
	if d.open == nil && len(r.open)+len(r.owed) > 0 {
		*d = disputes{map[workspace.Path][]workspace.Conflict{}, map[workspace.Path]debt{}}
	}
	for _, p := range r.lift {
		delete(d.open, p)
	}
	for _, c := range r.open {
		d.open[c.Via] = append(d.open[c.Via], c)
	}
	for _, debt := range r.owed {
		d.owed[debt.change.Path] = debt
	}
	for _, p := range r.waive {
		delete(d.owed, p)
	}
}

func (d *disputes) disputed() bool { return len(d.open)+len(d.owed) > 0 }

func (d *disputes) conflicts() (all []workspace.Conflict) {
	for _, conflicts := range d.open {
		all = append(all, conflicts...)
	}
	for _, debt := range d.owed {
		all = append(all, debt.conflict)
	}
	return merged(all, nil)
}

// merged keeps one of each path, reason and via.
func merged(a, b []workspace.Conflict) []workspace.Conflict {
	all := slices.Concat(a, b)
	slices.SortStableFunc(all, workspace.Conflict.Compare)
	return slices.CompactFunc(all, func(c, d workspace.Conflict) bool { return c.Compare(d) == 0 })
}

// objections are reads that make the server abort for each dispute: of the path that changed, just before it did.
func (d *disputes) objections() []*api.Observation {
	return mapped(d.conflicts(), func(c workspace.Conflict) *api.Observation {
		return &api.Observation{Path: api.Escape(c.Path), At: uint64(c.At) - 1}
	})
}

// rename puts the disputes in the place of what the server made of their objections.
func (d *disputes) rename(found []workspace.Conflict) []workspace.Conflict {
	disputed, objected := d.conflicts(), map[workspace.Path]bool{}
	for _, c := range disputed {
		objected[c.Path] = true
	}
	return merged(slices.DeleteFunc(found, func(c workspace.Conflict) bool {
		return objected[c.Path] && overRead(c)
	}), disputed)
}

// overChange reports whether c is with changes at or under its Via, and not with something that was seen.
func overChange(c workspace.Conflict) bool {
	return !overRead(c) && c.Why != workspace.Listed && c.Why != workspace.Walked && c.Why != workspace.Searched
}

func overRead(c workspace.Conflict) bool { return c.Why == workspace.Read || c.Why == workspace.Absent }

func (d *disputes) onlyOverSwaps(p workspace.Path) bool {
	return len(d.open[p]) > 0 && !slices.ContainsFunc(d.open[p], func(c workspace.Conflict) bool { return c.Why != workspace.Swapped })
}

// reread closes the conflicts that o has seen the other side of.
func (d *draft) reread(o observation) {
	for via := o.path; len(d.open) > 0; via = via.Parent() {
		if open := d.open[via]; open != nil {
			if d.open[via] = slices.DeleteFunc(slices.Clone(open), func(c workspace.Conflict) bool { return d.answers(o, c) }); len(d.open[via]) == 0 {
				delete(d.open, via)
			}
		}
		if via == workspace.Root {
			return
		}
	}
}

// awaitsRead reports whether reading what is at a place would close a conflict, via its source or a directory above that.
func (d *draft) awaitsRead(at place) bool {
	if at.staged != nil && at.staged.Op == Patch { // which reads its file, even if a change above covers that
		at = place{shows: true, source: at.staged.Path}
	}
	closes := func(via workspace.Path) bool {
		return slices.ContainsFunc(d.open[via], func(c workspace.Conflict) bool { return d.answers(observation{path: at.source}, c) })
	}
	return len(d.open) > 0 && at.shows && (closes(at.source) || slices.ContainsFunc(slices.Collect(at.source.Ancestors()), closes))
}

func (d *draft) answers(o observation, c workspace.Conflict) bool {
	switch {
	case c.Why == workspace.Searched || o.how == api.Observation_SEARCH:
		return o.path == c.Via && o.query.encode().Words() == c.Search
	case overChange(c) && len(d.entangled(c)) > 0:
		return false
	case o.path == c.Path:
		return c.Path == c.Via || c.Why == workspace.TookTree
	case o.path != c.Via:
		return c.Why == workspace.MadeIn
	case c.Why == workspace.Listed:
		return o.how != api.Observation_READ
	}
	return o.how == api.Observation_WALK || c.Why == workspace.TookTree && o.how == api.Observation_LIST
}

func (d *disputes) rewritten(c *Change) {
	if !c.shared {
		delete(d.owed, c.Path)
	}
}

// untangled refuses to carry a change in dispute elsewhere, or to build on one. It rests
// on an earlier snapshot, where the result might make no sense, and could not be undone.
func (d *draft) untangled(e edit) error {
	if len(d.open) > 0 && slices.ContainsFunc(e.set, d.tangles) {
		return workspace.Errorf(workspace.Invalid, "it involves a change that has been in conflict since the retry; read that path again, or drop it, first")
	}
	return nil
}

func (d *draft) tangles(c *Change) bool {
	old := d.get(c.Path)
	switch {
	case !d.stale(c):
		return d.staleAbove(c.Path) || !c.shared && d.staleBelow(c.Path)
	case old == nil || old.at != c.at || c.Op == Move: // it may only be written over, in place
		return true
	case old.onlySwaps() && !c.onlySwaps(), old.showsThrough() && !c.showsThrough(): // only the earlier snapshot knows what c would cover
		return true
	}
	return old.Kind == workspace.Dir && c.Op != Remove // a renamed one, whose source has gone, may have changes under it
}

// inDispute reports whether dropping what is in dispute might take away the ground of c.
func (d *draft) inDispute(c workspace.Conflict) bool {
	return len(d.open[c.Via]) > 0 || len(d.open) > 0 && overChange(c) && d.atStake()[c.Via]
}

// atStake is the paths relied on by the changes that a dispute can take with it, even those made since the retry.
func (d *draft) atStake() map[workspace.Path]bool {
	if d.stakes != nil {
		return d.stakes
	}
	changes := map[workspace.Path]*Change{}
	for via, open := range d.open {
		if cover, ok := d.cover(via); ok && changes[cover] == nil {
			maps.Copy(changes, d.entangled(workspace.Conflict{Via: cover}))
		}
		for _, c := range open {
			if overChange(c) && changes[via] == nil {
				maps.Copy(changes, d.entangled(c))
			}
		}
	}
	d.stakes = map[workspace.Path]bool{}
	for p, c := range changes {
		for d.stakes[c.From] = true; p != workspace.Root; p = p.Parent() {
			d.stakes[p] = true
		}
	}
	return d.stakes
}

// stale reports whether a change is in dispute, and so rests on an earlier snapshot.
func (d *draft) stale(c *Change) bool { return c != nil && c.at != d.snapshot }

func (d *draft) staleAbove(p workspace.Path) bool {
	return slices.ContainsFunc(slices.Collect(p.Ancestors()), func(dir workspace.Path) bool { return d.stale(d.get(dir)) })
}

func (d *draft) staleBelow(p workspace.Path) bool {
	return slices.ContainsFunc(slices.Collect(d.under(p)), d.stale)
}

// entangled is the changes that a conflict is over, and all that cannot stand without them, or they without it.
func (d *draft) entangled(conflict workspace.Conflict) map[workspace.Path]*Change {
	var moves []*Change
	if d.moves > 0 {
		moves = slices.DeleteFunc(slices.Collect(d.under(workspace.Root)), func(c *Change) bool { return c.Op != Move })
	}
	group := map[workspace.Path]*Change{}
	for todo, seen := []workspace.Path{conflict.Via}, map[workspace.Path]bool{}; len(todo) > 0; todo = todo[1:] {
		at := todo[0]
		if seen[at] {
			continue
		}
		seen[at] = true
		for _, move := range moves {
			if move.From == at || d.get(at) != nil && at.Contains(move.From) {
				todo = append(todo, move.Path)
			}
		}
		c := d.get(at)
		if c != nil {
			group[at] = c
		}
		if c != nil && c.Op == Move {
			todo = append(append(todo, c.From), d.formerSites(c.From, moves)...)
		}
		if c != nil || at == conflict.Via && conflict.Why == workspace.MadeIn {
			for below := range d.under(at) {
				todo = append(todo, below.Path)
			}
		}
	}
	return group
}

// formerSites is where else the snapshot's p has been: under a directory that has been moved or removed.
func (d *draft) formerSites(p workspace.Path, moves []*Change) (sites []workspace.Path) {
	for dir := range p.Ancestors() {
		if c := d.get(dir); c != nil && !c.shared {
			sites = append(sites, dir)
		}
	}
	for _, move := range moves {
		if move.From != p && move.From.Contains(p) {
			sites = append(sites, p.Rebase(move.From, move.Path))
		}
	}
	return sites
}

// undoAt is the edit that undoes the changes in dispute which keep p from being read again.
func (d *draft) undoAt(p workspace.Path) (e edit) {
	for via := p; via != workspace.Root && len(d.open) > 0; via = via.Parent() {
		i := slices.IndexFunc(d.open[via], func(c workspace.Conflict) bool {
			return overChange(c) && (via == p || c.Path == p || c.Why == workspace.MadeIn && d.get(p) != nil)
		})
		if i >= 0 {
			if e = d.undo(d.entangled(d.open[via][i]), d.open[via][i]); len(e.drop) > 0 {
				return e
			}
		}
	}
	if cover, ok := d.cover(p); ok {
		return d.undo(d.entangled(workspace.Conflict{Via: cover}), d.open[p][0])
	}
	return e
}

// cover finds the change that hides a path in dispute: what was only seen may since have been written over.
func (d *draft) cover(p workspace.Path) (_ workspace.Path, ok bool) {
	if at := d.find(p); at.shows && at.source == p || !slices.ContainsFunc(d.open[p], func(c workspace.Conflict) bool { return c.Why != workspace.Searched }) {
		return p, false
	}
	for d.get(p) == nil || d.get(p).shared {
		p = p.Parent()
	}
	return p, true
}

// undo takes back the changes that a conflict is over. Edits under a renamed directory go back
// with it to its old name, so that renaming it again brings them along, unless they too conflict.
func (d *draft) undo(group map[workspace.Path]*Change, conflict workspace.Conflict) (e edit) {
	move := onlyMove(group)
	for _, p := range slices.Sorted(maps.Keys(group)) {
		c := group[p]
		if back := d.movedBack(c, move); back != nil {
			e.set = append(e.set, back)
		} else if !c.shared {
			e.owed = append(e.owed, debt{c, conflict})
		}
		e.drop = append(e.drop, p)
	}
	return e
}

// onlyMove is the plain case, if it is that: one rename, and nothing else done at its source.
func onlyMove(group map[workspace.Path]*Change) *Change {
	moves := slices.DeleteFunc(slices.Collect(maps.Values(group)), func(c *Change) bool { return c.Op != Move })
	if len(moves) != 1 || group[moves[0].From] == nil || group[moves[0].From].Op != Remove {
		return nil
	}
	return moves[0]
}

// movedBack is c under the old name of a renamed directory, or nil if it is not under that or cannot go back.
func (d *draft) movedBack(c, move *Change) *Change {
	if move == nil || c == move || !move.Path.Contains(c.Path) {
		return nil
	}
	back := c.restingOn(d.snapshot)
	back.Path = c.Path.Rebase(move.Path, move.From)
	top := back.Path // it goes back only together with the changes above it
	for dir := range c.Path.Ancestors() {
		if dir != move.Path && move.Path.Contains(dir) && d.get(dir) != nil {
			top = dir.Rebase(move.Path, move.From)
		}
	}
	if slices.ContainsFunc(d.open[move.From], func(c workspace.Conflict) bool { return c.Path.Contains(top) || top.Contains(c.Path) }) {
		return nil
	}
	return back
}

// carried is the first edit of the retry of d at a snapshot, up to which it has these conflicts.
func (d *draft) carried(snapshot workspace.Timestamp, found []workspace.Conflict) edit {
	e := edit{reads: slices.Collect(maps.Keys(d.reads)), ruling: ruling{owed: slices.Collect(maps.Values(d.owed))}}
	for _, open := range d.open {
		e.open = append(e.open, open...)
	}
	e.open = merged(e.open, found)
	// The changes in dispute stay on their snapshots, where they make sense.
	stale := map[workspace.Path]*Change{}
	for _, c := range e.open {
		if overChange(c) && stale[c.Via] == nil {
			maps.Copy(stale, d.entangled(c))
		}
	}
	for c := range d.under(workspace.Root) {
		if stale[c.Path] == nil {
			c = c.restingOn(snapshot)
		}
		e.set = append(e.set, c)
	}
	return e
}

// dropping is the edit that ends the disputes over p, and gives up the changes that they were over.
func (d *draft) dropping(p workspace.Path) (e edit) {
	concerns := func(c workspace.Conflict) bool { return c.Via == p || c.Path == p }
	for via, open := range d.open {
		if !slices.ContainsFunc(open, concerns) {
			continue
		}
		e.lift = append(e.lift, via)
		if via != p { // the others that changed there are still to be seen
			e.open = append(e.open, slices.DeleteFunc(slices.Clone(open), concerns)...)
		}
		if i := slices.IndexFunc(open, func(c workspace.Conflict) bool { return concerns(c) && overChange(c) }); i >= 0 {
			e.drop = slices.AppendSeq(e.drop, maps.Keys(d.entangled(open[i])))
		}
	}
	for path, debt := range d.owed {
		if path == p || concerns(debt.conflict) {
			e.waive = append(e.waive, path)
		}
	}
	if len(d.open[p]) > 0 { // or else what was read there is of the new snapshot, and is relied on like any read
		e.unread = []workspace.Path{p}
	} else if c := d.get(p); len(e.lift)+len(e.waive) == 0 && c != nil && c.Op == Patch {
		e.drop = []workspace.Path{p} // the only way to take back a swap that does not apply
	}
	return e
}
