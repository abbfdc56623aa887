package backup

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// packBytes is when a pack is closed, and so about the most work that a crash wastes.
	packBytes = 32 << 20
	// blobBytes is more than any blob holds. The largest is the list of a file at the size limit.
	blobBytes = 16 << 20
)

// Neither can fail with these options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(8), zstd.WithWindowSize(workspace.MaxChunkBytes), zstd.WithEncoderCRC(false))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(8), zstd.WithDecoderMaxMemory(blobBytes))
)

// A pack is its blobs, each compressed alone; then a sealed table with a row for
// each; then the length of that. So the table can be read and trusted without the rest.
type pack struct {
	blobs []byte
	table []row
}

type row struct {
	Hash workspace.Hash
	At   extent
}

// An extent is where a blob lies in its pack, and how to take it.
type extent struct {
	Offset, Length uint32
	// IsList says that the blob is an [api.Content] of chunks, and goes by the hash of the file that they make.
	IsList bool
}

func (p *pack) add(hash workspace.Hash, compressed []byte, isList bool) extent {
	e := extent{uint32(len(p.blobs)), uint32(len(compressed)), isList}
	p.blobs, p.table = append(p.blobs, compressed...), append(p.table, row{hash, e})
	return e
}

func (p *pack) full() bool { return len(p.blobs)+len(p.table)*binary.Size(row{}) >= packBytes }

func (p *pack) encode() []byte {
	table, _ := binary.Append(nil, binary.BigEndian, p.table) // rows have a fixed size
	table = seal(table)
	return binary.BigEndian.AppendUint32(append(p.blobs, table...), uint32(len(table)))
}

// readTable reads only the end of the pack at path.
func readTable(path string) ([]row, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, unreadable(path, err)
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	return decodeTable(path, f, size)
}

func decodeTable(path string, r io.ReaderAt, size int64) ([]row, error) {
	var last [4]byte
	if size -= int64(len(last)); size < 0 {
		return nil, damaged(path, "is cut short")
	} else if _, err := r.ReadAt(last[:], size); err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(last[:]))
	if length > size {
		return nil, damaged(path, "does not end as a pack should")
	}
	sealed := make([]byte, length)
	if _, err := r.ReadAt(sealed, size-length); err != nil {
		return nil, err
	}
	body, err := unseal(path, sealed)
	if err != nil {
		return nil, err
	}
	table := make([]row, len(body)/binary.Size(row{}))
	_, err = binary.Decode(body, binary.BigEndian, table)
	return table, err
}

// checkPack reads all of the pack at path, which should have the hash name, and unpacks every blob.
func checkPack(path, name string) error {
	file, err := os.ReadFile(path)
	if err != nil {
		return unreadable(path, err)
	}
	if workspace.HashOf(file).String() != name {
		return damaged(path, "fails its checksum")
	}
	r := bytes.NewReader(file)
	table, err := decodeTable(path, r, r.Size())
	for i := 0; i < len(table) && err == nil; i++ {
		_, err = unpack(path, r, table[i])
	}
	return err
}

// unpack returns a blob as content: data, or a list of chunks. Either is checked against its hash.
func unpack(path string, r io.ReaderAt, blob row) (*api.Content, error) {
	compressed, err := io.ReadAll(io.NewSectionReader(r, int64(blob.At.Offset), int64(blob.At.Length)))
	if err != nil {
		return nil, err
	}
	data, err := decompressor.DecodeAll(compressed, nil)
	list := new(api.Content)
	switch {
	case err == nil && !blob.At.IsList && workspace.HashOf(data) == blob.Hash:
		return &api.Content{Data: data}, nil
	case err == nil && blob.At.IsList && list.UnmarshalVT(data) == nil && list.Hash() == blob.Hash:
		return list, nil
	}
	return nil, damaged(path, "has a blob that does not match its hash")
}
