package node

import (
	"bufio"
	"cmp"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// gatherWrites is a disk on which tables and files of contents are written in large pieces. Pebble writes
// a block at a time, and the kernel takes several times as long over the same bytes.
type gatherWrites struct{ vfs.FS }

func (d gatherWrites) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") {
		return f, err
	}
	return &gatheredFile{f, bufio.NewWriterSize(f, 512<<10)}, nil
}

func (d gatherWrites) Unwrap() vfs.FS { return d.FS }

// A gatheredFile is written from start to end, and is not read until it has been synced.
type gatheredFile struct {
	vfs.File
	gathered *bufio.Writer
}

func (f *gatheredFile) Write(p []byte) (int, error) { return f.gathered.Write(p) }
func (f *gatheredFile) Sync() error                 { return cmp.Or(f.gathered.Flush(), f.File.Sync()) }
func (f *gatheredFile) SyncData() error             { return cmp.Or(f.gathered.Flush(), f.File.SyncData()) }
func (f *gatheredFile) Close() error                { return cmp.Or(f.gathered.Flush(), f.File.Close()) }
