package history

import (
	"github.com/google/btree"

	"github.com/kestrel-works/mews/workspace"
)

// A node is an entry at a path. It is never changed once it is in a tree.
type node struct {
	path workspace.Path
	Entry
	text string // abridged, and known only if it was recorded
	// madeBy is a directory's identity: it tells one that came back from one that was made again.
	madeBy *Event
}

// A tree is one state of the file system, with no versions. A copy costs nothing until it is changed.
type tree struct {
	nodes *btree.BTreeG[slot]
}

// A slot's key sorts the children of each directory together.
type slot struct {
	key string
	*node
}

func keyOf(p workspace.Path) string { return string(p.Parent()) + "\x00" + p.Name() }

func newTree() tree {
	return tree{btree.NewG(8, func(a, b slot) bool { return a.key < b.key })}
}

func (t tree) clone() tree { return tree{t.nodes.Clone()} }

// get returns a node with no kind if nothing is at p.
func (t tree) get(p workspace.Path) node {
	if p == workspace.Root {
		return node{Entry: Entry{Kind: Dir}}
	}
	if s, ok := t.nodes.Get(slot{key: keyOf(p)}); ok {
		return *s.node
	}
	return node{}
}

// set puts n at p, or clears p if n has no kind. It leaves what is under p alone.
func (t tree) set(p workspace.Path, n node) {
	n.path = p
	if n.Kind == "" {
		t.nodes.Delete(slot{key: keyOf(p)})
	} else {
		t.nodes.ReplaceOrInsert(slot{keyOf(p), &n})
	}
}

func (t tree) children(dir workspace.Path) []node {
	var nodes []node
	t.nodes.AscendRange(slot{key: string(dir) + "\x00"}, slot{key: string(dir) + "\x01"}, func(s slot) bool {
		nodes = append(nodes, *s.node)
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
