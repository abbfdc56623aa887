package txn

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Query says what a search looks for. Whatever it asks to be shown, the transaction relies on.
type Query struct {
	Pattern     string `json:"pattern,omitempty"` // a regular expression, as in package regexp, that is tried on each line
	Fixed       bool   `json:"fixed,omitempty"`   // the pattern is plain text
	IgnoreCase  bool   `json:"ignore_case,omitempty"`
	LineNumbers bool   `json:"line_numbers,omitempty"`
	FilesOnly   bool   `json:"files_only,omitempty"` // one match for each file, with no text
	Glob        string `json:"glob,omitempty"`       // only files whose whole paths match
	Except      string `json:"except,omitempty"`     // a glob of paths to leave out
	// Kind narrows a query that has no pattern to entries of one kind.
	Kind workspace.Kind `json:"kind,omitempty"`
	// Superset and Binary are for standing in for another grep: see [api.Query].
	Superset bool `json:"superset,omitempty"`
	Binary   bool `json:"binary,omitempty"`
}

// EncodeQuery returns q as the cluster takes it.
func EncodeQuery(q Query) *api.Query {
	if q == (Query{}) {
		return nil
	}
	return &api.Query{
		Pattern: q.Pattern, Fixed: q.Fixed, IgnoreCase: q.IgnoreCase, LineNumbers: q.LineNumbers, FilesOnly: q.FilesOnly,
		Glob: q.Glob, Except: q.Except, Kind: api.Kind(q.Kind), Superset: q.Superset, Binary: q.Binary,
	}
}

// A Subject is something in the snapshot that can be relied on: an entry, a listing, a walk or a search.
type Subject struct {
	Path  workspace.Path
	How   api.Observation_How
	Query Query // if How is SEARCH
	// Patches are those under which one file was searched, encoded.
	Patches string
}

// Encode returns s as the cluster takes it.
func (s Subject) Encode() *api.Observation {
	out := &api.Observation{Path: api.Escape(s.Path), How: s.How, Query: EncodeQuery(s.Query)}
	if s.Patches != "" {
		out.Patches = new(api.Patches)
		_ = out.Patches.UnmarshalVT([]byte(s.Patches)) // we encoded them, and the server checks them
	}
	return out
}

func (s Subject) compare(t Subject) int {
	if order := cmp.Or(cmp.Compare(s.Path, t.Path), cmp.Compare(s.How, t.How)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(EncodeQuery(s.Query).Words(), EncodeQuery(t.Query).Words()), cmp.Compare(s.Patches, t.Patches))
}

// A Read records that the caller may have acted on a subject.
type Read struct {
	Subject
	Extent Extent
	// Carried says that it was made before the last retry, at an earlier snapshot.
	Carried bool
	// Seen is filled in only for a transaction that is kept.
	Seen Seen
}

// An Extent is how much of a subject the caller has seen. The cluster validates them all alike.
// They differ in what it takes to clear a conflict, and in whether they can be taken back.
type Extent uint8

// The extents.
const (
	Whole     Extent = iota
	StatOnly         // only the attributes
	Tentative        // it is not yet known whether anyone will act on it
)

// ReadOf is a read of the entry at p.
func ReadOf(p workspace.Path, extent Extent) Read {
	return Read{Subject: Subject{Path: p}, Extent: extent}
}

// marks has a bit for each kind of Read that a subject has had.
type marks uint8

const carriedMarks marks = 0xf0

func (r Read) mark() marks {
	if r.Carried {
		return 0x10 << r.Extent
	}
	return 1 << r.Extent
}

type readSet struct {
	marks    map[Subject]marks
	seen     map[Subject]Seen
	commands map[Subject][]string
	statOnly map[reader]bool
	searches []Subject
	// overflowed says that reads were let go to bound memory. Reading may go on, but no commit.
	overflowed bool
}

func (s *readSet) apply(e Edit) {
	for _, r := range e.Reads {
		s.add(r)
	}
	for _, c := range e.Credits {
		s.credit(c)
	}
	for _, p := range e.Withdraw {
		s.unmark(Subject{Path: p}, Read{Extent: Tentative}.mark())
	}
	for _, subject := range e.Unsearch {
		s.unmark(subject, Read{Extent: Tentative}.mark())
		s.searches = slices.DeleteFunc(s.searches, func(search Subject) bool { return s.marks[search] == 0 })
	}
	for _, p := range e.Unread {
		for _, how := range []api.Observation_How{api.Observation_READ, api.Observation_LIST, api.Observation_WALK} {
			s.unmark(Subject{Path: p, How: how}, carriedMarks)
		}
	}
}

func (s *readSet) add(r Read) {
	old := s.marks[r.Subject]
	switch {
	case s.marks == nil:
		s.marks, s.seen = map[Subject]marks{}, map[Subject]Seen{}
	case old == 0 && len(s.marks) >= workspace.MaxReads:
		s.overflowed = true
		return
	}
	if old == 0 && r.How == api.Observation_SEARCH && r.Patches == "" {
		s.searches = append(s.searches, r.Subject)
	}
	s.marks[r.Subject] = old | r.mark()
	if r.Seen.Known && r.Seen.addsTo(s.seen[r.Subject]) {
		s.seen[r.Subject] = r.Seen
	}
}

func (s *readSet) unmark(subject Subject, m marks) {
	if left := s.marks[subject] &^ m; left != 0 {
		s.marks[subject] = left
	} else {
		delete(s.marks, subject)
		delete(s.seen, subject)
		for _, command := range s.commands[subject] {
			delete(s.statOnly, reader{subject, command})
		}
		delete(s.commands, subject)
	}
}

// carried is the reads as a retry passes them on. A tentative one can no longer be withdrawn.
func (s *readSet) carried() (reads []Read) {
	statOnly := Read{Extent: StatOnly}.mark() | Read{Extent: StatOnly, Carried: true}.mark()
	for subject, m := range s.marks {
		r := Read{Subject: subject, Carried: true}
		if m&^statOnly == 0 {
			r.Extent = StatOnly
		}
		reads = append(reads, r)
	}
	return reads
}

// Has reports whether recording r would change nothing.
func (d *Draft) Has(r Read) bool {
	return d.reads.marks[r.Subject]&r.mark() != 0 && !r.Seen.addsTo(d.reads.seen[r.Subject]) || d.reads.overflowed
}

// ReliesOn reports whether s has been read in any way.
func (d *Draft) ReliesOn(s Subject) bool { return d.reads.marks[s] != 0 }

// Subjects yields all that has been read, in no order.
func (d *Draft) Subjects() iter.Seq[Subject] { return maps.Keys(d.reads.marks) }

// IsEmpty reports whether nothing has been read or staged.
func (d *Draft) IsEmpty() bool { return len(d.reads.marks)+d.Len() == 0 }

// AdmitsSearch refuses the search that would leave the transaction unable to commit.
func (d *Draft) AdmitsSearch(s Subject) error {
	if !d.ReliesOn(s) && len(d.reads.searches) >= workspace.MaxSearches {
		return workspace.Errorf(workspace.TooLarge, "a transaction can rely on %d different searches; commit the work in parts", workspace.MaxSearches)
	}
	return nil
}
