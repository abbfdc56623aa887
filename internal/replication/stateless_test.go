package replication

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

func (f *failing) Split(b *pebble.Batch, at keys.Key, child keys.ShardID) error {
	if !f.mended.Load() {
		return ErrUnreadable
	}
	return f.register.Split(b, at, child)
}

// splitBesideDamage splits at a5, after any writes to a1. Only the sound replica can apply either.
func (r *rig) splitBesideDamage(writes ...string) (sound *machine, disks []*failing) {
	sound = r.write("a7", "old")
	a, b := sound.others()
	for _, m := range []*machine{a, b} {
		m.expect("a7", "old")
		g, disk := m.group("a"), new(failing)
		g.setState(g.Descriptor(), disk)
		disks = append(disks, disk)
	}
	for _, value := range writes {
		r.write("a1", value)
	}
	r.onLeader("a", func(ctx context.Context, g *Group) error { return g.Split(ctx, "a5", 2) })
	r.eventually("both are blocked", func() bool { return a.group("a").Blocked() && b.group("a").Blocked() })
	return sound, disks
}

func (m *machine) dropState() {
	m.group("a").AllowDroppingState()
	m.eventually("it has applied the split", func() bool { return m.group("a7").id == 2 })
}

func (m *machine) expectStateless(ks ...keys.Key) {
	m.Helper()
	for _, k := range ks {
		if got, err := m.read(k); err == nil || !m.group(k).Damaged() {
			m.Errorf("node %d read %q, %v at %s; it knows of its damage: %v", m.id, got, err, k, m.group(k).Damaged())
		}
	}
}

func TestAStatelessReplicaVotesInBothHalvesOfASplit(t *testing.T) {
	for name, writes := range map[string][]string{"blocked at the split": nil, "blocked before it": {"skipped"}} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, oneShard, func(r *rig) {
				sound, _ := r.splitBesideDamage(writes...)
				damaged, other := sound.others()
				other.stop()
				damaged.dropState()
				for _, value := range []string{"before a restart", "after it"} {
					for _, k := range []keys.Key{"a1", "a7"} {
						r.write(k, value)
						sound.expect(k, value)
					}
					damaged.expectStateless("a1", "a7")
					damaged.stop()
					damaged.start() // and its disk reads again
				}
			})
		})
	}
}

func TestAReplicaKeepsItsStateIfItsDiskReadsAgainInTime(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		sound, disks := r.splitBesideDamage("new")
		damaged, _ := sound.others()
		disks[0].mended.Store(true)
		damaged.dropState()
		damaged.expect("a1", "new")
		damaged.expect("a7", "old")
	})
}

func TestAStatelessReplicaSendsNoSnapshot(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		sound, _ := r.splitBesideDamage("skipped")
		damaged, _ := sound.others()
		damaged.dropState()
		r.write("a7", "new")
		for _, k := range []keys.Key{"a1", "a7"} {
			g := damaged.group(k)
			view := damaged.DB.NewSnapshot()
			to := on(g.Descriptor().Voters, sound.id)
			if _, err := g.firstPiece(view, &raftpb.Message{To: &to, Term: new(uint64(math.MaxUint64))}); !errors.Is(err, errStateless) {
				r.Errorf("a snapshot of %s began with %v", k, err)
			}
			damaged.must(view.Close())
		}
	})
}

func TestASnapshotGivesAStatelessReplicaItsStateBack(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		sound, disks := r.splitBesideDamage("skipped")
		damaged, _ := sound.others()
		damaged.dropState()
		disks[1].mended.Store(true)
		time.Sleep(time.Second)
		damaged.must(damaged.DB.Flush())
		damaged.stop()
		time.Sleep(2 * time.Second)
		for range 24 {
			r.write("a6", strings.Repeat("x", 1<<20))
		}
		for range 2 {
			damaged.start()
			damaged.expect("a7", "old")
			damaged.stop()
		}
	})
}

// A version that knows no stateless replica would serve what the store has for its keys.
func TestAStoreWithAStatelessReplicaNamesAnotherFormat(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		sound, _ := r.splitBesideDamage("skipped")
		stateless, blocked := sound.others()
		stateless.dropState()
		r.write("a7", "new")
		for m, want := range map[*machine]string{sound: "", blocked: "", stateless: StatelessFormat} {
			var got string
			if _, err := statepb.Get(m.DB, keys.Node("format"), func(value []byte) error { got = string(value); return nil }); err != nil || got != want {
				r.Errorf("node %d has set the format to %q, %v; want %q", m.id, got, err, want)
			}
		}
	})
}

// The sound replica is always the last to have a new leader's first entry.
func TestStatelessReplicasHandTheLeadershipToASlowSoundOne(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		sound, _ := r.splitBesideDamage()
		a, b := sound.others()
		a.dropState()
		b.dropState()
		r.write("a7", "new")
		sound.stop()
		r.eventually("a stateless one leads", func() bool { return a.group("a7").Leads() || b.group("a7").Leads() })
		sound.start()
		sound.syncTime.Store(int64(400 * time.Millisecond))
		r.write("a7", "newer")
		sound.syncTime.Store(0)
		sound.expect("a7", "newer")
	})
}
