package shard

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Split hands the keys from at onwards to a new shard, and commits batch.
// Versions stay where they are. Only what is stored by shard is dealt out: the
// floor, the intents and the change index.
func (s *Shard) Split(batch *pebble.Batch, at keys.Key, child keys.ShardID) error {
	st := step{Shard: s, batch: batch, next: *s.View()}
	st.next.Span.End = at
	statepb.Store(batch, keys.Local(child, keys.Floor), st.next.marks())
	st.splitIntents(at, child)
	if err := st.splitChanges(at, child); err != nil {
		return err
	}
	// The view gives the keys up first. The other way round, a validation could be
	// admitted for them, and find them already gone from the change index.
	s.replaceView(st.next)
	return st.commit()
}

// SplitBytes is about how much of the intents and the change index a split would write again, all in one batch. It stops counting once that is over most.
func (s *Shard) SplitBytes(at keys.Key, most int64) (bytes int64, err error) {
	for _, p := range s.View().intents.parts {
		bytes += int64(p.SizeVT())
	}
	_, err = unlessEnough(statepb.Each(s.db, s.changeIndex(), func(stored, value []byte) error {
		var changes statepb.Changes
		if err := changes.UnmarshalVTUnsafe(value); err != nil {
			return err
		}
		if slices.ContainsFunc(changes.Keys, func(k []byte) bool { return keys.Key(k) >= at }) {
			bytes += int64(2*len(stored) + len(value))
		}
		if bytes > most {
			return errEnough
		}
		return nil
	}))
	return bytes, err
}

func (s *Shard) changeIndex() keys.Extent {
	return keys.Extent{Start: keys.Local(s.id, keys.Changes), End: keys.Local(s.id, keys.Changes+1)}
}

func (s *step) splitIntents(at keys.Key, child keys.ShardID) {
	parts := s.next.intents.parts
	s.next.intents = newIntents()
	for _, p := range parts {
		left, right := divide(p.Writes, at)
		kept := part{index: p.index, Prepare: &statepb.Prepare{Attempt: p.Attempt, Writes: left}}
		s.storeUnlessEmpty(keys.Local(s.id, keys.Prepared, p.index), kept.Prepare, len(left))
		if len(left) > 0 {
			s.next.intents.add(kept)
		}
		if len(right) > 0 {
			statepb.Store(s.batch, keys.Local(child, keys.Prepared, p.index), &statepb.Prepare{Attempt: p.Attempt, Writes: right})
		}
	}
}

func (s *step) splitChanges(at keys.Key, child keys.ShardID) error {
	return statepb.Each(s.db, s.changeIndex(), func(stored, value []byte) error {
		var changes statepb.Changes
		if err := changes.UnmarshalVTUnsafe(value); err != nil {
			return err
		}
		var left, right statepb.Changes
		for i, k := range changes.Keys {
			side := &left
			if keys.Key(k) >= at {
				side = &right
			}
			side.Keys, side.Superseded = append(side.Keys, k), append(side.Superseded, changes.Superseded[i])
		}
		if len(right.Keys) > 0 {
			s.storeUnlessEmpty(stored, &left, len(left.Keys))
			statepb.Store(s.batch, keys.Local(child, keys.Changes, keys.Number(stored, 0), keys.Number(stored, 1)), &right)
		}
		return nil
	})
}

func (s *step) storeUnlessEmpty(key []byte, m statepb.Message, n int) {
	if n == 0 {
		_ = s.batch.Delete(key, nil)
	} else {
		statepb.Store(s.batch, key, m)
	}
}

func divide(writes []*statepb.Write, at keys.Key) (left, right []*statepb.Write) {
	for _, w := range writes {
		if keys.Key(w.Key) < at {
			left = append(left, w)
		} else {
			right = append(right, w)
		}
	}
	return left, right
}
