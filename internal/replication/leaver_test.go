package replication

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// withLearner has a shard on nodes 1 to 3, of which one leads, with a learner on node 4.
func withLearner(t *testing.T, leader statepb.NodeID, test func(r *rig, a, b, c, d *machine)) {
	withRig(t, 4, oneShard, func(r *rig) {
		r.write("a", "past")
		r.moveTo(leader, leader%3+1, (leader+1)%3+1)
		r.onLeader("a", func(ctx context.Context, g *Group) error { return g.addLearner(ctx, g.Descriptor(), 4) })
		r.nodes[4].expect("a", "past")
		time.Sleep(time.Second)
		test(r, r.nodes[1], r.nodes[2], r.nodes[3], r.nodes[4])
	})
}

func (r *rig) moveTo(nodes ...statepb.NodeID) {
	r.Helper()
	r.onLeader("a", func(ctx context.Context, g *Group) error { return g.Move(ctx, nodes) })
}

// pause stops a replica's clock, and loses what it is sent meanwhile.
func (g *Group) pause() { g.do(func() { g.frozen = true }) }

func (g *Group) lastWritten() (index uint64) {
	g.do(func() { index = g.written })
	return index
}

// C has been removed and does not know it. It holds a vote that A forgets, and its request for D's comes late.
func TestALeaverCannotUseAForgottenVote(t *testing.T) {
	withLearner(t, 2, func(r *rig, a, b, c, d *machine) {
		leave := b.group("a").lastWritten() + 2
		r.lose(func(_, _ statepb.NodeID, m *raftpb.Message) bool { return m.GetCommit() >= leave })
		r.moveTo(2, 1, 4)
		time.Sleep(2 * tickInterval)
		old := a.image()

		b.isolated.Store(true)
		var late atomic.Pointer[raftpb.Message]
		r.lose(func(from, to statepb.NodeID, m *raftpb.Message) bool {
			if from == c.id && to == d.id && m.GetType() == raftpb.MsgVote {
				late.Store(m)
				return true
			}
			return from != c.id && m.GetType() == raftpb.MsgPreVote
		})
		r.eventually("C stands", func() bool { return late.Load() != nil })
		time.Sleep(10 * time.Millisecond)
		c.group("a").pause()
		a.stop()
		r.lose(func(from, to statepb.NodeID, m *raftpb.Message) bool {
			return m != nil && (from == d.id || to == d.id || m.GetCommit() > leave)
		})
		b.isolated.Store(false)
		a.disk = old
		a.start()
		r.write("a", "present")
		b.isolated.Store(true) // before it has told A that the write is committed

		d.stop() // what it has promised outlives it
		d.start()
		r.losing.Store(nil)
		c.group("a").thaw()
		m := late.Load()
		d.deliver(c.id, &replpb.Message{Shard: 1, From: m.GetFrom(), To: m.GetTo(), Raft: encode(m)})
		r.neverStale("a", "present", a, d)
	})
}

// D leads in the joint state, and counts on what A has acknowledged. B and C still take D for a learner.
func TestAnOldDiskWaitsForALearnerThatMayLead(t *testing.T) {
	withLearner(t, 1, func(r *rig, a, b, c, d *machine) {
		old, g := a.image(), a.group("a")
		joint, was := g.lastWritten()+1, g.Descriptor()
		r.lose(func(_, to statepb.NodeID, m *raftpb.Message) bool {
			return (to == b.id || to == c.id) && (m == nil || m.GetCommit() >= joint)
		})
		a.must(g.change(r.Context(), was, single(raftpb.ConfChangeAddNode, was.Learners[0]), single(raftpb.ConfChangeRemoveNode, on(was.Voters, c.id))))
		time.Sleep(20 * time.Millisecond)
		g.handOver(r.Context(), was.Learners[0])
		r.eventually("D leads", d.group("a").Leads)
		time.Sleep(50 * time.Millisecond)

		d.group("a").pause()
		d.isolated.Store(true)
		a.stop()
		r.lose(func(from, to statepb.NodeID, m *raftpb.Message) bool { return m != nil && (from == b.id || to == b.id) })
		a.disk = old
		a.start()
		time.Sleep(5 * time.Second)
		if c.group("a").lastWritten() > joint {
			r.Fatal("A and C have a leader of their own, while D can still commit other entries with B")
		}

		r.losing.Store(nil)
		d.isolated.Store(false)
		d.group("a").thaw()
		r.write("a", "present")
		a.expect("a", "present")
	})
}

func TestAShardLeavesTheJointStateThoughAHandOverFailed(t *testing.T) {
	withLearner(t, 1, func(r *rig, a, _, _, _ *machine) {
		for _, m := range r.nodes[1:] {
			m.syncTime.Store(int64(50 * time.Millisecond))
		}
		r.write("a", "past")
		try := func(patience time.Duration, nodes ...statepb.NodeID) {
			ctx, cancel := context.WithTimeout(r.Context(), patience)
			defer cancel()
			_ = a.group("a").Move(ctx, nodes)
		}
		try(5*time.Millisecond, 1, 2, 3, 4)
		r.lose(func(_, _ statepb.NodeID, m *raftpb.Message) bool { return m.GetType() == raftpb.MsgTimeoutNow })
		try(5*time.Second, 2, 3, 4)
		time.Sleep(2 * time.Second)
		r.losing.Store(nil)
		if !a.group("a").Health().Broken {
			r.Error("nothing would mend it")
		}
		r.moveTo(1, 2, 3, 4)
	})
}

// C leads, sleeps through its own replacement, and wakes.
func TestALeaderThatSleptThroughItsRemovalStepsDown(t *testing.T) {
	withLearner(t, 3, func(r *rig, _, _, c, _ *machine) {
		g := c.group("a")
		g.pause()
		c.isolated.Store(true)
		r.moveTo(1, 2, 4)
		time.Sleep(time.Second)
		g.thaw()
		c.isolated.Store(false)
		g.do(func() { g.restless = true }) // as a new wire makes it
		time.Sleep(5 * tickInterval)
		if g.Leads() {
			r.Fatal("nobody has told it of the new term")
		}
	})
}

// Node 4 has taken node 1's place, which only the map and a disk that is gone knew. Node 1 has the longest log.
func TestAShunnedLeaverHasNoVeto(t *testing.T) {
	withLearner(t, 2, func(r *rig, a, b, c, d *machine) {
		was := b.group("a").Descriptor()
		enter, leave := swapEntries(was)
		a.stage(1, enter, leave, new(raftpb.Entry))
		c.stage(1, enter, leave)
		d.stage(1, enter, leave)
		b.stop()
		b.disk = vfs.NewCrashableMem()
		now := was.Edit()
		now.Generation, now.Learners, now.Left = leave.GetIndex(), nil, []statepb.ReplicaID{on(was.Voters, a.id)}
		now.Voters = []statepb.ReplicaID{on(was.Voters, b.id), on(was.Voters, c.id), was.Learners[0]}
		r.published.Store(now)
		c.memory = vfs.NewMem()
		for _, m := range r.nodes[1:] {
			m.start()
		}
		r.write("a", "present")
		d.expect("a", "present")
	})
}

// D lags behind a split, and meanwhile the child loses a voter. Had D said "absent", it could later have voted for that one.
func TestAVoterThatIsYetToSplitOffIsAwaited(t *testing.T) {
	withRig(t, 4, oneShard, func(r *rig) {
		a, d := r.nodes[1], r.nodes[2]
		r.write("a9", "past")
		r.moveTo(1, 2, 3)
		d.expect("a9", "past")
		d.group("a").pause()
		r.onLeader("a", func(ctx context.Context, g *Group) error { return g.Split(ctx, "a5", 2) })
		r.onLeader("a9", func(ctx context.Context, g *Group) error { return g.addLearner(ctx, g.Descriptor(), 4) })
		r.nodes[4].expect("a9", "past")
		r.onLeader("a9", func(ctx context.Context, g *Group) error {
			was := g.Descriptor()
			return g.change(ctx, was, single(raftpb.ConfChangeAddNode, was.Learners[0]), single(raftpb.ConfChangeRemoveNode, on(was.Voters, 3)))
		})
		r.write("a9", "present")
		time.Sleep(time.Second)

		a.reboot()
		r.refuses("a9", a)
		d.group("a").thaw()
		a.expect("a9", "present")
	})
}

func TestADeadLearnerDoesNotHoldUpAReboot(t *testing.T) {
	withLearner(t, 1, func(r *rig, _, b, _, d *machine) {
		d.stop()
		b.reboot()
		b.expect("a", "past")
	})
}

func TestAPromiseToShunOutlivesAnInquiry(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		b, _ := r.write("a", "past").others()
		leaver, g := statepb.NewReplicaID(9), b.group("a")
		g.do(func() { g.shun([]statepb.ReplicaID{leaver}) })
		time.Sleep(tickInterval)
		for range 2 {
			b.reboot()
			b.expect("a", "past")
		}
		g = b.group("a")
		g.do(func() {
			if !g.shuns(leaver) {
				r.Error("it has forgotten")
			}
		})
	})
}
