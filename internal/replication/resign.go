package replication

import (
	"context"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Resign hands every leadership to another voter, so that no shard need notice that this
// node has gone. It returns when all that can be handed over has been, or ctx ends.
func (h *Host) Resign(ctx context.Context) {
	// It always waits once more after the last has gone, for this node's vote to reach the successor.
	for tick, pending := time.Tick(tickInterval/5), true; pending; {
		pending = false
		for _, g := range h.Groups() {
			g.do(func() { pending = g.resign() || pending })
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// resign picks the voter that has least to catch up on. It reports whether there is one to wait for.
func (g *Group) resign() bool {
	if !g.Leads() || !g.active() {
		return false
	}
	var successor statepb.ReplicaID
	var furthest uint64
	var candidates []statepb.ReplicaID
	g.raft.WithProgress(func(id statepb.ReplicaID, role raft.ProgressType, p tracker.Progress) {
		if id == g.self || role != raft.ProgressTypePeer || !g.answers(id) {
			return
		}
		candidates = append(candidates, id)
		// One that is damaged picks among equals by lot, since its first choice may be damaged too.
		if p.Match > furthest || p.Match == furthest && successor != 0 && g.Damaged() && rand.N(2) == 0 {
			successor, furthest = id, p.Match
		}
	})
	// One that cannot apply resigns as soon as it is elected, before a slow voter has its first entry.
	// It picks among all by lot, or two such would hand the leadership to each other for good.
	if successor != 0 && g.cannotApply() {
		successor = candidates[rand.N(len(candidates))]
	}
	if successor != 0 && g.raft.BasicStatus().LeadTransferee == 0 {
		g.raft.TransferLeader(successor)
	}
	return successor != 0
}
