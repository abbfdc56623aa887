package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/workspace"
)

var _ interface {
	fs.NodeOpener
	fs.NodeReader
	fs.NodeWriter
	fs.NodeAllocater
	fs.NodeFlusher
	fs.NodeFsyncer
	fs.NodeReleaser
} = (*node)(nil)

// A handle is one open of a file. The content is the node's, so that all see each other's writes.
type handle struct {
	// blind: it appends, and the program has not seen what is there.
	blind bool
	// appends: it writes at the end, which is not where the kernel thinks if another process has just moved it.
	appends bool
}

func atEnd(flags uint32) bool {
	return flags&(syscall.O_ACCMODE|syscall.O_APPEND) == syscall.O_WRONLY|syscall.O_APPEND
}

func onlyAppends(flags uint32) bool {
	return atEnd(flags) && flags&(syscall.O_TRUNC|syscall.O_EXCL) == 0
}

func (n *node) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	defer n.lock()()
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		if err := cmp.Or(n.mayWrite(), n.checkRead()); err != nil {
			return nil, 0, n.m.errno(err)
		}
	}
	if onlyAppends(flags) && n.tracked() && !n.copied && n.m.takeBack(n.path()) {
		n.known = false // since nothing relies on it, a snapshot may advance past a change
		// Even if it writes nothing, the program counts on there being a file.
		if err := n.m.tx.Append(n.path().String(), nil); err != nil {
			return nil, 0, n.m.errno(err)
		}
		n.noteOpen()
		return &handle{blind: true, appends: true}, fuse.FOPEN_DIRECT_IO, 0
	}
	err := n.rely()
	if err == nil && flags&syscall.O_TRUNC != 0 {
		err = n.truncate(0)
	} else if err == nil {
		_, err = n.content() // now, because the file may be removed while it is open
	}
	if err != nil {
		return nil, 0, n.m.errno(err)
	}
	first, pages := !n.opened, uint32(fuse.FOPEN_KEEP_CACHE)
	if n.passed {
		n.passed, pages = false, 0
	}
	if n.noteOpen(); flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		return n.m.noteMappable(n, &handle{appends: atEnd(flags)}, flags), pages, 0
	}
	if first && n.tracked() {
		n.preload()
		n.m.looks.opened(ctx, n.path())
	}
	return &handle{}, pages | fuse.FOPEN_NOFLUSH, 0
}

func (n *node) noteOpen() { n.opens, n.opened = n.opens+1, true }

// mayWrite refuses at once what the token would not let be staged later.
func (n *node) mayWrite() error {
	if !n.tracked() {
		return nil
	}
	return n.m.client.MayWrite(n.path().String())
}

// preload hands the kernel a small file, which saves it a read, and the getattr that follows every read.
// It is only for the first open: later, a read that waits for n's lock could hold the pages.
func (n *node) preload() {
	if n.copied || n.size == 0 || n.size > 128<<10 {
		return
	}
	data := make([]byte, n.size)
	if got, _ := n.source.ReadAt(data, 0); got == len(data) {
		_ = n.WriteCache(0, data)
	}
}

func (n *node) scratchPath() string {
	return filepath.Join(n.m.Scratch, fmt.Sprintf("%s.%x.%d", n.m.tx.ID(), n.ino, n.StableAttr().Gen))
}

// content is what the file holds.
func (n *node) content() (_ io.ReaderAt, err error) {
	switch err = n.refresh(); {
	case err != nil:
	case n.copied && n.copy == nil:
		n.copy, err = os.OpenFile(n.scratchPath(), os.O_RDWR, 0)
	case n.copied || n.source != nil:
	case !n.tracked():
		err = syscall.ESTALE
	default:
		n.source, err = n.m.Cache.open(n.m.tx, n.path(), n.hash, n.size)
	}
	if n.copied {
		return n.copy, err
	}
	return n.source, err
}

// writable gives the file a copy in scratch, with up to keep bytes of its content.
func (n *node) writable(keep int64) (err error) {
	var from io.ReaderAt
	if keep = min(keep, n.size); keep > 0 || n.copied {
		from, err = n.content()
	}
	if err == nil && !n.copied {
		err = n.copyUp(from, keep)
	}
	if err == nil {
		n.dirty, n.mtime = true, time.Now()
		n.m.markUnstaged(n, true)
	}
	return err
}

func (n *node) copyUp(from io.ReaderAt, size int64) error {
	file, err := os.OpenFile(n.scratchPath(), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err := io.Copy(file, io.NewSectionReader(from, 0, size)); err != nil {
		return errors.Join(err, file.Close())
	}
	n.closeFiles()
	n.copied, n.copy, n.size = true, file, size
	return nil
}

func (m *Mount) markUnstaged(n *node, unstaged bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if delete(m.unstaged, n); unstaged {
		m.unstaged[n] = true
	}
}

func (n *node) truncate(size int64) error {
	if size > workspace.MaxFileBytes {
		return syscall.EFBIG
	}
	if err := n.mayWrite(); err != nil {
		return err
	}
	if err := n.writable(size); err != nil {
		return err
	}
	if err := n.copy.Truncate(size); err != nil {
		return err
	}
	n.size = size
	return nil
}

func (n *node) Read(_ context.Context, _ fs.FileHandle, dest []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	defer n.lock()()
	content, err := n.content()
	got := 0
	if err == nil {
		got, err = content.ReadAt(dest, off)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return fuse.ReadResultData(dest[:got]), n.m.errno(err)
}

func (n *node) Write(_ context.Context, h fs.FileHandle, data []byte, off int64) (uint32, syscall.Errno) {
	defer n.lock()()
	if err := n.checkNotTaken(); err != nil {
		return 0, n.m.errno(err)
	}
	blind := h.(*handle).blind
	if n.passed = n.passed || blind; blind && !n.copied && n.source == nil {
		return uint32(len(data)), n.m.errno(n.appendBlind(data))
	}
	err := n.refresh()
	if h.(*handle).appends {
		off = n.size
	}
	if off+int64(len(data)) > workspace.MaxFileBytes {
		return 0, syscall.EFBIG
	} else if err == nil {
		err = n.writable(n.size)
	}
	written := 0
	if err == nil {
		written, err = n.copy.WriteAt(data, off)
		n.size = max(n.size, off+int64(written))
	}
	return uint32(written), n.m.errno(err)
}

func (n *node) appendBlind(data []byte) error {
	if len(n.pending) >= 1<<20 {
		if err := n.stage(); err != nil {
			return err
		}
	}
	n.pending, n.known, n.size, n.mtime = append(n.pending, data...), false, n.size+int64(len(data)), time.Now()
	n.m.markUnstaged(n, true)
	return nil
}

func (n *node) Allocate(_ context.Context, _ fs.FileHandle, off, size uint64, mode uint32) syscall.Errno {
	const keepSize = 1 // which only asks for room, and scratch files are sparse
	if mode == keepSize {
		return 0
	} else if mode != 0 {
		return syscall.EOPNOTSUPP
	}
	defer n.lock()()
	err := n.rely()
	if end := int64(off + size); err == nil && end > n.size {
		err = n.truncate(end)
	}
	return n.m.errno(err)
}

// stage hands the transaction what has been written to n.
func (n *node) stage() (err error) {
	switch name := n.path().String(); {
	case !n.tracked():
	case n.dirty:
		var file io.ReaderAt
		if file, err = n.content(); err == nil {
			err = n.m.put(name, io.NewSectionReader(file, 0, n.size), n.mode)
		}
	case len(n.pending) > 0:
		err = n.m.tx.Append(name, n.pending)
	default:
		return nil
	}
	if err == nil {
		n.dirty, n.pending = false, nil
		n.m.markUnstaged(n, false)
		n.m.ignores.changed(n.name)
	}
	return err
}

func (m *Mount) put(name string, data io.Reader, mode uint32) error {
	content, err := m.client.Upload(m.ctx, data)
	if err != nil {
		return err
	}
	return m.tx.WriteContent(name, content, os.FileMode(mode&0o777))
}

func (n *node) Flush(context.Context, fs.FileHandle) syscall.Errno {
	defer n.lock()()
	return n.m.errno(n.stage())
}

func (n *node) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	defer n.lock()()
	if err := n.stage(); err != nil || !n.tracked() {
		return n.m.errno(err)
	}
	return n.m.errno(n.m.tx.Sync())
}

func (n *node) Release(_ context.Context, h fs.FileHandle) syscall.Errno {
	defer n.lock()()
	n.m.forgetMappable(h.(*handle))
	if n.opens--; n.opens > 0 {
		return 0
	}
	return n.m.errno(n.release())
}

// release is for a file that nobody has open. A mapping may have written to it since its last close.
func (n *node) release() error {
	defer n.closeFiles()
	return n.stage()
}

func (n *node) closeFiles() {
	if n.copy != nil {
		_ = n.copy.Close() // each write has reported its own error
	}
	if source, ok := n.source.(io.Closer); ok {
		_ = source.Close()
	}
	n.copy, n.source = nil, nil
}
