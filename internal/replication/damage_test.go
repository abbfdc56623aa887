package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// A failing register cannot read what a command needs, until it is mended.
type failing struct {
	register
	mended atomic.Bool
}

func (f *failing) Apply(b *pebble.Batch, index uint64, command []byte) (any, error) {
	if !f.mended.Load() {
		return nil, ErrUnreadable
	}
	return f.register.Apply(b, index, command)
}

func TestAReplicaThatCannotApplyStillMakesAMajority(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		damaged := r.write("a", "one")
		sound, away := damaged.others()
		away.stop()
		machine, g := new(failing), damaged.group("a")
		g.setState(g.Descriptor(), machine)

		if leader := r.write("a", "two"); leader != sound {
			r.Errorf("node %d answered", leader.id)
		}
		if got, err := damaged.read("a"); err == nil || !g.Damaged() {
			r.Errorf("the damaged replica read %q, %v; it knows of its damage: %v", got, err, g.Damaged())
		}
		r.write("a", "three")
		machine.mended.Store(true)
		damaged.expect("a", "three")
	})
}

func TestAReplicaThatCannotLoadStillMakesAMajority(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		damaged := r.write("a", "one")
		sound, away := damaged.others()
		sound.stop()
		r.write("a", "two") // so only the damaged one can be elected
		away.stop()
		damaged.stop()
		damaged.loadErr = ErrUnreadable
		damaged.start()
		sound.start()
		sound.expect("a", "two")
		if leader := r.write("a", "three"); leader != sound || !damaged.group("a").Damaged() {
			r.Errorf("node %d answered; the other knows of its damage: %v", leader.id, damaged.group("a").Damaged())
		}
	})
}

// The store would have to read a bad table to take the snapshot in. The node's other replica is needed all the same.
func TestASnapshotThatMeetsDamageCostsNoOtherReplica(t *testing.T) {
	withRig(t, 3, []keys.Key{"b", "d"}, func(r *rig) {
		damaged, third := r.nodes[1], r.nodes[2]
		damaged.keepsTables = true
		damaged.reboot()
		r.write("d", "before")
		damaged.expect("d", "before")
		time.Sleep(time.Second) // until nothing more is written
		db := damaged.DB
		damaged.must(errors.Join(db.Flush(), db.Set(keys.Record("a"), nil, nil), db.Set(keys.Record("c"), nil, nil), db.Flush()))
		damaged.stop()
		names, err := damaged.disk.List("")
		damaged.must(err)
		table, err := damaged.disk.OpenReadWrite(slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })), vfs.WriteCategoryUnspecified)
		damaged.must(err)
		_, err = table.WriteAt([]byte("damage"), 0)
		damaged.must(errors.Join(err, table.Sync(), table.Close()))

		time.Sleep(2 * time.Second)
		for range 24 {
			r.write("b", strings.Repeat("x", 1<<20))
		}
		damaged.start()
		r.eventually("the snapshot has met the damage", func() bool { return r.Failed() || damaged.group("b").Damaged() })
		third.stop()
		r.write("d", "after")
		damaged.expect("d", "after")
	})
}

// Neither of the others can send a snapshot, and the sound one cannot be elected until it has their last entry.
func TestASoundReplicaCatchesUpFromLogsThatAreDamagedFurtherBack(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		noise := make([]byte, 32<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it never fails
		r.write("a1", string(noise[:16<<10]))          // so that the next value has its blocks to itself
		r.write("a2", string(noise[16<<10:]))
		sound, _ := r.write("a", "early").others()
		sound.expect("a", "early")
		sound.stop()
		r.write("a", "late")
		a, b := sound.others()
		for _, m := range []*machine{a, b} {
			m.expect("a", "late")
		}
		for _, m := range []*machine{a, b} {
			m.must(m.DB.Flush())
			m.stop()
			m.keepsTables = true
			m.damageTables(noise[24<<10:][:32], 2) // in the log and in the state
		}
		for _, m := range r.nodes[1:] {
			m.start()
		}
		sound.expect("a", "late")
	})
}

// The leader must name the term of the damaged entry, to send the one after it.
func TestASoundReplicaCatchesUpFromTheEntryAfterTheDamage(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		for range 24 { // so that the logs are truncated once in this term, and not again
			r.write("a", "early")
			time.Sleep(tickInterval) // for both followers to have it
		}
		r.write("a1", string(ownBlock(1)))
		sound, _ := r.write("a2", string(ownBlock(2))).others()
		sound.expect("a2", string(ownBlock(2)))
		sound.stop()
		r.write("a", "late")
		sound.restartBesideDamage(ownBlock(2), ownBlock(2), 2)
		sound.expect("a", "late")
	})
}

// Each entry that the sound replica lacks has a good copy, but neither of the others has them all.
func TestASoundReplicaCatchesUpFromLogsThatAreDamagedInDifferentPlaces(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		sound, _ := r.write("a1", string(ownBlock(1))).others()
		sound.expect("a1", string(ownBlock(1)))
		sound.stop()
		r.write("a2", string(ownBlock(2)))
		r.write("a3", string(ownBlock(3)))
		r.write("a", "late")
		sound.restartBesideDamage(ownBlock(2), ownBlock(3), 2)
		sound.expect("a", "late")
		sound.expect("a2", string(ownBlock(2)))
		sound.expect("a3", string(ownBlock(3)))
	})
}

// The term of the first damaged entry cannot be told from those around it.
func TestASoundReplicaCatchesUpFromDamagedLogsAcrossAnElection(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		sound, _ := r.write("a1", string(ownBlock(1))).others()
		sound.expect("a1", string(ownBlock(1)))
		sound.stop()
		leader := r.write("a2", string(ownBlock(2)))
		r.eventually("another leads", func() bool {
			g := leader.group("a")
			g.do(func() { g.resign() })
			return !g.Leads()
		})
		r.write("a3", string(ownBlock(3)))
		r.write("a4", string(ownBlock(4)))
		r.write("a", "late")
		sound.restartBesideDamage(ownBlock(2), ownBlock(4), 2)
		sound.expect("a2", string(ownBlock(2)))
		for range 40 { // the logs are truncated past their damage
			r.write("a", "later")
		}
		for _, m := range r.nodes[1:] {
			m.stop()
			m.start()
			m.expect("a", "later")
		}
	})
}

// The sound replica ends with the first entry after a hole of two, whose term cannot be told from those around it.
func TestASoundReplicaCatchesUpFromAnElectionJustAfterALongHole(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		r.write("a1", string(ownBlock(1)))
		r.write("a2", string(ownBlock(2)))
		deposed := r.write("a3", string(ownBlock(3)))
		time.Sleep(time.Second) // until both followers have it
		g := deposed.group("a")
		g.do(func() { g.resign() })
		time.Sleep(time.Second) // until all have the new leader's first entry
		deposed.stop()
		r.write("a", "late")
		a, b := deposed.others()
		a.expect("a", "late")
		b.expect("a", "late")
		for _, m := range []*machine{a, b} {
			m.must(m.DB.Flush())
			m.stop()
			m.keepsTables = true
			m.damageTables(ownBlock(2)[:32], 2)
			m.damageTables(ownBlock(3)[:32], 2)
		}
		for _, m := range r.nodes[1:] {
			m.start()
		}
		deposed.expect("a", "late")
	})
}

// Each key has a good copy, but neither of the others can read a whole snapshot.
func TestASoundReplicaCatchesUpFromTwoDamagedSnapshots(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		sound, _ := r.write("a1", string(ownBlock(1))).others()
		sound.stop()
		time.Sleep(2 * time.Second)
		r.write("a2", string(ownBlock(2)))
		r.write("a3", string(ownBlock(3)))
		for range 24 { // so that the logs are truncated
			r.write("a4", strings.Repeat("x", 1<<20))
		}
		r.write("a", "late")
		time.Sleep(time.Second) // until both have applied it all, and with that truncated their logs
		a, b := sound.others()
		for _, m := range []*machine{a, b} {
			m.must(m.DB.Compact(context.Background(), []byte{0}, []byte{0xff}, false))
		}
		sound.restartBesideDamage(ownBlock(2), ownBlock(3), 1)
		time.Sleep(5 * time.Second)
		got, err := sound.read("a")
		if err != nil {
			err = fmt.Errorf("the sound replica is still behind: %w", err)
		} else if got != "late" {
			r.Errorf("the sound replica read %q", got)
		}
		knownbug.Expect(r.T, "the-only-sound-copy-cannot-catch-up-from-damaged-logs", err, "still behind")
	})
}

// ownBlock is a value that does not compress, and is large enough to end its block of a table.
func ownBlock(seed byte) []byte {
	noise := make([]byte, 16<<10)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(noise) // it never fails
	return noise
}

// restartBesideDamage starts m, after damage to one value on each of the other two nodes.
// A value has one copy in the state, and one more while it is in the log.
func (m *machine) restartBesideDamage(first, second []byte, copies int) {
	a, b := m.others()
	a.expect("a", "late")
	b.expect("a", "late")
	for i, damaged := range []*machine{a, b} {
		damaged.must(damaged.DB.Flush())
		damaged.stop()
		damaged.keepsTables = true
		damaged.damageTables([][]byte{first, second}[i][:32], copies)
	}
	for _, each := range m.nodes[1:] {
		each.start()
	}
}

// damageTables flips a bit in each copy of part. The node must be stopped.
func (m *machine) damageTables(part []byte, want int) {
	copies := 0
	for _, name := range m.liveTables() {
		table, err := m.disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		m.must(err)
		data, err := io.ReadAll(table)
		m.must(err)
		for i := bytes.Index(data, part); i >= 0; i = bytes.Index(data, part) {
			data[i], copies = data[i]^1, copies+1
		}
		_, err = table.WriteAt(data, 0)
		m.must(errors.Join(err, table.Sync(), table.Close()))
	}
	if copies != want {
		m.Fatalf("there are %d copies, and should be %d", copies, want)
	}
}

// liveTables leaves out those that a compaction has replaced or not finished, which a crash may leave on the disk.
func (m *machine) liveTables() (names []string) {
	db, err := pebble.Open("", &pebble.Options{FS: m.disk, Comparer: keys.Comparer, Logger: quiet{}, ReadOnly: true})
	m.must(err)
	defer db.Close()
	levels, err := db.SSTables()
	m.must(err)
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+".sst")
	}
	return names
}

// A read of one entry stops at its newest copy, but a scan of the log also passes over those that it replaced.
func TestDamageToAnOverwrittenEntryCostsNoStore(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		for _, m := range r.nodes[1:] {
			m.keepsTables = true
			m.reboot()
		}
		noise := make([]byte, 64<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it never fails
		deposed := r.write("a", "early")
		deposed.isolated.Store(true)
		for value := range slices.Chunk(noise, 16<<10) { // each has its blocks to itself
			ctx, cancel := context.WithTimeout(context.Background(), tickInterval)
			_, _ = deposed.group("a").Propose(ctx, &statepb.PutChunk{Hash: []byte("a"), Pieces: [][]byte{value}}) // it cannot commit
			cancel()
		}
		deposed.must(deposed.DB.Flush())
		for range 8 {
			r.write("a", "late")
		}
		deposed.isolated.Store(false)
		deposed.expect("a", "late")
		deposed.must(deposed.DB.Flush())
		deposed.stop()
		deposed.damageTables(noise[24<<10:][:32], 1)
		deposed.start()
		deposed.expect("a", "late")
	})
}
