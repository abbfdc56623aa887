package mount

import (
	"syscall"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// A product may rest on a name that was only looked up: one that was not found, as a header along an include path, or one that
// "test -e" found. The kernel remembers both, and answers the next program by itself. So each product counts as made from all that it may know by then.

// lookups is that knowledge. The lock of Mount.builders guards it.
type lookups struct {
	// all is a binary tree with a leaf for each path. A change copies only the way to its leaf, so products share the rest.
	all    *layer.Sources
	height int
	byPath map[workspace.Path]lookup
}

type lookup struct {
	leaf     *layer.Sources // nil if nothing is known now
	number   int
	missedBy int // the process
}

// set replaces what is known of p, for the products that are yet to be written.
func (ls *lookups) set(p workspace.Path, leaf *layer.Sources, missedBy int) {
	l, known := ls.byPath[p]
	if ls.byPath == nil {
		ls.byPath = map[workspace.Path]lookup{}
	}
	if !known {
		l.number = len(ls.byPath)
	}
	if l.number == 1<<ls.height {
		ls.all, ls.height = &layer.Sources{Before: ls.all}, ls.height+1
	}
	ls.byPath[p], ls.all = lookup{leaf, l.number, missedBy}, withLeaf(ls.all, ls.height, l.number, leaf)
}

func withLeaf(tree *layer.Sources, height, number int, leaf *layer.Sources) *layer.Sources {
	if height == 0 {
		return leaf
	}
	var left, right *layer.Sources
	if tree != nil {
		left, right = tree.Before, tree.Also
	}
	if number>>(height-1)&1 == 0 {
		return &layer.Sources{Before: withLeaf(left, height-1, number, leaf), Also: right}
	}
	return &layer.Sources{Before: left, Also: withLeaf(right, height-1, number, leaf)}
}

// forgetLookup is told that what the kernel knew of p is no longer so.
func (m *Mount) forgetLookup(p workspace.Path) {
	m.builders.mu.Lock()
	defer m.builders.mu.Unlock()
	if ls := &m.builders.lookups; ls.byPath[p].leaf != nil {
		ls.set(p, nil, 0)
	}
}

// forgetLookups does that for n and all under it. It needs Mount.names for writing.
func (n *node) forgetLookups() {
	n.eachNode(func(n *node) {
		if n.tracked() {
			n.m.forgetLookup(n.path())
		}
	})
}

func (m *Mount) noteMissed(p workspace.Path, pid int) {
	m.builders.mu.Lock()
	defer m.builders.mu.Unlock()
	if ls := &m.builders.lookups; ls.byPath[p].leaf == nil || !ls.byPath[p].leaf.Absent {
		ls.set(p, &layer.Sources{Read: layer.Read{Path: p, Kind: workspace.File, Absent: true}}, pid)
	}
}

// noteCame is told that the tree has gained p, before that is shown. If a script has itself missed p and then made it, that was its output, and no source.
func (m *Mount) noteCame(p workspace.Path, by author) {
	m.builders.mu.Lock()
	defer m.builders.mu.Unlock()
	if l := m.builders.lookups.byPath[p]; l.leaf != nil && by.inScript && !by.piped && l.missedBy == by.pid {
		l.leaf.Read = layer.Read{}
	}
}

// noteShown is told whenever the kernel is given n's attributes. It needs n locked.
func (n *node) noteShown() {
	n.m.builders.mu.Lock()
	defer n.m.builders.mu.Unlock()
	n.m.rebuild.noteUsed(n.sources)
	n.noteFound()
}

// noteFound needs both locks.
func (n *node) noteFound() {
	if n.parent == nil || !n.known || n.unrelied() {
		return
	}
	r := layer.Read{Kind: workspace.File, Stat: layer.Stat{Found: true}}
	switch n.kind() {
	case syscall.S_IFDIR:
		r.Kind = workspace.Dir
	case syscall.S_IFLNK:
		r.Kind = workspace.Symlink
	default:
		settled := n.writers == 0
		r.Stat = layer.Stat{Found: true, Executable: n.mode&syscall.S_IXUSR != 0, Empty: settled && n.size == 0, NotEmpty: settled && n.size > 0}
	}
	ls := &n.m.builders.lookups
	for _, name := range n.trackedNames() {
		r.Path = name.path()
		if was := ls.byPath[r.Path].leaf; was == nil || was.Kind != r.Kind || was.Stat != r.Stat {
			leaf := &layer.Sources{Read: r}
			if ls.set(r.Path, leaf, 0); n.madeBy != nil {
				n.readBack = append(n.readBack, leaf)
			}
		}
	}
}
