package search

import (
	"errors"
	"sync"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// A sample is entries in which a search finds nothing, and which are shown all the same. A ripgrep that is given
// no path fails if it has not searched a single file, so a view with no matches would turn "no match" into an error.
//
// Only ripgrep knows which files it passes over. So it is shown all of each directory until it opens a file to search,
// and the transaction relies on all the names until then. From then on that one file settles the question.
// The files of a sample have no match, so they are shown empty, and may change or go without its noticing.
type sample struct {
	few *tree // every file that it might search, unless they are many

	mu     sync.Mutex
	shown  map[workspace.Path]workspace.Kind
	opened bool         // it has searched a file
	hold   *client.Hold // on the names, and then on that file's. Nil once it has searched a file of the result
}

var errMany = errors.New("there are many files")

// newSample takes a query of at least the files that ripgrep would search.
func newSample(tx *client.Txn, root workspace.Path, files client.Query) (*sample, error) {
	const many = 2000
	s, seen := &sample{few: newTree(root), shown: map[workspace.Path]workspace.Kind{}, hold: tx.Proxy().Hold()}, 0
	err := s.hold.Find(root.String(), files, func(name string, kind workspace.Kind) error {
		if seen++; seen > many {
			return errMany
		}
		s.few.add(workspace.Path(name), finding{kind: kind})
		return nil
	})
	if errors.Is(err, errMany) {
		s.few, err = nil, nil
	}
	return s, err
}

// widen adds to what has been found in a directory.
func (s *sample) widen(tx *client.Txn, dir workspace.Path, found []mount.Entry) ([]mount.Entry, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.opened {
		return found, nil
	}
	all, err := s.list(tx, dir)
	for _, e := range found {
		delete(all, e.Name)
	}
	for name, kind := range all {
		s.shown[dir.Join(name)] = kind
		found = append(found, mount.Entry{Name: name, Kind: kind})
	}
	return found, err
}

func (s *sample) list(tx *client.Txn, dir workspace.Path) (map[string]workspace.Kind, error) {
	all := map[string]workspace.Kind{}
	if s.few != nil {
		for name, f := range s.few.dirs[dir] {
			all[name] = f.kind
		}
		return all, nil
	}
	entries, err := tx.Proxy().Unrelied().ReadDir(dir.String())
	for _, e := range entries {
		if e.IsDir() {
			all[e.Name()] = workspace.Dir
		} else if e.Type().IsRegular() {
			all[e.Name()] = workspace.File
		}
	}
	if errors.Is(err, workspace.NotExist) { // so it had no file that might be searched
		err = nil
	}
	return all, err
}

// kindOf is None for what is no part of the sample. There need not be one.
func (s *sample) kindOf(p workspace.Path) workspace.Kind {
	if s == nil {
		return workspace.None
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown[p]
}

// searches notes that ripgrep has opened a file, which is in the result or else in the sample.
func (s *sample) searches(tx *client.Txn, p workspace.Path, inResult bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hold == nil || !inResult && (s.opened || s.shown[p] != workspace.File) {
		return nil
	}
	var next *client.Hold
	if !inResult {
		next = tx.Proxy().Hold()
		file := client.Query{Glob: EscapeGlob(string(p)), Kind: workspace.File}
		if err := next.Find(p.Parent().String(), file, func(string, workspace.Kind) error { return nil }); refused(err) {
			return nil // so the names stay relied on
		} else if err != nil {
			return err
		}
	}
	err := s.hold.Withdraw()
	s.hold, s.opened = next, true
	return err
}
