package search

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// A tree is what has been found under one root, with the directories that lead there.
type tree struct {
	root workspace.Path
	dirs map[workspace.Path]map[string]finding
	// ignoreFiles is all those under the root, or nil if each directory is asked for its own.
	ignoreFiles map[workspace.Path]workspace.Kind
	sample      *sample // nil if it needs none
}

type finding struct {
	kind   workspace.Kind
	read   bool // if the process looks at it, that is a read
	sketch bool // its kind is all that the process needs
}

func newTree(root workspace.Path) *tree {
	return &tree{root: root, dirs: map[workspace.Path]map[string]finding{root: {}}}
}

func (t *tree) add(p workspace.Path, f finding) {
	dir := p.Parent()
	if t.dirs[dir] == nil {
		t.dirs[dir] = map[string]finding{}
		t.add(dir, finding{kind: workspace.Dir, sketch: true})
	}
	if old, known := t.dirs[dir][p.Name()]; known {
		f.read, f.sketch = f.read || old.read, old.sketch
	}
	t.dirs[dir][p.Name()] = f
}

// findIgnoreFiles makes one more search, if that is quicker than asking of each directory.
// The price is a conflict with whoever adds or removes one anywhere under the root.
func (t *tree) findIgnoreFiles(tx *client.Txn, names []string) error {
	const fewDirs = 100
	if len(t.dirs) <= fewDirs || names == nil {
		return nil
	}
	t.ignoreFiles = map[workspace.Path]workspace.Kind{}
	return tx.Find(t.root.String(), client.Query{Glob: "**/" + AnyOf(names)}, func(name string, kind workspace.Kind) error {
		t.ignoreFiles[workspace.Path(name)] = kind
		return nil
	})
}

// list adds a directory's ignore files to what was found there, and relies on there being no others.
// Newer ripgreps do not look for them, but learn of them from the listing.
func (t *tree) list(tx *client.Txn, dir workspace.Path, ignoreFiles []string) ([]mount.Entry, error) {
	entries := make([]mount.Entry, len(ignoreFiles), len(ignoreFiles)+len(t.dirs[dir]))
	var lookups errgroup.Group
	for i, name := range ignoreFiles {
		if entries[i] = (mount.Entry{Name: name, Kind: t.ignoreFiles[dir.Join(name)]}); t.ignoreFiles != nil {
			continue
		}
		lookups.Go(func() error {
			entry, err := tx.Proxy().Lookup(dir.Join(name).String())
			if errors.Is(err, workspace.NotExist) {
				return nil
			}
			entries[i].Kind = workspace.Kind(entry.GetKind())
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	for name, found := range t.dirs[dir] {
		if !slices.Contains(ignoreFiles, name) {
			entries = append(entries, mount.Entry{Name: name, Kind: found.kind})
		}
	}
	entries = slices.DeleteFunc(entries, func(e mount.Entry) bool { return e.Kind == workspace.None })
	var err error
	if t.sample != nil {
		entries, err = t.sample.widen(tx, dir, entries)
	}
	slices.SortFunc(entries, func(a, b mount.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries, err
}
