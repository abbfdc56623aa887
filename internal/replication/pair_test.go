package replication

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

func (r *rig) messagesFor(reads int, m *machine) int64 {
	synctest.Wait()
	before := r.messages.Load()
	for range reads {
		m.expect("a", "one")
	}
	synctest.Wait()
	return r.messages.Load() - before
}

func TestAReadIndexOfThreeVotersIsOneExchange(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		leader := r.write("a", "one")
		follower, _ := leader.others()
		for name, m := range map[string]*machine{"follower": follower, "leader": leader} {
			if n := r.messagesFor(200, m); n < 400 || n > 500 {
				r.Errorf("200 reads on the %s took %d messages", name, n)
			}
		}
	})
}

func TestALeaderWhosePartnerFallsSilentFindsAnother(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		leader := r.write("a", "one")
		r.messagesFor(10, leader)
		var silent statepb.NodeID
		g := leader.group("a")
		g.do(func() { silent = statepb.NodeOf(g.partner.id) })
		r.nodes[silent].isolated.Store(true)

		start := time.Now()
		for range 100 {
			if _, err := leader.read("a"); err != nil {
				r.Fatal(err)
			}
		}
		if took := time.Since(start); took > 20*time.Millisecond {
			r.Errorf("100 reads waited %v of virtual time", took)
		}
	})
}

// The old leader answers at once, since it has heard of no successor. The follower has.
func TestAFollowerTakesNoReadIndexFromATermItHasLeft(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		old := r.write("a", "one").group("a")
		var stale raftpb.Message
		old.do(func() {
			stale = raftpb.Message{Type: raftpb.MsgReadIndexResp.Enum(), From: new(old.self), Term: new(old.term), Index: new(old.log.applied)}
		})
		r.nodes[statepb.NodeOf(old.self)].isolated.Store(true)
		m, other := r.write("a", "two").others()
		if m.isolated.Load() {
			m = other
		}
		m.expect("a", "two")
		m.isolated.Store(true)

		go func() {
			synctest.Wait()
			g := m.group("a")
			g.do(func() {
				stale.To, stale.Entries = new(g.self), []*raftpb.Entry{{Data: binary.BigEndian.AppendUint64(nil, g.reads.asked.name)}}
				g.receive(&stale)
			})
		}()
		if _, err := m.read("a"); err == nil {
			r.Error("a deposed leader confirmed a read")
		}
	})
}

// In each case the leader and the reader hear each other, and nobody else.
func TestTwoThatAreNoMajorityConfirmNoRead(t *testing.T) {
	for name, voters := range map[string]bool{"a learner": false, "two of five voters": true} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 5, oneShard, func(r *rig) {
				for _, m := range r.nodes[4:] {
					r.onLeader("a", func(ctx context.Context, g *Group) error { return g.addLearner(ctx, g.Descriptor(), m.id) })
					r.write("a", "one")
					m.expect("a", "one")
				}
				if voters {
					r.onLeader("a", func(ctx context.Context, g *Group) error { return g.Move(ctx, []statepb.NodeID{1, 2, 3, 4, 5}) })
				}
				leader, reader := r.write("a", "one"), r.nodes[5]
				if reader == leader {
					reader = r.nodes[4]
				}
				reader.expect("a", "one")
				for _, m := range r.nodes[1:] {
					m.isolated.Store(m != leader && m != reader)
				}
				if _, err := reader.read("a"); err == nil {
					r.Error("the read was confirmed")
				}
			})
		})
	}
}

// What the old leader acknowledged, the new one holds, but does not know to be committed until it commits more.
func TestANewLeaderPairsWithNobodyBeforeItCommitsInItsTerm(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		r.write("a", "one")
		r.write("a", "two")
		for _, m := range r.nodes[1:] {
			m.stop()
		}
		for _, m := range r.nodes[1:] {
			m.start()
			m.syncTime.Store(int64(200 * time.Millisecond))
		}
		var follower *machine
		r.eventually("a follower knows its leader", func() bool {
			for _, follower = range r.nodes[1:] {
				if g := follower.group("a"); g.leader.Load() != 0 && !g.Leads() {
					return true
				}
			}
			return false
		})
		follower.expect("a", "two")
	})
}
