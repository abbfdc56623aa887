package mount

import (
	"cmp"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A product may rest on which names a directory has, and no file's time shows that one has gone: see [layer.Listing].

// noteNames is told of each listing that a program is given.
func (m *Mount) noteNames(dir workspace.Path, entries []Entry) {
	m.layer.Times.Listed(dir, namesOf(entries))
}

func namesOf(entries []Entry) []string {
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name
	}
	return names
}

// compareNames comes before any time at or under dir is worked out.
func (m *Mount) compareNames(dir workspace.Path) {
	for _, dir := range m.layer.Times.ToCompare(dir) {
		m.lostNames(dir)
	}
}

// lostNames relies on nothing, since all that comes of it is that files look newer. So a directory that cannot be listed counts as emptied.
func (m *Mount) lostNames(dir workspace.Path) bool {
	entries, _ := readDir(m.tx.Proxy().Unrelied(), dir)
	return m.layer.Times.Compare(dir, namesOf(entries))
}

func (m *Mount) timeOfDir(dir workspace.Path) time.Time {
	return cmp.Or(m.layer.Times.OfDir(dir), dirTime)
}

// renew does the same for the names that have gone during this mount, and returns the nodes whose times it has changed.
// It is kept for a verification, since other programs expect times to hold still. It needs Mount.names for writing.
func (n *node) renew(now time.Time, lost bool) (stale []outdated) {
	if lost = lost || len(n.vacated) > 0 && n.m.lostNames(n.path()); lost {
		file := n.file()
		if file.mtime.Equal(file.checkedOut) { // or it has been edited, which the layer must still learn
			file.checkedOut = now
		}
		file.mtime, stale = now, []outdated{{node: file}}
	}
	for _, child := range n.children {
		if !child.local && (lost || child.kind() == syscall.S_IFDIR) {
			stale = append(stale, child.renew(now, lost)...)
		}
	}
	return stale
}
