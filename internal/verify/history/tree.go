package history

import (
	"cmp"

	"github.com/google/btree"

	"github.com/kestrel-works/mews/workspace"
)

// A node is an entry at a path. It is never changed once it is in a tree.
type node struct {
	path, parent workspace.Path
	Entry
	// madeBy is a directory's identity: it tells one that came back from one that was made again.
	madeBy *Event
}

// A tree is one state of the file system, with no versions. A copy costs nothing until it is changed.
type tree struct {
	nodes *btree.BTreeG[node]
}

func newTree() tree {
	return tree{btree.NewG(8, func(a, b node) bool {
		return cmp.Or(cmp.Compare(a.parent, b.parent), cmp.Compare(a.path, b.path)) < 0
	})}
}

func (t tree) clone() tree { return tree{t.nodes.Clone()} }

// get returns a node with no kind if nothing is at p.
func (t tree) get(p workspace.Path) node {
	if p == workspace.Root {
		return node{Entry: Entry{Kind: Dir}}
	}
	n, _ := t.nodes.Get(node{path: p, parent: p.Parent()})
	return n
}

// set puts n at p, or clears p if n has no kind. It leaves what is under p alone.
func (t tree) set(p workspace.Path, n node) {
	n.path, n.parent = p, p.Parent()
	if n.Kind == "" {
		t.nodes.Delete(n)
	} else {
		t.nodes.ReplaceOrInsert(n)
	}
}

func (t tree) children(dir workspace.Path) []node {
	var nodes []node
	t.nodes.AscendRange(node{parent: dir}, node{parent: dir + "\x00"}, func(n node) bool {
		nodes = append(nodes, n)
		return true
	})
	return nodes
}

func (t tree) descendants(dir workspace.Path) []node {
	nodes := t.children(dir)
	for i := 0; i < len(nodes); i++ {
		if nodes[i].Kind == Dir {
			nodes = append(nodes, t.children(nodes[i].path)...)
		}
	}
	return nodes
}

// obstacle finds the file or link that stands where p needs a directory above it.
func (t tree) obstacle(p workspace.Path) (workspace.Path, bool) {
	for dir := range p.Ancestors() {
		if kind := t.get(dir).Kind; kind != "" {
			return dir, kind != Dir
		}
	}
	return "", false
}
