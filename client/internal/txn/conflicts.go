package txn

import (
	"maps"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// openConflicts are those that a retry has carried over, and whose change the agent has not been given.
type openConflicts struct {
	byPath map[workspace.Path][]workspace.Conflict // by the path that changed
	// within counts them at or under each path, and via by what the transaction had relied on.
	within, via map[workspace.Path]int
	// halves counts those that belong to summaries.
	halves map[half]int
	// somewhereIn counts those that say only that something has changed under a directory.
	somewhereIn map[workspace.Path]int
}

func (o *openConflicts) add(c workspace.Conflict) {
	if o.byPath == nil {
		*o = openConflicts{map[workspace.Path][]workspace.Conflict{}, map[workspace.Path]int{}, map[workspace.Path]int{}, map[half]int{}, map[workspace.Path]int{}}
	}
	o.byPath[c.Path] = append(o.byPath[c.Path], c)
	o.count(c, +1)
}

func (o *openConflicts) remove(c workspace.Conflict) {
	i := slices.IndexFunc(o.byPath[c.Path], func(open workspace.Conflict) bool { return open.Compare(c) == 0 })
	if i < 0 {
		return
	}
	if o.byPath[c.Path] = slices.Delete(o.byPath[c.Path], i, i+1); len(o.byPath[c.Path]) == 0 {
		delete(o.byPath, c.Path)
	}
	o.count(c, -1)
}

func (o *openConflicts) count(c workspace.Conflict, n int) {
	o.halves[half{c.Why, c.More}] += n
	if o.via[c.Via] += n; c.OfResult() {
		o.somewhereIn[c.Path] += n
	}
	o.within[c.Path] += n
	for dir := range c.Path.Ancestors() {
		o.within[dir] += n
	}
}

func (o *openConflicts) all() []workspace.Conflict {
	return slices.Concat(slices.Collect(maps.Values(o.byPath))...)
}

// A SetAside is a change that a retry took out of the overlay, and the conflict for which it did.
// It keeps the transaction from landing until its path has been changed again, or dropped.
type SetAside struct {
	Change   *Change
	Conflict workspace.Conflict
	OldName  workspace.Path // the change's path, but for any rename that was set aside with it
}

// goesWith reports whether to drop p, which gives up s's conflict, may throw s away. Something that
// was written, and is set aside only for the sake of another path, goes only when it is named.
func (s SetAside) goesWith(p workspace.Path) bool {
	inConflict := func(name workspace.Path) bool {
		return name.Contains(s.Conflict.Path) || s.Conflict.Path.Contains(name)
	}
	return !s.Change.hasOwnContent() || p.Contains(s.Change.Path) || inConflict(s.Change.Path) || inConflict(s.OldName)
}

func (d *Draft) applyToConflicts(e Edit) {
	for _, c := range e.Open {
		d.open.add(c)
	}
	for _, c := range e.Close {
		d.open.remove(c)
	}
	for _, s := range e.SetAside {
		if d.setAside == nil {
			d.setAside = map[workspace.Path]SetAside{}
		}
		d.setAside[s.Change.Path] = s
	}
	for _, p := range e.Abandon {
		delete(d.setAside, p)
	}
}

// InConflict reports whether anything from a retry is left to deal with. Until nothing is, no commit lands.
func (d *Draft) InConflict() bool { return len(d.open.byPath)+len(d.setAside) > 0 }

const eachPatchAgain = "all your swaps and appends to it are set aside: make each again, or drop the path and then make those that you still want"

// Conflicts returns those that are open, and those for which a change is still set aside.
func (d *Draft) Conflicts() []workspace.Conflict {
	all := d.open.all()
	for _, p := range slices.Sorted(maps.Keys(d.setAside)) {
		s := d.setAside[p]
		if s.Change.made != nil {
			s.Conflict.Advice = eachPatchAgain
		}
		all = append(all, s.Conflict)
	}
	for i, c := range all {
		aside, staged := d.setAside[c.Via].Change, d.Get(c.Via)
		if aside != nil && aside.Op == Patch && (len(aside.Patches.List) > 1 || staged != nil && !staged.isEmptyAppend()) {
			all[i].Advice = eachPatchAgain
		}
	}
	return Merge(all)
}

// Merge sorts conflicts, and keeps the first of those that are alike in path and dependency.
func Merge(lists ...[]workspace.Conflict) []workspace.Conflict {
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, workspace.Conflict.Compare)
	return slices.CompactFunc(all, func(c, d workspace.Conflict) bool { return c.Compare(d) == 0 })
}

// Clearable reports whether a conflict that a check from this snapshot has found can go without another retry.
func (d *Draft) Clearable(c workspace.Conflict, snapshot workspace.Timestamp) bool {
	return c.At <= snapshot || d.open.via[c.Via] > 0 && !c.Compared // an expired snapshot needs a retry anyway
}

// Objections are what makes the cluster abort a commit for the conflicts, however old they are. One is enough.
func (d *Draft) Objections() []*api.Observation {
	if !d.InConflict() {
		return nil
	}
	return []*api.Observation{{Path: api.Escape(d.Conflicts()[0].Path), How: api.Observation_CONFLICT}}
}

func overRead(c workspace.Conflict) bool { return c.Why == workspace.Read || c.Why == workspace.Absent }

func overPatch(c workspace.Conflict) bool {
	return c.Why == workspace.Swapped || c.Why == workspace.Appended
}

// overChange reports whether c is with staged changes at or under its Via, and not with something that was seen.
func overChange(c workspace.Conflict) bool {
	return !overRead(c) && c.Why != workspace.Listed && c.Why != workspace.Walked && c.Why != workspace.Searched
}

// MayChange refuses a change at p if that would cover another's change which the agent has not been given.
// Where it is known only that a directory's listing or search differs, that change may be at any path under it.
func (d *Draft) MayChange(p workspace.Path) error {
	open := d.open.byPath[p]
	for dir := p; len(open) == 0 && dir != workspace.Root; {
		if dir = dir.Parent(); d.open.somewhereIn[dir] > 0 {
			open = d.open.byPath[dir]
		}
	}
	if len(open) == 0 && d.open.within[p] == 0 {
		return nil
	}
	if len(open) == 0 {
		open = slices.DeleteFunc(d.Ungiven(), func(c workspace.Conflict) bool { return !p.Contains(c.Path) })
	}
	return workspace.Errorf(workspace.Conflicted,
		`%s. You have not seen that change since the retry; look at it again, as with "mews cat" or "mews retry --show", or drop it`, open[0])
}

// Drop is the edit that gives up the conflicts at or via p, the changes that were set aside for them, and
// what was read at p before the retry, and p's patches. Failing that, it lifts the taints at or under p,
// or takes back p's patches, or the removal or the rename of a directory.
func (d *Draft) Drop(p workspace.Path) (e Edit, _ error) {
	concerns := func(c workspace.Conflict) bool { return c.Via == p || c.Path == p }
	e.Close = d.open.withSummaries(slices.DeleteFunc(d.open.all(), func(c workspace.Conflict) bool {
		return (c.Via != p || c.More == workspace.MoreReasons) && (c.Path != p || d.open.standsForOthers(c))
	}))
	for path, s := range d.setAside {
		if path == p || concerns(s.Conflict) {
			e.Abandon = append(e.Abandon, path)
		}
	}
	if others := slices.DeleteFunc(slices.Clone(e.Abandon), func(path workspace.Path) bool { return d.setAside[path].goesWith(p) }); len(others) > 0 {
		return Edit{}, workspace.Errorf(workspace.Invalid,
			"that would throw away what you wrote at %q, which is set aside with it; write that again or drop it first", slices.Min(others))
	}
	if d.open.via[p] > 0 {
		e.Unread = []workspace.Path{p}
	}
	c := d.Get(p)
	patched := c != nil && c.Op == Patch
	if len(e.Close)+len(e.Abandon) > 0 {
		if patched { // a conflict over a read leaves them staged, and they may rest on that read
			e.Unstage = []workspace.Path{p}
		}
		return e, nil
	}
	switch e.Untaint = d.taintedUnder(p); {
	case len(e.Untaint) > 0:
		return e, nil
	case patched: // the only way to take back a swap that does not apply
		return Edit{Unstage: []workspace.Path{p}}, nil
	case c != nil && (c.Was == workspace.Dir && !c.shared || c.Op == Move && c.Kind == workspace.Dir):
		return d.dropTree(p)
	}
	return Edit{}, workspace.Errorf(workspace.Invalid,
		"it is not in conflict; only a path that retry or commit has named, a file with appends or swaps, or a directory that is removed or renamed, can be dropped")
}

// dropTree takes back the removal or the rename of a directory, which the cluster may have found too large.
// Edits under the new name return to the old one, as in a retry. It throws away no other content.
func (d *Draft) dropTree(p workspace.Path) (Edit, error) {
	r := d.newRetry(nil)
	r.takeOut(workspace.Conflict{Via: p})
	for _, path := range slices.Sorted(maps.Keys(r.setAside)) {
		if c := r.setAside[path].Change; c.Content != nil {
			return Edit{}, workspace.Errorf(workspace.Invalid, "that would throw away what you wrote at %q; move or remove that first", path)
		}
	}
	for _, c := range r.returned {
		r.staged.set(c)
	}
	e := d.TakeBack(r.staged)
	return e, d.admits(e)
}
