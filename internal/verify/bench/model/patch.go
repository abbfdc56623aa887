package model

import "github.com/kestrel-works/mews/workspace"

// A patch changes part of a file, and rests on nothing else in it.
type patch struct {
	appended int64
	rows     []int64
}

// The dependencies of a patch.
const (
	appended workspace.Dependency = "appended" // broken by the file's removal
	swapped  workspace.Dependency = "swapped"  // broken by a change to one row
)

// Append adds to the end of p without reading it, and makes it if it is missing.
func (t *Txn) Append(p workspace.Path, size int64) {
	if t.See(p).Kind == workspace.Dir || !t.makeRoom(p) {
		return
	}
	c := t.patching(p)
	c.Size += size
	if c.patch != nil {
		c.patch.appended += size
		t.rely(appended, p)
	}
	t.staged[p] = c
}

// Claim peeks at a row in the newest commit, and swaps it if it is there.
func (t *Txn) Claim(p workspace.Path, row, rowBytes int64) {
	peeked := t.tree.nodes[p].at(t.tree.now)
	if peeked.Size < (row+1)*rowBytes || t.See(p).Kind != workspace.File {
		return
	}
	if c := t.patching(p); c.patch != nil {
		c.patch.rows = append(c.patch.rows, row)
		t.relies = append(t.relies, reliance{path: p, why: swapped, since: t.tree.now, row: row})
		t.staged[p] = c
	}
}

// patching is the change to p that a patch should add to. It has no patch if the
// transaction has already replaced p, for then nothing is left to the commit.
func (t *Txn) patching(p workspace.Path) change {
	c, staged := t.staged[p]
	if !staged {
		c = change{Entry: Entry{Size: t.See(p).Size}, patch: &patch{}}
	}
	c.Kind = workspace.File
	return c
}
