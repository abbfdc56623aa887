package history

import (
	"maps"
	"slices"
	"sort"

	"github.com/kestrel-works/mews/workspace"
)

// A change is the net effect of one commit on one path.
type change struct {
	by            *txn
	at            workspace.Timestamp
	path          workspace.Path
	before, after Kind
	found, left   node
	moved         bool // a rename took what was there
	shared        bool // it made a directory as a missing parent
	// idle is set if the commit left the path as it found it, say by renaming it
	// away and back. The promises neither require nor forbid a conflict over that.
	idle bool
}

func (ch *change) effect() workspace.Effect {
	switch {
	case ch.before == "":
		return workspace.Created
	case ch.after == "":
		return workspace.Deleted
	case ch.before != ch.after || ch.after == Dir:
		return workspace.Replaced
	}
	return workspace.Modified
}

// author is nil for no change.
func (ch *change) author() *txn {
	if ch == nil {
		return nil
	}
	return ch.by
}

// A changeLog holds every committed change in order, under each path that might look for it.
type changeLog struct {
	at, in, under map[workspace.Path][]*change
}

func newChangeLog() changeLog {
	type index = map[workspace.Path][]*change
	return changeLog{at: index{}, in: index{}, under: index{}}
}

// add appends what t did in v. Commits must come in order.
func (l changeLog) add(t *txn, v *view) {
	for _, p := range slices.Sorted(maps.Keys(v.was)) {
		before, after := v.was[p], v.get(p)
		if before.Kind == "" && after.Kind == "" {
			continue
		}
		ch := &change{
			by: t, at: t.outcome().At, path: p, before: before.Kind, after: after.Kind, found: before, left: after,
			moved:  v.movedAway(p),
			shared: after.Kind == Dir && v.source(p) == p && (after.madeBy.Op != Mkdir || after.madeBy.Path != p),
			idle:   before.Entry == after.Entry && before.madeBy == after.madeBy,
		}
		l.at[p] = append(l.at[p], ch)
		l.in[p.Parent()] = append(l.in[p.Parent()], ch)
		l.under[workspace.Root] = append(l.under[workspace.Root], ch)
		for dir := range p.Ancestors() {
			l.under[dir] = append(l.under[dir], ch)
		}
	}
}

// between narrows changes to those stamped above from, and no higher than to.
func between(changes []*change, from, to workspace.Timestamp) []*change {
	above := func(ts workspace.Timestamp) int {
		return sort.Search(len(changes), func(i int) bool { return changes[i].at > ts })
	}
	return changes[above(from):above(max(from, to))]
}

// last is the change that made p what it is at ts, or nil.
func (l changeLog) last(p workspace.Path, ts workspace.Timestamp) *change {
	for _, ch := range slices.Backward(between(l.at[p], 0, ts)) {
		if !ch.idle {
			return ch
		}
	}
	return nil
}

// holds is what is at p in the snapshot at ts.
func (l changeLog) holds(p workspace.Path, ts workspace.Timestamp) node {
	if ch := l.last(p, ts); ch != nil {
		return ch.left
	}
	return node{}
}

// find is what the commit at ts did to p, or nil.
func (l changeLog) find(p workspace.Path, ts workspace.Timestamp) *change {
	if found := between(l.at[p], ts-1, ts); len(found) > 0 {
		return found[0]
	}
	return nil
}
