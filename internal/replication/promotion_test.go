package replication

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// stage stops a node, and leaves its disk as a power cut might: with these entries
// after its last, of which it knows the first few to be committed.
func (m *machine) stage(committed int, entries ...*raftpb.Entry) {
	g := m.group("a")
	batch := m.DB.NewBatch()
	g.do(func() {
		g.frozen = true
		for i, e := range entries {
			e.Term, e.Index = new(g.term), new(g.written+uint64(i)+1)
			_ = batch.Set(keys.Group(g.id, keys.Log, e.GetIndex()), encode(e), nil)
		}
		_ = batch.Set(keys.Group(g.id, keys.HardState), encode(&raftpb.HardState{Term: new(g.term), Commit: new(g.written + uint64(committed))}), nil)
	})
	m.must(batch.Commit(pebble.Sync))
	m.stop()
}

// swapEntries put d's learner in the place of its voter on node 1.
func swapEntries(d *statepb.Descriptor) (enter, leave *raftpb.Entry) {
	entry := func(c *raftpb.ConfChangeV2) *raftpb.Entry {
		return &raftpb.Entry{Type: new(raftpb.EntryConfChangeV2), Data: encode(c)}
	}
	return entry(&raftpb.ConfChangeV2{
		Changes: []*raftpb.ConfChangeSingle{single(raftpb.ConfChangeAddNode, d.Learners[0]), single(raftpb.ConfChangeRemoveNode, on(d.Voters, 1))},
		Context: binary.BigEndian.AppendUint64(nil, d.Generation),
	}), entry(new(raftpb.ConfChangeV2))
}

// Node 4 is taking node 1's place when all stop. The longest log is on one of those two.
func TestAPowerCutInTheMiddleOfAMove(t *testing.T) {
	// How much of [enter the joint state, leave it, something else] each node has, and knows to be committed.
	type disk struct{ has, committed int }
	var lost disk
	for name, c := range map[string]struct {
		leaves, rebooted bool
		disks            [4]disk
	}{
		"the newcomer does not know that it votes": {false, true, [4]disk{{1, 0}, {1, 1}, {1, 0}, {2, 0}}},
		"nor has it any cause for doubt":           {false, false, [4]disk{{1, 1}, {1, 1}, lost, {2, 0}}},
		"only the map knows":                       {false, true, [4]disk{{1, 0}, lost, {1, 0}, {2, 0}}},
		"the leaver knows that it has left":        {true, true, [4]disk{{3, 2}, {1, 1}, lost, {2, 1}}},
		"the leaver is elected, and then leaves":   {false, true, [4]disk{{2, 1}, {1, 1}, {1, 1}, {1, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 4, oneShard, func(r *rig) {
				r.write("a", "past")
				d := r.onLeader("a", func(ctx context.Context, g *Group) error { return g.addLearner(ctx, g.Descriptor(), 4) }).group("a").Descriptor()
				r.nodes[4].expect("a", "past")
				time.Sleep(time.Second)

				enter, leave := swapEntries(d)
				entries := []*raftpb.Entry{enter}
				if c.leaves {
					entries = append(entries, leave)
				}
				entries = append(entries, new(raftpb.Entry))
				for i, m := range r.nodes[1:] {
					m.stage(c.disks[i].committed, entries[:c.disks[i].has]...)
				}
				joint := d.Edit()
				joint.Generation, joint.Outgoing, joint.Learners = entries[0].GetIndex(), d.Voters, nil
				joint.Voters = []statepb.ReplicaID{on(d.Voters, 2), on(d.Voters, 3), d.Learners[0]}
				r.published.Store(joint)
				for i, m := range r.nodes[1:] {
					if c.rebooted {
						m.memory = vfs.NewMem()
					}
					if c.disks[i] == lost {
						r.declareLost(m.id)
					} else {
						m.start()
					}
				}
				began := time.Now()
				time.Sleep(3 * time.Second)
				r.write("a1", "present") // before any read, which would wake a follower
				if took := time.Since(began); took > 5*electionTicks*tickInterval {
					r.Errorf("it took %v, so somebody was stuck and had to start over", took)
				}
				r.nodes[4].expect("a", "past")
			})
		})
	}
}

// neverStale checks that for a good while these nodes give the right answer, or none.
func (r *rig) neverStale(k keys.Key, want string, nodes ...*machine) {
	r.Helper()
	for range 100 {
		for _, m := range nodes {
			if got, err := m.read(k); err == nil && got != want {
				r.Fatalf("node %d answered %q", m.id, got)
			}
		}
		time.Sleep(tickInterval)
	}
}

// A and C commit a write, and try to remove C, while B is down. Then A's disk goes back.
func TestAnOldDiskLosesNothingAsAVoterGoes(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a := r.write("a", "past")
		b, _ := a.others()
		b.expect("a", "past")
		old := a.image()
		b.stop()
		r.write("a", "present")
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = a.group("a").Move(ctx, []statepb.NodeID{a.id, b.id}) // it cannot finish without B
		a.stop()
		a.disk = old
		b.start()
		a.start()
		r.neverStale("a", "present", a, b)
		a.expect("a", "present")
	})
}

// C has just become the third voter, and commits a write with A. Then A's disk goes back.
func TestAnOldDiskLosesNothingAsAVoterComes(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a, b, c := r.nodes[1], r.nodes[2], r.nodes[3]
		r.write("a", "past")
		r.moveTo(1, 2)
		r.onLeader("a", func(ctx context.Context, g *Group) error { return g.addLearner(ctx, g.Descriptor(), 3) })
		c.expect("a", "past")
		time.Sleep(time.Second)
		old := a.image()
		r.moveTo(1, 2, 3)
		b.stop() // it has synced the last change, and not that it was committed
		r.write("a", "present")
		c.isolated.Store(true)
		a.stop()
		a.disk = old
		b.start()
		a.start()
		r.neverStale("a", "present", a, b)
		c.isolated.Store(false)
		a.expect("a", "present")
	})
}

var cuts = flag.Int("cuts", 40, "how many moves to interrupt with a power cut")

// The simulation seldom cuts the power within a move's few milliseconds. This always does, on disks of uneven speed.
func TestPowerCutsAtRandomMomentsOfAMove(t *testing.T) {
	for seed := range uint64(*cuts) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withRig(t, 4, oneShard, func(r *rig) {
				dice := rand.New(rand.NewPCG(seed, 0))
				upTo := func(d time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(d))) }
				leader := r.write("a", "past")
				for _, m := range r.nodes[1:] {
					m.syncTime.Store(int64(upTo(30 * time.Millisecond)))
				}
				b, c := leader.others()
				nodes := []statepb.NodeID{leader.id, 4, b.id, c.id}[:3+dice.IntN(2)] // a swap, or one more
				stop := leader.group("a").moveWhileWriting(nodes)
				r.eventually("the newcomer has its snapshot", func() bool { g := r.nodes[4].group("a"); return g != nil && g.Machine() != nil })
				time.Sleep(upTo(120 * time.Millisecond))
				saved := r.cutPower(dice, stop)

				for _, id := range r.write("a", "present").group("a").Descriptor().Voters {
					m := r.nodes[statepb.NodeOf(id)]
					if m.Host == nil {
						continue // it never came back
					}
					m.expect("a", "present")
					for _, k := range saved {
						_, closer, err := m.DB.Get(keys.Record(k))
						if err != nil {
							r.Fatalf("%s was acknowledged, and on node %d: %v", k, m.id, err)
						}
						closer.Close()
					}
				}
			})
		})
	}
}

// moveWhileWriting goes on until stop, which returns the keys whose writes were acknowledged.
func (g *Group) moveWhileWriting(nodes []statepb.NodeID) (stop func() []keys.Key) {
	ctx, cancel := context.WithCancel(context.Background())
	var work sync.WaitGroup
	var mu sync.Mutex
	var saved []keys.Key
	write := func(k keys.Key) {
		if _, err := g.Propose(ctx, &statepb.PutChunk{Hash: []byte(k)}); err == nil {
			mu.Lock()
			defer mu.Unlock()
			saved = append(saved, k)
		}
	}
	work.Go(func() { _ = g.Move(ctx, nodes) })
	work.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			work.Go(func() { write(keys.Key(fmt.Sprint("a", i))) })
			time.Sleep(3 * time.Millisecond)
		}
	})
	return func() []keys.Key { cancel(); work.Wait(); return saved }
}

// cutPower does so at one instant, to all nodes or to some. One of them may never come back.
func (r *rig) cutPower(dice *rand.Rand, stop func() []keys.Key) (saved []keys.Key) {
	synctest.Wait()
	all, gone := dice.IntN(2) == 0, statepb.NodeID(1+dice.IntN(8))
	disks := map[*machine]*vfs.MemFS{}
	for _, m := range r.nodes[1:] {
		if all || m.id == gone || dice.IntN(2) == 0 {
			m.isolated.Store(true)
			disks[m] = m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * dice.IntN(2), RNG: dice})
		}
	}
	saved = stop()
	for m, disk := range disks {
		m.stop()
		m.disk, m.memory = disk, vfs.NewMem()
	}
	r.declareLost(gone)
	for m := range disks {
		if m.isolated.Store(false); m.id != gone {
			m.start()
		}
	}
	return saved
}

// B's disk was wiped. Its new replica reboots while the old one, on the same node, is still a voter.
func TestANewcomerDoesNotWaitForTheVoterThatItReplaces(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		b, _ := r.write("a", "past").others()
		b.stop()
		b.disk = vfs.NewCrashableMem()
		b.start()
		r.write("a", "present")
		r.onLeader("a", func(ctx context.Context, g *Group) error { return g.addLearner(ctx, g.Descriptor(), b.id) })
		b.expect("a", "present")
		b.reboot()
		b.expect("a", "present")
	})
}
