package node

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A sound manifest is cut short, and has bytes put after it. Whatever results is
// passed or called damage, and a mere cut is what a crash does, so it must pass.
func FuzzManifest(f *testing.F) {
	disk := vfs.NewMem()
	db, err := pebble.Open(storeDir, storeOptions(Config{CacheBytes: 1 << 20, Log: slog.New(slog.DiscardHandler), World: World{Disk: disk}}, nil))
	for i := byte(0); i < 3 && err == nil; i++ {
		_ = db.Set([]byte{i}, nil, pebble.NoSync)
		err = db.Flush()
	}
	if err != nil || db.Close() != nil {
		f.Fatal("making a store: ", err)
	}
	store, _ := pebble.Peek(storeDir, disk)
	file, _ := disk.Open(store.ManifestFilename)
	sound := make([]byte, 32<<10)
	size, _ := file.Read(sound)
	sound = sound[:size]

	f.Add(uint16(size), []byte{})
	f.Add(uint16(size-5), []byte{})
	f.Add(uint16(0), sound)
	f.Add(uint16(size), []byte("\x01\x02\x03\x04\xff\x7f\x02 the first part of a long record"))
	f.Fuzz(func(t *testing.T, keep uint16, tail []byte) {
		file, _ := disk.Create(store.ManifestFilename, vfs.WriteCategoryUnspecified)
		_, _ = file.Write(append(append([]byte{}, sound[:min(int(keep), size)]...), tail...))
		_ = file.Close()
		if err := inspect(disk, storeDir); err != nil && (!damaged(err) || len(tail) == 0) {
			t.Fatal(err)
		}
	})
}
