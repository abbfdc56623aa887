package directory

import (
	"slices"
	"sort"
	"sync/atomic"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A Route says where to ask for some keys.
type Route struct {
	// Span is the shard's, less whatever a newer descriptor has claimed.
	Span  keys.Span
	Shard *statepb.Descriptor
	// Leader is the node that last led the shard, or zero.
	Leader *atomic.Uint32
}

// Published reports whether the system shard's map has this descriptor.
func (r *Route) Published() bool { return r.Shard.Version != 0 }

// Route is where k is thought to be, or nil.
func (d *Directory) Route(k keys.Key) *Route { return d.known.Load().routes.find(k) }

// Routes is all of them, in key order.
func (d *Directory) Routes() []*Route { return d.known.Load().routes }

// routes are sorted, and do not overlap.
type routes []*Route

// after is the first route that ends after k.
func (rs routes) after(k keys.Key) int {
	return sort.Search(len(rs), func(i int) bool { return rs[i].Span.End > k })
}

func (rs routes) find(k keys.Key) *Route {
	if i := rs.after(k); i < len(rs) && rs[i].Span.Contains(k) {
		return rs[i]
	}
	return nil
}

// with lays each descriptor over the older ones. What is left of those stays:
// after a split, the parent's nodes are the best place to ask about the child.
func (rs routes) with(shards []*statepb.Descriptor) routes {
	copied := false
	for _, d := range shards {
		span := d.Span.Keys()
		from := rs.after(span.Start)
		to := from
		for to < len(rs) && rs[to].Span.Start < span.End {
			to++
		}
		if span.Empty() || slices.ContainsFunc(rs[from:to], func(old *Route) bool { return !newer(d, old.Shard) }) {
			continue
		}
		pieces := routes{{Span: span, Shard: d, Leader: new(atomic.Uint32)}}
		if from < to {
			first, last := rs[from], rs[to-1]
			pieces[0].Leader.Store(first.Leader.Load())
			if first.Span.Start < span.Start {
				pieces = slices.Insert(pieces, 0, &Route{keys.Span{Start: first.Span.Start, End: span.Start}, first.Shard, first.Leader})
			}
			if last.Span.End > span.End {
				pieces = append(pieces, &Route{keys.Span{Start: span.End, End: last.Span.End}, last.Shard, last.Leader})
			}
		}
		if !copied {
			rs, copied = slices.Clone(rs), true
		}
		rs = slices.Replace(rs, from, to, pieces...)
	}
	return rs
}

func newer(d, old *statepb.Descriptor) bool {
	return d.Generation > old.Generation || d.Generation == old.Generation && d.Version > old.Version
}

// Newest implements replication.Peers.
func (d *Directory) Newest(k keys.Key) *statepb.Descriptor {
	if route := d.Route(k); route != nil {
		return route.Shard
	}
	return nil
}
