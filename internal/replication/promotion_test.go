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
		"the leaver knows that it has left":        {true, true, [4]disk{{3, 2}, {1, 1}, lost, {2, 1}}},
		"the leaver is elected, and then leaves":   {false, true, [4]disk{{2, 1}, {1, 1}, {1, 1}, {1, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 4, oneShard, func(r *rig) {
				r.write("a", "past")
				d := r.onLeader("a", func(ctx context.Context, g *Group) error { return g.addLearner(ctx, g.Descriptor(), 4) }).group("a").Descriptor()
				r.nodes[4].expect("a", "past")
				time.Sleep(time.Second)

				change := func(c *raftpb.ConfChangeV2) *raftpb.Entry {
					return &raftpb.Entry{Type: new(raftpb.EntryConfChangeV2), Data: encode(c)}
				}
				entries := []*raftpb.Entry{change(&raftpb.ConfChangeV2{
					Changes: []*raftpb.ConfChangeSingle{single(raftpb.ConfChangeAddNode, d.Learners[0]), single(raftpb.ConfChangeRemoveNode, on(d.Voters, 1))},
					Context: binary.BigEndian.AppendUint64(nil, d.Generation),
				})}
				if c.leaves {
					entries = append(entries, change(new(raftpb.ConfChangeV2)))
				}
				entries = append(entries, new(raftpb.Entry))
				for i, m := range r.nodes[1:] {
					m.stage(c.disks[i].committed, entries[:c.disks[i].has]...)
				}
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
				time.Sleep(3 * time.Second)
				r.write("a1", "present") // before any read, which would wake a follower
				r.nodes[4].expect("a", "past")
			})
		})
	}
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

				r.write("a", "present")
				r.onLeader("a", func(ctx context.Context, g *Group) error {
					if err := g.CatchUp(ctx); err != nil {
						return err
					}
					for _, k := range saved {
						_, closer, err := g.host.DB.Get(keys.Record(k))
						if err != nil {
							r.Fatalf("%s was acknowledged: %v", k, err)
						}
						closer.Close()
					}
					return nil
				})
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
