package history

import (
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/workspace"
)

// A Query is what a Grep or a Glob looks for. The model takes it that a
// pattern matches no long line, and no file whose text was not recorded.
type Query struct {
	Pattern     string `json:"pattern,omitempty"`
	IgnoreCase  bool   `json:"ignore_case,omitempty"`
	LineNumbers bool   `json:"line_numbers,omitempty"`
	FilesOnly   bool   `json:"files_only,omitempty"`
	Glob        string `json:"glob,omitempty"`  // without braces
	Words       string `json:"words,omitempty"` // what a conflict calls it
}

// A Match is one line that a Grep found, or one name that a Glob did.
type Match struct {
	Path workspace.Path `json:"path"`
	Kind Kind           `json:"kind,omitempty"` // for a Glob
	Line int            `json:"line,omitempty"`
	Text string         `json:"text,omitempty"`
}

func (op Op) searches() bool { return op == Grep || op == Glob }

// A search is a query as one call made it, over the patches that it saw in one file, if any.
type search struct {
	Query
	line    *regexp.Regexp // nil for a glob, or a pattern that is not sound
	patches []*Event
}

func newSearch(q Query) search {
	s, flags := search{Query: q}, ""
	if q.IgnoreCase {
		flags = "(?i)"
	}
	if q.Pattern != "" {
		s.line, _ = regexp.Compile(flags + q.Pattern)
	}
	return s
}

func (q Query) wants(p workspace.Path) bool {
	return q.Glob == "" || like(strings.Split(q.Glob, "/"), strings.Split(string(p), "/"))
}

func like(glob, names []string) bool {
	switch {
	case len(glob) == 0:
		return len(names) == 0
	case glob[0] == "**":
		return like(glob[1:], names) || len(names) > 0 && like(glob, names[1:])
	case len(names) == 0:
		return false
	}
	same, _ := path.Match(glob[0], names[0])
	return same && like(glob[1:], names[1:])
}

// finds is the result at p, if that held n.
func (s *search) finds(p workspace.Path, n node) (found []Match) {
	for _, e := range s.patches {
		if n.Kind != "" && n.Kind != File {
			return []Match{{Text: "an error"}}
		}
		var applies bool
		if n, applies = patched(n, e); !applies {
			return []Match{{Text: "an error"}}
		}
	}
	switch {
	case n.Kind == "" || !s.wants(p):
		return nil
	case s.line == nil:
		return []Match{{Path: p, Kind: n.Kind}}
	}
	for i, line := range slices.Collect(strings.Lines(n.text)) {
		switch line = strings.TrimSuffix(line, "\n"); {
		case !s.line.MatchString(line):
		case s.FilesOnly:
			return []Match{{Path: p}}
		case s.LineNumbers:
			found = append(found, Match{Path: p, Line: i + 1, Text: line})
		default:
			found = append(found, Match{Path: p, Text: line})
		}
	}
	return found
}

func (s *search) differs(p workspace.Path, a, b node) bool {
	return !slices.Equal(s.finds(p, a), s.finds(p, b))
}

// searched is all that e looks through. A glob finds only what is under its path.
func (v *view) searched(e *Event) []node {
	if e.Op == Glob {
		return v.descendants(e.Path)
	}
	return v.subtree(e.Path)
}

// searchRefusals lets a glob find nothing where a grep would fail.
func (v *view) searchRefusals(e *Event) (kinds []workspace.ErrorKind) {
	if e.Op == Glob {
		return nil
	}
	if v.get(e.Path).Kind == "" {
		kinds = append(kinds, workspace.NotExist)
	}
	for p := range v.misfits {
		if e.Path.Contains(p) && e.Query.wants(p) {
			return append(kinds, workspace.NoMatch, workspace.IsDir)
		}
	}
	return kinds
}

// compareMatches takes the files in any order, and the lines of each in theirs.
func (v *view) compareMatches(e *Event) *mismatch {
	s, got := newSearch(e.Query), map[workspace.Path][]Match{}
	for _, m := range e.Matches {
		got[m.Path] = append(got[m.Path], m)
	}
	for _, n := range v.searched(e) {
		if want := s.finds(n.path, n); !slices.Equal(got[n.path], want) {
			return &mismatch{n.path, fmt.Sprint("the matches ", got[n.path]), fmt.Sprint(want)}
		}
		delete(got, n.path)
	}
	for _, p := range slices.Sorted(maps.Keys(got)) {
		return &mismatch{p, fmt.Sprint("the matches ", got[p]), "no such name"}
	}
	return nil
}

// noteSearch adds the search e, and what it took to see the transaction's own changes.
func (ds dependencies) noteSearch(e *Event, v *view) {
	rely := func(strength verdict, via workspace.Path, s search) {
		r := reliance{may: e}
		if strength == must && e.Err == "" && !e.void {
			r.must = e
		}
		ds[dependency{workspace.Searched, via, &s}] = r
	}
	s := newSearch(e.Query)
	if ds.owns(e.Path) {
		rely(may, e.Path, s)
	} else {
		rely(must, e.Path, s)
	}
	for p, patches := range v.patches {
		if e.Op == Grep && e.Path.Contains(p) && s.wants(p) {
			rely(may, p, search{s.Query, s.line, patches}) // if it matters, the commit is not serializable
		}
	}
	// What it has moved in, it searches under the old name. A change there conflicts with the move anyway.
	s.Glob, s.Words = "", ""
	for _, n := range v.subtree(e.Path) {
		if source := v.source(n.path); source != n.path {
			rely(may, source, s)
			ds.add(e, may, workspace.Read, source)
		}
	}
	if source := v.source(e.Path); source != e.Path {
		rely(may, source, s)
	}
}

// alters reports whether ch changed the result of a search at via.
func (s *search) alters(via workspace.Path, ch *change) bool {
	switch {
	case !via.Contains(ch.path) || ch.path == via && s.line == nil:
		return false
	case ch.path == via && ch.after == "":
		return true // there is nothing left to grep
	}
	return s.differs(ch.path, ch.found, ch.left)
}

// flawInSearch says why ch did not change the result of the search that a conflict names, if it did not.
func (c *checker) flawInSearch(t *txn, e *Event, conflict workspace.Conflict, ch *change) string {
	flaw := "it had done no such thing"
	for d, r := range t.deps {
		if d.search == nil || d.via != conflict.Via || r.strength(e) == mustNot || d.search.Words != "" && d.search.Words != conflict.Search {
			continue
		}
		if d.search.alters(d.via, ch) || d.via.Contains(ch.path) && d.search.differs(ch.path, c.changes.holds(ch.path, t.snapshot()), ch.left) {
			return ""
		}
		flaw = "that change left the result as it was"
	}
	return flaw
}
