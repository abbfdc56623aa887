package commit

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A dependency is a [statepb.Guard] in a third of the memory, since a commit may have a million.
type dependency struct {
	path  workspace.Path
	why   workspace.Dependency
	since workspace.Timestamp
	below bool
	crawl uint32 // as in the API's Observation
	*byContent
}

// byContent is the rest of a swap's or a search's dependency.
type byContent struct {
	patches    *api.Patches
	blameSince workspace.Timestamp
	query      *api.Query
	words      string // of the query
}

func guard(p workspace.Path, why workspace.Dependency, since workspace.Timestamp, below bool) *dependency {
	return &dependency{path: p, why: why, since: since, below: below}
}

// encode is the guard of a dependency that is known to have held up to a timestamp.
func (d *dependency) encode(held workspace.Timestamp) *statepb.Guard {
	g := &statepb.Guard{Path: []byte(d.path), Why: string(d.why), Since: uint64(max(d.since, held)), Below: d.below}
	if d.byContent != nil {
		g.Patches, g.BlameSince, g.Query = d.patches, uint64(d.blameSince), d.query
	}
	return g
}

func (d *dependency) span() keys.Span {
	if !d.below {
		return keys.Entry(d.path).Only()
	}
	return d.encode(0).Span()
}

// distinct keeps the oldest of dependencies that are otherwise alike, so that repeating
// a read cannot multiply the work of validating it.
func distinct(ctx context.Context, all []*dependency) []*dependency {
	compared, abandoned := 0, false
	slices.SortFunc(all, func(a, b *dependency) int {
		if compared++; compared%1024 == 0 && ctx.Err() != nil || abandoned {
			abandoned = true
			return 0
		}
		return cmp.Or(a.compare(b), cmp.Compare(a.since, b.since))
	})
	return slices.CompactFunc(all, func(a, b *dependency) bool { return a.compare(b) == 0 })
}

func (d *dependency) compare(e *dependency) int {
	switch order := cmp.Or(cmp.Compare(d.path, e.path), cmp.Compare(d.why, e.why)); {
	case order != 0:
		return order
	case d.below && !e.below:
		return 1
	case e.below && !d.below:
		return -1
	case d.why != workspace.Searched:
		return 0
	case d.words != e.words:
		return cmp.Compare(d.words, e.words)
	}
	return bytes.Compare(statepb.Encode(d.patches), statepb.Encode(e.patches))
}

// A validation asks the shards what has broken some dependencies.
type validation struct {
	dependencies []*dependency
	// They are known to have held up to one timestamp, which may be zero, and are checked up to the other.
	held, until workspace.Timestamp
	from        keys.Key         // where the page starts
	by          *statepb.Attempt // on whose behalf, if anyone's
}

func (c *Coordinator) validateNow(ctx context.Context, dependencies []*dependency, by *statepb.Attempt) (Page, error) {
	now, err := c.Clock.Now(ctx)
	if err != nil {
		return Page{}, err
	}
	return c.validate(ctx, validation{dependencies: dependencies, until: now, by: by})
}

func (c *Coordinator) validate(ctx context.Context, v validation) (Page, error) {
	const perRequest = 10_000
	found := conflictSet{Page: Page{Until: v.until}}
	err := router.Scatter(ctx, c.Router, v.dependencies, (*dependency).span, func(ctx context.Context, span keys.Span, all []*dependency) error {
		span.Start = max(span.Start, v.from)
		for some := range slices.Chunk(all, perRequest) {
			if err := c.validateSpan(ctx, v, span, some, &found); err != nil {
				return err
			}
		}
		return nil
	})
	return found.page(), err
}

// validateSpan asks one shard about some of the dependencies, in as many steps as it takes.
func (c *Coordinator) validateSpan(ctx context.Context, v validation, span keys.Span, some []*dependency, found *conflictSet) error {
	const timePerGuard = time.Microsecond // to encode, send and decode
	for span = found.clip(span); !span.Empty(); span = found.clip(span) {
		if v.by == nil {
			admission.Spend(ctx, time.Duration(len(some))*timePerGuard)
		}
		request := &peerpb.Validate{Until: uint64(v.until), Guards: make([]*statepb.Guard, len(some)), Attempt: v.by, MayPause: true}
		for i, d := range some {
			request.Guards[i] = d.encode(v.held)
		}
		response, err := c.Router.Send(ctx, span, &peerpb.Request{Op: &peerpb.Request_Validate{Validate: request}})
		if err != nil {
			return err
		}
		if v.by == nil || response.Paused { // an attempt that is pushed validates again and again
			admission.Progressed(ctx)
		}
		if !response.Paused {
			found.add(response.Conflicts, keys.Key(response.Next), response.Misfits...)
			break
		}
		found.add(response.Conflicts, "", response.Misfits...)
		span.Start = keys.Key(response.Next)
	}
	return nil
}

// A Page is the conflicts up to a timestamp, of all the keys before Next. It is empty only if it is the last.
type Page struct {
	Conflicts []workspace.Conflict // sorted
	Until     workspace.Timestamp
	Next      keys.Key // empty on the last page
	// misfit is a swap that does not apply, through no other commit's fault.
	misfit error
}

// A conflictSet gathers a page from several shards at once. It lets go of what will not fit as that arrives.
type conflictSet struct {
	mu sync.Mutex
	Page
	bytes int
}

// clip is the part of span that the page may still reach.
func (s *conflictSet) clip(span keys.Span) keys.Span {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Next != "" {
		span.End = min(span.End, s.Next)
	}
	return span
}

// add takes a shard's conflicts, which are complete below next if that is set.
func (s *conflictSet) add(conflicts []*api.Conflict, next keys.Key, misfits ...*api.Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range api.ToConflicts(conflicts) {
		s.Conflicts, s.bytes = append(s.Conflicts, c), s.bytes+api.ConflictBytes(c)
	}
	if next != "" && (s.Next == "" || next < s.Next) {
		s.Next = next
	}
	if len(misfits) > 0 {
		s.misfit = api.ToError(misfits[0])
	}
	if s.bytes > 2*api.ConflictPageBytes {
		s.trim()
	}
}

// trim ends the page where it is full, and always between two keys.
func (s *conflictSet) trim() {
	weights := map[keys.Key]int{}
	for _, c := range s.Conflicts {
		weights[keys.Entry(c.Path)] += api.ConflictBytes(c)
	}
	s.bytes = 0
	for _, k := range slices.Sorted(maps.Keys(weights)) {
		if s.Next != "" && k >= s.Next {
			break
		} else if s.bytes >= api.ConflictPageBytes {
			s.Next = k
			break
		}
		s.bytes += weights[k]
	}
	s.Conflicts = slices.DeleteFunc(s.Conflicts, func(c workspace.Conflict) bool { return s.Next != "" && keys.Entry(c.Path) >= s.Next })
}

func (s *conflictSet) page() Page {
	if s.Next != "" || s.bytes > api.ConflictPageBytes {
		s.trim()
	}
	slices.SortFunc(s.Conflicts, workspace.Conflict.Compare)
	s.Conflicts = slices.CompactFunc(s.Conflicts, func(a, b workspace.Conflict) bool { return a.Compare(b) == 0 })
	return s.Page
}
