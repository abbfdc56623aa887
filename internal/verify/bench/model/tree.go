// Package model is the contract of mews in miniature: a tree with versions and
// transactions on it, in memory, with sizes and checksums in place of most content.
// It shares no code with the servers or the SDK.
//
// It is used twice. Driven by a virtual clock it is the ideal store; fed the
// commits that a cluster acknowledged, it says what that cluster should have answered.
//
// Nothing here is safe for concurrent use.
package model

import (
	"fmt"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// An Entry is what is at a path. The zero Entry is nothing.
type Entry struct {
	Kind workspace.Kind
	Size int64
	Sum  uint64
	// Content is nil in the ideal store.
	Content Content
	// At is the commit that put it there: zero for the starting tree, and for what is only staged.
	At workspace.Timestamp
}

// A Tree holds every version that a transaction may still need.
type Tree struct {
	nodes map[workspace.Path]*node
	now   workspace.Timestamp // of the newest commit
	aging []superseded        // in commit order
}

// A node is the history of one path. It exists while the path or any below it has one.
type node struct {
	path     workspace.Path
	parent   *node
	children []*node
	versions []version           // oldest first
	touched  workspace.Timestamp // the newest change here or below
}

type version struct {
	Entry
	by    workspace.TxnID
	patch *patch // set if it only appended or swapped rows
	moved bool   // the same commit renamed what was here
}

// superseded notes that a node's older versions are of no use to snapshots from at onwards.
type superseded struct {
	node *node
	at   workspace.Timestamp
}

// NewTree makes a tree that holds only its root.
func NewTree() *Tree {
	root := &node{versions: []version{{Entry: Entry{Kind: workspace.Dir}}}}
	return &Tree{nodes: map[workspace.Path]*node{workspace.Root: root}}
}

// Plant adds a file, and its parents, to the tree as it was before the first commit.
func (t *Tree) Plant(p workspace.Path, size int64, sum uint64, content Content) error {
	n := t.node(p)
	if len(n.versions) > 0 {
		return fmt.Errorf("the tree has %q twice, or as both a file and a directory", p)
	}
	n.versions = []version{{Entry: Entry{Kind: workspace.File, Size: size, Sum: sum, Content: content}}}
	for n = n.parent; len(n.versions) == 0; n = n.parent {
		n.versions = []version{{Entry: Entry{Kind: workspace.Dir}}}
	}
	if n.at(0).Kind != workspace.Dir {
		return fmt.Errorf("the tree has %q as both a file and a directory", n.path)
	}
	return nil
}

// Now is the timestamp of the newest commit.
func (t *Tree) Now() workspace.Timestamp { return t.now }

// Forget drops what only snapshots below floor could see.
func (t *Tree) Forget(floor workspace.Timestamp) {
	for ; len(t.aging) > 0 && t.aging[0].at <= floor; t.aging = t.aging[1:] {
		n := t.aging[0].node
		dead := n.after(floor)
		if dead > 0 && n.versions[dead-1].Kind != workspace.None {
			dead--
		}
		n.versions = slices.Delete(n.versions, 0, dead)
		for ; len(n.versions) == 0 && len(n.children) == 0 && t.nodes[n.path] == n; n = n.parent {
			delete(t.nodes, n.path)
			n.parent.children = slices.DeleteFunc(n.parent.children, func(c *node) bool { return c == n })
		}
	}
}

// node finds or makes the node of p.
func (t *Tree) node(p workspace.Path) *node {
	n := t.nodes[p]
	if n == nil {
		n = &node{path: p, parent: t.node(p.Parent())}
		n.parent.children = append(n.parent.children, n)
		t.nodes[p] = n
	}
	return n
}

func (t *Tree) add(p workspace.Path, v version) {
	n := t.node(p)
	n.versions = append(n.versions, v)
	t.aging = append(t.aging, superseded{n, v.At})
	for ; n != nil && n.touched < v.At; n = n.parent {
		n.touched = v.At
	}
}

// after is the index of n's first version above the snapshot.
func (n *node) after(snapshot workspace.Timestamp) int {
	i := len(n.versions)
	for i > 0 && n.versions[i-1].At > snapshot {
		i--
	}
	return i
}

// at is what the snapshot has at n, which may be nil.
func (n *node) at(snapshot workspace.Timestamp) Entry {
	if n != nil {
		if i := n.after(snapshot); i > 0 {
			return n.versions[i-1].Entry
		}
	}
	return Entry{}
}
