package replication

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// refuses checks that for a good while no node of these answers a read.
func (r *rig) refuses(k keys.Key, nodes ...*machine) {
	r.Helper()
	for range 100 {
		for _, m := range nodes {
			if got, err := m.read(k); err == nil {
				r.Fatalf("node %d answered %q, and cannot know that to be right", m.id, got)
			}
		}
		time.Sleep(tickInterval)
	}
}

// A and B commit while C is down. A is cut off, and B comes back having forgotten.
func TestAForgetfulDiskAndALaggardMakeNoQuorum(t *testing.T) {
	for name, forget := range map[string]func(b *machine, old *vfs.MemFS){
		"old disk":           func(b *machine, old *vfs.MemFS) { b.disk = old },
		"old disk, rebooted": func(b *machine, old *vfs.MemFS) { b.disk, b.memory = old, vfs.NewMem() },
		"empty disk":         func(b *machine, _ *vfs.MemFS) { b.disk = vfs.NewCrashableMem() },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, oneShard, func(r *rig) {
				a := r.write("a", "past")
				b, c := a.others()
				b.expect("a", "past")
				c.expect("a", "past")
				c.stop()
				old := b.image()
				r.write("a", "present")

				a.isolated.Store(true)
				b.stop()
				forget(b, old)
				b.start()
				c.start()
				r.refuses("a", b, c)

				a.isolated.Store(false)
				c.expect("a", "present")
				r.onLeader("a", func(ctx context.Context, g *Group) error {
					time.Sleep(2 * missingTicks * tickInterval)
					return g.Move(ctx, []statepb.NodeID{g.host.self, g.host.self%3 + 1, (g.host.self+1)%3 + 1})
				})
				b.expect("a", "present")
			})
		})
	}
}

// B has been vouched for, but has not caught up, when the only other holder goes.
func TestAVouchedReplicaVotesOnlyForWhatItMayHaveAcknowledged(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a := r.write("a", "past")
		b, c := a.others()
		b.expect("a", "past")
		c.expect("a", "past")
		c.stop()
		old := b.image()
		r.write("a", "present")
		b.stop()
		b.disk = old

		// A answers questions, and nothing else.
		a.muted.Store(true)
		c.start()
		b.start()
		r.eventually("B is vouched for", func() (vouched bool) {
			g := b.group("a")
			g.do(func() { vouched = !g.vouching.Doubted })
			return vouched
		})
		a.isolated.Store(true)
		b.stop() // what it has promised outlives it
		b.start()
		r.refuses("a", b, c)

		a.muted.Store(false)
		a.isolated.Store(false)
		b.expect("a", "present")
	})
}

func TestALeaderForgetsWhatAnOldDiskAcknowledged(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		b, _ := r.write("a", "past").others()
		old := b.image()
		r.write("a", "present")
		b.expect("a", "present")
		b.stop()
		b.disk = old
		b.start()
		b.expect("a", "present")
	})
}

func TestTheMachineVouchesAfterAProcessCrash(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a := r.write("a", "one")
		b, c := a.others()
		c.stop()
		b.stop()
		b.start()
		r.write("a", "two")

		b.reboot()
		r.refuses("a", a, b)
		if awaits := b.group("a").Awaits(); len(awaits) != 1 || awaits[0] != c.id {
			r.Errorf("B awaits %v, want C (%d)", awaits, c.id)
		}
		r.declareLost(c.id)
		b.expect("a", "two")
	})
}

// Applying a split again makes a child that has lived before, under the same ID.
func TestAChildSplitOffAgainIsDoubted(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a := r.write("a9", "past")
		b, c := a.others()
		b.expect("a9", "past")
		old := b.image()
		b.stop()
		b.start()
		r.onLeader("a1", func(ctx context.Context, g *Group) error { return g.Split(ctx, "a5", 2) })
		r.write("a9", "past")
		c.expect("a9", "past")
		c.stop()
		r.write("a9", "present")

		b.stop()
		b.disk = old
		a.silenced.Store(2)
		c.start()
		b.start()
		r.eventually("B has split again", func() bool { return len(b.Groups()) == 2 })
		r.refuses("a9", b, c)
		a.silenced.Store(0)
		b.expect("a9", "present")
	})
}

// Only A may be elected, since the others have heard of its log. They are a term ahead of it.
func TestTheOnlyPossibleLeaderLearnsThatItsTermIsOld(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		a := r.write("a", "past")
		b, c := a.others()
		b.expect("a", "past")
		c.expect("a", "past")
		a.muted.Store(true)
		for _, m := range []*machine{b, c} {
			m.muted.Store(true)
			g := m.group("a")
			g.do(func() { g.raiseTerm(g.term + 1) })
		}
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		if _, err := a.group("a").Propose(ctx, &statepb.PutChunk{Hash: []byte("a"), Pieces: [][]byte{[]byte("unheard")}}); err == nil {
			r.Fatal("A committed alone")
		}
		g := a.group("a")
		r.eventually("A steps down", func() bool { b.isolated.Store(true); c.isolated.Store(true); return !g.Leads() })
		for _, m := range []*machine{b, c} {
			m.isolated.Store(false)
			m.reboot()
		}
		time.Sleep(time.Second)
		for _, m := range r.nodes[1:] {
			m.muted.Store(false)
		}
		r.write("a", "present")
	})
}

// The old disk names two peers, and both have since left the cluster. The shard has not.
func TestADiskThatKnowsOnlyLostPeersIsNotVouchedFor(t *testing.T) {
	withRig(t, 5, oneShard, func(r *rig) {
		b := r.nodes[1]
		r.write("a", "past")
		b.expect("a", "past")
		old := b.image()
		r.onLeader("a", func(ctx context.Context, g *Group) error { return g.Move(ctx, []statepb.NodeID{4, 1, 5}) })
		r.write("a", "present")
		b.expect("a", "present")
		for _, id := range []statepb.NodeID{2, 3} {
			r.nodes[id].stop()
			r.declareLost(id)
		}
		b.stop()
		b.disk = old
		b.isolated.Store(true)
		b.start()
		time.Sleep(time.Second)
		b.isolated.Store(false)
		b.expect("a", "present")
	})
}
