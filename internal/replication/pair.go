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

// partners are the followers that a busy leader asks alone: just enough for a majority.
// Asking all is quicker, so one that is not busy does.
type partners struct {
	latest    [2]statepb.ReplicaID // to answer a heartbeat, the very last first
	ids       []statepb.ReplicaID  // whose answers last confirmed a read
	lastAsked time.Time
	// alone is set while Raft's heartbeats for a read are to go to no other.
	alone bool
}

func (p *partners) answered(id statepb.ReplicaID) {
	if id != p.latest[0] {
		p.latest = [2]statepb.ReplicaID{id, p.latest[0]}
	}
}

func (p *partners) confirmed(voters int) {
	p.ids = append(p.ids[:0], p.latest[:min(voters/2, len(p.latest))]...)
}

// askAlone comes before the first asking of a read. If a partner is slow, the others are asked after all, and may take its place.
// Raft still counts the answers, so a poor choice of partners costs only time.
func (g *Group) askAlone(r *read) {
	const busy, patience = 20 * time.Millisecond, 8 * time.Millisecond
	now, p := time.Now(), &g.partners
	p.alone, p.lastAsked = now.Sub(p.lastAsked) < busy && g.Leads() && len(p.ids) > 0 && !slices.Contains(p.ids, 0), now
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
func (p *partners) spares(m *raftpb.Message) bool {
	return p.alone && m.GetType() == raftpb.MsgHeartbeat && !slices.Contains(p.ids, m.GetTo())
}
