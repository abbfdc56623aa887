package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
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
func (s *Server) read(ctx context.Context, r replica, q reading) (*mvcc.Reader, error) {
	if err := s.finalize(ctx, r, q); err != nil {
		return nil, err
	}
	return r.Read(q.span, q.oldest)
}

// finalize returns once they are.
//
// A commit lays all its intents before it takes its timestamp. So once this
// replica has caught up with its group at a moment after ts was issued, it has a
// version or an intent for every write that will ever land at or below ts. It
// remembers the highest such ts, and most reads need no message at all.
//
// Intents that arrive after that can only land higher, so one look is enough.
func (s *Server) finalize(ctx context.Context, r replica, q reading) error {
	if !keys.Tree.Covers(q.span) || q.at == 0 || q.at >= mvcc.Latest {
		return errMalformed
	}
	if q.at > r.safe.Load() {
		if r.group.Leaving() { // it would wait in vain
			return replication.ErrElsewhere
		}
		s.clock.Observe(q.at)
		issued := s.clock.Known()
		if err := r.group.CatchUp(ctx); err != nil {
			return err
		}
		r.safe.Raise(issued)
	}
	if view := r.View(); !view.Quiet() {
		var obstacles shard.Obstacles
		if q.obstacles(view, &obstacles); len(obstacles) > 0 {
			if err := s.settler.settle(ctx, r, obstacles, q.claim); err != nil {
				return err
			}
		}
	}
	return r.View().Admits(q.span, q.oldest)
}

// A looking is a Get or a Scan.
type looking struct {
	at     workspace.Timestamp
	detail router.Detail
	peerpb.Response
}

// hiding adds the intents that could change what is seen of span.
func (l *looking) hiding(v *shard.View, found *shard.Obstacles, span keys.Span, matters func(*statepb.Write) bool) {
	if v.Hiding(found, span, l.at, matters) {
		l.Outdated = true
	}
}

// item is as much of a version of k as is wanted.
func (s *Server) item(ctx context.Context, reader *mvcc.Reader, k keys.Key, v mvcc.Version, detail router.Detail) (_ *router.Item, err error) {
	item := &router.Item{Entry: v.Entry()}
	switch {
	case !v.Exists():
	case detail == api.ListRequest_NAMES:
		item.Entry = v.Shape()
	case v.Partial:
		content, err := s.assembler.content(ctx, reader, k, v.At)
		if err != nil {
			return nil, err
		}
		s.foldIfHeavy(k, content)
		hash := content.Hash()
		if item.Entry.Size, item.Entry.Hash = content.Len(), hash[:]; detail == api.ListRequest_CONTENT {
			item.Content = content
		}
	case detail == api.ListRequest_CONTENT:
		item.Content, err = reader.Content(k, v)
	}
	return item, err
}

func (s *Server) get(ctx context.Context, r replica, span keys.Span, get *peerpb.Get) (*peerpb.Response, error) {
	l := &looking{at: workspace.Timestamp(get.At), detail: get.Detail}
	// A patch to a file that is there keeps its kind and its mode.
	matters := func(w *statepb.Write) bool { return l.detail != api.ListRequest_NAMES || !w.Edit || !w.Version.Partial }
	if err := s.finalize(ctx, r, reading{span, l.at, claim{at: l.at}, func(v *shard.View, found *shard.Obstacles) {
		for _, k := range get.Keys {
			l.hiding(v, found, keys.Key(k).Only(), matters)
		}
	}}); err != nil {
		return nil, err
	}
	l.Items = make([]*router.Item, len(get.Keys))
	missed := false
	for i, wanted := range get.Keys {
		k := keys.Key(wanted)
		if !span.Contains(k) {
			return nil, errMalformed
		}
		r.gauge.note(k, 1)
		l.Items[i] = l.fromHead(r.Head(k, l.at))
		missed = missed || l.Items[i] == nil
	}
	if missed {
		return &l.Response, s.fromStore(ctx, r, span, l, get.Keys)
	}
	return &l.Response, nil
}

// fromHead is nil if the head will not do.
func (l *looking) fromHead(head *shard.Head) *router.Item {
	switch {
	case head == nil:
	case l.detail == api.ListRequest_NAMES:
		return &router.Item{Entry: head.Version().Shape()}
	case l.detail == api.ListRequest_ENTRIES:
		return &router.Item{Entry: head.Version().Entry()}
	case head.Inline:
		if content, err := api.UnpackContent(head.Packed()); err == nil {
			return &router.Item{Entry: head.Version().Entry(), Content: content}
		}
	}
	return nil
}

// fromStore finds the items that are still missing. A lone one is a client's read, and worth keeping as a head.
func (s *Server) fromStore(ctx context.Context, r replica, span keys.Span, l *looking, wanted [][]byte) error {
	memo := r.Memo()
	reader, err := r.Read(span, l.at)
	if err != nil {
		return err
	}
	defer reader.Close()
	for i := range wanted {
		if l.Items[i] != nil {
			continue
		}
		k := keys.Key(wanted[i])
		version, outdated, err := reader.Look(k, l.at)
		if l.Outdated = l.Outdated || outdated; err == nil && len(wanted) == 1 && !outdated {
			var packed []byte
			if l.detail == api.ListRequest_CONTENT {
				packed, err = reader.Packed(k, version)
			}
			if err == nil {
				memo.Entry(k, version, packed)
				l.Items[i] = l.fromHead(r.Head(k, l.at))
			}
		}
		if err == nil && l.Items[i] == nil {
			l.Items[i], err = s.item(ctx, reader, k, version, l.detail)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) scan(ctx context.Context, r replica, span keys.Span, scan *peerpb.Scan) (*peerpb.Response, error) {
	// A patched file must be assembled to find its hash, which adds little to the page but may take long.
	const pageBytes, mostAssembled, longestAssembling = 2 << 20, 64 << 20, 500 * time.Millisecond
	l := &looking{at: workspace.Timestamp(scan.At), detail: scan.Detail}
	namesOnly := l.detail == api.ListRequest_NAMES
	if err := s.finalize(ctx, r, reading{span, l.at, claim{at: l.at}, func(v *shard.View, found *shard.Obstacles) {
		l.hiding(v, found, span, func(w *statepb.Write) bool { return !namesOnly || !w.Edit })
	}}); err != nil {
		return nil, err
	}
	isListing := namesOnly && span.IsChildren()
	if head := r.Head(span.Start, l.at); head != nil && isListing {
		var kept api.ListResponse
		if kept.UnmarshalVTUnsafe(head.Response()) == nil && len(kept.Items) <= int(scan.Limit) {
			r.gauge.note(span.Start, 1)
			l.Items = kept.Items
			return &l.Response, nil
		}
	}
	var done func()
	var err error
	if isListing { // these are ordinary, so they wait for no slot
		ctx, done = s.CPU.Pace(ctx)
	} else if ctx, done, err = s.CPU.Start(ctx); err != nil {
		return nil, err
	}
	defer done()
	memo := r.Memo()
	reader, err := r.Read(span, l.at)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	size, assembled, assembling := 0, uint64(0), time.Duration(0)
	outdated, err := reader.Scan(span, l.at, namesOnly, func(k keys.Key, version mvcc.Version) (more bool, err error) {
		if len(l.Items) >= max(int(scan.Limit), 1) || size >= pageBytes || assembled >= mostAssembled || assembling >= longestAssembling {
			l.Next = []byte(k)
			return false, nil
		} else if uint64(version.At) <= scan.WrittenAfter && !namesOnly {
			return true, ctx.Err()
		}
		item := &router.Item{Entry: &api.Entry{Kind: version.Kind}}
		if !namesOnly {
			began := time.Now()
			if item, err = s.item(ctx, reader, k, version, l.detail); err != nil {
				return false, err
			} else if version.Partial {
				assembled, assembling = assembled+min(item.Entry.Size, workspace.MaxSwapFileBytes), assembling+time.Since(began)
			}
		}
		item.Path = api.Escape(k.Path())
		l.Items, size = append(l.Items, item), size+item.SizeVT()
		return true, ctx.Err()
	})
	r.gauge.note(span.Start, 1+len(l.Items)/16)
	if l.Outdated = l.Outdated || outdated; err == nil && isListing && !l.Outdated && l.Next == nil && len(l.Items) > 0 {
		memo.Listing(span, l.at, l.Items)
	}
	return &l.Response, err
}

// getChunk must catch up only to say that there is no such chunk.
func (s *Server) getChunk(ctx context.Context, r replica, span keys.Span, get *api.GetChunkRequest) (*peerpb.Response, error) {
	hash, err := workspace.ParseHash(get.GetHash())
	if err != nil {
		return nil, err
	}
	r.gauge.note(span.Start, chunkLoad)
	data, err := r.Chunk(hash, get.Packed)
	if err == nil && data == nil {
		if err = r.group.CatchUp(ctx); err == nil {
			data, err = r.Chunk(hash, get.Packed)
		}
	}
	switch {
	case errors.Is(err, workspace.Corrupt):
		return nil, fmt.Errorf("%w: %w", replication.ErrUnreadable, err)
	case err != nil || data != nil:
		return &peerpb.Response{Chunk: data}, err
	case !r.View().Span.Covers(span):
		return nil, shard.ErrNotOwned
	}
	return nil, workspace.Errorf(workspace.MissingChunk, "there is no chunk %s; if it was read from a snapshot, that has expired", hash)
}
