package node

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/replication"
)

// It also holds that every large read of Pebble's is one block, with the checksum that we take it to have.
func TestDamageInALargeBlockIsFoundBeforePebbleHuntsForIt(t *testing.T) {
	t.Parallel()
	for _, files := range []string{"*.sst", "*.blob"} {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(files, err)
			}
		}
		dir, value := t.TempDir(), make([]byte, 2*largeBlock)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		var reported atomic.Bool
		open := func() *pebble.DB {
			options := &pebble.Options{
				FS: checkSectors{vfs.Default, func(error) { reported.Store(true) }, new(badBlocks)}, FormatMajorVersion: pebbleFormat,
				EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, DisableAutomaticCompactions: true,
			}
			options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
				return pebble.ValueSeparationPolicy{Enabled: files == "*.blob", MinimumSize: 1, MaxBlobReferenceDepth: 1, TargetGarbageRatio: 1}
			}
			db, err := pebble.Open(dir, options)
			must(err)
			return db
		}
		db := open()
		for _, keys := range []string{"ac", "bd"} {
			for _, key := range []byte(keys) {
				must(db.Set([]byte{key}, value, nil))
			}
			must(db.Flush())
		}
		must(db.Compact(t.Context(), []byte("a"), []byte("z"), false))
		got, closer, err := db.Get([]byte("a"))
		if must(err); !bytes.Equal(got, value) || reported.Load() {
			t.Fatal(files, "a sound block was not read as it is")
		}
		must(errors.Join(closer.Close(), db.Close()))

		names, err := filepath.Glob(filepath.Join(dir, files))
		must(err)
		for _, name := range names {
			data, err := os.ReadFile(name)
			must(err)
			spoiled := slices.Concat([]byte{value[0] ^ 1}, value[1:64])
			must(os.WriteFile(name, bytes.ReplaceAll(data, value[:64], spoiled), 0o644))
		}
		db = open()
		it, err := db.NewIter(nil)
		must(err)
		if it.First() {
			_, err = it.ValueAndErr()
		}
		if err = errors.Join(err, it.Close()); !errors.Is(err, replication.ErrUnreadable) || !reported.Load() {
			t.Errorf("%s: got %v, and reported is %v", files, err, reported.Load())
		}
		must(db.Close())
	}
}
