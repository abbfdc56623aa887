package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/workspace"
)

// Pebble 2.1 panics, where it means to report damage, if a file of contents is missing or its footer is bad,
// or if it meets a bad block as it rewrites one. The node would then crash at every start, and never be
// rebuilt. So such damage is found here first.

// checkBlobs is a disk that checks each file of contents as it is opened, and again before it is rewritten.
type checkBlobs struct {
	vfs.FS
	fail      func(error)
	log       *slog.Logger
	rewriting atomic.Pointer[string] // the name of the file; Pebble does one at a time
	// rewriteFailed is when the last one did.
	rewriteFailed atomic.Pointer[time.Time]
}

func (d *checkBlobs) Unwrap() vfs.FS { return d.FS }

func (d *checkBlobs) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	if !strings.HasSuffix(name, ".blob") {
		return f, err
	}
	if err == nil {
		if _, err = readFooter(f); err == nil {
			return f, nil
		}
		_ = f.Close()
	}
	time.Sleep(20 * time.Millisecond) // a compaction that fails is begun again at once
	return nil, d.report(name, err)
}

// report tells the node of an error that is damage, and returns what Pebble may be told.
func (d *checkBlobs) report(name string, err error) error {
	if errors.Is(err, os.ErrNotExist) || pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %s: %v", replication.ErrUnreadable, name, err) //nolint:errorlint // Pebble must not know it for damage
		d.fail(err)
	}
	return err
}

// readFooter returns a reader that holds nothing but f.
func readFooter(f vfs.File) (*blob.FileReader, error) {
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return nil, err
	}
	return blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
}

// findFiles is for the tables and files of contents that are missing when the store is opened, and reports whether it has looked.
// It opens the store only to read: otherwise a compaction could start at once, and miss one first.
// On a disk that is nearly full, it also removes the files of contents that are not in use.
func findFiles(c Config, dir string, fail func(error)) (looked bool, _ error) {
	options := storeOptions(c, fail)
	options.FS, options.ReadOnly, options.DisableConsistencyCheck = withoutLogs{options.FS}, true, true
	db, err := pebble.Open(dir, options)
	if err = unreadable(err); damaged(err) {
		return false, nil // there may be no store yet, and that is for the real opening to judge
	} else if err != nil {
		return false, err
	}
	defer db.Close()
	version, sizes := db.DebugCurrentVersion(), map[string]uint64{}
	for file := range version.BlobFiles.All() {
		sizes[file.Physical.FileNum.String()+".blob"] = file.Physical.Size
	}
	for _, level := range version.Levels {
		for table := range level.All() {
			sizes[table.TableBacking.DiskFileNum.String()+".sst"] = table.TableBacking.Size
		}
	}
	for name, size := range sizes {
		if err := findFile(c, c.World.Disk.PathJoin(dir, name), size, fail); err != nil {
			return false, err
		}
	}
	if c.lowOnSpace != nil && c.lowOnSpace() {
		if err := removeUnusedBlobs(c.World.Disk, dir, sizes); err != nil {
			c.Log.Warn("files that the store no longer uses could not be removed before it is opened", "err", err)
		}
	}
	return true, nil
}

// removeUnusedBlobs gives back the room of flushes and rewrites that a crash interrupted. Pebble does that too, but only after
// it has flushed its logs, which may need that very room. Tables are left to it, since a log can name one that the manifest does not.
func removeUnusedBlobs(disk vfs.FS, dir string, inUse map[string]uint64) error {
	store, err := pebble.Peek(dir, disk)
	if err != nil {
		return err
	}
	// Otherwise a power cut could take back the record by which a file fell out of use.
	if err := errors.Join(syncFile(disk, store.ManifestFilename), syncDir(disk, dir)); err != nil {
		return err
	}
	names, err := disk.List(dir)
	for _, name := range names {
		if _, used := inUse[name]; !used && strings.HasSuffix(name, ".blob") {
			err = errors.Join(err, disk.Remove(disk.PathJoin(dir, name)))
		}
	}
	return err
}

func findFile(c Config, name string, size uint64, fail func(error)) error {
	info, err := c.World.Disk.Stat(name)
	damage := fmt.Errorf("%w: %s is missing", workspace.Corrupt, name)
	switch {
	case errors.Is(err, os.ErrNotExist):
		// An only replica is left as it is, for the file to be put back.
		if hasOnlyCopy(c) || createEmpty(c.World.Disk, name) != nil {
			return damage
		}
		fail(damage)
	case err != nil:
		return err
	case info.Size() == 0:
		fail(damage)
	case strings.HasSuffix(name, ".sst") && uint64(info.Size()) != size: // it may be another table, which would read without error
		damage = fmt.Errorf("%w: %s has %d bytes, and should have %d", workspace.Corrupt, name, info.Size(), size)
		if hasOnlyCopy(c) || c.World.Disk.Rename(name, name+".wrong-size") != nil || createEmpty(c.World.Disk, name) != nil {
			return damage
		}
		fail(damage)
	}
	return nil
}

// createEmpty makes a stand-in for a missing file. Only the reads that need it then fail, and the rest of the store can serve.
func createEmpty(disk vfs.FS, name string) error {
	file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// withoutLogs saves replaying them twice. They name no file of contents.
type withoutLogs struct{ vfs.FS }

func (d withoutLogs) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }), err
}
