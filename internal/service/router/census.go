package router

import (
	"context"
	"slices"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Census calls fn with each page of the census of span, which lies in one shard.
//
// Every replica deletes what the tree's census leaves out. So that a fault in one cannot
// become a loss in all, fn gets each part of the tree from two nodes, if the shard has two.
func (r *Router) Census(ctx context.Context, span keys.Span, census *peerpb.Census, fn func(keys.Span, *peerpb.Response) error) error {
	return r.pages(ctx, span, census, 0, func(part keys.Span, page *peerpb.Response, from statepb.NodeID) error {
		if err := fn(part, page); err != nil || !keys.Tree.Covers(span) {
			return err
		}
		route, err := r.route(ctx, part.Start)
		if err != nil || !slices.ContainsFunc(route.Shard.Electors(), func(id statepb.ReplicaID) bool { return statepb.NodeOf(id) != from }) {
			return err
		}
		return r.pages(ctx, part, census, from, func(part keys.Span, page *peerpb.Response, _ statepb.NodeID) error { return fn(part, page) })
	})
}

// pages asks any node but one. It tells fn what part of span each page covers, and who gave it.
func (r *Router) pages(ctx context.Context, span keys.Span, census *peerpb.Census, except statepb.NodeID, fn func(keys.Span, *peerpb.Response, statepb.NodeID) error) error {
	for span.Start != "" {
		c := &call{Router: r, span: span, except: except, request: &peerpb.Request{Op: &peerpb.Request_Census{Census: census}}}
		page, err := c.send(ctx)
		if err != nil {
			return err
		}
		part := span
		if span.Start = keys.Key(page.Next); span.Start != "" {
			part.End = span.Start
		}
		if err := fn(part, page, c.answerer); err != nil {
			return err
		}
	}
	return nil
}
