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

// Detail is how much of an Item is wanted.
type Detail = api.ListRequest_Detail

// Read reads a path other than the root, at a snapshot that has been issued.
func (r *Router) Read(ctx context.Context, at workspace.Timestamp, detail Detail, p workspace.Path) (item *Item, outdated bool, err error) {
	k := keys.Entry(p)
	response, err := r.get(ctx, k.Only(), at, detail, [][]byte{[]byte(k)})
	if err != nil {
		return nil, false, err
	}
	return response.Items[0], response.Outdated, nil
}

func (r *Router) get(ctx context.Context, span keys.Span, at workspace.Timestamp, detail Detail, wanted [][]byte) (*peerpb.Response, error) {
	return r.Send(ctx, span, &peerpb.Request{Op: &peerpb.Request_Get{Get: &peerpb.Get{At: uint64(at), Keys: wanted, Detail: detail}}})
}

// Get is Read for many paths at once.
func (r *Router) Get(ctx context.Context, at workspace.Timestamp, detail Detail, paths ...workspace.Path) ([]*Item, error) {
	items, positions := make([]*Item, len(paths)), indexes(len(paths))
	spanOf := func(i int) keys.Span { return keys.Entry(paths[i]).Only() }
	return items, Scatter(ctx, r, positions, spanOf, func(ctx context.Context, span keys.Span, positions []int) error {
		wanted := make([][]byte, len(positions))
		for n, i := range positions {
			wanted[n] = []byte(keys.Entry(paths[i]))
		}
		response, err := r.get(ctx, span, at, detail, wanted)
		for n, item := range response.GetItems() {
			items[positions[n]] = item
		}
		return err
	})
}

// Scan reads one page from the start of span, and returns what is left of the span.
func (r *Router) Scan(ctx context.Context, span keys.Span, scan *peerpb.Scan) (page *peerpb.Response, rest keys.Span, err error) {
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
		return response, span, nil
	}
}
