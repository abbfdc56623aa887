package api

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/kestrel-works/mews/workspace"
)

// Content is compressed once, by the node that it arrives at. It stays so in the log,
// on disk and in memory, and on its way to a client that asks on a line.

var scratch = sync.Pool{New: func() any { return new([]byte) }}

func borrow(n int) (*[]byte, []byte) {
	held := scratch.Get().(*[]byte)
	if cap(*held) < n {
		*held = make([]byte, n)
	}
	return held, (*held)[:n]
}

// Pack compresses data into a Snappy block.
func Pack(data []byte) []byte {
	held, room := borrow(s2.MaxEncodedLen(len(data)))
	defer scratch.Put(held)
	return bytes.Clone(s2.EncodeSnappy(room, data))
}

// largestPacked is far more than any content that a commit may have.
const largestPacked = 4 << 20

// Unpack is the inverse of Pack.
func Unpack(packed []byte) ([]byte, error) {
	const bestRatio = 22 // of Snappy, so a few damaged bytes cannot ask for much memory
	n, err := s2.DecodedLen(packed)
	if err == nil && n <= max(largestPacked, bestRatio*len(packed)) {
		if data, err := s2.Decode(nil, packed); err == nil {
			return data, nil
		}
	}
	return nil, errDamaged
}

// Pack encodes and compresses c. Empty content takes no bytes.
func (c *Content) Pack() []byte {
	size := c.SizeVT()
	if size == 0 {
		return nil
	}
	held, encoded := borrow(size)
	defer scratch.Put(held)
	_, _ = c.MarshalToSizedBufferVT(encoded) // it has the room that it asked for
	return Pack(encoded)
}

// UnpackContent is the inverse of [Content.Pack]. The result shares nothing with packed.
func UnpackContent(packed []byte) (*Content, error) {
	if len(packed) == 0 {
		return nil, nil
	}
	encoded, err := Unpack(packed)
	if err != nil {
		return nil, err
	}
	c := new(Content)
	if err := c.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, errDamaged
	}
	if len(encoded) > largestPacked { // an earlier version stored it, with unknown fields that it should have refused
		return c.knownFields(), nil
	}
	c.Data = slices.Clip(c.Data)
	return c, nil
}

func (c *Content) knownFields() *Content {
	known := &Content{Data: bytes.Clone(c.Data)}
	for _, chunk := range c.Chunks {
		known.Chunks = append(known.Chunks, &Chunk{Hash: bytes.Clone(chunk.Hash), Size: chunk.Size})
	}
	return known
}

// Unpacked is the chunk's bytes, however they came.
func (r *GetChunkResponse) Unpacked() ([]byte, error) {
	if len(r.GetPieces()) == 0 {
		return r.GetData(), nil
	}
	size := 0
	for _, piece := range r.Pieces {
		n, err := s2.DecodedLen(piece)
		if size += n; err != nil || size > workspace.MaxChunkBytes {
			return nil, errDamaged
		}
	}
	data := make([]byte, 0, size)
	for _, piece := range r.Pieces {
		part, err := s2.Decode(data[len(data):], piece) // in place, since it fits
		if err != nil {
			return nil, errDamaged
		}
		data = data[:len(data)+len(part)]
	}
	return data, nil
}

var errDamaged = workspace.Errorf(workspace.Corrupt, "compressed content is damaged")
