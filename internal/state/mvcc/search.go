package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A History is the versions of a key in the snapshots from one timestamp to another, oldest first.
type History []Version

// History reads one.
func (r *Reader) History(k keys.Key, since, until workspace.Timestamp) (h History, err error) {
	v, err := r.Get(k, until)
	for ; err == nil && v.At > since; v, err = r.previous() {
		h = append(h, v)
	}
	h = append(h, v)
	slices.Reverse(h)
	return h, err
}

// Alters finds the first change to k after which a search gave another result there. It is given
// the result at each index, and a quicker way to be sure that one is the same as the one before.
//
// It tries every version, except along a run of appended lines. There the result can only grow,
// so the two ends tell if it has changed, and a journal costs two searches however busy it is.
func (h History) Alters(g *statepb.Guard, k keys.Key, result func(int) (string, error), same func(int) (bool, error)) (c workspace.Conflict, found bool, err error) {
	if len(h) < 2 {
		return c, false, nil
	}
	seen, err := result(0)
	differs := func(i int) bool {
		later, failed := result(i)
		err = cmp.Or(err, failed)
		return later != seen
	}
	blame := func(i int) workspace.Conflict { return conflict(g, k, effectOf(h[i-1], h[i]), h[i]) }
	swaps := g.Patches.Swaps()
	for i := 0; err == nil && i+1 < len(h); {
		if !g.Below && !h[i+1].Exists() { // to grep what is gone is an error
			return blame(i + 1), true, nil
		}
		run := slices.IndexFunc(h[i:], func(v Version) bool { return swaps || !addsLines(v) })
		if run < 0 {
			run = len(h) - i
		}
		step, spared := max(run-1, 1), false
		if step == 1 && len(h) > 2 {
			spared, err = same(i + 1)
		}
		if !spared && err == nil && differs(i+step) {
			first := sort.Search(step-1, func(n int) bool { return differs(i + 1 + n) })
			return blame(i + 1 + first), err == nil, err
		}
		i += step
	}
	return c, false, err
}

// addsLines reports whether v only appended whole lines of text.
func addsLines(v Version) bool {
	return v.GetPatches() != nil && !slices.ContainsFunc(v.Patches.List, func(p *api.Patch) bool {
		return p.IsSwap() || !bytes.HasSuffix(p.New, []byte("\n")) || bytes.IndexByte(p.New, 0) >= 0
	})
}
