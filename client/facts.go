package client

import (
	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// maxFacts bounds the memory of a transaction that reads a whole tree.
const maxFacts = 1 << 18

// facts is what has been learned of one snapshot's shape, so that writing a file
// that was just read costs no request. It is only a cache: knowing something here
// is not depending on it.
type facts struct {
	shapes map[workspace.Path]shape
	names  map[workspace.Path][]string // only of directories that were to be removed
	ahead  map[workspace.Path]*preview // by directory
}

// A shape is as much of an entry as staging needs.
type shape struct {
	kind       workspace.Kind
	executable bool
}

func newFacts() facts {
	return facts{shapes: map[workspace.Path]shape{}, names: map[workspace.Path][]string{}, ahead: map[workspace.Path]*preview{}}
}

// learn notes what is at p. If anything is, all above it are directories.
func (f *facts) learn(p workspace.Path, entry *api.Entry) {
	if len(f.shapes) >= maxFacts {
		*f = newFacts()
	}
	f.shapes[p] = shape{kindOf(entry), entry.GetExecutable()}
	if kindOf(entry) == workspace.None {
		return
	}
	for dir := range p.Ancestors() {
		if f.shapes[dir].kind == workspace.Dir {
			break
		}
		f.shapes[dir] = shape{kind: workspace.Dir}
	}
}

// only is the facts about the paths that pass a test.
func (f *facts) only(keep func(workspace.Path) bool) facts {
	kept := newFacts()
	for p, s := range f.shapes {
		if keep(p) {
			kept.learn(p, &api.Entry{Kind: api.Kind(s.kind), Executable: s.executable})
		}
	}
	return kept
}

// shape returns what is at p, if that is known. Nothing is under what is not a directory.
func (f *facts) shape(p workspace.Path) (_ shape, known bool) {
	if p == workspace.Root {
		return shape{kind: workspace.Dir}, true
	}
	if s, ok := f.shapes[p]; ok {
		return s, true
	}
	for dir := range p.Ancestors() {
		if s, ok := f.shapes[dir]; ok {
			return shape{}, s.kind != workspace.Dir
		}
	}
	return shape{}, false
}
