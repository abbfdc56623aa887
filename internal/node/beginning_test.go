package node

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Whichever file goes, the store either has all that was written, or is called damaged and keeps its tables.
func TestAStoreThatHasLostAFileIsNeverTakenForAWholeOne(t *testing.T) {
	old, recent := keys.Node("old"), keys.Node("recent")
	filled := func() (c Config, dir string, files []string) {
		c = inMemory()
		dir = c.World.Disk.PathJoin(c.Dir, storeDir)
		s, err := openStore(c, func(err error) { t.Error(err) })
		if err != nil {
			t.Fatal(err)
		}
		err = errors.Join(s.Set(old, make([]byte, 1000), pebble.Sync), s.Flush(), s.Set(recent, nil, pebble.Sync))
		s.close(c, nil)
		files, listErr := c.World.Disk.List(dir)
		if err = errors.Join(err, listErr); err != nil {
			t.Fatal(err)
		}
		return c, dir, files
	}
	_, _, files := filled()
	for i, lost := range slices.Concat(files, files) {
		t.Run(lost, func(t *testing.T) {
			c, dir, _ := filled()
			if i >= len(files) && !strings.HasPrefix(lost, sparePrefix) { // as in a store that an older version wrote
				_ = c.World.Disk.Remove(c.World.Disk.PathJoin(dir, sparePrefix+"MANIFEST-000001"))
			}
			if err := c.World.Disk.Remove(c.World.Disk.PathJoin(dir, lost)); err != nil {
				t.Fatal(err)
			}
			var reported atomic.Bool
			s, err := openStore(c, func(err error) { reported.CompareAndSwap(false, damaged(err)) })
			if damaged(err) || reported.Load() {
				s.close(c, nil) // which waits for any deletions
				left, _ := c.World.Disk.List(dir)
				for _, name := range files {
					if name != lost && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")) && !slices.Contains(left, name) {
						t.Errorf("%s has been deleted", name)
					}
				}
				return
			} else if err != nil {
				t.Fatal(err)
			}
			defer s.close(c, nil)
			for _, key := range [][]byte{old, recent} {
				if _, closer, err := s.Get(key); err != nil || closer.Close() != nil {
					t.Errorf("the store opened, and %q gives %v", key, err)
				}
			}
		})
	}
}

// A table may have deleted or replaced any key in its range, so no read there may be answered from the rest.
func TestAMissingTableCostsOnlyTheKeysInItsRange(t *testing.T) {
	loseTable(t, vfs.FS.Remove)
}

func TestATableThatIsCutShortCostsOnlyTheKeysInItsRange(t *testing.T) {
	loseTable(t, func(disk vfs.FS, name string) error {
		data, err := readAll(disk, name)
		return errors.Join(err, rewriteWhole(disk, name, data[:len(data)/2]))
	})
}

func rewriteWhole(disk vfs.FS, name string, data []byte) error {
	file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(data))
	return errors.Join(err, file.Close())
}

// Nothing in that file is needed to read the store.
func TestADamagedFileOfOptionsCostsNothing(t *testing.T) {
	for _, damaged := range []string{"[Version]\n  pebble_vers", "[Options]\n  comparer=mews.w1\n"} {
		c := inMemory()
		s, err := openStore(c, func(err error) { t.Error(err) })
		if err == nil {
			err = s.Set(keys.Node("a"), nil, pebble.Sync)
		}
		s.close(c, nil)
		store, peekErr := pebble.Peek(c.World.Disk.PathJoin(c.Dir, storeDir), c.World.Disk)
		if err = errors.Join(err, peekErr, rewriteWhole(c.World.Disk, store.OptionsFilename, []byte(damaged))); err != nil {
			t.Fatal(err)
		}
		if s, err = openStore(c, func(err error) { t.Error(err) }); err != nil {
			t.Error(err)
		} else if found, err := statepb.Get(s, keys.Node("a"), func([]byte) error { return nil }); !found {
			t.Errorf("the key has gone: %v", err)
		}
		s.close(c, nil)
	}
}

func loseTable(t *testing.T, harm func(disk vfs.FS, name string) error) {
	c := inMemory()
	disk, dir := c.World.Disk, c.World.Disk.PathJoin(c.Dir, storeDir)
	kept, deleted := keys.Node("a"), keys.Node("y")
	s, err := openStore(c, func(err error) { t.Error(err) })
	if err == nil {
		err = errors.Join(s.Set(kept, nil, nil), s.Set(deleted, nil, nil), s.Compact(t.Context(), kept, keys.Node("zz"), false),
			s.Set(keys.Node("x"), nil, nil), s.Delete(deleted, nil), s.Set(keys.Node("z"), nil, nil), s.Flush())
	}
	s.close(c, nil)
	names, listErr := disk.List(dir)
	if err = errors.Join(err, listErr); err != nil {
		t.Fatal(err)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	if err := harm(disk, disk.PathJoin(dir, slices.Max(names))); err != nil {
		t.Fatal(err)
	}
	for range 2 { // the second time it has a stand-in
		var reported atomic.Bool
		s, err := openStore(c, func(err error) { reported.CompareAndSwap(false, damaged(err)) })
		if err != nil || !reported.Load() {
			t.Fatalf("opening: %v; damage was reported: %v", err, reported.Load())
		}
		if found, err := statepb.Get(s, kept, func([]byte) error { return nil }); !found {
			t.Errorf("a key of another table: %v", err)
		}
		if found, err := statepb.Get(s, deleted, func([]byte) error { return nil }); !pebble.IsCorruptionError(err) {
			t.Errorf("a key that the table had deleted: %v, %v", found, err)
		}
		if err := statepb.Each(s, keys.Extent{}, func(_, _ []byte) error { return nil }); !pebble.IsCorruptionError(err) {
			t.Errorf("a scan: %v", err)
		}
		if err := s.Compact(t.Context(), kept, keys.Node("zz"), false); err == nil {
			t.Error("the table has been compacted away")
		}
		s.close(c, nil)
	}
}

func TestAStoreWithKeysButNoFormatIsDamaged(t *testing.T) {
	c := inMemory()
	s, err := openStore(c, func(err error) { t.Error(err) })
	if err == nil {
		err = errors.Join(s.Set(keys.Node("later"), nil, pebble.Sync), s.Delete(keys.Node("format"), pebble.Sync))
	}
	if s.close(c, nil); err != nil {
		t.Fatal(err)
	}
	s, err = openStore(c, func(error) {})
	if s.close(c, nil); !damaged(err) {
		t.Errorf("got %v, want damage", err)
	}
}
