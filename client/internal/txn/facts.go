package txn

import (
	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// maxFacts bounds the memory of a transaction that reads a whole tree.
const maxFacts = 1 << 18

// Facts is what has been learned of one snapshot's shape, so that writing a file
// that was just read costs no request. It is only a cache: knowing something here
// is not depending on it.
type Facts struct {
	shapes map[workspace.Path]shape
	names  map[workspace.Path][]string // only of directories that were to be removed
}

// A shape is as much of an entry as staging needs.
type shape struct {
	kind       workspace.Kind
	executable bool
}

// NewFacts knows nothing.
func NewFacts() Facts {
	return Facts{shapes: map[workspace.Path]shape{}, names: map[workspace.Path][]string{}}
}

// Learn notes what is at p. If anything is, all above it are directories.
func (f *Facts) Learn(p workspace.Path, entry *api.Entry) {
	if len(f.shapes) >= maxFacts {
		*f = NewFacts()
	}
	f.shapes[p] = shape{workspace.Kind(entry.GetKind()), entry.GetExecutable()}
	if workspace.Kind(entry.GetKind()) == workspace.None {
		return
	}
	for dir := range p.Ancestors() {
		if f.shapes[dir].kind == workspace.Dir {
			break
		}
		f.shapes[dir] = shape{kind: workspace.Dir}
	}
}

// LearnNames notes all the names in a directory.
func (f *Facts) LearnNames(dir workspace.Path, names []string) { f.names[dir] = names }

// IsNoLink reports whether p is known to be something other than a symbolic link.
func (f *Facts) IsNoLink(p workspace.Path) bool {
	s, known := f.shape(p)
	return known && s.kind != workspace.Symlink
}

// Validated is the facts that still hold once d has advanced: those about the paths that it has read.
func (f *Facts) Validated(d *Draft) Facts {
	kept := NewFacts()
	for p, s := range f.shapes {
		if d.ReliesOn(Subject{Path: p}) {
			kept.Learn(p, &api.Entry{Kind: api.Kind(s.kind), Executable: s.executable})
		}
	}
	return kept
}

// shape returns what is at p, if that is known. Nothing is under what is not a directory.
func (f *Facts) shape(p workspace.Path) (_ shape, known bool) {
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
