package mount

import (
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// A command such as "mews rm" stages its change in the transaction, which has no local entries and no hard links.
// So it first asks the mount whether its paths have any. Where they have none, the question adds nothing to what is relied on.
// Each answer is false if there is an error, which the command then meets for itself.

// IsLocalFile reports whether a program would find a local file at p.
func (m *Mount) IsLocalFile(p workspace.Path) bool { return m.isLocal(p, syscall.S_IFREG) }

// IsLocalLink is the same for a symbolic link.
func (m *Mount) IsLocalLink(p workspace.Path) bool { return m.isLocal(p, syscall.S_IFLNK) }

func (m *Mount) isLocal(p workspace.Path, kind uint32) bool {
	m.names.Lock()
	defer m.names.Unlock()
	n, e := m.knownAt(p)
	if e != nil && !e.InTree && m.treeLacks(p) {
		n = m.findPath(p)
	}
	return n != nil && n.local && n.kind() == kind
}

// IsHardLinked reports whether the file at p has another name.
func (m *Mount) IsHardLinked(p workspace.Path) bool {
	m.names.Lock()
	defer m.names.Unlock()
	n, _ := m.knownAt(p)
	return n != nil && n.kind() == syscall.S_IFREG && n.file().links > 1
}

// HoldsLocal reports whether p is a directory of the tree under which a program would find a local entry.
func (m *Mount) HoldsLocal(p workspace.Path) bool {
	m.names.Lock()
	defer m.names.Unlock()
	n, e := m.knownAt(p)
	if e != nil && e.InTree {
		n = m.findPath(p)
	}
	if n == nil || n == m.root || !n.tracked() || !n.holdsLocal() || n.reviveDeep(m.ctx) != nil {
		return false
	}
	found := false
	_ = n.eachLocal(func(child *node) error {
		found = found || !child.parent.unlisted(child.name)
		return nil
	})
	return found
}

// From here on, each function needs Mount.names for writing.

func (m *Mount) treeLacks(p workspace.Path) bool {
	_, err := m.tx.Proxy().Unrelied().Lstat(p.String())
	return errors.Is(err, workspace.NotExist)
}

// knownAt returns the node at p, or else the inherited entry that may become one. It reads nothing.
func (m *Mount) knownAt(p workspace.Path) (n *node, e *layer.Entry) {
	n = m.root
	for name := range strings.SplitSeq(string(p), "/") {
		if n != nil {
			if n, e = n.children[name], n.saved[name]; n != nil {
				e = nil
			}
		} else {
			e = childOf(e, name)
		}
		if n == nil && e == nil {
			break
		}
	}
	return n, e
}

func childOf(dir *layer.Entry, name string) *layer.Entry {
	if i := slices.IndexFunc(dir.Children, func(e layer.Entry) bool { return e.Name == name }); i >= 0 {
		return &dir.Children[i]
	}
	return nil
}

// findPath looks up each name of p as a program would, but follows no link.
func (m *Mount) findPath(p workspace.Path) (n *node) {
	n = m.root
	for name := range strings.SplitSeq(string(p), "/") {
		if n.kind() != syscall.S_IFDIR {
			return nil
		}
		child, err := n.find(m.ctx, name)
		if err != nil {
			return nil
		}
		n = child
	}
	return n
}
