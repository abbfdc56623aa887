// Package api is the public protocol of mews: the code generated from the
// .proto files here, and the conversions between it and package workspace.
package api

//go:generate sh -c "cd .. && go tool -modfile=tools/go.mod buf generate"

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/zeebo/blake3"

	"github.com/kestrel-works/mews/workspace"
)

// ListenBeat is the longest that either end, while it lives, leaves a Listen stream silent.
const ListenBeat = 2 * time.Second

// Escape makes any bytes valid UTF-8, as a protobuf string must be. No name
// contains NUL, so NUL is free to mark an escaped byte.
func Escape[S ~string](raw S) string {
	s := string(raw)
	if utf8.ValidString(s) {
		return s
	}
	var b strings.Builder
	b.Grow(EscapedLen(s))
	for len(s) > 0 {
		r, n := utf8.DecodeRuneInString(s)
		if r == utf8.RuneError && n == 1 {
			const digits = "0123456789abcdef"
			b.Write([]byte{0, digits[s[0]>>4], digits[s[0]&15]})
		} else {
			b.WriteString(s[:n])
		}
		s = s[n:]
	}
	return b.String()
}

// EscapedLen is the length of what Escape returns.
func EscapedLen[S ~string](raw S) int {
	s, n := string(raw), len(raw)
	if utf8.ValidString(s) {
		return n
	}
	for i, r := range s {
		if r == utf8.RuneError && !strings.HasPrefix(s[i:], "\uFFFD") {
			n += 2
		}
	}
	return n
}

// Unescape is the inverse of Escape. It leaves a NUL that escapes nothing in place.
func Unescape(s string) string {
	if strings.IndexByte(s, 0) < 0 {
		return s
	}
	var b strings.Builder
	for i := 0; i < len(s); i++ {
		c := s[i]
		if c == 0 && i+2 < len(s) {
			if n, err := strconv.ParseUint(s[i+1:i+3], 16, 8); err == nil && n >= utf8.RuneSelf {
				c, i = byte(n), i+2
			}
		}
		b.WriteByte(c)
	}
	return b.String()
}

// ParsePath checks a path that arrived through the API.
func ParsePath(s string) (workspace.Path, error) { return workspace.ParsePath(Unescape(s)) }

// Len is the size of the file that c describes.
func (c *Content) Len() uint64 {
	n := uint64(len(c.GetData()))
	for _, chunk := range c.GetChunks() {
		n += uint64(chunk.GetSize())
	}
	return n
}

// Hash names c. For a small file it is the BLAKE3 of the bytes. Otherwise it covers
// the hashes of the chunks, under a key of its own so that no small file can share
// it, and data counts as the chunks that it would be cut into.
func (c *Content) Hash() workspace.Hash {
	if len(c.GetChunks()) == 0 && len(c.GetData()) <= workspace.MaxInlineBytes {
		return workspace.HashOf(c.GetData())
	}
	var list []byte
	for _, chunk := range c.Chunks {
		list = binary.BigEndian.AppendUint32(append(list, chunk.GetHash()...), chunk.GetSize())
	}
	for piece := range slices.Chunk(c.Data, workspace.MaxChunkBytes) {
		hash := workspace.HashOf(piece)
		list = binary.BigEndian.AppendUint32(append(list, hash[:]...), uint32(len(piece)))
	}
	var h workspace.Hash
	blake3.DeriveKey("mews chunked content v2", list, h[:])
	return h
}

// Spill returns the same content with no more data than a commit may carry. put stores a chunk.
func (c *Content) Spill(put func([]byte) (*Chunk, error)) (*Content, error) {
	if len(c.GetData()) <= workspace.MaxInlineBytes {
		return c, nil
	}
	spilled := &Content{Chunks: slices.Clone(c.Chunks)}
	for piece := range slices.Chunk(c.Data, workspace.MaxChunkBytes) {
		chunk, err := put(piece)
		if err != nil {
			return nil, err
		}
		spilled.Chunks = append(spilled.Chunks, chunk)
	}
	return spilled, nil
}

// FromOutcome encodes an outcome for a response.
func FromOutcome(o workspace.Outcome) *Outcome {
	if o.Committed {
		return &Outcome{State: Outcome_COMMITTED, At: uint64(o.At)}
	}
	return &Outcome{State: Outcome_ABORTED, Reason: string(o.Reason)}
}

// ToOutcome decodes the outcome of a response.
func ToOutcome(o *Outcome) workspace.Outcome {
	return workspace.Outcome{
		Committed: o.GetState() == Outcome_COMMITTED,
		At:        workspace.Timestamp(o.GetAt()),
		Reason:    workspace.ErrorKind(o.GetReason()),
	}
}
