package shard

import (
	"cmp"

	"github.com/google/btree"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// An Intent is a write that has been prepared and not yet resolved. It keeps
// other writers off its key, and tells readers that a version may be coming.
type Intent struct {
	Key     keys.Key
	Attempt *statepb.Attempt
	write   *statepb.Write
}

// IsPatch reports whether it only appends or swaps.
func (i Intent) IsPatch() bool { return i.write.GetVersion().GetPartial() }

// A part is one applied Prepare, named by its log index.
type part struct {
	index uint64
	*statepb.Prepare
	// bodies has, for each write, the content of a file that is being read here. It may be nil.
	bodies [][]byte
}

// intents are few and short-lived, so all are in memory, where a reader finds
// them without stepping over the tombstones of earlier ones.
type intents struct {
	byKey *btree.BTreeG[Intent]
	parts []part
}

func newIntents() intents {
	return intents{byKey: btree.NewG(8, func(a, b Intent) bool {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Attempt.GetId(), b.Attempt.GetId())) < 0
	})}
}

// edit returns a copy that may be changed while readers use the original.
func (in intents) edit() intents {
	return intents{in.byKey.Clone(), append([]part(nil), in.parts...)}
}

func (in *intents) add(p part) {
	in.parts = append(in.parts, p)
	for _, w := range p.Writes {
		in.byKey.ReplaceOrInsert(Intent{keys.Key(w.Key), p.Attempt, w})
	}
}

func (in intents) each(span keys.Span, fn func(Intent)) {
	in.byKey.AscendRange(Intent{Key: span.Start}, Intent{Key: span.End}, func(i Intent) bool {
		fn(i)
		return true
	})
}

func (s *Shard) loadIntents(v *View) error {
	v.intents = newIntents()
	stored := keys.Extent{Start: keys.Local(s.id, keys.Prepared), End: keys.Local(s.id, keys.Prepared+1)}
	return statepb.Each(s.db, stored, func(key, value []byte) error {
		p := part{index: keys.Number(key, 0), Prepare: new(statepb.Prepare)}
		if err := p.UnmarshalVT(value); err != nil {
			return err
		}
		v.intents.add(p)
		return nil
	})
}

// Obstacles is one intent for each attempt that stands in someone's way.
type Obstacles []Intent

func (o *Obstacles) add(i Intent) {
	for _, known := range *o {
		if known.Attempt.Id == i.Attempt.Id {
			return
		}
	}
	*o = append(*o, i)
}

// Quiet reports that the shard has no intents at all.
func (v *View) Quiet() bool { return len(v.intents.parts) == 0 }

// Hiding adds the intents that might change what span holds in the snapshot at ts.
// It reports whether there are any that might change it later.
func (v *View) Hiding(found *Obstacles, span keys.Span, ts workspace.Timestamp, matters func(*statepb.Write) bool) (coming bool) {
	v.intents.each(span, func(i Intent) {
		if matters(i.write) {
			if coming = true; workspace.Timestamp(i.Attempt.Bound) < ts {
				found.add(i)
			}
		}
	})
	return coming
}

// Settled is the highest timestamp, up to limit, at or below which no intent in span can land.
func (v *View) Settled(span keys.Span, limit workspace.Timestamp) workspace.Timestamp {
	v.intents.each(span, func(i Intent) { limit = min(limit, workspace.Timestamp(i.Attempt.Bound)) })
	return limit
}

// Blocking finds the intents of other attempts that p must wait for.
func (v *View) Blocking(p *statepb.Prepare) (found Obstacles) {
	if v.Quiet() {
		return nil
	}
	var patches api.PatchComparer
	for _, w := range p.GetWrites() {
		v.intents.each(keys.Key(w.Key).Only(), func(i Intent) {
			if i.Attempt.Id != p.Attempt.GetId() && !i.write.Shares(w, &patches) {
				found.add(i)
			}
		})
	}
	return found
}

// Unresolved finds an intent of every attempt that has any here.
func (v *View) Unresolved() (found Obstacles) {
	for _, p := range v.intents.parts {
		found.add(Intent{Key: keys.Key(p.Writes[0].Key), Attempt: p.Attempt})
	}
	return found
}

// Holds reports whether i is still unresolved here.
func (v *View) Holds(i Intent) bool { return v.intents.byKey.Has(i) }

// OldestIntent is the birth of the oldest transaction with an intent here, or zero.
func (v *View) OldestIntent() (oldest workspace.Timestamp) {
	for _, p := range v.intents.parts {
		if birth := statepb.TxnID(p.Attempt.Txn).Birth(); oldest == 0 || birth < oldest {
			oldest = birth
		}
	}
	return oldest
}
