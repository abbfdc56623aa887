package mount

import (
	"regexp"
	"slices"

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
	if slices.Contains(names, "configure.ac") {
		return slices.DeleteFunc(names, func(name string) bool { return name != "conftest.py" && configureTemporary.MatchString(name) })
	}
	return names
}

// configureTemporary matches the files that a configure script makes, lists and removes. Were they missed afterwards, each run of it would cause the next.
// No other name is let off for having come and gone, since a task can make a source, build it and remove it.
var configureTemporary = regexp.MustCompile(`^conf(test|defs|inc|mf)(\.|$)|^a\.out$`)

// compareNames comes before any time at or under dir is worked out. It relies on nothing, since all that
// comes of it is that files look newer. So a directory that cannot be listed counts as emptied.
func (m *Mount) compareNames(dir workspace.Path) {
	for _, dir := range m.layer.Times.ToCompare(dir) {
		entries, _ := readDir(m.tx.Proxy().Unrelied(), dir)
		m.layer.Times.Compare(dir, namesOf(entries))
	}
}
