package mount

import (
	"syscall"

	"github.com/kestrel-works/mews/workspace"
)

// Exempt keeps the ignore rules from the files that git tracks, and from the directories on the way to them, until it is next called.
// A file that is local already stays so, since a caller may not publish what it could not write.
func (m *Mount) Exempt(files []workspace.Path) {
	m.names.Lock()
	defer m.names.Unlock()
	was, now := m.ignores.exempted(), map[workspace.Path]bool{}
	for _, file := range files {
		if _, n := m.nodeAt(file); n != nil && n.local && !was[file] {
			continue
		}
		for p := file; p != workspace.Root && !now[p]; p = p.Parent() {
			now[p] = true
		}
	}
	m.ignores.exempt.Store(&now)
	for p := range now {
		if _, n := m.nodeAt(p); n != nil && n.local && !was[p] { // so what is made in it will be too, until the rules are applied again
			m.rulesChanged(p)
		}
	}
	for p := range was {
		if _, n := m.nodeAt(p); n != nil && n.added && !now[p] {
			if ignored, err := m.ignored(p, n.kind() == syscall.S_IFDIR); ignored || err != nil { // the commit will ask again
				m.rulesChanged(p)
			}
		}
	}
}

func (i *ignores) exempted() map[workspace.Path]bool {
	if paths := i.exempt.Load(); paths != nil {
		return *paths
	}
	return nil
}
