package replication

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// The leader dies, and the requests for votes in the next term are lost. Raft alone would wait a second or more.
func TestALostElectionIsSoonHeldAgain(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		leader := r.write("a", "one")
		a, b := leader.others()
		term := func(m *machine) (term uint64) {
			g := m.group("a")
			g.do(func() { term = g.term })
			return term
		}
		lost := term(leader) + 1
		r.lose(func(_, _ statepb.NodeID, m *raftpb.Message) bool {
			return m.GetType() == raftpb.MsgVote && m.GetTerm() == lost
		})
		leader.stop()
		r.eventually("a term has begun", func() bool { return max(term(a), term(b)) >= lost })
		began := time.Now()
		if r.write("a", "two"); time.Since(began) >= (electionTicks-1)*tickInterval {
			r.Errorf("the next leader took %v", time.Since(began))
		}
	})
}

func TestAnElectionEndsHoweverSlowTheDisks(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		r.write("a", "one")
		for _, m := range r.nodes[1:] {
			m.syncTime.Store(int64(900 * time.Millisecond))
		}
		r.write("a", "two").stop()
		r.write("a", "three")
	})
}
