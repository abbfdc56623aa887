package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A read index needs a majority to say, after it was asked for, that they know of no later term.
// Raft has the leader ask everyone: four messages, or six for a follower's read. But of three
// voters any two are a majority, so one exchange between the leader and one follower is enough.

// pairs reports whether this replica leads, and with id makes a majority.
func (g *Group) pairs(id statepb.ReplicaID) bool {
	d := g.Descriptor()
	return g.Leads() && id != g.self && len(d.Voters) <= 3 && len(d.Outgoing) == 0 && !g.descriptorLags() &&
		slices.Contains(d.Voters, id) && slices.Contains(d.Voters, g.self)
}

// answerAsPair answers a follower's request for a read index, if it can without asking the third.
// The follower is the second voice: it ignores an answer from a term that it has left behind.
func (g *Group) answerAsPair(m *raftpb.Message) bool {
	if !g.pairs(m.GetFrom()) || !g.knowsAllCommitted() {
		return false
	}
	commit := g.raft.BasicStatus().GetCommit()
	g.send(&raftpb.Message{Type: raftpb.MsgReadIndexResp.Enum(), From: new(g.self), To: m.From, Term: new(g.term), Index: &commit, Entries: m.Entries})
	return true
}

// A partner is the follower that a busy leader asks alone. Asking both is quicker, so one that is not busy does.
type partner struct {
	id        statepb.ReplicaID // whose answer last confirmed a read
	lastAsked time.Time
	// alone is set while Raft's heartbeats for a read are to go to no other.
	alone bool
}

// askAlone comes before the first asking of a read. If the partner is slow, the other is asked after all, and may take its place.
func (g *Group) askAlone(r *read) {
	const busy, patience = 20 * time.Millisecond, 8 * time.Millisecond
	now, p := time.Now(), &g.partner
	p.alone, p.lastAsked = now.Sub(p.lastAsked) < busy && g.pairs(p.id), now
	if p.alone {
		r.impatient = time.AfterFunc(patience, func() {
			g.do(func() {
				if g.reads.asked == r {
					g.askAgain()
				}
			})
		})
	}
}

// spares reports whether m is a heartbeat that need not be sent.
func (p *partner) spares(m *raftpb.Message) bool {
	return p.alone && m.GetType() == raftpb.MsgHeartbeat && m.GetTo() != p.id
}
