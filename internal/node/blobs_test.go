package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// No read comes here. Pebble itself meets the damage, as it rewrites a file that is mostly garbage.
func TestDamageThatARewriteMeetsIsReported(t *testing.T) {
	for name, offset := range map[string]int64{"first block": 1000, "last block": -1000, "index": -50, "footer": -30} {
		t.Run(name, func(t *testing.T) {
			c := inMemory()
			synctest.Test(t, func(t *testing.T) {
				if err := overwrite(c.World.Disk, dueForRewrite(t, c), offset); err != nil {
					t.Fatal(err)
				}
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			ctx, fail := context.WithCancelCause(ctx)
			s, err := openStore(c, fail)
			defer s.close(c, nil)
			if err != nil {
				t.Fatal(err)
			}
			if <-ctx.Done(); !damaged(context.Cause(ctx)) {
				t.Errorf("got %v, want damage", context.Cause(ctx))
			}
		})
	}
}

// The file is open by then, so Pebble would have a hold on it when its rewrite failed.
func TestAStoreClosesAfterARewriteHasMetDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inMemory()
		var damage atomic.Bool
		s, err := openStore(c, func(error) { damage.Store(true) })
		if err != nil {
			t.Fatal(err)
		}
		defer s.close(c, nil)
		key := func(i int) []byte { return keys.Node(string(rune('A' + i))) }
		for i := range 50 {
			err = errors.Join(err, s.Set(key(i), make([]byte, 8<<10), nil))
		}
		err = errors.Join(err, s.Flush())
		for i := 5; i < 45; i++ {
			err = errors.Join(err, s.Delete(key(i), nil))
		}
		_, readErr := statepb.Get(s, key(0), func([]byte) error { return nil })
		if err = errors.Join(err, readErr, overwrite(c.World.Disk, theBlob(c, s.DB), -1000), s.Compact(t.Context(), key(0), key(50), false)); err != nil {
			t.Fatal(err)
		}
		for i := 0; !damage.Load(); i++ { // each flush makes Pebble look for work
			if <-time.After(time.Minute); i == 10 || errors.Join(s.Set(key(60), nil, nil), s.Flush()) != nil {
				t.Fatal("no rewrite has met the damage")
			}
		}
	})
}

func TestAMissingFileIsFoundBeforeARewriteStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inMemory()
		if err := c.World.Disk.Remove(dueForRewrite(t, c)); err != nil {
			t.Fatal(err)
		}
		c.World.Disk = slowToStat{c.World.Disk}
		for range 2 { // the second time, its stand-in is there
			var reported atomic.Bool
			s, err := openStore(c, func(err error) { reported.CompareAndSwap(false, damaged(err)) })
			if err != nil || !reported.Load() {
				t.Errorf("got %v; damage has been reported: %v", err, reported.Load())
			}
			if err == nil {
				if _, err := statepb.Get(s, keys.Node("A"), func([]byte) error { return nil }); !damaged(err) {
					t.Errorf("reading what was in the file: got %v, want damage", err)
				}
			}
			<-time.After(time.Minute)
			s.close(c, nil)
		}
	})
}

func TestAnOnlyReplicaThatHasLostAFileOfContentsIsLeftAsItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inMemory()
		disk := c.World.Disk
		if err := errors.Join(disk.Remove(dueForRewrite(t, c)), createEmpty(disk, disk.PathJoin(c.Dir, onlyCopyFile))); err != nil {
			t.Fatal(err)
		}
		files := func() []string {
			names, _ := disk.List(disk.PathJoin(c.Dir, storeDir))
			return slices.Sorted(slices.Values(names))
		}
		before := files()
		s, err := openStore(c, func(error) {})
		if s.close(c, err); !damaged(err) {
			t.Errorf("got %v, want damage", err)
		}
		if after := files(); !slices.Equal(after, before) {
			t.Errorf("the store has been changed, from %v to %v", before, after)
		}
	})
}

func TestASoundFileIsRewritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := inMemory()
		old := dueForRewrite(t, c)
		s, err := openStore(c, func(err error) { t.Error(err) })
		defer s.close(c, nil)
		if err != nil {
			t.Fatal(err)
		}
		<-time.After(time.Minute)
		name := theBlob(c, s.DB)
		if name == old {
			t.Fatalf("%s is still in use", old)
		}
		f, err := c.World.Disk.Open(name)
		if err == nil {
			err = errors.Join(readBlocks(f), f.Close()) // its index has more in it than the first one had
		}
		if err != nil {
			t.Error(err)
		}
	})
}

func inMemory() Config {
	return Config{Dir: "data", CacheBytes: 64 << 20, Log: slog.New(slog.DiscardHandler), World: World{Disk: vfs.NewMem()}}
}

// theBlob needs a bubble. Pebble does not hold on to the version that it shows, so no compaction may be under way.
func theBlob(c Config, db *pebble.DB) (name string) {
	synctest.Wait()
	for file := range db.DebugCurrentVersion().BlobFiles.All() {
		name = c.World.Disk.PathJoin(c.Dir, storeDir, file.Physical.FileNum.String()+".blob")
	}
	return name
}

// dueForRewrite makes a store with one file of contents, which Pebble will rewrite once it is opened. It needs a bubble.
func dueForRewrite(t *testing.T, c Config) (name string) {
	options := storeOptions(c, nil)
	options.DisableAutomaticCompactions = true
	db, err := pebble.Open(c.World.Disk.PathJoin(c.Dir, storeDir), options)
	if err != nil {
		t.Fatal(err)
	}
	key := func(i int) []byte { return keys.Node(string(rune('A' + i))) }
	err = db.Set(keys.Node("format"), []byte(format), nil)
	for i := range 50 {
		err = errors.Join(err, db.Set(key(i), make([]byte, 8<<10), nil))
	}
	err = errors.Join(err, db.Flush())
	for i := 5; i < 45; i++ {
		err = errors.Join(err, db.Delete(key(i), nil))
	}
	err = errors.Join(err, db.Compact(t.Context(), key(0), key(50), false))
	name = theBlob(c, db)
	if err = errors.Join(err, db.Close()); err != nil {
		t.Fatal(err)
	}
	<-time.After(time.Minute) // a young file is left alone
	return name
}

// overwrite counts an offset below zero from the end.
func overwrite(disk vfs.FS, name string, offset int64) error {
	f, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err == nil {
		_, err = f.WriteAt([]byte("damage"), (offset+info.Size())%info.Size())
	}
	return err
}

// slowToStat lets all else that can run do so, before the node learns whether a file of contents is there.
type slowToStat struct{ vfs.FS }

func (d slowToStat) Stat(name string) (vfs.FileInfo, error) {
	if strings.HasSuffix(name, ".blob") {
		synctest.Wait()
	}
	return d.FS.Stat(name)
}

func TestARewriteThatFailsIsTriedAgainLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failures = 3
		c := inMemory()
		old := dueForRewrite(t, c)
		disk := &failRewrites{FS: c.World.Disk}
		disk.left.Store(failures)
		c.World.Disk = disk
		s, err := openStore(c, func(err error) { t.Error(err) })
		defer s.close(c, nil)
		if err != nil {
			t.Fatal(err)
		}
		if synctest.Wait(); disk.left.Load() != failures-1 {
			t.Errorf("it was tried %d times with no pause", failures-disk.left.Load())
		}
		exists := func() bool { _, err := disk.Stat(old); return err == nil }
		for i := 0; exists(); i++ { // each flush makes Pebble look for work
			if <-time.After(time.Minute); i == 10 || errors.Join(s.Set(keys.Node("z"), nil, nil), s.Flush()) != nil {
				t.Fatal("the file is never rewritten")
			}
		}
	})
}

type failRewrites struct {
	vfs.FS
	left atomic.Int32
}

func (d *failRewrites) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-blob-file-rewrite" && d.left.Add(-1) >= 0 {
		return nil, errors.New("too many open files")
	}
	return d.FS.Create(name, category)
}

// Pebble keeps away from the keys of a compaction that has failed, but not in the first level.
func TestACompactionThatMeetsAKnownBadBlockPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const plenty = 2000
		c := inMemory()
		c.badBlocks = new(badBlocks)
		var reports atomic.Int32
		s, err := openStore(c, func(err error) {
			if c.badBlocks.note(err); reports.Add(1) > plenty {
				c.badBlocks.blocks.Clear() // or time would stand still
				c.badBlocks.any.Store(false)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		defer s.close(c, nil)
		for i := range 8 {
			err = errors.Join(err, s.Set(keys.Node("a"), make([]byte, 100), nil), s.Set(keys.Node("z"), nil, nil), s.Flush())
			if i == 0 {
				tables, listErr := s.SSTables()
				err = errors.Join(err, listErr, overwrite(c.World.Disk, c.World.Disk.PathJoin(c.Dir, storeDir, tables[0][0].BackingSSTNum.String()+".sst"), 20))
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		if <-time.After(time.Second); reports.Load() == 0 || reports.Load() > plenty {
			t.Errorf("the damage was met %d times in a second", reports.Load())
		}
	})
}

// A compaction reads contents once its tables refer to too many files of them.
func TestACompactionThatCannotOpenAFileOfContentsPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const plenty = 1000
		c := inMemory()
		var reports atomic.Int32
		options := storeOptions(c, func(error) { reports.Add(1) })
		usual := options.Experimental.ValueSeparationPolicy
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			policy := usual()
			if reports.Load() <= plenty { // or time would stand still
				policy.MaxBlobReferenceDepth = 1
			}
			return policy
		}
		db, err := pebble.Open(c.World.Disk.PathJoin(c.Dir, storeDir), options)
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		for i := range 8 {
			err = errors.Join(err, db.Set(keys.Node("a"), nil, nil), db.Set(keys.Node(string(rune('b'+i))), make([]byte, 1000), nil), db.Set(keys.Node("z"), nil, nil), db.Flush())
			if i == 0 {
				names, listErr := c.World.Disk.List(c.World.Disk.PathJoin(c.Dir, storeDir))
				first := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".blob") })]
				err = errors.Join(err, listErr, createEmpty(c.World.Disk, c.World.Disk.PathJoin(c.Dir, storeDir, first)))
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		if <-time.After(time.Second); reports.Load() == 0 || reports.Load() > plenty {
			t.Errorf("the damage was met %d times in a second", reports.Load())
		}
	})
}
