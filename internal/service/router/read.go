package router

import (
	"context"
	"errors"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

// An Item is an entry of the tree, with no entry if it is absent.
type Item = api.ListResponse_Item

// Get reads paths, none of them the root, at a snapshot that has been issued.
func (r *Router) Get(ctx context.Context, at workspace.Timestamp, content bool, paths ...workspace.Path) ([]*Item, error) {
	get := func(ctx context.Context, span keys.Span, wanted [][]byte) ([]*Item, error) {
		response, err := r.Send(ctx, span, &peerpb.Request{Op: &peerpb.Request_Get{
			Get: &peerpb.Get{At: uint64(at), Keys: wanted, Content: content},
		}})
		return response.GetItems(), err
	}
	if len(paths) == 1 {
		k := keys.Entry(paths[0])
		return get(ctx, k.Only(), [][]byte{[]byte(k)})
	}
	items, positions := make([]*Item, len(paths)), indexes(len(paths))
	spanOf := func(i int) keys.Span { return keys.Entry(paths[i]).Only() }
	return items, Scatter(ctx, r, positions, spanOf, func(ctx context.Context, span keys.Span, positions []int) error {
		wanted := make([][]byte, len(positions))
		for n, i := range positions {
			wanted[n] = []byte(keys.Entry(paths[i]))
		}
		found, err := get(ctx, span, wanted)
		for n, item := range found {
			items[positions[n]] = item
		}
		return err
	})
}

// Scan reads one page from the start of span, and returns what is left of the span.
func (r *Router) Scan(ctx context.Context, span keys.Span, scan *peerpb.Scan) (items []*Item, rest keys.Span, err error) {
	for {
		first, err := r.First(ctx, span)
		if err != nil {
			return nil, span, err
		}
		response, err := r.Send(ctx, first, &peerpb.Request{Op: &peerpb.Request_Scan{Scan: scan}})
		if errors.Is(err, ErrSplit) {
			continue
		} else if err != nil {
			return nil, span, err
		}
		if span.Start = first.End; len(response.Next) > 0 {
			span.Start = keys.Key(response.Next)
		}
		return response.Items, span, nil
	}
}
