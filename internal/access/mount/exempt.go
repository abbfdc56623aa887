package mount

import (
	"syscall"

	"github.com/kestrel-works/mews/workspace"
)

// An exemption holds for a file or for a directory, and not for the other at the same path.
type exemption struct {
	path  workspace.Path
	isDir bool
}

// Exempt keeps the ignore rules from the files that git tracks, and from the directories on the way to them, until it is next called.
// A file that is local already, and still ignored, stays so, since a caller may not publish what it could not write.
func (m *Mount) Exempt(files []workspace.Path) {
	m.names.Lock()
	defer m.names.Unlock()
	was, now := m.ignores.exempted(), map[exemption]bool{}
	for _, file := range files {
		e := exemption{file, false}
		if _, n := m.nodeAt(file); n != nil && n.local && !was[e] && n.staysLocal() {
			continue
		}
		for ; e.path != workspace.Root && !now[e]; e = (exemption{e.path.Parent(), true}) {
			now[e] = true
		}
	}
	m.ignores.exempt.Store(&now)
	for e := range now {
		if _, n := m.nodeAt(e.path); n != nil && n.local && !was[e] { // so what is made in it will be too, until the rules are applied again
			m.rulesChanged(e.path)
		}
	}
	for e := range was {
		if _, n := m.nodeAt(e.path); n != nil && n.added && !now[e] {
			if ignored, err := m.ignored(e.path, n.kind() == syscall.S_IFDIR); ignored || err != nil { // the commit will ask again
				m.rulesChanged(e.path)
			}
		}
	}
}

func (i *ignores) exempted() map[exemption]bool {
	if all := i.exempt.Load(); all != nil {
		return *all
	}
	return nil
}
