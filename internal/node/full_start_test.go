package node

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

var filling = bytes.Repeat([]byte("content "), 8<<10)

func fillingKey(i int) []byte { return keys.Node(fmt.Sprint("filling", i)) }

// killedInAFlush leaves in c a store with one value in a file of contents, and so many more only in its log.
// The node was killed as their flush came to the given step on its own file of contents.
func killedInAFlush(t *testing.T, c *Config, values int, step errorfs.OpKind) {
	t.Helper()
	disk := vfs.NewCrashableMem()
	var armed atomic.Bool
	var killed vfs.FS
	c.World.Disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == step && strings.HasSuffix(op.Path, ".blob") && armed.CompareAndSwap(true, false) {
			killed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		}
		return nil
	}))
	s, err := openStore(*c, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(s.Set(fillingKey(0), filling, nil), s.Flush())
	armed.Store(true)
	batch := s.NewBatch()
	for i := range values {
		_ = batch.Set(fillingKey(1+i), filling, nil)
	}
	err = errors.Join(err, batch.Commit(pebble.Sync), s.Flush())
	if s.close(*c, nil); err != nil || killed == nil {
		t.Fatalf("no flush was interrupted: %v", err)
	}
	c.World.Disk = killed
}

// openWithRoom opens the store on a disk that has only so much free, and checks its values.
// Where a node would wait for more and then exit, it grants more, and returns an error.
func openWithRoom(t *testing.T, c Config, values int, free int64) (stuck error) {
	t.Helper()
	disk, dir := c.World.Disk, c.World.Disk.PathJoin(c.Dir, storeDir)
	used := func() (total int64) {
		names, _ := disk.List(dir)
		for _, name := range names {
			if info, err := disk.Stat(disk.PathJoin(dir, name)); err == nil {
				total += info.Size()
			}
		}
		return total
	}
	size := used() + free
	var enlarged atomic.Bool
	c.lowOnSpace = func() bool { return true }
	c.World.Disk = vfs.OnDiskFull(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && !enlarged.Load() && used() >= size {
			return syscall.ENOSPC
		}
		return nil
	})), func() { enlarged.Store(true) })
	s, err := openStore(c, func(err error) { t.Error(err) })
	if enlarged.Swap(true) {
		stuck = errors.New("there is no room to open the store")
	}
	if err != nil {
		t.Fatal(err)
	}
	defer s.close(c, nil)
	for i := range 1 + values {
		var same bool
		if _, err := statepb.Get(s, fillingKey(i), func(v []byte) error { same = bytes.Equal(v, filling); return nil }); err != nil || !same {
			t.Errorf("value %d is lost: %v", i, err)
		}
	}
	return stuck
}

func TestANodeKilledInAFlushStartsInTheRoomThatTheFlushHad(t *testing.T) {
	const values = 32
	c := inMemory()
	killedInAFlush(t, &c, values, errorfs.OpFileSyncData)
	if err := openWithRoom(t, c, values, 256<<10); err != nil {
		t.Error(err)
	}
}

// A node writes what has come for all its replicas in one batch.
func TestALogThatIsLargerThanTheBallastKeepsAFullNodeFromStarting(t *testing.T) {
	c := inMemory()
	c.CacheBytes = 8 << 20
	ballast := 4 * memTableBytes(c)
	values := 2 * int(ballast) / len(filling)
	killedInAFlush(t, &c, values, errorfs.OpCreate)
	knownbug.Expect(t, "a-node-that-catches-up-fills-its-disk-and-cannot-start", openWithRoom(t, c, values, ballast), "no room to open")
}
