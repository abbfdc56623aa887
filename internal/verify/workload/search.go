package workload

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// rummage searches the contended directories and the desks, before and after changes
// of its own, and scatters rows for the editors to move about and for others to find.
func (a *agent) rummage(ctx context.Context) {
	s := a.beginAs(ctx, a.oneIn(3), 0)
	defer s.end()
	if a.oneIn(4) {
		defer s.listen()()
	}
	for n := 1 + a.rng.IntN(6); n > 0 && s.err == nil; n-- {
		switch roll := a.rng.IntN(15); {
		case roll < 2:
			s.putText(a.hotFile(), s.line()+s.bulk()+freeRow(a.rng.IntN(rows)))
		case roll < 5:
			s.mutate()
		case roll < 6:
			s.swapRow(a.deskOrDrawer().Join("board"))
		case roll < 7:
			s.advance()
		default:
			s.search(a.ground(), a.query())
		}
	}
	s.think(pick(a, 20*time.Millisecond, 150*time.Millisecond))
	if a.oneIn(8) {
		s.check()
	}
	if !s.commit() && s.conflicted() && a.oneIn(3) {
		s.retry()
		s.commit()
	}
}

// jot writes rows in pieces, so that what one append completes depends on the others' appends.
func (a *agent) jot(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	scrap, piece := a.desk().Join("scrap"), func() string { return pick(a, "\nrow1 ", "free\n", "\n") }
	if a.oneIn(20) {
		s.putText(scrap, s.line()+s.bulk())
	}
	if s.append(scrap, piece()); a.oneIn(2) {
		s.search(pick(a, scrap, scrap.Parent()), history.Query{Pattern: "row1 free", Glob: "**/scrap"})
		meanwhile := a.begin(ctx)
		meanwhile.append(scrap, piece())
		meanwhile.commit()
		meanwhile.end()
	}
	s.commit()
}

// hunt searches until its result holds. Now and then it searches for something else
// instead, or is not given the result, and must not get away with that.
func (a *agent) hunt(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	p, q := a.ground(), a.query()
	s.search(p, q)
	for range 4 {
		if s.think(100 * time.Millisecond); s.commit() || !s.conflicted() {
			return
		}
		conflicts := s.retry()
		switch {
		case slices.ContainsFunc(conflicts, func(c workspace.Conflict) bool { return c.Why != workspace.Searched }):
			return
		case a.oneIn(5):
			s.giveMatches(s.search(p, a.query()))
		case len(conflicts) > 0 && a.oneIn(8):
			s.drop(p)
		case len(conflicts) > 0 && a.oneIn(8):
			s.give(pick(a, history.Diff, history.Diff, history.Content), pick(a, conflicts...).Path)
		case a.oneIn(8):
			s.search(p, q)
		default:
			s.giveMatches(s.search(p, q))
		}
	}
}

// ground is a place to search. The first area lies on two shards, and the root on all.
func (a *agent) ground() workspace.Path {
	if a.oneIn(20) {
		return a.config.Root
	}
	return pick(a, a.hotDir, a.hotDir, a.hotFile, a.deskOrDrawer, func() workspace.Path { return area(a.config.Root, a.rng.IntN(hotAreas)) })()
}

// query has a glob that starts from the place that is searched. No pattern is short enough to match random bytes.
func (a *agent) query() history.Query {
	glob := pick(a, "*", "**", "**/f[01]", "*/x", "**/d?", "[bf]*")
	if a.oneIn(3) {
		return history.Query{Glob: glob}
	}
	q := history.Query{Pattern: pick(a, "row1 free", "^row[02] free$", "row0 free|row3 free"), Glob: pick(a, "", "", glob), LineNumbers: a.oneIn(4), FilesOnly: a.oneIn(6)}
	if q.IgnoreCase = a.oneIn(4); q.IgnoreCase {
		q.Pattern = strings.ToUpper(q.Pattern)
	}
	return q
}

func (s *session) search(p workspace.Path, q history.Query) *history.Event {
	if q.Glob != "" {
		q.Glob = string(p.Join(q.Glob))
	}
	if s.oneIn(2) && q.Pattern != "" {
		q.Glob = strings.Replace(q.Glob, string(p), "**", 1) // which can also match p itself
	}
	q.Words = (&api.Query{Pattern: q.Pattern, IgnoreCase: q.IgnoreCase, LineNumbers: q.LineNumbers, FilesOnly: q.FilesOnly, Glob: q.Glob}).Words()
	if q.Pattern == "" {
		return s.call(history.Event{Op: history.Glob, Path: p, Query: q}, func(e *history.Event, _ string) error {
			return s.tx.Glob(q.Glob, func(path string, kind workspace.Kind) error {
				e.Matches = append(e.Matches, history.Match{Path: workspace.Path(path), Kind: nameOf(kind)})
				return nil
			})
		})
	}
	return s.call(history.Event{Op: history.Grep, Path: p, Query: q}, func(e *history.Event, name string) error {
		return s.tx.Grep(name, queryOf(q), func(m client.Match) error {
			e.Matches = append(e.Matches, history.Match{Path: workspace.Path(m.Path), Line: m.Line, Text: m.Text})
			return nil
		})
	})
}

func queryOf(q history.Query) client.Query {
	return client.Query{Pattern: q.Pattern, IgnoreCase: q.IgnoreCase, LineNumbers: q.LineNumbers, FilesOnly: q.FilesOnly, Glob: q.Glob}
}
