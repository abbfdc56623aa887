package commit

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/notice"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

// yield returns an error of the kind Reserved if p should wait for an older task. It reads the
// tree at known, which must be from before the transaction's intents, or it would wait for those.
func (c *Coordinator) yield(ctx context.Context, t *Txn, p *plan, known workspace.Timestamp) error {
	if len(p.writes) == 0 {
		return nil
	}
	now, err := c.Clock.Lately(ctx)
	if err != nil {
		now = known
	}
	return c.Relay.Yield(ctx, notice.Commit{
		Txn: t.id, Age: t.age, Now: now, Edits: p.edits(),
		Alters: func(searches []*peerpb.HeldSearch) []*peerpb.HeldSearch {
			return c.alteredSearches(ctx, p.writes, known, searches)
		},
	})
}

// alteredSearches returns those of the searches whose results the writes would change, each with the path of a write that does.
// A search that it misses costs its holder an attempt, and nobody an answer. So it gives up on whatever would take long.
func (c *Coordinator) alteredSearches(ctx context.Context, writes []*write, at workspace.Timestamp, searches []*peerpb.HeldSearch) (altered []*peerpb.HeldSearch) {
	const longest, mostFiles, filesAtOnce = 2 * time.Second, 1000, 20
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	trial := searchTrial{matchers: map[*peerpb.HeldSearch]*api.Matcher{}, searches: searches}
	writes = slices.DeleteFunc(slices.Clone(writes), func(w *write) bool { return ctx.Err() != nil || !trial.covers(w.key.Path()) })
	for some := range slices.Chunk(writes[:min(len(writes), mostFiles)], filesAtOnce) {
		var wanted []workspace.Path
		for _, w := range some {
			if w.was == api.Kind_FILE && (!w.version.Partial || w.version.Patches.Swaps()) {
				wanted = append(wanted, w.key.Path())
			}
			if w.source != workspace.Root {
				wanted = append(wanted, w.source)
			}
		}
		old, err := fetch(ctx, c.Router, at, wanted, api.ListRequest_CONTENT)
		if err != nil {
			break
		}
		for _, w := range some {
			before, after := c.bytesOf(ctx, old[w.key.Path()].GetContent()), c.bytesOf(ctx, w.content)
			if w.source != workspace.Root {
				after = c.bytesOf(ctx, old[w.source].GetContent())
			} else if w.version.Partial {
				if after, err = w.version.Patches.ApplyContext(ctx, slices.Clone(before)); err != nil {
					continue
				}
			}
			altered = append(altered, trial.try(ctx, w, &api.Content{Data: before}, &api.Content{Data: after})...)
		}
	}
	return altered
}

// bytesOf is nil for a file that is too large to fetch, or cannot be.
func (c *Coordinator) bytesOf(ctx context.Context, content *api.Content) []byte {
	const largest = 4 << 20
	if content.Len() > largest {
		return nil
	}
	opened, _ := content.Open(true, func(chunk *api.Chunk) ([]byte, error) { return c.Router.GetChunk(ctx, chunk.Hash) })
	return opened.GetData()
}

// A searchTrial is the searches that a commit has not yet been found to alter.
type searchTrial struct {
	searches []*peerpb.HeldSearch
	matchers map[*peerpb.HeldSearch]*api.Matcher
	// spentOnOthers is the time that has gone on those of identities which may not slow this commit.
	spentOnOthers time.Duration
}

func (t *searchTrial) covers(p workspace.Path) bool {
	return slices.ContainsFunc(t.searches, func(s *peerpb.HeldSearch) bool { return workspace.Path(s.Path).Contains(p) })
}

// try returns those that one write alters.
func (t *searchTrial) try(ctx context.Context, w *write, before, after *api.Content) (altered []*peerpb.HeldSearch) {
	const mostOnOthers = 20 * time.Millisecond
	p, diff := w.key.Path(), api.DiffLines(before, after)
	t.searches = slices.DeleteFunc(t.searches, func(s *peerpb.HeldSearch) bool {
		ctx := ctx
		if began := time.Now(); s.Limited {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, mostOnOthers-t.spentOnOthers)
			defer func() { cancel(); t.spentOnOthers += time.Since(began) }()
		}
		if ctx.Err() != nil || !workspace.Path(s.Path).Contains(p) {
			return false
		}
		m, err := t.matcher(s)
		if err != nil {
			return true
		}
		result := func(kind api.Kind, content *api.Content) string {
			var found []*api.Match
			if m.Wants(p, kind) {
				found, _ = m.Matches(ctx, p, kind, content, nil) // it fails only once ctx has ended
			}
			return api.Digest(found)
		}
		anywhere := []*api.Match{{Line: math.MaxUint64}}
		if diff.Spares(ctx, m, anywhere) || result(w.was, before) == result(w.version.Kind, after) || ctx.Err() != nil {
			return false
		}
		altered = append(altered, &peerpb.HeldSearch{Topic: s.Topic, Path: []byte(p)})
		return true
	})
	return altered
}

func (t *searchTrial) matcher(s *peerpb.HeldSearch) (m *api.Matcher, err error) {
	const mostKept = 64 << 10
	if m = t.matchers[s]; m == nil {
		if m, err = s.Query.Compile(); err == nil && m.Weight() <= mostKept {
			t.matchers[s] = m
		}
	}
	return m, err
}
