package node

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/state/keys"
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
	for _, lost := range files {
		t.Run(lost, func(t *testing.T) {
			c, dir, _ := filled()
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
