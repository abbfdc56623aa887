// Package content makes the bytes of a benchmark's files.
//
// A file opens with a line that names its writer and the path it was written to,
// and everything after follows from that line. The rest is cut from a fixed text
// that compresses about as source code does, so making a file costs one copy.
package content

import (
	"bytes"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// pageBytes is how often the heading comes again, so that no two chunks are alike.
const pageBytes = 64 << 10

// A File describes some content. One too short for its heading has what fits.
type File struct {
	Writer string
	Path   workspace.Path
	Size   int64
	Board  bool // it is made of rows, each unlike any other
}

// Sum is a checksum, for comparing what was read with what was written.
func Sum(data []byte) uint64 { return xxhash.Sum64(data) }

// Bytes makes the whole file.
func (f File) Bytes() []byte {
	data := make([]byte, f.Size)
	for start := int64(0); start < f.Size; start += pageBytes {
		f.fill(data[start:min(start+pageBytes, f.Size)], start)
	}
	return data
}

// Sum is that of f.Bytes, in little memory.
func (f File) Sum() uint64 {
	if f.Size <= pageBytes {
		return Sum(f.Bytes())
	}
	h := xxhash.New()
	_, _ = io.Copy(h, f.Reader()) // neither side can fail
	return h.Sum64()
}

// Reader makes the file a page at a time.
func (f File) Reader() io.Reader { return &reader{File: f, page: make([]byte, min(f.Size, pageBytes))} }

type reader struct {
	File
	made         int64
	page, unread []byte
}

func (r *reader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.made == r.Size {
			return 0, io.EOF
		}
		r.unread = r.page[:min(r.Size-r.made, pageBytes)]
		r.fill(r.unread, r.made)
		r.made += int64(len(r.unread))
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// Line makes one line of exactly size bytes, its newline included, that starts at an offset in f.
func (f File) Line(start, size int64) []byte {
	line := File{Writer: fmt.Sprintf("at %d, %s", start, f.Writer), Path: f.Path, Size: size}.Bytes()
	line = bytes.ReplaceAll(line, []byte("\n"), []byte(" "))
	if size > 0 {
		line[size-1] = '\n'
	}
	return line
}

func (f File) fill(page []byte, start int64) {
	if f.Board {
		for at, end := int64(0), int64(len(page)); at < end; at += trace.RowBytes {
			copy(page[at:], f.Line(start+at, min(trace.RowBytes, end-at)))
		}
		return
	}
	heading := "// " + f.Writer + " wrote " + string(f.Path) + "\n"
	from := xxhash.Sum64String(heading) + uint64(start)
	if start > 0 {
		heading += fmt.Sprintf("// at %d\n", start)
	}
	text := corpus()
	n := copy(page, heading)
	copy(page[n:], text[from%uint64(len(text)-pageBytes):])
}
