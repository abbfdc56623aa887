package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A split gives the child a replica, with the same ID, wherever the parent has one.
// But a replica that lags may never apply the split: it is caught up past it by a
// snapshot, or removed. The child would then count on a voter that does not exist,
// and one more failure would stop it. So the replica leaves a bequest, and when a
// shard within those keys asks for that ID, the node makes an heir: an empty
// replica that may vote at once, because it has never promised anything.

var bequests = keys.Extent{Start: keys.Node("bequest/"), End: keys.Node("bequest0")}

// bequest is what the replica skips in becoming d, if anything, and where to store that.
func (g *Group) bequest(d *statepb.Descriptor) ([]byte, *replpb.Bequest) {
	skipped := keys.Span{Start: d.Span.Keys().End, End: g.Span().End}
	if skipped.Empty() {
		return nil, nil
	}
	g.mu.Lock()
	next, rolledBack := g.log.applied+1, g.vouching.RolledBack
	g.mu.Unlock()
	key := fmt.Appendf(keys.Node("bequest/"), "%016x/%016x", g.id, d.Generation)
	doubted := g.mayHaveApplied(next)
	return key, &replpb.Bequest{Replica: g.self, Span: statepb.FromSpan(skipped), Doubted: doubted, RolledBack: doubted && rolledBack}
}

// mayHaveApplied reports whether the replica could have got this far before its
// disk was rolled back. A child split off there has then lived before, and forgotten it.
func (g *Group) mayHaveApplied(index uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.vouching.Doubted || index <= g.vouching.Reach
}

// childsVouching is the first state of a shard that is split off at index.
func (g *Group) childsVouching(index uint64) *replpb.Vouching {
	doubted := g.mayHaveApplied(index)
	g.mu.Lock()
	defer g.mu.Unlock()
	return &replpb.Vouching{Doubted: doubted, RolledBack: doubted && g.vouching.RolledBack, WentOnAlone: g.vouching.WentOnAlone}
}

func (h *Host) eachBequest(fn func(key []byte, b *replpb.Bequest)) error {
	return statepb.Each(h.DB, bequests, func(key, value []byte) error {
		b := new(replpb.Bequest)
		if err := b.UnmarshalVT(value); err != nil {
			return err
		}
		fn(key, b)
		return nil
	})
}

// doubtBequests is for a disk that may have forgotten their heirs.
func (h *Host) doubtBequests(batch *pebble.Batch, rolledBack bool) error {
	return h.eachBequest(func(key []byte, b *replpb.Bequest) {
		b.Doubted, b.RolledBack = true, b.RolledBack || rolledBack
		statepb.Store(batch, key, b)
	})
}

// inherit makes the heir with this ID in d's shard, if one is due. Each is made
// only once, since it leaves either its state or a tombstone behind.
func (h *Host) inherit(id statepb.ReplicaID, d *statepb.Descriptor) *Group {
	span := d.GetSpan().Keys()
	h.mu.Lock()
	defer h.mu.Unlock()
	if span.Empty() || !d.Has(id) || len(h.Overlapping(span)) > 0 {
		return nil
	}
	// A question from an old disk may name a voter that was removed long ago, which would then second it.
	if now := h.Peers.Newest(span.Start); now.GetId() == d.Id && now.Generation > d.Generation && !now.Has(id) && !slices.Contains(now.Left, id) {
		return nil
	}
	due, vouching := false, new(replpb.Vouching)
	err1 := h.eachBequest(func(_ []byte, b *replpb.Bequest) {
		if b.Replica == id && b.Span.Keys().Covers(span) {
			due, vouching.Doubted, vouching.RolledBack = true, vouching.Doubted || b.Doubted, vouching.RolledBack || b.RolledBack
		}
	})
	buried, err2 := statepb.Load(h.DB, keys.Group(d.Shard(), keys.Tombstone), new(statepb.Descriptor))
	if !due || buried || errors.Join(err1, err2) != nil {
		return nil
	}
	batch := h.DB.NewBatch()
	defer batch.Close()
	storeNewReplica(batch, d, id, 0)
	statepb.Store(batch, keys.Group(d.Shard(), keys.Progress), emptyLog(id, 0, 0))
	statepb.Store(batch, keys.Group(d.Shard(), keys.Vouching), vouching)
	err := batch.Commit(pebble.NoSync) // its first promise syncs this too
	var g *Group
	if err == nil {
		g, err = h.loadGroup(d.Shard())
	}
	if err != nil {
		h.fail(err)
		return nil
	}
	h.enlist(g)
	return g
}
