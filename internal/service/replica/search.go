package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// search stops after a page of matches or a second of work, so that its caller sees progress.
func (s *Server) search(ctx context.Context, r replica, span keys.Span, search *peerpb.Search) (*peerpb.Response, error) {
	const pageBytes, longest = 1 << 20, time.Second
	m, err := search.GetQuery().Compile()
	if err != nil {
		return nil, err
	}
	select { // searches leave some cores to everything else
	case s.searching <- struct{}{}:
		defer func() { <-s.searching }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	at := workspace.Timestamp(search.At)
	reader, err := s.read(ctx, r, reading{span, at, claim{at: at}, func(v *shard.View, found *shard.Obstacles) {
		v.Hiding(found, span, at, (&statepb.Guard{Query: m.Query}).Minds)
	}})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	response, size, began := new(peerpb.Response), 0, time.Now()
	_, err = reader.Scan(span, at, true, func(k keys.Key, v mvcc.Version) (bool, error) {
		if size >= pageBytes || time.Since(began) > longest && k > span.Start {
			response.Next = []byte(k)
			return false, nil
		}
		matches, err := s.matches(ctx, reader, m, k, v)
		for _, match := range matches {
			response.Matches, size = append(response.Matches, match), size+match.SizeVT()
		}
		return ctx.Err() == nil, err
	})
	if err == nil {
		err = ctx.Err() // or what it had found so far would pass for all
	}
	return response, err
}

func (s *Server) matches(ctx context.Context, reader *mvcc.Reader, m *api.Matcher, k keys.Key, v mvcc.Version) (_ []*api.Match, err error) {
	p := k.Path()
	var content *api.Content
	switch {
	case !m.Wants(p, v.GetKind()):
		return nil, nil
	case !m.Greps():
	case v.Partial:
		content, err = s.assembler.content(ctx, reader, k, v.At)
	default:
		content, err = reader.Content(k, v)
	}
	if err != nil {
		return nil, err
	}
	return m.Matches(p, v.Kind, content, func(c *api.Chunk) ([]byte, error) { return s.router.GetChunk(ctx, c.Hash) })
}

// trySearch validates a search by doing it again on just the files that have changed.
func (s *Server) trySearch(ctx context.Context, reader *mvcc.Reader, g *statepb.Guard, span keys.Span, until workspace.Timestamp, response *peerpb.Response) error {
	m, err := g.Query.Compile()
	if err != nil {
		return err
	}
	changed, err := reader.ChangedIn(g.Span().Clip(span), workspace.Timestamp(g.Since), until)
	if err != nil {
		return err
	}
	for _, k := range changed {
		conflict, found, err := reader.Alters(g, k, until, func(v mvcc.Version) (string, error) {
			matches, err := s.matches(ctx, reader, m, k, v)
			if errors.Is(err, workspace.TooLarge) {
				return "an error", nil
			}
			return api.Digest(matches), cmp.Or(err, ctx.Err())
		})
		if err != nil {
			return err
		} else if found {
			response.Conflicts = append(response.Conflicts, api.FromConflicts([]workspace.Conflict{conflict})...)
		}
	}
	return nil
}
