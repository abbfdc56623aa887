package mount

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// Local entries move with their directory, and the layer is saved before it is known whether that move will land.
// So the layer also keeps what it had at the old path, until it is told that the work has landed.

// keepMoved adds that to the entries which are about to be saved. If the task is known to have failed,
// it copies the files that the directory will lack all the same. It needs Mount.names for writing.
func (m *Mount) keepMoved(entries []layer.Entry, changes []client.Change) []layer.Entry {
	moves := slices.DeleteFunc(changes, func(c client.Change) bool {
		return c.Op != client.Move || c.Kind != workspace.Dir || c.SetAside
	})
	slices.SortFunc(moves, func(a, b client.Change) int { return cmp.Compare(a.From, b.From) }) // the outer directory first
	kept := map[string]bool{}
	for _, c := range moves {
		inherited := &layer.Entry{InTree: true, Children: m.layer.Entries}
		for name := range strings.SplitSeq(string(c.From), "/") {
			if inherited != nil {
				inherited = childOf(inherited, name)
			}
		}
		lost := m.localContents(c.Path)
		if inherited != nil && inherited.InTree {
			had := map[workspace.Path]string{}
			m.addContents(had, c.From, *inherited)
			// After a commit, what was inherited may say that something was done which that commit has undone.
			if _, n := m.nodeAt(c.From); n == nil && !m.hasLanded {
				back, contents := m.unchangedPart(*inherited, c.From, nil, moves), map[workspace.Path]string{}
				var added workspace.Path
				if entries, added = withEntry(entries, workspace.Root, c.From, m.renumbered(back, map[uint64]uint64{})); added != workspace.Root {
					m.movedFrom = append(m.movedFrom, added)
					m.addContents(contents, c.From, back)
				}
				for _, content := range contents {
					kept[content] = true
				}
			}
			maps.DeleteFunc(lost, func(p workspace.Path, content string) bool { return had[c.From+p[len(c.Path):]] == content })
			maps.Copy(lost, had)
		}
		maps.DeleteFunc(lost, func(p workspace.Path, content string) bool {
			return kept[content] || m.displaced[content] || isPackage(p)
		})
		if len(lost) > 0 && m.failed.Load() && (m.discarded || !m.tx.Ended()) {
			m.keepCopies(lost, fmt.Errorf("the move of %s to %s has not landed, and unless it does, the next task will lack some ignored files or the changes to them, such as %s",
				c.From, c.Path, slices.Min(slices.Collect(maps.Keys(lost)))))
		}
	}
	return entries
}

// addContents adds where the content is of each file at or under e, which is at p, unless it is empty.
func (m *Mount) addContents(contents map[workspace.Path]string, p workspace.Path, e layer.Entry) {
	if e.Content != "" && e.Size > 0 {
		contents[p] = m.layer.Path(e.Content)
	}
	for _, child := range e.Children {
		m.addContents(contents, p.Join(child.Name), child)
	}
}

// unchangedPart returns a copy of e, a directory that the tree has at p and that is now n unless it has moved, without what the task has changed in it.
// That may be a stamp, of a product elsewhere that the task has changed too. An ignored directory goes whole, and a database goes with its logs.
// But the log of a database in the tree always stays, since it is tied to that by a hash.
func (m *Mount) unchangedPart(e layer.Entry, p workspace.Path, n *node, moves []client.Change) layer.Entry {
	if i := slices.IndexFunc(moves, func(c client.Change) bool { return c.From == p }); i >= 0 {
		_, n = m.nodeAt(moves[i].Path)
	}
	changed := map[workspace.Path]bool{}
	for _, child := range e.Children {
		if !child.InTree && !n.stillHas(child) {
			changed[databaseOf(p.Join(child.Name))] = true
		}
	}
	e.Children = slices.DeleteFunc(slices.Clone(e.Children), func(child layer.Entry) bool {
		return changed[databaseOf(p.Join(child.Name))] && child.LogOf == nil
	})
	for i, child := range e.Children {
		var now *node
		if n != nil {
			now = n.children[child.Name]
		}
		if child.InTree && (now != nil || !n.stillHas(child)) {
			e.Children[i] = m.unchangedPart(child, p.Join(child.Name), now, moves)
		}
	}
	return e
}

// stillHas reports whether the directory n, which is nil if it has gone, has e and all that was under e as it inherited them.
// It goes by sizes and times, since a file that the move has staged no longer refers to the layer's content.
func (n *node) stillHas(e layer.Entry) bool {
	if n == nil || n.children[e.Name] == nil {
		return n != nil && n.saved[e.Name] != nil
	}
	f := n.children[e.Name].file()
	if f.kind() != e.Mode&syscall.S_IFMT {
		return false
	} else if f.kind() == syscall.S_IFDIR {
		return !slices.ContainsFunc(e.Children, func(child layer.Entry) bool { return !f.stillHas(child) })
	}
	return f.ino == e.Ino && f.size == e.Size && f.mtime.UnixNano() == e.ModTime && f.target == e.Target
}

// renumbered returns a copy of e with new inode numbers, since the entries that have moved keep theirs.
func (m *Mount) renumbered(e layer.Entry, numbers map[uint64]uint64) layer.Entry {
	if numbers[e.Ino] == 0 {
		numbers[e.Ino] = 1 + m.serial.Add(1)
	}
	e.Ino, e.Children = numbers[e.Ino], slices.Clone(e.Children)
	for i, child := range e.Children {
		e.Children[i] = m.renumbered(child, numbers)
	}
	return e
}

// withEntry adds e at p to the entries of dir, and returns the topmost path that is new. That is the root if the place is taken.
func withEntry(entries []layer.Entry, dir, p workspace.Path, e layer.Entry) (_ []layer.Entry, added workspace.Path) {
	name, _, deeper := strings.Cut(strings.TrimPrefix(string(p[len(dir):]), "/"), "/")
	i := slices.IndexFunc(entries, func(e layer.Entry) bool { return e.Name == name })
	switch {
	case i < 0 && deeper:
		children, _ := withEntry(nil, dir.Join(name), p, e)
		return append(entries, layer.Entry{Name: name, InTree: true, Mode: e.Mode, Children: children}), dir.Join(name)
	case i < 0:
		return append(entries, e), p
	case deeper && entries[i].InTree:
		entries[i].Children, added = withEntry(slices.Clone(entries[i].Children), dir.Join(name), p, e)
	}
	return entries, added
}
