package node

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A rewrite is Pebble copying what is still wanted from a file of contents. It survives an error
// only at its first read from the disk, so that read must answer for the whole file.
type rewrite struct {
	file  string
	check sync.Once
	err   error
}

// Pebble calls these with the whole store locked, so the checking is left to the read.
func (d *checkBlobs) beginRewrite(info pebble.BlobFileRewriteInfo) {
	d.rewriting.Store(&rewrite{file: info.Input.DiskFileNum.String() + ".blob"})
}
func (d *checkBlobs) endRewrite(pebble.BlobFileRewriteInfo) { d.rewriting.Store(nil) }

type blobFile struct {
	vfs.File
	disk *checkBlobs
	name string
}

func (f *blobFile) ReadAt(p []byte, offset int64) (int, error) {
	if r := f.disk.rewriting.Load(); r != nil && r.file == f.disk.PathBase(f.name) {
		if r.check.Do(func() { r.err = f.disk.report(f.name, readBlocks(f.File)) }); r.err != nil {
			return 0, r.err
		}
	}
	return f.File.ReadAt(p, offset)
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
