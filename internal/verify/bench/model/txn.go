package model

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A Txn reads one snapshot of a Tree, beneath its own changes.
type Txn struct {
	tree     *Tree
	snapshot workspace.Timestamp
	relies   []reliance
	staged   map[workspace.Path]change // a directory that is removed or moved is staged entry by entry
	moved    map[workspace.Path]bool   // what the snapshot has there has been renamed
	carried  []workspace.Path          // parents that were made before a retry
}

// A change is what a path is to become.
type change struct {
	Entry
	shared bool   // a missing parent, which others may make too
	patch  *patch // to be applied to the newest version, whatever that is by then
}

// onlySwaps reports that c leaves the path as the snapshot has it, but for its content.
func (c change) onlySwaps() bool { return c.patch != nil && c.Kind == workspace.None }

// Begin opens a transaction at a snapshot that has not been forgotten.
func (t *Tree) Begin(snapshot workspace.Timestamp) *Txn {
	return &Txn{tree: t, snapshot: snapshot, staged: map[workspace.Path]change{}, moved: map[workspace.Path]bool{}}
}

// Advance moves the snapshot. If the contract forbids that, it also says why.
func (t *Txn) Advance(to workspace.Timestamp) error {
	from := t.snapshot
	if t.snapshot = to; to < from {
		return fmt.Errorf("it went back from %d to %d", from, to)
	}
	for _, c := range t.Conflicts() {
		if c.At <= to {
			return fmt.Errorf("it advanced to %d over a change to %q at %d (%s %q)", to, c.Path, c.At, c.Why, c.Via)
		}
	}
	return nil
}

// Read returns what is at p, and whether this transaction put it there.
func (t *Txn) Read(p workspace.Path) (e Entry, own bool) {
	t.Glance(p)
	_, own = t.staged[p]
	return t.whole(p), own
}

// Glance relies on p as Read does, and saves finding out what is there.
func (t *Txn) Glance(p workspace.Path) {
	if c, own := t.staged[p]; !own || c.patch != nil {
		t.rely(workspace.Read, p)
	}
}

// List relies on the names in p, or on all under it, and yields them in no order.
func (t *Txn) List(p workspace.Path, deep bool) iter.Seq2[workspace.Path, Entry] {
	if !deep {
		t.rely(workspace.Listed, p) // it looks for a link first, so it reads even a file
	} else if !t.appends(p) {
		t.rely(workspace.Walked, p)
	}
	return t.under(p, deep)
}

// Write makes p a file. It reports false, and changes nothing, if a file is where a parent should be.
func (t *Txn) Write(p workspace.Path, size int64, sum uint64, content Content) bool {
	if !t.makeRoom(p) {
		return false
	}
	t.put(p, Entry{Kind: workspace.File, Size: size, Sum: sum, Content: content})
	return true
}

// Remove deletes p and all under it, and returns what it took.
func (t *Txn) Remove(p workspace.Path) map[workspace.Path]Entry {
	taken := maps.Collect(t.under(p, true))
	taken[p] = t.See(p)
	t.rely(workspace.TookTree, p)
	for q := range taken {
		taken[q], t.staged[q] = t.whole(q), change{}
	}
	return taken
}

// Rename moves from to a path that is free. It fails as Write does.
func (t *Txn) Rename(from, to workspace.Path) bool {
	for p, c := range t.staged {
		if c.patch != nil && from.Contains(p) { // only content can move, so the patch is worked out first
			t.put(p, t.whole(p))
		}
	}
	if !t.makeRoom(to) {
		return false
	}
	t.moveRemovals(from, to)
	for p, e := range t.Remove(from) {
		t.moved[p], e.At = true, 0
		t.put(p.Rebase(from, to), e)
	}
	return true
}

// moveRemovals takes what t has removed in a directory along to its new name. A commit is
// its net result, which is the same whether the removal came before the rename or after it.
func (t *Txn) moveRemovals(from, to workspace.Path) {
	var removed []workspace.Path
	for p, c := range t.staged {
		if c.Kind == workspace.None && from.Contains(p) && t.See(p.Parent()).Kind == workspace.Dir {
			removed = append(removed, p.Rebase(from, to))
		}
	}
	for _, p := range removed {
		t.put(p, Entry{})
	}
}

// Parents is the directories that t makes, or by way of a retry has made, only because they were missing.
func (t *Txn) Parents() []workspace.Path {
	parents := slices.Clone(t.carried)
	for p, c := range t.staged {
		if c.shared && !slices.Contains(t.carried, p) {
			parents = append(parents, p)
		}
	}
	return parents
}

// Carry gives a retry the parents that its task has made. They are among its
// changes still, so it relies on them even if its own snapshot has them already.
func (t *Txn) Carry(parents []workspace.Path) {
	for _, p := range parents {
		t.rely(workspace.MadeIn, p)
	}
	t.carried = parents
}

// Commit applies the changes, whatever their conflicts, above every earlier commit.
// It returns the files in which a swap did not apply.
func (t *Txn) Commit(id workspace.TxnID, at workspace.Timestamp) (misfits []workspace.Path) {
	for p, c := range t.changes() {
		newest := t.tree.nodes[p].at(at)
		if c.shared && newest.Kind == workspace.Dir {
			continue
		}
		if c.patch != nil {
			var fits bool
			if c.Entry, fits = c.patch.apply(newest); !fits {
				misfits = append(misfits, p)
			}
		}
		c.At = at
		t.tree.add(p, version{c.Entry, id, c.patch, t.moved[p]})
	}
	t.tree.now = at
	return misfits
}

// Changed reports whether there is anything to commit.
func (t *Txn) Changed() bool {
	for range t.changes() {
		return true
	}
	return false
}

// changes leaves out what was made and then removed again.
func (t *Txn) changes() iter.Seq2[workspace.Path, change] {
	return func(yield func(workspace.Path, change) bool) {
		for p, c := range t.staged {
			if (c.Kind != workspace.None || c.patch != nil || t.tree.nodes[p].at(t.snapshot).Kind != workspace.None) && !yield(p, c) {
				return
			}
		}
	}
}

func (t *Txn) put(p workspace.Path, e Entry) {
	t.rely(workspace.Wrote, p)
	t.staged[p] = change{Entry: e}
}

// makeRoom stages the parents that p lacks, unless a file is in the way.
func (t *Txn) makeRoom(p workspace.Path) bool {
	if t.See(p).Kind != workspace.None {
		return true
	}
	nearest := p.Parent()
	for t.See(nearest).Kind == workspace.None {
		nearest = nearest.Parent()
	}
	if t.See(nearest).Kind != workspace.Dir {
		for dir := p.Parent(); nearest.Contains(dir); dir = dir.Parent() {
			if !t.appends(dir) {
				t.Glance(dir)
			}
		}
		return false
	}
	for dir := p.Parent(); dir != nearest; dir = dir.Parent() {
		_, removed := t.staged[dir]
		t.staged[dir] = change{Entry: Entry{Kind: workspace.Dir}, shared: !removed}
		t.rely(workspace.MadeIn, dir)
	}
	t.rely(workspace.MadeIn, nearest)
	return true
}

// See looks at p without relying on it.
func (t *Txn) See(p workspace.Path) Entry {
	if c, ok := t.staged[p]; ok && !c.onlySwaps() {
		return c.Entry
	}
	return t.tree.nodes[p].at(t.snapshot)
}

// under yields what is in dir, or anywhere below it, without relying on it.
func (t *Txn) under(dir workspace.Path, deep bool) iter.Seq2[workspace.Path, Entry] {
	return func(yield func(workspace.Path, Entry) bool) {
		for p, c := range t.staged {
			inside := p != dir && (p.Parent() == dir || deep && dir.Contains(p))
			if inside && c.Kind != workspace.None && !yield(p, c.Entry) {
				return
			}
		}
		if top := t.tree.nodes[dir]; top != nil {
			t.unstaged(top, deep, yield)
		}
	}
}

func (t *Txn) unstaged(dir *node, deep bool, yield func(workspace.Path, Entry) bool) bool {
	for _, n := range dir.children {
		c, staged := t.staged[n.path]
		if e := n.at(t.snapshot); (!staged || c.onlySwaps()) && e.Kind != workspace.None && !yield(n.path, e) {
			return false
		}
		if deep && !t.unstaged(n, true, yield) {
			return false
		}
	}
	return true
}
