package replication

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

var oneShard = []keys.Key{"a"}

func manyShards(n int) (starts []keys.Key) {
	for i := range n {
		starts = append(starts, keys.Key(fmt.Sprintf("a%03d", i)))
	}
	return starts
}

func TestIdleGroupsAreSilentAndStillFailOver(t *testing.T) {
	starts := manyShards(200)
	withRig(t, 3, starts, func(r *rig) {
		for _, k := range starts {
			r.write(k, "one")
		}
		time.Sleep(time.Second)
		before := r.messages.Load()
		time.Sleep(time.Minute)
		if n := r.messages.Load() - before; n != 0 {
			r.Errorf("idle groups sent %d messages", n)
		}

		r.nodes[1].isolated.Store(true)
		start := time.Now()
		for _, k := range starts {
			r.write(k, "two")
		}
		if took := time.Since(start); took > 2*time.Second {
			r.Errorf("writes resumed after %v of virtual time", took)
		}
		r.nodes[1].isolated.Store(false)
		for _, k := range starts {
			r.nodes[1].expect(k, "two")
		}
	})
}

// Node 2 watches node 1, and node 1 watches node 5, so no other link to node 1 is awake when it goes.
func TestAnAlarmWakesDozingLinks(t *testing.T) {
	starts, homes := manyShards(4), [][]statepb.NodeID{{1, 3, 4}, {1, 2, 5}, {3, 2, 4}, {4, 3, 5}}
	withRig(t, 5, starts, func(r *rig) {
		for i, k := range starts {
			r.onLeader(k, func(ctx context.Context, g *Group) error { return g.Move(ctx, homes[i]) })
		}
		time.Sleep(time.Minute)
		if r.nodes[3].transport.find(1).idle.Load() < dozeTicks || r.nodes[4].transport.find(1).idle.Load() < dozeTicks {
			r.Fatal("the links to node 1 are not dozing")
		}
		r.nodes[1].isolated.Store(true)
		start := time.Now()
		if r.write(starts[0], "two"); time.Since(start) > 2*time.Second {
			r.Errorf("writes resumed after %v of virtual time", time.Since(start))
		}
	})
}

func TestALinkThatNoGroupNeedsClosesAtBothEnds(t *testing.T) {
	withRig(t, 5, manyShards(1), func(r *rig) {
		a, b := r.nodes[4], r.nodes[5]
		a.transport.use(b.id)
		time.Sleep(10 * time.Second)
		b.transport.use(a.id) // so that the two ends run out at different times
		time.Sleep(unusedTicks * tickInterval)
		for range 180 {
			time.Sleep(time.Second)
			if a.transport.find(b.id) != nil || b.transport.find(a.id) != nil {
				r.Fatal("the two ends keep opening each other")
			}
		}
	})
}

func TestGroupsShareSyncs(t *testing.T) {
	starts := manyShards(50)
	withRig(t, 1, starts, func(r *rig) {
		m := r.nodes[1]
		for _, k := range starts {
			r.write(k, "one")
		}
		// Hold the writer up, as a slow disk would, until every group has queued.
		held, release := make(chan uint64), make(chan struct{})
		first := m.group(starts[0])
		first.do(func() {
			m.writer.enqueue(job{group: first, write: func(*pebble.Batch) { held <- m.writer.tally.Syncs; <-release }})
		})
		before := <-held
		var writes sync.WaitGroup
		for _, k := range starts {
			writes.Go(func() { r.write(k, "two") })
		}
		time.Sleep(time.Millisecond)
		close(release)
		writes.Wait()
		if syncs := m.writer.tally.Syncs - before; syncs != 1 {
			r.Errorf("%d groups needed %d syncs", len(starts), syncs)
		}
	})
}

func TestAnIsolatedLeaderAnswersNoRead(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		old := r.write("a", "one")
		old.isolated.Store(true)
		r.write("a", "two")
		if got, err := old.read("a"); err == nil {
			r.Errorf("the deposed leader read %q", got)
		}
	})
}

func TestTheLogIsTruncatedAndALaggardGetsASnapshot(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		leader := r.write("a-old", "kept")
		laggard, _ := leader.others()
		laggard.stop()
		time.Sleep(2 * time.Second)
		large := strings.Repeat("x", 1<<20)
		for i := range 24 {
			r.write(keys.Key(fmt.Sprint("a", i%4)), large)
		}
		r.write("a-new", "missed")
		g := leader.group("a")
		g.do(func() {
			if g.log.bytes > 16<<20 {
				r.Errorf("the log holds %d bytes for a dead follower", g.log.bytes)
			}
		})
		laggard.start()
		laggard.expect("a-new", "missed")
		laggard.reboot()
		laggard.expect("a-old", "kept")
		laggard.expect("a3", large)
	})
}

func TestAcknowledgedWritesSurviveLosingAllPower(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		for round := range 5 {
			r.write("a", fmt.Sprint(round))
			for _, m := range r.nodes[1:] {
				m.stop()
			}
			for _, m := range r.nodes[1:] {
				m.reboot()
			}
			r.nodes[1+round%3].expect("a", fmt.Sprint(round))
		}
	})
}

func TestAReplicaThatMissedASplitStillCountsInTheChild(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a := r.write("a9", "right")
		b, c := a.others()
		c.expect("a9", "right")
		c.stop()
		time.Sleep(2 * time.Second)
		r.onLeader("a1", func(ctx context.Context, g *Group) error { return g.Split(ctx, "a5", 2) })
		r.write("a9", "later")
		for range 18 { // so that the log no longer has the split
			r.write("a1", strings.Repeat("x", 1<<20))
		}
		b.stop()
		a.silenced.Store(2)
		c.start()
		c.expect("a1", strings.Repeat("x", 1<<20))

		// The child's leader, which takes C's voter for missing, offers a new replica first.
		offer := &replpb.AdoptRequest{Hello: &replpb.Hello{Cluster: 1, From: a.id, To: c.id}, Replica: statepb.NewReplicaID(c.id), Shard: a.group("a9").Descriptor()}
		if _, err := c.Adopt(r.Context(), offer); err == nil {
			r.Error("a newcomer has taken the heir's place")
		}
		a.silenced.Store(0)
		c.expect("a9", "later")
	})
}

func TestAShardSplitsAndMovesWithItsData(t *testing.T) {
	withRig(t, 6, oneShard, func(r *rig) {
		r.write("a1", "left")
		r.write("a9", "right")
		r.onLeader("a1", func(ctx context.Context, g *Group) error { return g.Split(ctx, "a5", 2) })
		for _, m := range r.nodes[1:4] { // only a voter that is following its leader is told that it has been replaced
			r.eventually("the split is applied", func() bool { return m.group("a9").Span().Start == "a5" })
			m.expect("a9", "right")
		}
		target := []statepb.NodeID{5, 4, 6}
		if leader := r.onLeader("a9", func(ctx context.Context, g *Group) error { return g.Move(ctx, target) }); leader.id != 5 {
			r.Errorf("node %d leads, want 5", leader.id)
		}
		moved := r.nodes[5].group("a9").Descriptor()
		r.write("a8", "after the move")
		for _, m := range r.nodes[1:] {
			if slices.Contains(target, m.id) {
				m.expect("a9", "right")
				continue
			}
			if got, err := m.read("a8"); err == nil {
				r.Errorf("node %d, which no longer has a replica, read %q", m.id, got)
			}
			if !m.group("a9").Leaving() || m.group("a1").Leaving() {
				r.Errorf("node %d does not know which of its replicas has been replaced", m.id)
			}
			if g := m.group("a9"); !g.Outlived(moved) || g.Destroy(moved) != nil {
				r.Errorf("node %d could not remove its old replica", m.id)
			}
			m.expect("a1", "left")
		}
	})
}

// A move does not wait for a leaver, and nobody writes to it afterwards. Only the map can tell it.
func TestAVoterThatIsReplacedBeforeItHasSplitOffAnswersNothing(t *testing.T) {
	withRig(t, 4, oneShard, func(r *rig) {
		leader := r.write("a9", "before")
		stays, late := leader.others()
		late.expect("a9", "before")
		r.lose(func(_, to statepb.NodeID, _ *raftpb.Message) bool { return to == late.id })
		r.onLeader("a1", func(ctx context.Context, g *Group) error { return g.Split(ctx, "a5", 2) })
		target := []statepb.NodeID{leader.id, stays.id, 4}
		r.eventually("the split is applied", func() bool { return stays.group("a9").Span().Start == "a5" })
		moved := r.onLeader("a9", func(ctx context.Context, g *Group) error { return g.Move(ctx, target) }).group("a9").Descriptor()
		r.write("a9", "after")
		r.losing.Store(nil)
		late.expect("a1", "")
		for range 5 {
			if got, err := late.read("a9"); err == nil {
				r.Fatalf("the replaced voter read %q", got)
			}
			time.Sleep(time.Second)
		}
		if g := late.group("a9"); g.Leaving() || !g.Outlived(moved) {
			r.Errorf("it has been told: %v; the map would tell it: %v", g.Leaving(), g.Outlived(moved))
		}
	})
}

func TestASuccessorThatMissedItsCueIsReminded(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		leader := r.write("a", "1")
		successor, third := leader.others()
		time.Sleep(time.Second)
		leader.muted.Store(true)
		time.AfterFunc(10*time.Millisecond, func() { leader.muted.Store(false) })
		began := time.Now()
		_ = leader.group("a").Move(r.Context(), []statepb.NodeID{successor.id, leader.id, third.id}) // it always says to ask the successor
		r.eventually("the successor leads", func() bool { return successor.group("a").Leads() || time.Since(began) > tickInterval })
		if !successor.group("a").Leads() {
			r.Errorf("the shard has taken no writes for %v", time.Since(began))
		}
	})
}

// A leader answers anyone's read, and a newcomer, which knows no peers yet, drops the answer and asks again.
func TestANewcomerThatIsNotWantedIsAbandonedThoughItsReadsAreAnswered(t *testing.T) {
	withRig(t, 4, oneShard, func(r *rig) {
		leader, id := r.write("a", "1").group("a"), statepb.NewReplicaID(4)
		_, hello, _ := leader.host.client(4)
		if _, err := r.nodes[4].Adopt(r.Context(), &replpb.AdoptRequest{Hello: hello, Replica: id, Shard: leader.Descriptor()}); err != nil {
			r.Fatal(err)
		}
		var term uint64
		leader.do(func() { term = leader.term })
		g := r.nodes[4].group("a")
		g.do(func() {
			g.receive(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leader.self, To: &id, Term: &term})
		})
		g.do(g.probe)
		r.eventually("the newcomer is abandoned", g.Abandoned)
	})
}
