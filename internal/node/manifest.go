package node

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The manifest is small and seldom written, and without it none of the store can be read. So it is written twice.
// A sync returns only when both have been synced, so either has every change that Pebble has acted on.

const sparePrefix = "spare-"

// spareManifests is a disk that keeps a spare beside each manifest.
type spareManifests struct{ vfs.FS }

func (d spareManifests) Unwrap() vfs.FS { return d.FS }

// spareOf is empty unless name is that of a manifest.
func spareOf(disk vfs.FS, name string) string {
	if base := disk.PathBase(name); strings.HasPrefix(base, "MANIFEST-") {
		return disk.PathJoin(disk.PathDir(name), sparePrefix+base)
	}
	return ""
}

func (d spareManifests) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	if err != nil || spareOf(d, name) == "" {
		return f, err
	}
	var spare vfs.File
	if err = d.removeSpares(d.PathDir(name)); err == nil {
		spare, err = d.FS.Create(spareOf(d, name), category)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	// Pebble syncs this name only together with its marker, and a power cut might keep the marker alone.
	if err := syncDir(d.FS, d.PathDir(name)); err != nil {
		return nil, errors.Join(err, f.Close(), spare.Close())
	}
	return doubledFile{f, spare}, nil
}

// removeSpares is called as a manifest is begun. Pebble keeps the one before too, and to have a spare is what tells the newest from that.
func (d spareManifests) removeSpares(dir string) error {
	names, err := d.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, sparePrefix) {
			err = errors.Join(err, d.Remove(d.PathJoin(dir, name)))
		}
	}
	return err
}

// A doubledFile is written from start to end.
type doubledFile struct {
	vfs.File
	spare vfs.File
}

func (f doubledFile) Write(p []byte) (int, error) {
	if _, err := f.spare.Write(bytes.Clone(p)); err != nil { // a write may change its argument
		return 0, err
	}
	return f.File.Write(p)
}

func (f doubledFile) Sync() error     { return cmp.Or(f.spare.Sync(), f.File.Sync()) }
func (f doubledFile) SyncData() error { return cmp.Or(f.spare.SyncData(), f.File.SyncData()) }
func (f doubledFile) Close() error    { return cmp.Or(f.spare.Close(), f.File.Close()) }

// mendManifest puts the spare in the place of a manifest that is damaged, or has fewer records.
// What it cannot mend, it leaves for inspect to judge.
func mendManifest(c Config, dir string) error {
	disk := c.World.Disk
	store, err := pebble.Peek(dir, disk)
	if err != nil || !store.Exists {
		return nil
	}
	name, spareName := store.ManifestFilename, spareOf(disk, store.ManifestFilename)
	spare, spareErr := readAll(disk, spareName)
	manifest, damage := readAll(disk, name)
	if errors.Is(spareErr, os.ErrNotExist) || spareErr == nil && damage == nil && bytes.Equal(spare, manifest) {
		return nil
	}
	sound, bad := soundRecords(manifest)
	spareSound, spareBad := soundRecords(spare)
	damage = cmp.Or(damage, bad)
	agrees := cmp.Or(spareErr, spareBad) == nil && bytes.HasPrefix(spare, manifest[:sound])
	better := agrees && spareSound > sound && (damage == nil || spareSound >= len(manifest))
	appendedTo := agrees && bad != nil && len(spare) == sound && !resemblesRecord(manifest, sound)
	switch {
	case better || appendedTo:
		if damage != nil { // and not only a crash between the two writes
			c.Log.Warn("the store's manifest was damaged, and has been replaced by its spare; suspect the disk", "file", name, "damage", damage)
		}
		// Pebble begins a new pair as it opens the store.
		if err := syncFile(disk, spareName); err != nil {
			return err
		} else if err := disk.Rename(spareName, name); err != nil {
			return err
		}
	case damage == nil: // the spare may lack a record that is now to be acted on
		if err := disk.Remove(spareName); err != nil {
			return err
		}
	default:
		return nil
	}
	return syncDir(disk, dir)
}

// resemblesRecord reports whether the rest of a manifest may be a damaged record: it has the type of one's start, or the length of the last.
// Then the spare may have lost that record, and is not to be trusted.
func resemblesRecord(manifest []byte, offset int) bool {
	const block, header, whole, first = 32 << 10, 7, 1, 2
	if left := block - offset%block; left < header {
		offset += left
	}
	rest := manifest[min(offset, len(manifest)):]
	return len(rest) < header || rest[6] == whole || rest[6] == first || header+int(binary.LittleEndian.Uint16(rest[4:])) == len(rest)
}

func readAll(disk vfs.FS, name string) ([]byte, error) {
	file, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func syncFile(disk vfs.FS, name string) error {
	file, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
