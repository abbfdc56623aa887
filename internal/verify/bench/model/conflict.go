package model

import (
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A reliance is one row of the conflict table, applied to one path. Finding a
// path absent counts as reading it: either way, any later version breaks it.
type reliance struct {
	path  workspace.Path
	why   workspace.Dependency
	since workspace.Timestamp
	row   int64 // if swapped
}

func (t *Txn) rely(why workspace.Dependency, p workspace.Path) {
	t.relies = append(t.relies, reliance{path: p, why: why, since: t.snapshot})
}

// Conflicts returns every change in the tree that breaks something t relies on.
// It does not say what each change's effect was.
func (t *Txn) Conflicts() (found []workspace.Conflict) {
	for _, r := range t.relies {
		if n := t.tree.nodes[r.path]; n != nil {
			found = r.conflicts(n, found)
		}
	}
	return found
}

// conflicts appends those at n and, as far as r reaches, below it.
func (r reliance) conflicts(n *node, found []workspace.Conflict) []workspace.Conflict {
	if n.touched <= r.since {
		return found
	}
	was := n.at(r.since).Kind
	for _, v := range n.versions[n.after(r.since):] {
		if r.brokenBy(n.path, was, v) {
			found = append(found, workspace.Conflict{Path: n.path, By: v.by, At: v.At, Why: r.why, Via: r.path})
		}
		was = v.Kind
	}
	if r.why == workspace.Walked || r.why == workspace.TookTree || r.why == workspace.Listed && n.path == r.path {
		for _, child := range n.children {
			found = r.conflicts(child, found)
		}
	}
	return found
}

// brokenBy is the conflict table. Before v, the path p held something of kind was.
func (r reliance) brokenBy(p workspace.Path, was workspace.Kind, v version) bool {
	switch r.why {
	case workspace.Listed, workspace.Walked:
		return p == r.path || v.Kind != was
	case workspace.MadeIn:
		madeToo := was == workspace.None && v.Kind == workspace.Dir
		return !madeToo
	case workspace.Appended:
		return v.Kind != workspace.File || v.moved
	case workspace.Swapped:
		return v.patch == nil || slices.Contains(v.patch.rows, r.row)
	}
	return true
}
