package mvcc

import (
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Chain is a file as it is stored:
//
//	log @40  partial: append "c"
//	log @30  partial: swap "a" for "A"
//	log @20  whole: "ab"                  a snapshot at 45 reads "Abc"
//
// Nobody works out the content when a patch lands, so many may be on their way at
// once, and land in any order. Now and then a partial version is folded into a whole one.
type Chain struct {
	// Base is not a file if the first patch made it.
	Base    Version
	Content *api.Content
	// Patches are the partial versions on top of it, oldest first.
	Patches []Version
}

// Chain is what k's version in the snapshot at ts is made of.
func (r *Reader) Chain(k keys.Key, ts workspace.Timestamp) (c Chain, err error) {
	c.Base, err = r.Unfolded(k, ts, func(v Version) { c.Patches = append(c.Patches, v) })
	if slices.Reverse(c.Patches); err == nil {
		c.Content, err = r.Content(k, c.Base)
	}
	return c, err
}

// Unfolded calls fn for each partial version of that chain, newest first, and returns its base.
func (r *Reader) Unfolded(k keys.Key, ts workspace.Timestamp, fn func(Version)) (base Version, err error) {
	for base, err = r.Get(k, ts); err == nil && base.GetPartial(); base, err = r.previous() {
		fn(base)
	}
	return base, err
}

// Swaps reports whether any of the patches is a swap.
func (c Chain) Swaps() bool {
	return slices.ContainsFunc(c.Patches, func(v Version) bool { return v.Patches.Swaps() })
}

// Landed reports whether an attempt's transaction has left a version of k since the attempt began.
func (r *Reader) Landed(k keys.Key, a *statepb.Attempt) (bool, error) {
	v, err := r.Get(k, Latest)
	for ; err == nil && uint64(v.At) > a.Bound; v, err = r.previous() {
		if statepb.TxnID(v.Txn) == statepb.TxnID(a.Txn) {
			return true, nil
		}
	}
	return false, err
}

// Blame finds the change that has kept g's swaps from applying at until: the last
// that could affect them. If there is none since g.BlameSince, they never did apply.
func (r *Reader) Blame(g *statepb.Guard, k keys.Key, until workspace.Timestamp) (c workspace.Conflict, found bool, err error) {
	after, err := r.Get(k, until)
	for err == nil && uint64(after.At) > g.BlameSince {
		var before Version
		before, err = r.previous()
		effect := effectOf(before, after)
		if effect != "" && (after.Patches == nil || !after.Patches.Independent(g.Patches)) {
			return conflict(g, k, effect, after), err == nil, err
		}
		after = before
	}
	return c, false, err
}
