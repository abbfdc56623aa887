package node

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A rewrite is Pebble copying what is still wanted from a file of contents. Once it has made its
// new file it does not survive an error: it panics, then or when the store is closed. So the
// old file is checked as the new one is asked for.

// Pebble calls these with the whole store locked, so the checking is left to Create.
func (d *checkBlobs) beginRewrite(info pebble.BlobFileRewriteInfo) {
	d.rewriting.Store(new(info.Input.DiskFileNum.String() + ".blob"))
}

// endRewrite is the only one to hear of a failure. Pebble would begin again at once, for as long as the cause lasts.
func (d *checkBlobs) endRewrite(info pebble.BlobFileRewriteInfo) {
	d.rewriting.Store(nil)
	if info.Err == nil || errors.Is(info.Err, pebble.ErrCancelledCompaction) {
		return
	}
	d.rewriteFailed.Store(new(time.Now()))
	if damaged(info.Err) {
		d.fail(info.Err)
	} else {
		d.log.Warn("a file of contents could not be rewritten, so its garbage stays for now", "err", info.Err)
	}
}

// rewritesPaused is true for a while after one has failed.
func (d *checkBlobs) rewritesPaused() bool {
	const pause = 10 * time.Second
	failed := d.rewriteFailed.Load()
	return failed != nil && time.Since(*failed) < pause
}

func (d *checkBlobs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if old := d.rewriting.Load(); old != nil && category == "pebble-blob-file-rewrite" {
		path := d.PathJoin(d.PathDir(name), *old)
		f, err := d.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		if err := d.report(path, readBlocks(f)); err != nil {
			return nil, err
		}
	}
	return d.FS.Create(name, category)
}

// readBlocks has Pebble check every block. Its decoder for the index is private, so the layout is repeated here.
func readBlocks(f vfs.File) error {
	const headerBytes, offsetsColumn = 4, 1
	ctx := context.Background()
	reader, err := readFooter(f)
	if err != nil {
		return err
	}
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	columns := colblk.DecodeBlock(index.BlockData(), headerBytes)
	offsets := colblk.DecodeColumn(&columns, offsetsColumn, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		start, end := offsets.At(i), offsets.At(i+1)
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, block.Handle{Offset: start, Length: end - start - block.TrailerLen})
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
