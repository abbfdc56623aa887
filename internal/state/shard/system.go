package shard

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// The system shard stores its map as one small Map for each member and each
// shard, and one for the rest. Decoding them all into one message merges them.
const (
	ceilingKey keys.Key = "sc"
	mapKeys    keys.Key = "sm"
	revokedKey keys.Key = "sr"
)

func mapKey(kind byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(keys.Record(mapKeys), kind), id)
}

func (s *Shard) loadSystem(v *View) error {
	ceiling := new(statepb.Mark)
	if _, err := statepb.Load(s.db, keys.Record(ceilingKey), ceiling); err != nil {
		return err
	}
	v.Revoked = new(statepb.Revocations)
	if _, err := statepb.Load(s.db, keys.Record(revokedKey), v.Revoked); err != nil {
		return err
	}
	v.Ceiling, v.Map = workspace.Timestamp(ceiling.At), new(statepb.Map)
	stored := keys.Extent{Start: keys.Record(mapKeys), End: append(keys.Record(mapKeys), 0xff)}
	return statepb.Each(s.db, stored, func(_, value []byte) error { return v.Map.UnmarshalVT(value) })
}

// storeMap writes the changes that make up a version of the map.
func storeMap(b *pebble.Batch, changes *statepb.Map) {
	statepb.Store(b, mapKey('c', 0), &statepb.Map{Version: changes.Version, Settings: changes.Settings})
	for _, m := range changes.Members {
		statepb.Store(b, mapKey('m', uint64(m.Id)), &statepb.Map{Members: []*statepb.Member{m}})
	}
	for _, d := range changes.Shards {
		statepb.Store(b, mapKey('s', d.Id), &statepb.Map{Shards: []*statepb.Descriptor{d}})
	}
}

// Found writes the first state of a shard of a cluster that was born at a timestamp.
func Found(b *pebble.Batch, d *statepb.Descriptor, cluster *statepb.Map, born workspace.Timestamp) {
	statepb.Store(b, keys.Local(d.Shard(), keys.Floor), &statepb.Mark{At: uint64(born)})
	if d.Span.Keys() == keys.System {
		statepb.Store(b, keys.Record(ceilingKey), &statepb.Mark{At: uint64(born)})
		storeMap(b, cluster)
	}
}

func (s *step) raiseCeiling(r *statepb.RaiseCeiling) (*statepb.Result, error) {
	if s.next.Map == nil || r.To <= r.From {
		return nil, malformed("ceiling")
	}
	if uint64(s.next.Ceiling) != r.From {
		return &statepb.Result{}, nil
	}
	s.next.Ceiling, s.dirty = workspace.Timestamp(r.To), true
	statepb.Store(s.batch, keys.Record(ceilingKey), &statepb.Mark{At: r.To})
	return &statepb.Result{Raised: true}, nil
}

// enrol adds a member or updates one, and answers with the latest to have that name.
func (s *step) enrol(asked *statepb.Member) (*statepb.Result, error) {
	if s.next.Map == nil || asked.Name == "" {
		return nil, malformed("member")
	}
	m, members := detached(asked, new(statepb.Member)), s.next.Map.Members
	m.Id = statepb.NodeID(len(members) + 1) // members are never deleted
	for _, old := range members {
		// A blank node may take the name of one that is lost, and is then a new member.
		if old.Name == m.Name && (asked.Id == old.Id || asked.Id == 0 && !old.Lost) {
			if err := old.Admits(asked); err != nil {
				return nil, err
			}
			m.Id, m.Lost, m.Confirmed = old.Id, m.Lost || old.Lost, max(m.Confirmed, old.Confirmed) // the caller may not have heard
		}
	}
	m.Version = s.index
	s.updateMap(&statepb.Map{Members: []*statepb.Member{m}})
	for _, later := range members[min(int(m.Id), len(members)):] {
		if later.Name == m.Name {
			m = later
		}
	}
	return &statepb.Result{Member: m}, nil
}

func (s *step) revoke(r *statepb.Revoke) (*statepb.Result, error) {
	if s.next.Map == nil || r.Revocation == nil {
		return nil, malformed("revocation")
	}
	added := detached(r.Revocation, new(statepb.Revocation))
	list := slices.DeleteFunc(slices.Clone(s.next.Revoked.List), func(old *statepb.Revocation) bool {
		return old.Moot < r.Now || old.Token == added.Token && old.Identity == added.Identity && old.Issued <= added.Issued
	})
	if limit := int(cmp.Or(r.Limit, 20_000)); len(list) >= limit {
		return nil, workspace.Errorf(workspace.TooLarge, "%d revocations are in force, and the limit for this one is %d", len(list), limit)
	}
	s.next.Revoked, s.dirty = &statepb.Revocations{Version: s.index, List: append(list, added)}, true
	statepb.Store(s.batch, keys.Record(revokedKey), s.next.Revoked)
	return &statepb.Result{}, nil
}

// publish records descriptors, each unless the map has a newer one.
func (s *step) publish(p *statepb.Map) (*statepb.Result, error) {
	if s.next.Map == nil {
		return nil, malformed("map")
	}
	changes := new(statepb.Map)
	for _, d := range p.Shards {
		i, known := slices.BinarySearchFunc(s.next.Map.Shards, d, byShardID)
		if !known || s.next.Map.Shards[i].Generation < d.Generation {
			d = detached(d, new(statepb.Descriptor))
			d.Version = s.index
			changes.Shards = append(changes.Shards, d)
		}
	}
	if len(changes.Shards) > 0 {
		s.updateMap(changes)
	}
	return &statepb.Result{}, nil
}

func (s *step) updateMap(changes *statepb.Map) {
	old := s.next.Map
	changes.Version, changes.Settings = s.index, cmp.Or[*api.Settings](changes.Settings, old.Settings)
	storeMap(s.batch, changes)
	s.next.Map, s.dirty = &statepb.Map{
		Version:  changes.Version,
		Settings: changes.Settings,
		Members:  upserted(old.Members, changes.Members, func(a, b *statepb.Member) int { return cmp.Compare(a.Id, b.Id) }),
		Shards:   upserted(old.Shards, changes.Shards, byShardID),
	}, true
}

func byShardID(a, b *statepb.Descriptor) int { return cmp.Compare(a.Id, b.Id) }

// upserted is a copy of sorted with each of changes put in its place.
func upserted[T any](sorted, changes []T, compare func(a, b T) int) []T {
	sorted = slices.Clone(sorted)
	for _, c := range changes {
		if i, found := slices.BinarySearchFunc(sorted, c, compare); found {
			sorted[i] = c
		} else {
			sorted = slices.Insert(sorted, i, c)
		}
	}
	return sorted
}

// detached copies m into empty, so that it no longer points into a log entry.
func detached[M statepb.Message](m, empty M) M {
	_ = empty.UnmarshalVT(statepb.Encode(m)) // it has just been encoded
	return empty
}
