package replica

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

func (s *Server) search(ctx context.Context, r replica, span keys.Span, search *peerpb.Search) (*peerpb.Response, error) {
	m, err := search.GetQuery().Compile()
	if err != nil {
		return nil, err
	}
	at := workspace.Timestamp(search.At)
	reader, err := s.read(ctx, r, reading{span, at, claim{at: at}, func(v *shard.View, found *shard.Obstacles) {
		v.Hiding(found, span, at, (&statepb.Guard{Query: m.Query}).Minds)
	}})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	ctx, done, err := s.CPU.Start(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	if err := s.searching.of(ctx).take(ctx); err != nil {
		return nil, err
	}
	defer s.searching.of(ctx).release()
	return s.searchPage(ctx, reader, m, span, at)
}

// searchPage stops after a page of matches or a moment of work, so that silence soon means
// trouble. The chunks of large files are on other nodes, so it goes on while they come.
func (s *Server) searchPage(ctx context.Context, reader *mvcc.Reader, m *api.Matcher, span keys.Span, at workspace.Timestamp) (*peerpb.Response, error) {
	const pageBytes, longest, fetchesAtOnce = 1 << 20, 200 * time.Millisecond, 8
	response, began := new(peerpb.Response), time.Now()
	var results []*[]*api.Match // of each file, in order
	var size atomic.Int64
	fetches, fetching := errgroup.WithContext(ctx)
	fetches.SetLimit(fetchesAtOnce)
	_, err := reader.Scan(span, at, true, func(k keys.Key, v mvcc.Version) (bool, error) {
		if size.Load() >= pageBytes || time.Since(began) > longest && k > span.Start {
			response.Next = []byte(k)
			return false, nil
		} else if !m.Wants(k.Path(), v.Kind) {
			return fetching.Err() == nil, ctx.Err()
		}
		content, err := s.searched(fetching, reader, m, k, v)
		if err != nil {
			return false, err
		}
		result := new([]*api.Match)
		results = append(results, result)
		match := func(ctx context.Context) (err error) {
			*result, err = s.matches(ctx, m, k, v.Kind, content)
			for _, match := range *result {
				size.Add(int64(match.SizeVT()))
			}
			return err
		}
		if len(content.GetChunks()) > 0 {
			fetches.Go(func() error {
				ctx, done := s.CPU.Pace(fetching)
				defer done()
				return match(ctx)
			})
			return fetching.Err() == nil, nil
		}
		return fetching.Err() == nil, cmp.Or(match(ctx), ctx.Err())
	})
	if err = cmp.Or(fetches.Wait(), err, ctx.Err()); err != nil { // or what it had found so far would pass for all
		return nil, err
	}
	for _, result := range results {
		response.Matches = append(response.Matches, *result...)
	}
	return response, nil
}

// searched is as much of a version as m looks at.
func (s *Server) searched(ctx context.Context, reader *mvcc.Reader, m *api.Matcher, k keys.Key, v mvcc.Version) (*api.Content, error) {
	switch {
	case !m.Greps() || !v.Exists():
		return nil, nil
	case v.Partial:
		return s.assembler.content(ctx, reader, k, v.At)
	}
	return reader.Content(k, v)
}

func (s *Server) matches(ctx context.Context, m *api.Matcher, k keys.Key, kind api.Kind, content *api.Content) ([]*api.Match, error) {
	return m.Matches(ctx, k.Path(), kind, content, func(c *api.Chunk) ([]byte, error) { return s.router.GetChunk(ctx, c.Hash) })
}

func (s *Server) patched(ctx context.Context, content *api.Content, patches *api.Patches) (*api.Content, error) {
	if tooLarge := content.CheckSwappable(); tooLarge != nil && patches.Swaps() {
		return nil, tooLarge
	}
	content, err := s.assembler.open(ctx, content, patches.Swaps())
	if err == nil {
		content.Data, err = patches.ApplyContext(ctx, content.Data)
	}
	return content, err
}
