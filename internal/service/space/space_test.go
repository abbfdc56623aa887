package space

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

const mib, gib, tib = 1 << 20, 1 << 30, 1 << 40

type fakeDisk struct {
	vfs.FS
	size, free int64
}

func (d *fakeDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.size), AvailBytes: uint64(d.free)}, nil
}

// A lone is the only node of a cluster.
type lone struct {
	*Keeper
	disk    *fakeDisk
	limited map[string]bool
	// outcomes is the bytes of those that it holds.
	outcomes int64
}

func newLone(t *testing.T, disk *fakeDisk, quota int64) *lone {
	disk.FS = vfs.NewMem()
	l := &lone{NewKeeper(t.Context(), &Disk{FS: disk, Log: slog.New(slog.DiscardHandler)}, quota), disk, map[string]bool{}, 0}
	l.Cluster = Cluster{
		Self: func() statepb.NodeID { return 1 }, Name: func(statepb.NodeID) string { return "n1" },
		Shards: func() []*statepb.Descriptor { return nil }, Leaderless: func() []uint64 { return nil },
		StoreBytes: func() int64 { return 0 }, Retention: func() time.Duration { return 30 * time.Minute },
		Limited:      func(identity, _ string) { l.limited[identity] = true },
		OutcomeBytes: func() int64 { return l.outcomes }, OutcomeRetention: func() time.Duration { return 30 * day },
	}
	return l
}

// write stores up to so many bytes, a step at a time, and returns how many were admitted.
func (l *lone) write(identity string, bytes, step int64) (written int64) {
	shard := &statepb.Descriptor{Voters: []statepb.ReplicaID{statepb.NewReplicaID(1)}}
	for ; written < bytes && l.Admit(shard, identity) == nil; written += step {
		l.Charge(identity, step, 0)
		l.disk.free -= step
		l.check()
	}
	return written
}

func TestDefaultsSuitDisksOfEverySize(t *testing.T) {
	for _, c := range []struct {
		name               string
		size, free, wanted int64
		fits               bool
	}{
		{"a small disk", gib, 900 * mib, 400 * mib, true},
		{"a small disk at 95%", gib, 51 * mib, mib, false},
		{"a laptop at 95%", 500 * gib, 25 * gib, 10 * gib, true},
		{"the largest file", 250 * gib, 30 * gib, 16 * gib, true},
		{"a large import", tib, 400 * gib, 300 * gib, true},
		{"a large disk at 99%", 8 * tib, 80 * gib, 16 * gib, true},
		{"a large disk with too little to compact in", 8 * tib, 10 * gib, mib, false},
	} {
		l := newLone(t, &fakeDisk{size: c.size, free: c.free}, 0)
		if got := l.write("importer", c.wanted, c.wanted/1024); (got >= c.wanted) != c.fits {
			t.Errorf("%s took %s of %s", c.name, size(got), size(c.wanted))
		}
	}
}

func TestRestartsDoNotLetAHogTakeTheLastRoom(t *testing.T) {
	disk := &fakeDisk{size: 100 * gib, free: 90 * gib}
	for range 10 {
		l := newLone(t, disk, 0)
		l.write("hog", tib, 16*mib)
		if got := l.write("agent", mib, mib); got == 0 || !l.limited["hog"] || l.limited["agent"] {
			t.Fatalf("with %s free the agent wrote %d bytes, and these were limited: %v", size(disk.free), got, l.limited)
		}
	}
}

func TestAChargeFadesUnlessItsChunksAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLone(t, &fakeDisk{size: tib, free: tib}, gib)
		kept := l.write("keeper", tib, mib)
		if left := l.write("leaver", tib, mib); left != gib+mib {
			t.Fatalf("a quota of 1 GiB admitted %s", size(left))
		}
		for range 20 {
			time.Sleep(10 * time.Minute)
			l.Charge("keeper", 0, float64(kept)*600)
		}
		if keeper, leaver := l.write("keeper", tib, mib), l.write("leaver", tib, mib); keeper > 0 || leaver < 1000*mib {
			t.Errorf("the keeper could write %s more, and the leaver %s", size(keeper), size(leaver))
		}
	})
}

func TestAFullDiskTakesOnlySnapshotsOfItsOwnReplicas(t *testing.T) {
	l := newLone(t, &fakeDisk{size: gib, free: 100 * mib}, 0)
	if !errors.Is(l.AdmitSnapshot(true), workspace.NoSpace) || l.AdmitSnapshot(false) != nil {
		t.Errorf("a new replica got %v, and a lagging one %v", l.AdmitSnapshot(true), l.AdmitSnapshot(false))
	}
	l.disk.free = 10 * mib
	if l.check(); l.AdmitSnapshot(false) == nil {
		t.Error("a snapshot was taken with 10 MiB free")
	}
}
