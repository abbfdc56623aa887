package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/workspace"
)

// Pebble 2.1 panics, where it means to report damage, if a file of contents is missing or its footer is bad.
// The node would then crash at every start, and never be rebuilt. So such damage is found here first.

// checkBlobs is a disk that checks each file of contents as it is opened.
type checkBlobs struct {
	vfs.FS
	fail func(error)
}

func (d *checkBlobs) Unwrap() vfs.FS { return d.FS }

func (d *checkBlobs) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	if !strings.HasSuffix(name, ".blob") {
		return f, err
	}
	if err == nil {
		if err = readFooter(f); err != nil {
			f, _ = nil, f.Close()
		}
	}
	if errors.Is(err, os.ErrNotExist) || pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %s: %v", workspace.Corrupt, name, err) //nolint:errorlint // Pebble must not know it for damage
		d.fail(err)
	}
	return f, err
}

func readFooter(f vfs.File) error {
	readable, err := sstable.NewSimpleReadable(f)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{}) // it holds nothing but f
	}
	return err
}

// findBlobs is for those that were missing when the store was opened, which Pebble never asks the disk for.
func findBlobs(db *pebble.DB, disk vfs.FS, dir string) error {
	gone := map[string]bool{}
	for range 2 { // a compaction may remove a file, but only once the store has ceased to name it
		for file := range db.DebugCurrentVersion().BlobFiles.All() {
			name := disk.PathJoin(dir, file.Physical.FileNum.String()+".blob")
			if gone[name] {
				return fmt.Errorf("%w: %s is missing", workspace.Corrupt, name)
			}
			_, err := disk.Stat(name)
			gone[name] = errors.Is(err, os.ErrNotExist)
		}
	}
	return nil
}
