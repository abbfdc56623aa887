package client

import (
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

type fileInfo struct {
	path  workspace.Path
	entry *api.Entry
}

func (fi fileInfo) Name() string   { return workspace.Path(fi.path.Name()).String() }
func (fi fileInfo) Size() int64    { return int64(fi.entry.Size) }
func (fi fileInfo) IsDir() bool    { return kindOf(fi.entry) == workspace.Dir }
func (fi fileInfo) Sys() any       { return fi.entry }
func (fi fileInfo) String() string { return fs.FormatFileInfo(fi) }

func (fi fileInfo) Mode() fs.FileMode {
	if kind := kindOf(fi.entry); kind != workspace.File || fi.entry.Executable {
		return typeOf(kind) | 0o755
	}
	return 0o644
}

// ModTime is when the file was committed. It is zero for a directory and for a staged write.
func (fi fileInfo) ModTime() time.Time {
	if fi.entry.Version == 0 {
		return time.Time{}
	}
	return workspace.Timestamp(fi.entry.Version).Time()
}

func typeOf(kind workspace.Kind) fs.FileMode {
	switch kind {
	case workspace.Dir:
		return fs.ModeDir
	case workspace.Symlink:
		return fs.ModeSymlink
	}
	return 0
}

type dirEntry struct {
	tx   *Txn
	path workspace.Path
	kind workspace.Kind
}

func (e *dirEntry) Name() string               { return e.path.Name() }
func (e *dirEntry) IsDir() bool                { return e.kind == workspace.Dir }
func (e *dirEntry) Type() fs.FileMode          { return typeOf(e.kind) }
func (e *dirEntry) Info() (fs.FileInfo, error) { return e.tx.Lstat(string(e.path)) }
func (e *dirEntry) String() string             { return fs.FormatDirEntry(e) }

// An openDir lists on the first ReadDir, because opening a directory is not listing it.
type openDir struct {
	tx     *Txn
	info   fileInfo
	target workspace.Path // after links
	listed bool
	rest   []fs.DirEntry
}

func (d *openDir) Stat() (fs.FileInfo, error) { return d.info, nil }
func (d *openDir) Read([]byte) (int, error)   { return 0, failed("read", d.info.path, txn.ErrIsDir) }
func (d *openDir) Close() error               { return nil }

func (d *openDir) ReadDir(n int) (entries []fs.DirEntry, err error) {
	if !d.listed {
		if d.rest, err = d.tx.readDir(d.target); err != nil {
			return nil, failed("list", d.info.path, err)
		}
		d.listed = true
	}
	if n > 0 && len(d.rest) == 0 {
		return nil, io.EOF
	}
	if n <= 0 || n > len(d.rest) {
		n = len(d.rest)
	}
	entries, d.rest = d.rest[:n:n], d.rest[n:]
	return entries, nil
}

type openFile struct {
	*io.SectionReader
	source *contentReader
}

func newOpenFile(t *Txn, info fileInfo, content *api.Content) openFile {
	r := &contentReader{tx: t, info: info, content: content, starts: []int64{0}}
	for i, chunk := range content.GetChunks() {
		r.starts = append(r.starts, r.starts[i]+int64(chunk.Size))
	}
	return openFile{io.NewSectionReader(r, 0, info.Size()), r}
}

func (f openFile) Stat() (fs.FileInfo, error) { return f.source.info, nil }
func (f openFile) Close() error               { return nil }

// WriteTo lets io.Copy of a whole file fetch chunks ahead.
func (f openFile) WriteTo(w io.Writer) (int64, error) {
	if at, _ := f.Seek(0, io.SeekCurrent); at != 0 {
		return io.Copy(w, f.SectionReader)
	}
	counted := &countingWriter{w: w}
	err := download(f.source.tx.ctx, f.source.tx.getChunk, f.source.content, counted)
	_, _ = f.Seek(counted.n, io.SeekStart) // fails only below zero
	return counted.n, failed("read", f.source.info.path, err)
}

type countingWriter struct {
	w io.Writer
	n int64
}

func (c *countingWriter) Write(p []byte) (int, error) {
	n, err := c.w.Write(p)
	c.n += int64(n)
	return n, err
}

// A contentReader fetches only the chunks that are asked for, and holds the latest.
type contentReader struct {
	tx      *Txn
	info    fileInfo
	content *api.Content
	starts  []int64 // of each chunk, and then of the inline data

	mu        sync.Mutex
	held      []byte
	heldIndex int
}

// ReadAt relies on its SectionReader to stay within the file.
func (r *contentReader) ReadAt(p []byte, off int64) (n int, _ error) {
	for n < len(p) {
		after, _ := slices.BinarySearch(r.starts, off+1)
		data, err := r.piece(after - 1)
		if err != nil {
			return n, failed("read", r.info.path, err)
		}
		copied := copy(p[n:], data[off-r.starts[after-1]:])
		n, off = n+copied, off+int64(copied)
	}
	return n, nil
}

func (r *contentReader) piece(i int) ([]byte, error) {
	if i == len(r.content.GetChunks()) {
		return r.content.GetData(), nil
	}
	r.mu.Lock()
	data, index := r.held, r.heldIndex
	r.mu.Unlock()
	if data != nil && index == i {
		return data, nil
	}
	data, err := r.tx.getChunk(r.tx.ctx, r.content.Chunks[i])
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held, r.heldIndex = data, i
	return data, err
}
