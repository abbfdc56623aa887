package shard

import (
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// prepare lays an intent for every write, or for none. From here until they
// are resolved nobody else can change those keys, so they need no validation.
//
// It may arrive after its attempt has been aborted. That is harmless: only the
// outcome record can make an intent count.
func (s *step) prepare(p *statepb.Prepare) (*statepb.Result, error) {
	if err := s.admitPrepare(p); err != nil {
		return nil, err
	}
	if len(s.next.Blocking(p)) > 0 {
		return &statepb.Result{Blocked: true}, nil
	}
	p.Writes = slices.DeleteFunc(p.Writes, func(w *statepb.Write) bool {
		return s.next.Holds(Intent{Key: keys.Key(w.Key), Attempt: p.Attempt}) // a repeat
	})
	if len(p.Writes) == 0 {
		return &statepb.Result{}, nil
	}
	if conflicts, err := s.overwritten(p.Writes); err != nil || len(conflicts) > 0 {
		return &statepb.Result{Conflicts: api.FromConflicts(conflicts)}, err
	}

	for _, w := range p.Writes {
		if len(w.Body) > 0 {
			w.Version.Body = p.Attempt.Id
			_ = s.batch.Set(w.Version.BodyKey(keys.Key(w.Key)), w.Body, nil)
		}
		w.Body, w.Since = nil, 0
	}
	// Decode what is stored, because p would keep the whole log entry in memory.
	stored, kept := statepb.Encode(p), part{s.index, new(statepb.Prepare)}
	_ = s.batch.Set(keys.Local(s.id, keys.Prepared, s.index), stored, nil)
	if err := kept.UnmarshalVTUnsafe(stored); err != nil {
		return nil, err
	}
	s.next.intents, s.dirty = s.next.intents.edit(), true
	s.next.intents.add(kept)
	return &statepb.Result{}, nil
}

func (s *step) admitPrepare(p *statepb.Prepare) error {
	if p.Attempt.GetId() == 0 {
		return malformed("attempt")
	}
	oldest := mvcc.Latest
	if p.Touched != 0 {
		oldest = workspace.Timestamp(p.Touched)
	}
	for _, w := range p.Writes {
		k := keys.Key(w.Key)
		if w.Version == nil || !s.span.Contains(k) || !k.IsEntry() {
			return malformed("write")
		}
		oldest = min(oldest, workspace.Timestamp(w.Since))
	}
	return s.next.admits(s.span, oldest)
}

// overwritten finds the writes whose keys have changed since their snapshots.
func (s *step) overwritten(writes []*statepb.Write) (conflicts []workspace.Conflict, err error) {
	r, err := mvcc.Open(s.db, s.id)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	for _, w := range writes {
		k := keys.Key(w.Key)
		guard := statepb.Guard{Path: []byte(k.Path()), Why: string(workspace.Wrote), Since: w.Since}
		if w.Version.Shared {
			guard.Why = string(workspace.MadeIn)
		}
		conflict, broken, err := r.Breaks(&guard, k, mvcc.Latest)
		if err != nil {
			return nil, err
		} else if broken {
			conflicts = append(conflicts, conflict)
		}
	}
	return conflicts, nil
}

// resolve carries out an attempt's fate on all its intents in this shard.
func (s *step) resolve(r *statepb.Resolve) (*statepb.Result, error) {
	s.next.intents = s.next.intents.edit()
	in := &s.next.intents
	in.parts = slices.DeleteFunc(in.parts, func(p part) bool {
		if p.Attempt.Id != r.Attempt {
			return false
		}
		for _, w := range p.Writes {
			in.byKey.Delete(Intent{Key: keys.Key(w.Key), Attempt: p.Attempt})
		}
		if r.At != 0 {
			s.land(p, workspace.Timestamp(r.At))
		} else {
			s.drop(p)
		}
		_ = s.batch.Delete(keys.Local(s.id, keys.Prepared, p.index), nil)
		s.dirty = true
		return true
	})
	return &statepb.Result{}, nil
}

func (s *step) land(p part, at workspace.Timestamp) {
	changes := &statepb.Changes{Keys: make([][]byte, len(p.Writes))}
	txn := statepb.Encode(&statepb.Version{Txn: p.Attempt.Txn}) // messages merge when joined
	for i, w := range p.Writes {
		changes.Keys[i] = w.Key
		_ = s.batch.Set(keys.Version(keys.Key(w.Key), at), append(statepb.Encode(w.Version), txn...), nil)
	}
	statepb.Store(s.batch, keys.Local(s.id, keys.Changes, uint64(at), p.index), changes)
}

func (s *step) drop(p part) {
	for _, w := range p.Writes {
		if w.Version.Body != 0 {
			_ = s.batch.Delete(w.Version.BodyKey(keys.Key(w.Key)), nil)
		}
	}
}
