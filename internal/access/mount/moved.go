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
	moves := slices.DeleteFunc(slices.Clone(changes), func(c client.Change) bool {
		return c.Op != client.Move || c.Kind != workspace.Dir || c.SetAside || c.From == c.Path
	})
	slices.SortFunc(moves, func(a, b client.Change) int { return cmp.Compare(a.From, b.From) }) // the outer directory first
	kept, changed, numbers := map[string]bool{}, map[workspace.Path]bool{}, map[uint64]uint64{}
	for _, c := range moves {
		if inherited := m.inheritedDir(c.From); inherited != nil {
			m.findChanged(changed, *inherited, c.From, nil, moves)
		}
	}
	for _, c := range moves {
		lost := m.localContents(c.Path)
		if inherited := m.inheritedDir(c.From); inherited != nil {
			had := map[workspace.Path]string{}
			m.addContents(had, c.From, *inherited)
			// After a commit, what was inherited may say that something was done which that commit has undone.
			if _, n := m.nodeAt(c.From); n == nil && !m.hasLanded && !isTaken(c.From, changes) {
				back, contents := *inherited, map[workspace.Path]string{}
				if len(changed) > 0 {
					back = m.dataIn(back, c.From, changed)
				}
				var added workspace.Path
				if entries, added = withEntry(entries, workspace.Root, c.From, m.renumbered(back, numbers)); added != workspace.Root {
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
			return kept[content] || m.displaced[content] || isPackage(p) && !c.From.Contains(p)
		})
		if len(lost) > 0 && m.failed.Load() && (m.discarded || !m.tx.Ended()) {
			m.tellOfLost(c, lost)
		}
	}
	return entries
}

// isTaken reports whether the work may have something at a path again. Resumed work has no node there until it looks.
func isTaken(p workspace.Path, changes []client.Change) bool {
	return slices.ContainsFunc(changes, func(c client.Change) bool {
		return c.Op != client.Remove && p.Contains(c.Path) || c.Op == client.Move && c.Path.Contains(p)
	})
}

// tellOfLost warns of the files that do not come back from a move, and copies those that are not a package's.
func (m *Mount) tellOfLost(move client.Change, lost map[workspace.Path]string) {
	warning := fmt.Errorf("the move of %s to %s has not landed, and unless it does, the next task will lack some ignored files or the changes to them, such as %s",
		move.From, move.Path, slices.Min(slices.Collect(maps.Keys(lost))))
	if maps.DeleteFunc(lost, func(p workspace.Path, _ string) bool { return isPackage(p) }); len(lost) == 0 {
		m.Warn(warning)
	} else {
		m.keepCopies(lost, warning)
	}
}

// inheritedDir returns what the layer had in the tree's directory at p, or nil.
func (m *Mount) inheritedDir(p workspace.Path) *layer.Entry {
	e := &layer.Entry{InTree: true, Children: m.layer.Entries}
	for name := range strings.SplitSeq(string(p), "/") {
		if e = childOf(e, name); e == nil || !e.InTree {
			return nil
		}
	}
	return e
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

// findChanged adds the paths of the ignored entries of e that the task has changed, and for a log that of its database.
// One that the task was not shown is added as false: it is unchanged, but the task has built without it.
// The tree has e at p, and it is now the directory n, unless it has moved. If it has gone, n is nil.
func (m *Mount) findChanged(changed map[workspace.Path]bool, e layer.Entry, p workspace.Path, n *node, moves []client.Change) {
	if i := slices.IndexFunc(moves, func(c client.Change) bool { return c.From == p }); i >= 0 {
		if _, n = m.nodeAt(moves[i].Path); n == nil { // this mount has not even looked at it
			return
		}
	}
	for _, child := range e.Children {
		switch at := p.Join(child.Name); {
		case n != nil && n.stillHas(child):
		case !child.InTree:
			_, passedOver := m.ignores.passedOver.Load(entryName{child.Name, child.Ino})
			changed[databaseOf(at)] = changed[databaseOf(at)] || !passedOver || n == nil || n.children[child.Name] != nil
		case n == nil:
			m.findChanged(changed, child, at, nil, moves)
		default:
			m.findChanged(changed, child, at, n.children[child.Name], moves)
		}
	}
}

// stillHas reports whether the directory n has e, and all that was under e, as it inherited them.
// It goes by sizes and times, since a file that the move has staged no longer refers to the layer's content, and one that is put back has another number.
func (n *node) stillHas(e layer.Entry) bool {
	if n.children[e.Name] == nil {
		return n.saved[e.Name] != nil
	}
	f := n.children[e.Name].file()
	if f.kind() != e.Mode&syscall.S_IFMT {
		return false
	} else if f.kind() == syscall.S_IFDIR {
		return !slices.ContainsFunc(e.Children, func(child layer.Entry) bool { return !f.stillHas(child) })
	}
	return f.size == e.Size && f.mtime.UnixNano() == e.ModTime && f.timeSet.IsZero() && f.target == e.Target
}

// dataIn returns a copy of e, which the tree has at p, for when the task has changed some of what it moved. That may be a stamp, of a
// product elsewhere that it has changed too, so it cannot come back; and the rest may hold its stamp, or pass for the whole.
// So this has only the logs of databases in the tree, and the settings and databases that are unchanged, with their logs.
func (m *Mount) dataIn(e layer.Entry, p workspace.Path, changed map[workspace.Path]bool) layer.Entry {
	var children []layer.Entry
	for _, child := range e.Children {
		at, database := p.Join(child.Name), &child
		if databaseOf(at) != at {
			database = childOf(&e, databaseOf(at).Name())
		}
		switch {
		case child.InTree:
			children = append(children, m.dataIn(child, at, changed))
		case child.LogOf == nil && (changed[databaseOf(at)] || child.Mode&syscall.S_IFMT == syscall.S_IFDIR):
		case child.LogOf != nil, child.Name == ".env", strings.HasPrefix(child.Name, ".env."),
			database != nil && database.Content != "" && isDatabase(m.layer.Path(database.Content)):
			children = append(children, child)
		}
	}
	e.Children = children
	return e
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

// withEntry adds e at p to the entries of dir, and returns the topmost path that is new. That is the root if a local entry has the place.
func withEntry(entries []layer.Entry, dir, p workspace.Path, e layer.Entry) (_ []layer.Entry, added workspace.Path) {
	name, _, deeper := strings.Cut(strings.TrimPrefix(string(p[len(dir):]), "/"), "/")
	i := slices.IndexFunc(entries, func(e layer.Entry) bool { return e.Name == name })
	switch {
	case i < 0 && deeper:
		children, _ := withEntry(nil, dir.Join(name), p, e)
		return append(entries, layer.Entry{Name: name, InTree: true, Mode: e.Mode, Children: children}), dir.Join(name)
	case i < 0:
		return append(entries, e), p
	case !deeper && entries[i].InTree: // as an earlier mount of the same work put it back
		entries[i], added = e, p
	case deeper && entries[i].InTree:
		entries[i].Children, added = withEntry(slices.Clone(entries[i].Children), dir.Join(name), p, e)
	}
	return entries, added
}
