package replica

import (
	"context"
	"errors"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/workspace"
)

// A reading is what a request is about to look at.
type reading struct {
	span   keys.Span
	oldest workspace.Timestamp
	claim
	// obstacles finds the intents that could change its answer.
	obstacles func(*shard.View, *shard.Obstacles)
}

// read returns a reader whose versions are final up to the reading's timestamp.
//
// A commit lays all its intents before it takes its timestamp. So once this
// replica has caught up with its group at a moment after ts was issued, it has a
// version or an intent for every write that will ever land at or below ts. It
// remembers the highest such ts, and most reads need no message at all.
//
// Intents that arrive after that can only land higher, so one look is enough.
func (s *Server) read(ctx context.Context, r replica, q reading) (*mvcc.Reader, error) {
	if !keys.Tree.Covers(q.span) || q.at == 0 || q.at >= mvcc.Latest {
		return nil, errMalformed
	}
	if q.at > r.safe.Load() {
		s.clock.Observe(q.at)
		issued := s.clock.Known()
		if err := r.group.CatchUp(ctx); err != nil {
			return nil, err
		}
		r.safe.Raise(issued)
	}
	if view := r.View(); !view.Quiet() {
		var obstacles shard.Obstacles
		q.obstacles(view, &obstacles)
		if err := s.settler.settle(ctx, r, obstacles, q.claim); err != nil {
			return nil, err
		}
	}
	return r.Read(q.span, q.oldest)
}

func (s *Server) get(ctx context.Context, r replica, span keys.Span, get *peerpb.Get) (*peerpb.Response, error) {
	at := workspace.Timestamp(get.At)
	reader, err := s.read(ctx, r, reading{span, at, claim{at: at}, func(v *shard.View, found *shard.Obstacles) {
		for _, k := range get.Keys {
			v.Hiding(found, keys.Key(k).Only(), at, false)
		}
	}})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	response := &peerpb.Response{Items: make([]*api.ListResponse_Item, len(get.Keys))}
	for i, wanted := range get.Keys {
		k := keys.Key(wanted)
		if !span.Contains(k) {
			return nil, errMalformed
		}
		r.gauge.note(k, 1)
		version, err := reader.Get(k, at)
		item := &api.ListResponse_Item{Entry: version.Entry()}
		if err == nil && get.Content {
			item.Content, err = reader.Content(k, version)
		}
		if err != nil {
			return nil, err
		}
		response.Items[i] = item
	}
	return response, nil
}

func (s *Server) scan(ctx context.Context, r replica, span keys.Span, scan *peerpb.Scan) (*peerpb.Response, error) {
	const pageBytes = 2 << 20
	at, namesOnly := workspace.Timestamp(scan.At), scan.Detail == api.ListRequest_NAMES
	reader, err := s.read(ctx, r, reading{span, at, claim{at: at}, func(v *shard.View, found *shard.Obstacles) {
		v.Hiding(found, span, at, namesOnly)
	}})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	response, size := new(peerpb.Response), 0
	defer func() { r.gauge.note(span.Start, 1+len(response.Items)/16) }()
	return response, reader.Scan(span, at, func(k keys.Key, version mvcc.Version) (more bool, err error) {
		if len(response.Items) >= max(int(scan.Limit), 1) || size >= pageBytes {
			response.Next = []byte(k)
			return false, nil
		}
		item := &api.ListResponse_Item{Path: api.Escape(k.Path()), Entry: &api.Entry{Kind: version.Kind}}
		if !namesOnly {
			item.Entry = version.Entry()
		}
		if scan.Detail == api.ListRequest_CONTENT {
			item.Content, err = reader.Content(k, version)
		}
		response.Items, size = append(response.Items, item), size+item.SizeVT()
		return true, err
	})
}

// validate is only a read, at the timestamp that the commit hopes to land at.
func (s *Server) validate(ctx context.Context, r replica, span keys.Span, v *peerpb.Validate) (*peerpb.Response, error) {
	until := workspace.Timestamp(v.Until)
	oldest := until
	for _, g := range v.Guards {
		oldest = min(oldest, workspace.Timestamp(g.Since))
	}
	reader, err := s.read(ctx, r, reading{span, oldest, claim{until, v.Attempt}, func(view *shard.View, found *shard.Obstacles) {
		for _, g := range v.Guards {
			view.Hiding(found, g.Span().Clip(span), until, g.NamesOnly())
		}
	}})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	conflicts, err := reader.Conflicts(v.Guards, span, until)
	return &peerpb.Response{Conflicts: api.FromConflicts(conflicts)}, err
}

// getChunk must catch up only to say that there is no such chunk.
func (s *Server) getChunk(ctx context.Context, r replica, span keys.Span, wanted []byte) (*peerpb.Response, error) {
	hash, err := workspace.ParseHash(wanted)
	if err != nil {
		return nil, err
	}
	r.gauge.note(span.Start, chunkLoad)
	data, err := r.Chunk(hash)
	if err == nil && data == nil {
		if err = r.group.CatchUp(ctx); err == nil {
			data, err = r.Chunk(hash)
		}
	}
	switch {
	case errors.Is(err, workspace.Corrupt):
		s.host.Fail(err)
		return nil, err
	case err != nil || data != nil:
		return &peerpb.Response{Data: data}, err
	case !r.View().Span.Covers(span):
		return nil, shard.ErrNotOwned
	}
	return nil, workspace.Errorf(workspace.MissingChunk, "there is no chunk %s; if it was read from a snapshot, that has expired", hash)
}
