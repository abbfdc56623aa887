package txn

import (
	"encoding/binary"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// Seen is what a subject holds at the draft's snapshot, in brief. Once the cluster has let go of
// that snapshot, it is what the present can be compared with. The zero value says nothing.
type Seen struct {
	Known      bool
	Kind       workspace.Kind
	Executable bool
	// Hash is of a file's content, or of the result of a listing or a search. It is zero if only the kind is known.
	Hash workspace.Hash
}

// SeenOf describes an entry, which is nil where nothing is.
func SeenOf(e *api.Entry) Seen {
	s := Seen{Known: true, Kind: workspace.Kind(e.GetKind()), Executable: e.GetExecutable()}
	copy(s.Hash[:], e.GetHash())
	return s
}

// addsTo reports whether s says more than another description of the same thing.
func (s Seen) addsTo(old Seen) bool {
	return s.Known && (!old.Known || old.Hash == workspace.Hash{} && s.Hash != workspace.Hash{})
}

// A Digest sums up the result of a listing or a search, however that is cut into pages.
type Digest struct {
	pages             int
	kind              api.Kind
	found, passedOver workspace.Hash
}

// Add takes in the next page. Only the first says what kind of entry is at the path.
func (d *Digest) Add(kind api.Kind, matches []*api.Match) {
	if d.pages++; d.pages == 1 {
		d.kind = kind
	}
	var b []byte
	for _, m := range matches {
		chain := &d.found
		if m.PassedOver != "" { // a page has these after its matches, so they keep an order of their own
			chain = &d.passedOver
		}
		b = binary.AppendUvarint(append(append(b[:0], chain[:]...), byte(m.Kind)), m.Line)
		b = append(append(binary.AppendUvarint(b, uint64(len(m.Path))), m.Path...), m.Text...)
		*chain = workspace.HashOf(b)
	}
}

// Seen is for a digest that has had the last page.
func (d *Digest) Seen() Seen {
	return Seen{Known: true, Kind: workspace.Kind(d.kind), Hash: workspace.HashOf(append(d.found[:], d.passedOver[:]...))}
}

// Names is a page of a listing as the matches of a search for everything.
func Names(page *api.ListResponse) []*api.Match {
	return mapped(page.Items, func(it *api.ListResponse_Item) *api.Match { return &api.Match{Path: it.Path, Kind: it.Entry.GetKind()} })
}

// Describe fills in what is known of the entries that are read, where they say nothing themselves.
func (f *Facts) Describe(reads []Read) {
	for i, r := range reads {
		if r.Seen.Known || r.How != api.Observation_READ {
			continue
		} else if s, known := f.shape(r.Path); known {
			reads[i].Seen = Seen{Known: true, Kind: s.kind, Executable: s.executable}
		}
	}
}

// Undescribed returns the reads, and the walks of what is removed or renamed, of which it is not known what they hold.
func (d *Draft) Undescribed() (subjects []Subject) {
	for s := range d.reads.marks {
		if !d.reads.seen[s].Known {
			subjects = append(subjects, s)
		}
	}
	for _, p := range d.premisesOfChanges() {
		if p.OfTree() && !p.Was.Known {
			subjects = append(subjects, p.Subject)
		}
	}
	return subjects
}

// Describe is the edit that says what a subject holds, and relies on it in no new way.
func (d *Draft) Describe(s Subject, seen Seen) (e Edit) {
	if s.How == api.Observation_WALK {
		e.Trees = map[workspace.Path]Seen{s.Path: seen}
	}
	for _, carried := range []bool{false, true} {
		for _, extent := range []Extent{Whole, StatOnly, Tentative} {
			if r := (Read{s, extent, carried, seen}); d.reads.marks[s]&r.mark() != 0 {
				e.Reads = []Read{r}
			}
		}
	}
	return e
}

// stillSeen adds to the reads that a retry carries over what they hold, unless that has changed. The agent will be
// given the new state, so if the old one came back, a comparison with it would miss a change.
func (d *Draft) stillSeen(reads []Read, found []workspace.Conflict) {
	if len(d.reads.seen) == 0 {
		return
	}
	changed := map[workspace.Conflict]bool{}
	for _, c := range found {
		changed[workspace.Conflict{Via: c.Path, Why: workspace.Read}] = true
		changed[workspace.Conflict{Via: c.Via, Why: c.Why, Search: c.Search}] = true
	}
	for i, r := range reads {
		if !changed[workspace.Conflict{Via: r.Path, Why: dependencyOf[r.How], Search: r.Words()}] {
			reads[i].Seen = d.reads.seen[r.Subject]
		}
	}
}

// seenAfterLanding is what a subject holds once the draft has landed, if that is what it held before.
func (d *Draft) seenAfterLanding(s Subject) Seen {
	if at := d.Find(s.Path); at != (Place{Shows: true, Source: s.Path}) {
		return Seen{}
	}
	if s.How != api.Observation_READ {
		for range d.Under(s.Path) {
			return Seen{}
		}
	}
	return d.reads.seen[s]
}

var dependencyOf = map[api.Observation_How]workspace.Dependency{
	api.Observation_READ: workspace.Read, api.Observation_LIST: workspace.Listed,
	api.Observation_WALK: workspace.Walked, api.Observation_SEARCH: workspace.Searched,
}

// Words is a search as a conflict names it. It is empty for any other subject.
func (s Subject) Words() string { return EncodeQuery(s.Query).Words() }

// Subject returns the listing, the walk or the search that shows what a conflict is over, if one does.
func (d *Draft) Subject(c workspace.Conflict) (Subject, bool) {
	switch c.Why {
	case workspace.Listed:
		return Subject{Path: c.Via, How: api.Observation_LIST}, true
	case workspace.Walked, workspace.TookTree:
		return Subject{Path: c.Via, How: api.Observation_WALK}, true
	case workspace.Searched:
		for _, s := range d.reads.searches {
			if s.Path == c.Via && s.Words() == c.Search {
				return s, true
			}
		}
	}
	return Subject{}, false
}
