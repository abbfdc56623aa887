package client

import (
	"io/fs"

	"github.com/kestrel-works/mews/workspace"
)

// A Writer streams a file of any size in bounded memory. Nothing is staged before
// Close, so dropping a Writer leaves the transaction as it was.
type Writer struct {
	tx     *Txn
	path   workspace.Path
	perm   fs.FileMode
	upload *uploader
	err    error // the first, which makes the content incomplete
	closed bool
}

// Create returns a Writer whose Close does what [Txn.WriteFile] does.
func (t *Txn) Create(name string) (*Writer, error) { return t.create(name, 0o644) }

func (t *Txn) create(name string, perm fs.FileMode) (*Writer, error) {
	p, err := parseName("write", name)
	if err != nil {
		return nil, err
	}
	return &Writer{tx: t, path: p, perm: perm, upload: t.newUploader()}, nil
}

// Write implements [io.Writer].
func (w *Writer) Write(p []byte) (n int, _ error) {
	if w.closed {
		return 0, failed("write", w.path, workspace.Errorf(workspace.Invalid, "the writer is closed"))
	}
	if w.err == nil {
		n, w.err = w.upload.Write(p)
	}
	return n, failed("write", w.path, w.err)
}

// Close waits for the upload and stages the file, unless a Write has failed.
func (w *Writer) Close() error {
	if !w.closed && w.err == nil {
		content, err := w.upload.finish()
		if w.err = err; err == nil {
			w.err = w.tx.put(w.path, content, w.perm, true)
		}
	}
	w.closed = true
	w.tx.forgetUploader(w.upload)
	return failed("write", w.path, w.err)
}
