package model

import (
	"iter"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A patch changes part of a file, and rests on nothing else in it.
type patch struct {
	splices []splice
	rows    []int64 // claimed in the ideal store, which has no bytes to swap
}

// A splice swaps old for text of the same length. With no old, it appends size bytes, and text may be left out.
type splice struct {
	old, text []byte
	size      int64
}

// apply reports false if a swap's old text is not in e exactly once.
func (p *patch) apply(e Entry) (_ Entry, fits bool) {
	if e.Kind != workspace.File {
		e = Entry{Kind: workspace.File}
	}
	for _, s := range p.splices {
		at := e.Size
		if s.old != nil {
			if at = int64(Once(e.Bytes(), s.old)); at < 0 {
				return e, false
			}
		}
		if e.Size += s.size; s.text != nil || s.size == 0 {
			e.Content = &overwrite{e.Content, at, s.text}
		}
	}
	e.At = 0
	return e, true
}

// Append adds size bytes to the end of p without reading it, and makes it if it is missing.
// It reports false, and changes nothing, if p is a directory or a file is where a parent should be.
func (t *Txn) Append(p workspace.Path, size int64, text []byte) bool {
	own := t.owns(p)
	if t.See(p).Kind == workspace.Dir || !t.makeRoom(p) {
		t.Glance(p)
		return false
	}
	if t.splice(p, own, splice{text: text, size: size}); !own {
		t.rely(workspace.Appended, p)
	}
	return true
}

// Swap replaces old with text of the same length. Whether old is there is a matter for [Txn.Commit].
func (t *Txn) Swap(p workspace.Path, old, text []byte) {
	t.splice(p, t.owns(p), splice{old: old, text: text})
}

// Claim is the ideal store's peek and swap. It needs no bytes, since every row is unlike any other.
func (t *Txn) Claim(p workspace.Path, row, rowBytes int64) {
	peeked := t.tree.nodes[p].at(t.tree.now)
	if peeked.Size < (row+1)*rowBytes || t.See(p).Kind != workspace.File || t.owns(p) {
		return
	}
	patch := t.patching(p, false)
	patch.rows = append(patch.rows, row)
	t.relies = append(t.relies, reliance{path: p, why: workspace.Swapped, since: t.tree.now, row: row})
}

// appends reports whether t has appended to p, and so knows that it is a file without relying on its content.
func (t *Txn) appends(p workspace.Path) bool {
	c := t.staged[p]
	return c.patch != nil && !c.onlySwaps()
}

// owns reports whether t has replaced p, or a directory above it. Nothing is then left to the commit.
func (t *Txn) owns(p workspace.Path) bool {
	for ; p != workspace.Root; p = p.Parent() {
		if c, staged := t.staged[p]; staged && c.patch == nil && !c.shared {
			return true
		}
	}
	return false
}

func (t *Txn) splice(p workspace.Path, own bool, s splice) {
	if own {
		e, _ := (&patch{splices: []splice{s}}).apply(t.See(p))
		t.put(p, e)
	} else {
		patch := t.patching(p, s.old == nil)
		patch.splices = append(patch.splices, s)
	}
}

// patching is the patch to p that a splice should be added to. Only an append makes it a file.
func (t *Txn) patching(p workspace.Path, appends bool) *patch {
	c := t.staged[p]
	if c.patch == nil {
		c.patch = new(patch)
	}
	if appends {
		c.Kind = workspace.File
	}
	t.staged[p] = c
	return c.patch
}

// whole is what t sees at p, with its patch worked out on the snapshot.
func (t *Txn) whole(p workspace.Path) Entry {
	if c := t.staged[p]; c.patch != nil && t.See(p).Kind == workspace.File {
		e, _ := c.patch.apply(t.tree.nodes[p].at(t.snapshot))
		return e
	}
	return t.See(p)
}

// Spoiled reports whether the commit that c names left a file in which t's swaps do not apply.
func (t *Txn) Spoiled(c workspace.Conflict) bool {
	patch, n := t.staged[c.Path].patch, t.tree.nodes[c.Path]
	if patch == nil || n == nil {
		return false
	}
	i := slices.IndexFunc(n.versions, func(v version) bool { return v.At == c.At && v.by == c.By })
	if i < 0 {
		return false
	}
	_, fits := patch.apply(n.versions[i].Entry)
	return !fits
}

// Since yields what p was at a snapshot, and then all that it has been since.
func (t *Tree) Since(p workspace.Path, snapshot workspace.Timestamp) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		n := t.nodes[p]
		if !yield(n.at(snapshot)) || n == nil {
			return
		}
		for _, v := range n.versions[n.after(snapshot):] {
			if !yield(v.Entry) {
				return
			}
		}
	}
}
