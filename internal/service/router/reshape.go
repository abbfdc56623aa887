package router

import (
	"context"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Split makes a shard start at a key, if none does.
func (r *Router) Split(ctx context.Context, at keys.Key) error {
	return r.reshape(ctx, at, &peerpb.Request{Op: &peerpb.Request_Split{Split: &peerpb.Split{}}})
}

// Move puts the shard that has a key on these nodes, and its leader on the first.
func (r *Router) Move(ctx context.Context, at keys.Key, nodes []statepb.NodeID) error {
	return r.reshape(ctx, at, &peerpb.Request{Op: &peerpb.Request_Move{Move: &peerpb.Move{Nodes: nodes}}})
}

func (r *Router) reshape(ctx context.Context, at keys.Key, request *peerpb.Request) error {
	response, err := r.Send(ctx, keys.Span{Start: at, End: at + "\x00"}, request)
	if err != nil {
		return err
	}
	return r.Directory.Learn(response.Map)
}

// Each calls fn, in parallel, with the part of section that each shard has. Fn may return ErrSplit.
func (r *Router) Each(ctx context.Context, section keys.Span, fn func(context.Context, keys.Span) error) error {
	return Scatter(ctx, r, []keys.Span{section}, func(s keys.Span) keys.Span { return s }, func(ctx context.Context, span keys.Span, _ []keys.Span) error {
		return fn(ctx, span.Clip(section))
	})
}
