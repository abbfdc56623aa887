package mvcc

import (
	"maps"
	"math"
	"slices"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// ChangedIn is the keys of span that have changed in (since, until], in order.
func (r *Reader) ChangedIn(span keys.Span, since, until workspace.Timestamp) ([]keys.Key, error) {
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
		if err == nil && earlier != last {
			return conflict(g, k, effect, after), true, nil
		}
		after = before
	}
	return c, false, err
}
