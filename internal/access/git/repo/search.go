package repo

import (
	"errors"
	"io/fs"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A Search picks, of the files that a request's pathspecs match, those in which "git grep" can find something.
type Search struct {
	Query client.Query
	Reads bool // each of those is relied on whole, and not only for its matches
}

func (t tree) search(search Search, spec Pathspec, s *selection) error {
	matches := spec.Matcher()
	add := func(to *[]string, name string) {
		if p, ok := t.relative(workspace.Path(name)); ok && matches(p) && (len(*to) == 0 || (*to)[len(*to)-1] != p) {
			*to = append(*to, p)
		}
	}
	found := &s.matched
	if search.Reads {
		found = &s.read
	}
	search.Query.Glob = t.glob(spec)
	err := t.tx.Grep(t.name(spec.Dir()), search.Query, func(m client.Match) error {
		if add(found, m.Path); len(*found) > maxContents {
			return fs.SkipAll
		}
		return nil
	})
	if passed, ok := errors.AsType[*client.PassedOverError](err); ok {
		for _, f := range passed.Files {
			add(&s.read, f.Path)
		}
	} else if !isAbsence(err) && !errors.Is(err, fs.SkipAll) {
		return err
	}
	return nil
}
