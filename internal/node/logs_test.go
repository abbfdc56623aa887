package node

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-works/mews/internal/state/keys"
)

// The new log is made only after Pebble has let the old one go. Before each write of that start the
// node is killed (as a full disk also does) or loses power.
func TestACrashBetweenTheOldLogAndTheNewLosesNothing(t *testing.T) {
	c, disk := inMemory(), vfs.NewCrashableMem()
	c.World.Disk = disk
	dir, fail := disk.PathJoin(c.Dir, storeDir), func(err error) { t.Error(err) }
	s, err := openStore(c, fail)
	if err != nil || s.Set(keys.Node("a"), nil, pebble.Sync) != nil {
		t.Fatal(err)
	}
	s.close(c, nil)

	var mu sync.Mutex
	var crashes []vfs.FS
	dice, letGo := rand.New(rand.NewPCG(1, 1)), make(chan struct{})
	c.World.Disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".log") {
			<-letGo
			if err := syncDir(disk, dir); err != nil { // a real crash may keep a removal, but this disk's keeps only synced ones
				return err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 50, 100} {
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: dice}))
			}
		}
		return nil
	}))
	options := storeOptions(c, fail)
	options.EventListener.WALDeleted = func(pebble.WALDeleteInfo) { close(letGo) }
	db, err := pebble.Open(dir, options)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(db.Set(keys.Node("b"), nil, pebble.Sync), db.Close()); err != nil {
		t.Fatal(err)
	}
	for i, crashed := range crashes {
		c.World.Disk = crashed
		s, err := openStore(c, fail)
		if err != nil {
			t.Errorf("crash %d: %v", i, err)
		} else if _, closer, err := s.Get(keys.Node("a")); err != nil || closer.Close() != nil {
			t.Errorf("crash %d: the key gives %v", i, err)
		}
		s.close(c, nil)
	}

	// The old log must not stay, or it would hide the loss of the new one.
	c.World.Disk = disk
	names, err := disk.List(dir)
	logs := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	if err != nil || len(logs) != 1 || disk.Remove(disk.PathJoin(dir, logs[0])) != nil {
		t.Fatalf("the logs are %v (%v), and should be one", logs, err)
	}
	s, err = openStore(c, fail)
	if s.close(c, nil); !damaged(err) {
		t.Errorf("without its log, the store opens with %v", err)
	}
}
