package space

import (
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A deletion stores the path of each entry that it removes, several times over, whether it lands or not,
// and a few bytes of request can name a whole subtree. So an identity's recent deletions may come to only
// a part of what is free. That part shrinks as the disk fills, which leaves room for compactions.

// ChargeDeletion records that an identity has sent so many bytes of deletions through this node's log.
func (k *Keeper) ChargeDeletion(identity string, bytes int64) {
	if bytes > 0 {
		k.deletions.charge(identity, float64(bytes), time.Now(), k.Window())
	}
}

// AdmitDeletion is [Keeper.Admit] for a prepare of so many bytes that only deletes. A small one always passes.
func (k *Keeper) AdmitDeletion(shard *statepb.Descriptor, identity string, bytes int) error {
	const small, shareOfFree = 1 << 10, 4
	if bytes <= small {
		return nil
	}
	owed := k.deletions.owed(identity, time.Now(), k.Window())
	for _, voter := range shard.Electors() {
		node := statepb.NodeOf(voter)
		if room := k.roomOn(node); room != nil && !room.Aside && owed > room.Free/shareOfFree {
			k.Limited(identity, "disk")
			return workspace.Errorf(workspace.NoSpace, "the recent deletions of %s, whether they landed or not, took %s to record, and node %s has only %s free. "+
				"Delete a few files at a time, or try again later, since the charge fades over %v; an operator can add disk space",
				identity, size(owed), k.Name(node), size(room.Free), k.Window())
		}
	}
	return nil
}
