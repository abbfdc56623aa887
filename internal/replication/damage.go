package replication

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Bytes that cannot be read stop only the work that needs them. The node's other
// replicas may be the last good ones, and even the damaged one can vote and keep
// its log. So the host goes on, until its node finds that the others can spare it.

// ErrUnreadable marks damage that is found outside Pebble.
var ErrUnreadable = fmt.Errorf("%w data on the disk", workspace.Corrupt)

// damagePause is the time between tries at what damage has stopped. A disk may read again.
const damagePause = time.Second

func unreadable(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, ErrUnreadable)
}

// NoteDamage reports whether err, from a read of this replica, is damage to the disk. If so it tells the node.
func (g *Group) NoteDamage(err error) bool {
	if !unreadable(err) {
		return false
	}
	g.damaged.Store(true)
	g.host.Damaged(err)
	return true
}

// Damaged reports whether a read of this replica has met damage since the node started.
func (g *Group) Damaged() bool { return g.damaged.Load() }

// VotesAs is the replica's ID if it has its state and takes a full part in elections, and otherwise zero.
func (g *Group) VotesAs() (id statepb.ReplicaID) {
	g.do(func() {
		if g.Machine() != nil && g.active() && g.caughtUp() {
			id = g.self
		}
	})
	return id
}

// applyOrWait holds up the group for as long as damage keeps an entry from being applied.
// To Raft that is only a slow replica. It serves nothing meanwhile, and hands on any leadership.
func (g *Group) applyOrWait(e *raftpb.Entry) error {
	err := g.apply(e)
	if !g.NoteDamage(err) {
		return err
	}
	for ; unreadable(err); err = g.apply(e) {
		if g.dropStateIfAllowed() {
			continue
		}
		g.do(func() {
			g.blocked = true
			g.abandonProposals()
			g.announce()
			for i := range g.log.slots { // or they would pile up in memory
				g.log.slots[i].entry = nil
			}
		})
		if _, err := wait(g.host.ctx, g, time.After(damagePause)); err != nil {
			return err
		}
	}
	g.do(func() { g.blocked, g.mayDropState = false, false })
	return err
}

// readAround reads what Pebble must, to take in tables for these extents: the start of each that lies inside one
// of its own tables. To meet damage then would stop the node, since Raft has by then taken the snapshot as given.
func (h *Host) readAround(extents []keys.Extent) error {
	for _, e := range extents {
		levels, err := h.DB.SSTables(pebble.WithKeyRangeFilter(e.Start, e.End))
		if err != nil {
			return err
		} else if !slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool {
			return bytes.Compare(t.Smallest.UserKey, e.Start) < 0 && bytes.Compare(t.Largest.UserKey, e.End) >= 0
		}) {
			continue
		}
		it, err := h.DB.NewIter(&pebble.IterOptions{LowerBound: e.Start, UpperBound: e.End})
		if err != nil {
			return err
		}
		it.First()
		if err := it.Close(); err != nil {
			return err
		}
	}
	return nil
}

// cannotApply reports whether damage keeps the replica from following its log.
func (g *Group) cannotApply() bool {
	_, unloaded := g.Machine().(unloaded)
	return g.blocked || unloaded || g.stateless()
}

// unloaded stands in for a machine that damage has kept from loading.
type unloaded struct{ err error }

func (u unloaded) Apply(*pebble.Batch, uint64, []byte) (any, error)  { return nil, u.err }
func (u unloaded) Split(*pebble.Batch, keys.Key, keys.ShardID) error { return u.err }
func (unloaded) Close()                                              {}
