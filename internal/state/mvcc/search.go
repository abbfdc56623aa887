package mvcc

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/kestrel-works/mews/api"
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

// Alters finds the last change to k, at or below until, after which a search gave another result there.
//
// It tries every version, except along a run of appended lines. There the result can only grow,
// so the two ends tell if it has changed, and a journal costs two searches however busy it is.
func (r *Reader) Alters(g *statepb.Guard, k keys.Key, until workspace.Timestamp, result func(Version) (string, error)) (c workspace.Conflict, found bool, err error) {
	versions, err := r.since(k, workspace.Timestamp(g.Since), until)
	if err != nil {
		return c, false, err
	}
	last, err := result(versions[0])
	differs := func(i int) bool {
		earlier, failed := result(versions[i])
		err = cmp.Or(err, failed)
		return earlier != last
	}
	blame := func(i int) workspace.Conflict {
		return conflict(g, k, effectOf(versions[i+1], versions[i]), versions[i])
	}
	for i := 0; err == nil && i+1 < len(versions); {
		if !g.Below && !versions[i].Exists() { // to grep what is gone is an error
			return blame(i), true, nil
		}
		run := slices.IndexFunc(versions[i:], func(v Version) bool { return !addsLines(v) || g.Patches.Swaps() })
		if run < 0 {
			run = len(versions) - i
		}
		step := max(run-1, 1)
		if differs(i + step) {
			first := sort.Search(step-1, func(n int) bool { return differs(i + 1 + n) })
			return blame(i + first), err == nil, err
		}
		i += step
	}
	return c, false, err
}

// since is the versions of k in the snapshots from until back to oldest.
func (r *Reader) since(k keys.Key, oldest, until workspace.Timestamp) (versions []Version, err error) {
	v, err := r.Get(k, until)
	for ; err == nil && v.At > oldest; v, err = r.previous() {
		versions = append(versions, v)
	}
	return append(versions, v), err
}

// addsLines reports whether v only appended whole lines of text.
func addsLines(v Version) bool {
	return v.GetPatches() != nil && !slices.ContainsFunc(v.Patches.List, func(p *api.Patch) bool {
		return p.IsSwap() || !bytes.HasSuffix(p.New, []byte("\n")) || bytes.IndexByte(p.New, 0) >= 0
	})
}
