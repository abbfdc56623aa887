package gitrepo

import (
	"sort"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"
)

// A Tree is a git tree that is being edited. It reads only the directories on the way
// to a change, and writes only those again.
type Tree struct {
	store treeStore
	root  *node
}

// A treeStore is where a [Tree] finds its directories, and puts them.
type treeStore interface {
	entries(tree Hash) ([]object.TreeEntry, error)
	add(kind plumbing.ObjectType, data []byte) Hash
}

type node struct {
	mode     filemode.FileMode
	hash     Hash             // zero for a directory that is empty or dirty
	children map[string]*node // nil until they are read
}

// Edit starts from a stored tree, or from nothing if base is zero.
func (w *Writer) Edit(base Hash) *Tree { return &Tree{w, &node{mode: filemode.Dir, hash: base}} }

// Set puts a blob, or a stored tree, at path, in place of whatever is there or in the way.
func (t *Tree) Set(path string, mode filemode.FileMode, blob Hash) error {
	return t.edit(t.root, path, &node{mode: mode, hash: blob})
}

// Remove takes away what is at path, if anything.
func (t *Tree) Remove(path string) error { return t.edit(t.root, path, nil) }

// Submodule returns the path of the submodule that is at or above path, or "".
func (t *Tree) Submodule(path string) (string, error) {
	n, length := t.root, -1
	for name := range strings.SplitSeq(path, "/") {
		if err := t.load(n); err != nil {
			return "", err
		}
		if n, length = n.children[name], length+1+len(name); n != nil && n.mode == filemode.Submodule {
			return path[:length], nil
		} else if n == nil || n.mode != filemode.Dir {
			break
		}
	}
	return "", nil
}

// InTheWay returns what [Tree.Set] would replace, named by its path: what is at path, or a file above it. It is zero if there is nothing.
func (t *Tree) InTheWay(path string) (object.TreeEntry, error) {
	n, length := t.root, -1
	for name := range strings.SplitSeq(path, "/") {
		if err := t.load(n); err != nil {
			return object.TreeEntry{}, err
		}
		if n, length = n.children[name], length+1+len(name); n == nil || n.mode != filemode.Dir {
			break
		}
	}
	if n == nil || n.isEmpty() {
		return object.TreeEntry{}, nil
	}
	return object.TreeEntry{Name: path[:length], Mode: n.mode, Hash: n.hash}, nil
}

func (n *node) isEmpty() bool {
	for _, child := range n.children {
		if !child.isEmpty() {
			return false
		}
	}
	return n.hash.IsZero()
}

func (t *Tree) load(dir *node) error {
	if dir.children != nil {
		return nil
	}
	entries, err := t.store.entries(dir.hash)
	if err != nil {
		return err
	}
	dir.children = make(map[string]*node, len(entries))
	for _, e := range entries {
		dir.children[e.Name] = &node{mode: e.Mode, hash: e.Hash}
	}
	return nil
}

func (t *Tree) edit(dir *node, path string, leaf *node) error {
	if err := t.load(dir); err != nil {
		return err
	}
	dir.hash = Hash{}
	name, rest, deeper := strings.Cut(path, "/")
	switch child := dir.children[name]; {
	case deeper && child != nil && child.mode == filemode.Dir:
		return t.edit(child, rest, leaf)
	case deeper && leaf != nil:
		child = &node{mode: filemode.Dir}
		dir.children[name] = child
		return t.edit(child, rest, leaf)
	case leaf != nil:
		dir.children[name] = leaf
	case !deeper:
		delete(dir.children, name)
	}
	return nil
}

// Write stores the tree as it now is, without its empty directories, and returns its hash.
func (t *Tree) Write() (Hash, error) {
	if err := t.write(t.root); err != nil || !t.root.hash.IsZero() {
		return t.root.hash, err
	}
	return encode(t.store, new(object.Tree).Encode)
}

func (t *Tree) write(dir *node) (err error) {
	if !dir.hash.IsZero() {
		return nil
	}
	var tree object.Tree
	for name, child := range dir.children {
		if err := t.write(child); err != nil {
			return err
		} else if child.hash.IsZero() {
			delete(dir.children, name)
		} else {
			tree.Entries = append(tree.Entries, object.TreeEntry{Name: name, Mode: child.mode, Hash: child.hash})
		}
	}
	if len(tree.Entries) > 0 {
		sort.Sort(object.TreeEntrySorter(tree.Entries))
		dir.hash, err = encode(t.store, tree.Encode)
	}
	return err
}
