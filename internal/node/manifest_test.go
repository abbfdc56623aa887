package node

import (
	"bytes"
	"errors"
	"fmt"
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

// Whatever is done to one of the two manifests, the store has all that was written. With both harmed, it is called damaged.
func TestEitherManifestIsEnough(t *testing.T) {
	c := inMemory()
	sound := vfs.NewCrashableMem()
	c.World.Disk = sound
	written := [][]byte{keys.Node("a"), keys.Node("b"), keys.Node("c")}
	s, err := openStore(c, func(err error) { t.Error(err) })
	for _, key := range written {
		if err == nil {
			err = errors.Join(s.Set(key, nil, pebble.Sync), s.Flush())
		}
	}
	s.close(c, nil)
	store, peekErr := pebble.Peek(sound.PathJoin(c.Dir, storeDir), sound)
	if err = errors.Join(err, peekErr); err != nil {
		t.Fatal(err)
	}
	name, spare := store.ManifestFilename, spareOf(sound, store.ManifestFilename)
	whole, _ := readAll(sound, name)

	open := func(files map[string][]byte) error {
		c.World.Disk = sound.CrashClone(vfs.CrashCloneCfg{}) // so the spare must have been synced too
		for name, data := range files {
			file, _ := c.World.Disk.Create(name, vfs.WriteCategoryUnspecified)
			_, _ = file.Write(bytes.Clone(data))
			_ = file.Close()
			if data == nil {
				_ = c.World.Disk.Remove(name)
			}
		}
		s, err := openStore(c, func(err error) { t.Error(err) })
		defer s.close(c, nil)
		for i := 0; i < len(written) && err == nil; i++ {
			if _, closer, getErr := s.Get(written[i]); getErr != nil || closer.Close() != nil {
				err = fmt.Errorf("the store opened, and %q gives %v", written[i], getErr) //nolint:errorlint // it must not pass for damage
			}
		}
		return err
	}
	for at := 0; at < len(whole); at += 3 {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 1 << (at % 8)
		for _, harmed := range [][]byte{flipped, whole[:at]} {
			if err := errors.Join(open(map[string][]byte{name: harmed}), open(map[string][]byte{spare: harmed})); err != nil {
				t.Fatalf("harmed at byte %d, with %d of %d left: %v", at, len(harmed), len(whole), err)
			}
		}
	}
	for what, harmed := range map[string][]byte{
		"lost":                nil,
		"text is appended":    slices.Concat(whole, []byte("a line that was meant for a log\n")),
		"garbage is appended": slices.Concat(whole, bytes.Repeat([]byte{0xff}, 100)),
		"a block is appended": slices.Concat(whole, bytes.Repeat([]byte{7}, 40<<10)),
	} {
		if err := errors.Join(open(map[string][]byte{name: harmed}), open(map[string][]byte{spare: harmed})); err != nil {
			t.Errorf("%s: %v", what, err)
		}
	}
	// A damaged record is not taken for garbage because the spare ends just before it.
	last, _ := soundRecords(whole[:len(whole)-1])
	for _, at := range []int{last, len(whole) - 1} {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 0x80
		if err := open(map[string][]byte{name: flipped, spare: whole[:last]}); !damaged(err) {
			t.Errorf("with byte %d harmed, and the spare cut at %d: %v", at, last, err)
		}
	}
	flipped := bytes.Clone(whole)
	flipped[10] ^= 1
	for _, other := range [][]byte{flipped, whole[:len(whole)/2]} {
		if err := open(map[string][]byte{name: flipped, spare: other}); !damaged(err) {
			t.Errorf("with both harmed: %v", err)
		}
	}
}

// The newest manifest that is there may not be the current one: a crash may have torn it, or a newer one may be lost.
func TestAMarkerIsNotGuessed(t *testing.T) {
	for name, harm := range map[string]func(disk vfs.FS, manifest string) error{
		"lost": func(disk vfs.FS, manifest string) error { return disk.Remove(manifest) },
		"begun": func(disk vfs.FS, manifest string) error {
			return errors.Join(createEmpty(disk, manifest+"0"), createEmpty(disk, spareOf(disk, manifest+"0")))
		},
	} {
		c := inMemory()
		disk, dir := c.World.Disk, c.World.Disk.PathJoin(c.Dir, storeDir)
		for range 3 {
			s, err := openStore(c, func(err error) { t.Error(err) })
			if err != nil || s.Set(keys.Node("a"), nil, pebble.Sync) != nil {
				t.Fatal(err)
			}
			s.close(c, nil)
		}
		store, err := pebble.Peek(dir, disk)
		if err != nil {
			t.Fatal(err)
		}
		names, _ := disk.List(dir)
		marker := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.manifest.") })]
		if err := errors.Join(disk.Remove(disk.PathJoin(dir, marker)), harm(disk, store.ManifestFilename)); err != nil {
			t.Fatal(err)
		}
		s, err := openStore(c, func(error) {})
		if s.close(c, nil); !damaged(err) || !strings.Contains(err.Error(), "no marker") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Pebble keeps the manifest before the current one. Opened by that, a store would lack all that came later, and delete its tables.
func TestAnEarlierManifestIsNotTakenForTheCurrentOne(t *testing.T) {
	c := inMemory()
	disk, dir := c.World.Disk, c.World.Disk.PathJoin(c.Dir, storeDir)
	for _, name := range []string{"a", "b"} {
		s, err := openStore(c, func(err error) { t.Error(err) })
		if err == nil {
			err = errors.Join(s.Set(keys.Node(name), nil, pebble.Sync), s.Flush())
		}
		if s.close(c, nil); err != nil {
			t.Fatal(err)
		}
	}
	store, err := pebble.Peek(dir, disk)
	names, listErr := disk.List(dir)
	if err = errors.Join(err, listErr); err != nil {
		t.Fatal(err)
	}
	for _, name := range names { // the manifest, its spare and its marker
		if strings.HasSuffix(name, disk.PathBase(store.ManifestFilename)) && disk.Remove(disk.PathJoin(dir, name)) != nil {
			t.Fatal(name)
		}
	}
	s, err := openStore(c, func(error) {})
	if s.close(c, nil); !damaged(err) {
		t.Errorf("got %v, want damage", err)
	}
	for _, name := range names {
		if _, err := disk.Stat(disk.PathJoin(dir, name)); strings.HasSuffix(name, ".sst") && err != nil {
			t.Errorf("%s has been deleted", name)
		}
	}
}

// Pebble goes by the marker with the highest number.
func TestALostMarkerThatIsPutBackLaterDoesNoHarm(t *testing.T) {
	c := inMemory()
	disk, dir := c.World.Disk, c.World.Disk.PathJoin(c.Dir, storeDir)
	write := func(name string) {
		s, err := openStore(c, func(err error) { t.Error(err) })
		if err == nil {
			err = errors.Join(s.Set(keys.Node(name), nil, pebble.Sync), s.Flush())
		}
		if s.close(c, nil); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"a", "b", "c", "d"} {
		write(name)
	}
	names, _ := disk.List(dir)
	marker := disk.PathJoin(dir, names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.manifest.") })])
	if err := disk.Remove(marker); err != nil {
		t.Fatal(err)
	}
	write("later")
	if err := createEmpty(disk, marker); err != nil {
		t.Fatal(err)
	}
	s, err := openStore(c, func(err error) { t.Error(err) })
	defer s.close(c, nil)
	if err != nil {
		t.Fatal(err)
	} else if _, closer, err := s.Get(keys.Node("later")); err != nil || closer.Close() != nil {
		t.Errorf("what was written meanwhile gives %v", err)
	}
}

// Someone has brought the marker back from a copy, in place of the one that was lost.
func TestAnEarlierMarkerDoesNoHarm(t *testing.T) {
	for restarts := 1; restarts <= 3; restarts++ {
		c := inMemory()
		disk, dir := c.World.Disk, c.World.Disk.PathJoin(c.Dir, storeDir)
		var markers []string
		for i := range 2 + restarts {
			s, err := openStore(c, func(err error) { t.Error(err) })
			if err == nil {
				err = errors.Join(s.Set(keys.Node(fmt.Sprint(i)), nil, pebble.Sync), s.Flush())
			}
			if s.close(c, nil); err != nil {
				t.Fatal(err)
			}
			names, _ := disk.List(dir)
			markers = append(markers, disk.PathJoin(dir, names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.manifest.") })]))
		}
		if err := disk.Rename(markers[len(markers)-1], markers[1]); err != nil {
			t.Fatal(err)
		}
		s, err := openStore(c, func(err error) { t.Error(err) })
		for i := 0; i < len(markers) && err == nil; i++ {
			if _, closer, getErr := s.Get(keys.Node(fmt.Sprint(i))); getErr != nil || closer.Close() != nil {
				err = fmt.Errorf("key %d: %w", i, getErr)
			}
		}
		if s.close(c, nil); err != nil {
			t.Errorf("with the marker of %d restarts ago: %v", restarts, err)
		}
	}
}

// A crash may come at any moment of a start, and so between the writing of a manifest and of its marker.
func TestACrashBeforeAMarkerMovesLosesNothing(t *testing.T) {
	c := inMemory()
	disk := vfs.NewCrashableMem()
	c.World.Disk = disk
	s, err := openStore(c, func(err error) { t.Error(err) })
	if err != nil || s.Set(keys.Node("a"), nil, pebble.Sync) != nil {
		t.Fatal(err)
	}
	s.close(c, nil)
	var mu sync.Mutex
	var crashes []vfs.FS
	dice := rand.New(rand.NewPCG(1, 1))
	c.World.Disk = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 50, 50, 50, 100} {
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: dice}))
			}
		}
		return nil
	}))
	s, err = openStore(c, func(err error) { t.Error(err) })
	if s.close(c, nil); err != nil {
		t.Fatal(err)
	}
	for i, crashed := range crashes {
		c.World.Disk = crashed
		s, err := openStore(c, func(err error) { t.Error(err) })
		if err != nil {
			t.Errorf("crash %d: %v", i, err)
		} else if _, closer, err := s.Get(keys.Node("a")); err != nil || closer.Close() != nil {
			t.Errorf("crash %d: the key gives %v", i, err)
		}
		s.close(c, nil)
	}
}
