package replication

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Until a leader knows where a follower's log ends, Raft sends it up to a megabyte of
// entries again for each heartbeat that it answers. Every read is a heartbeat. So a busy
// leader would spend its time on those copies, while the one answer that ends them waits
// behind ever more heartbeats, on a link that all groups share.

// stepHeartbeatAnswer lets Raft ask again where the log ends, but with no entries.
func (g *Group) stepHeartbeatAnswer(m *raftpb.Message) {
	if !g.seeksLogEnd(m.GetFrom()) {
		_ = g.raft.Step(m)
		return
	}
	g.log.firstOnly = true // with none, Raft would not wait for the answer, and the next proposal would carry them all
	_ = g.raft.Step(m)
	g.log.firstOnly = false
	ready := g.raft.Ready()
	for _, out := range ready.Messages {
		if out.GetType() == raftpb.MsgApp && out.GetTo() == m.GetFrom() {
			out.Entries = nil
		}
	}
	g.handle(ready)
}

func (g *Group) seeksLogEnd(follower statepb.ReplicaID) (seeks bool) {
	if g.Leads() {
		g.raft.WithProgress(func(id statepb.ReplicaID, _ raft.ProgressType, p tracker.Progress) {
			seeks = seeks || id == follower && p.State == tracker.StateProbe
		})
	}
	return seeks
}

// A Lag says why a leader does not count a voter as healthy.
type Lag struct {
	Node statepb.NodeID
	Why  string
}

// lag is empty for a replica that answers, and is being kept up to date.
func (g *Group) lag(id statepb.ReplicaID, p tracker.Progress) string {
	switch _, absent := g.absent[id]; {
	case absent:
		return "its node has no such replica"
	case !g.answers(id):
		return "its node is silent"
	case p.State == tracker.StateSnapshot:
		return "it awaits a snapshot"
	case p.State == tracker.StateProbe:
		return fmt.Sprintf("it has not said whether it has entry %d of %d, in term %d", p.Next-1, g.written, g.term)
	}
	return ""
}
