package mvcc

import (
	"maps"
	"math"
	"slices"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// ChangedUnder is the keys of span that g watches, and that have changed since its snapshot and up to until, in order.
func (r *Reader) ChangedUnder(g *statepb.Guard, span keys.Span, until workspace.Timestamp) ([]keys.Key, error) {
	since := workspace.Timestamp(g.Since)
	if span = g.Span().Clip(span); span.Empty() {
		return nil, nil
	} else if !g.Below {
		if v, err := r.Get(span.Start, until); err != nil || v.At <= since {
			return nil, err
		}
		return []keys.Key{span.Start}, nil
	}
	changed, _, err := r.changedKeys(since, until, math.MaxInt)
	maps.DeleteFunc(changed, func(k keys.Key, _ bool) bool { return !span.Contains(k) })
	return slices.Sorted(maps.Keys(changed)), err
}

// Alters finds a change to k, at or below until, after which a search gave another result there.
// Of a file that has changed very often it looks at the last few changes, and at the rest as one.
func (r *Reader) Alters(g *statepb.Guard, k keys.Key, until workspace.Timestamp, result func(Version) (string, error)) (c workspace.Conflict, found bool, err error) {
	const mostVersions = 16
	after, err := r.Get(k, until)
	if err != nil {
		return c, false, err
	}
	last, err := result(after)
	for n := 1; err == nil && uint64(after.At) > g.Since; n++ {
		var before Version
		var earlier string
		if before, err = r.Get(k, after.At-1); err != nil {
			break
		}
		effect := effectOf(before, after)
		if n >= mostVersions && effect != "" {
			before, err = r.Get(k, workspace.Timestamp(g.Since))
		}
		if err == nil {
			earlier, err = result(before)
		}
		if gone := !g.Below && !after.Exists(); err == nil && (earlier != last || gone) { // to grep what is gone is an error
			return conflict(g, k, effect, after), true, nil
		}
		after = before
	}
	return c, false, err
}
