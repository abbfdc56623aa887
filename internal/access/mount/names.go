package mount

import "github.com/kestrel-works/mews/workspace"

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

// compareNames comes before any time at or under dir is worked out. It relies on nothing, since all that
// comes of it is that files look newer. So a directory that cannot be listed counts as emptied.
func (m *Mount) compareNames(dir workspace.Path) {
	for _, dir := range m.layer.Times.ToCompare(dir) {
		entries, _ := readDir(m.tx.Proxy().Unrelied(), dir)
		m.layer.Times.Compare(dir, namesOf(entries))
	}
}
