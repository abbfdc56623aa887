package replication

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/state/keys"
)

// A replica that damage has blocked never reaches a later split in its log, so the new shard lacks
// a voter. With two such, or one and a lost disk, that shard has no majority, and no node can be refilled.
//
// The way out is to drop the replica's state. It then passes over commands, but applies splits and
// changes of voters, and both halves of a split are stateless too. A stateless replica votes and keeps
// its log. It serves nothing, proposes nothing and sends no snapshot, until it has been sent one itself.

// StatelessFormat replaces a store's format once it has a stateless replica. A version
// that knows of none then refuses the store, where it would have served the dropped state.
const StatelessFormat = "4+stateless"

var errStateless = fmt.Errorf("%w: a replica could not apply its log, and now only votes", ErrUnreadable)

// Blocked reports whether damage keeps the replica from applying its next entry.
func (g *Group) Blocked() (blocked bool) {
	g.do(func() { blocked = g.blocked })
	return blocked
}

// AllowDroppingState makes a blocked replica stateless, unless its next try succeeds. That cannot be
// undone if the disk reads again, so the caller must know of a sound and newer copy of all its keys.
func (g *Group) AllowDroppingState() { g.do(func() { g.mayDropState = g.blocked }) }

// dropStateIfAllowed is called by the applier. The store learns of it with the next entry that is applied.
func (g *Group) dropStateIfAllowed() (allowed bool) {
	g.do(func() { allowed, g.mayDropState = g.mayDropState, false })
	if allowed {
		g.host.Log.Warn("a damaged replica will only vote from now on, so that a shard which was split from it can elect a leader", "shard", g.id)
		g.Machine().Close()
		g.setState(g.Descriptor(), noState{})
	}
	return allowed
}

func (g *Group) stateless() bool {
	_, stateless := g.Machine().(noState)
	return stateless
}

// noState is the machine of a stateless replica.
type noState struct{}

func (noState) Apply(batch *pebble.Batch, _ uint64, _ []byte) (any, error) {
	return nil, batch.Commit(pebble.NoSync)
}

func (noState) Split(batch *pebble.Batch, _ keys.Key, _ keys.ShardID) error {
	return batch.Commit(pebble.NoSync)
}

func (noState) Close() {}
