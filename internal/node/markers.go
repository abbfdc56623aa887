package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble keeps its format, and which manifest is current, in the names of two empty files.
// A tidying script or a careless copy drops those, and on every node alike.

const pebbleFormat = pebble.FormatValueSeparation

// mendMarkers makes a missing one again, if the store's other files show what it said. Otherwise the store is left for inspect to judge.
func mendMarkers(c Config, dir string) error {
	disk := c.World.Disk
	names, _ := disk.List(dir) // there may be no store yet
	newest := func(prefix string) (found string) {
		for _, name := range names {
			if strings.HasPrefix(name, prefix) && cmp.Or(len(name)-len(found), strings.Compare(name, found)) > 0 {
				found = name
			}
		}
		return found
	}
	// The options are the last thing that a new store writes.
	options, _ := readAll(disk, disk.PathJoin(dir, newest("OPTIONS-")))
	if !bytes.Contains(options, fmt.Appendf(nil, "format_major_version=%d\n", uint64(pebbleFormat))) {
		return nil
	}
	var missing []string
	if newest("marker.format-version.") == "" {
		missing = append(missing, fmt.Sprintf("marker.format-version.000001.%03d", uint64(pebbleFormat)))
	}
	// Only the newest manifest has a spare, which so shows that no newer one has been lost too.
	if manifest := newest("MANIFEST-"); newest("marker.manifest.") == "" {
		if newest(sparePrefix) != sparePrefix+manifest || !finished(disk, dir, manifest) {
			return nil
		}
		missing = append(missing, markerOf(manifest))
	}
	for _, name := range missing {
		c.Log.Warn("an empty file that the store needs was missing, and has been made again; keep whatever removed it away from the directory", "file", name)
		if err := errors.Join(createEmpty(disk, disk.PathJoin(dir, name)), syncDir(disk, dir)); err != nil {
			return err
		}
	}
	return nil
}

// markerOf outranks the marker of any earlier manifest: Pebble goes by the highest number, and its own count the manifests.
func markerOf(manifest string) string {
	return "marker.manifest." + strings.TrimPrefix(manifest, "MANIFEST-") + "." + manifest
}

// advanceMarker makes the newest finished manifest the current one. A crash may have come just before Pebble did so, and then either
// would do. But the marker may also have been put back from a copy, and by its manifest Pebble would delete all that came later.
func advanceMarker(c Config, dir string) error {
	disk := c.World.Disk
	store, err := pebble.Peek(dir, disk)
	if err != nil || !store.Exists {
		return nil
	}
	names, err := disk.List(dir)
	marked := disk.PathBase(store.ManifestFilename)
	newest := marked
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") && cmp.Or(len(name)-len(newest), strings.Compare(name, newest)) > 0 && finished(disk, dir, name) {
			newest = name
		}
	}
	if err != nil || newest == marked {
		return err
	}
	c.Log.Info("the store's marker named an earlier manifest, and has been moved on", "from", marked, "to", newest)
	if err := errors.Join(syncFile(disk, disk.PathJoin(dir, newest)), syncDir(disk, dir)); err != nil {
		return err
	}
	return errors.Join(createEmpty(disk, disk.PathJoin(dir, markerOf(newest))), syncDir(disk, dir))
}

// finished reports whether a manifest was written far enough to be made the current one. All but a store's first need two records for that.
func finished(disk vfs.FS, dir, name string) bool {
	data, err := readAll(disk, disk.PathJoin(dir, name))
	needed := 2
	if name == "MANIFEST-000001" {
		needed = 1
	}
	for records := record.NewReader(bytes.NewReader(data), 0); needed > 0 && err == nil; needed-- {
		var r io.Reader
		if r, err = records.Next(); err == nil {
			_, err = io.Copy(io.Discard, r)
		}
	}
	return err == nil
}

// dropDamagedOptions removes Pebble's note of the options with which it last ran, if that would keep it from opening the store.
// It writes a new one at each start, and the manifest has all that it needs to know.
func dropDamagedOptions(c Config, dir string, options *pebble.Options) error {
	store, err := pebble.Peek(dir, c.World.Disk)
	if err != nil || !store.Exists || store.OptionsFilename == "" {
		return nil
	}
	text, err := readAll(c.World.Disk, store.OptionsFilename)
	if err != nil {
		return nil // that may pass, and is for the opening to judge
	}
	damage := options.CheckCompatibility(dir, string(text))
	if damage == nil {
		return nil
	}
	c.Log.Warn("a file that the store does not need was damaged, and has been removed; suspect the disk", "file", store.OptionsFilename, "damage", damage)
	return c.World.Disk.Remove(store.OptionsFilename)
}
