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

	"github.com/kestrel-works/mews/client"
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

func (n *node) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	h, v := &handle{flags: flags, opener: callerOf(ctx)}, n.lockFor(ctx)
	var fenced error
	if h.writes() || flags&syscall.O_TRUNC != 0 {
		n.m.names.RUnlock()
		fenced, h.author = n.m.checkFence(ctx), n.m.authorOf(ctx)
		defer n.m.admit()()
		n.m.names.RLock()
	} else if n.isSource() || n.name == installRecord {
		n.m.names.RUnlock()
		if v.PID == 0 {
			h.author = n.m.authorOf(ctx)
		} else {
			h.author = n.m.author(v)
		}
		n.m.names.RLock()
	}
	defer n.m.names.RUnlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	first := !n.opened
	h.covered = !h.writes() && v.covers(n.path())
	if err := cmp.Or(n.checkCurrent(), n.credit(v, h)); err != nil {
		return nil, 0, n.errno(err)
	}
	if h.writes() || flags&syscall.O_TRUNC != 0 {
		if fenced != nil && n.tracked() {
			return nil, 0, n.errno(fenced)
		} else if err := n.mayWrite(); err != nil {
			return nil, 0, n.errno(err)
		}
		if n.touch(); n.tracked() {
			n.m.noteWriter(ctx)
		}
	}
	if n.tracked() && n.known && !n.copied {
		h.blind = n.m.claimAppend(ctx, n.path(), flags)
	}
	if err := cmp.Or(n.attach(h), n.prepare(v, h), n.tellOpened(v)); err != nil {
		h.blind = nil // the shell has learned something, so the read stands
		return nil, 0, n.m.errnoFor(v, n.path(), cmp.Or(err, n.detach(h)))
	}
	if flags&syscall.O_TRUNC != 0 {
		n.noteWritten(h.author, true)
	} else if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		n.noteRead(h.author)
	}
	if h.blind != nil {
		return h, fuse.FOPEN_DIRECT_IO, 0
	}
	pages := uint32(fuse.FOPEN_KEEP_CACHE)
	if n.passed {
		n.passed, pages = false, 0
	}
	if h.writes() {
		return h, pages, 0
	}
	if first && (n.tracked() || n.lasting != "") {
		n.preload()
	}
	return h, pages | fuse.FOPEN_NOFLUSH, 0
}

// credit says who has opened n, since the kernel may have answered the lookup by itself.
func (n *node) credit(v *viewer, h *handle) error {
	if h.covered || !n.tracked() {
		return nil
	}
	tx := n.m.as(v, n.path(), false)
	return cmp.Or(n.relyAfterAll(tx), tx.Proxy().Reread(n.path(), false))
}

// prepare does what an open has to before the first read or write.
func (n *node) prepare(v *viewer, h *handle) error {
	if h.blind != nil {
		// Even if it writes nothing, the shell counts on there being a file.
		return cmp.Or(n.beginChange(), n.m.tx.Append(n.path().String(), nil))
	} else if h.covered && n.unrelied() {
		return n.openCovered(v)
	} else if err := n.rely(); err != nil {
		return err
	} else if h.flags&syscall.O_TRUNC != 0 {
		return n.truncate(0)
	}
	_, err := n.content() // now, because the file may be removed while it is open
	return err
}

// mayWrite refuses at once what could not be staged later.
func (n *node) mayWrite() error {
	if n.m.closed {
		return syscall.EROFS
	} else if !n.tracked() {
		return nil
	}
	return n.m.tx.Proxy().MayWrite(n.path().String())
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
	return filepath.Join(n.m.Scratch, fmt.Sprintf("%s.%x.%d", n.m.first, n.ino, n.StableAttr().Gen))
}

// content is what the file holds.
func (n *node) content() (_ io.ReaderAt, err error) {
	if n.known && n.hash == nil && n.size > 0 && !n.copied && n.source == nil && n.lasting == "" {
		// It has been appended to, so its hash is to be learned. Nothing else has changed, and nor may its time.
		defer func(shown time.Time) { n.mtime = shown }(n.mtime)
		n.known = false
	}
	switch err = n.refresh(); {
	case err != nil:
	case n.copied && n.copy == nil:
		n.copy, err = os.OpenFile(n.scratchPath(), os.O_RDWR, 0)
	case n.copied || n.source != nil:
	case n.lasting != "":
		err = n.openLasting()
	case !n.tracked():
		err = syscall.ESTALE
	default:
		var source io.ReaderAt
		if err = n.fetchContent(func(tx *client.Txn) (err error) {
			source, err = n.m.Cache.open(tx, n.path(), n.hash, n.size)
			return err
		}); err == nil {
			n.source = source
		}
	}
	if n.copied {
		return n.copy, err
	}
	return n.source, err
}

// writable comes before a change that keeps up to keep bytes of the content.
func (n *node) writable(keep int64) error {
	if err := n.checkNotTaken(); err != nil {
		return err
	} else if err := n.beginChange(); err != nil {
		return err
	} else if err := n.ensureCopy(keep); err != nil {
		return err
	}
	n.dirty, n.mtime, n.logOf = true, time.Now(), nil
	n.m.markUnstaged(n, true)
	return nil
}

// ensureCopy gives the file a copy in scratch, with up to keep bytes of its content.
func (n *node) ensureCopy(keep int64) (err error) {
	var from io.ReaderAt
	if keep = min(keep, n.size); keep > 0 || n.copied {
		from, err = n.content()
	}
	if err == nil && !n.copied {
		err = n.copyUp(from, keep)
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
	n.stamp.edited = size > 0 && n.lasting != ""
	n.copied, n.copy, n.size, n.pending, n.lasting = true, file, size, nil, ""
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
	n.size, n.torn = size, n.torn && size > 0
	return nil
}

func (n *node) Read(_ context.Context, _ fs.FileHandle, dest []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	defer n.lock()()
	if err := n.checkCurrent(); err != nil {
		return nil, n.errno(err)
	}
	content, err := n.content()
	got := 0
	if err == nil {
		got, err = content.ReadAt(dest, off)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return fuse.ReadResultData(dest[:got]), n.errno(err)
}

func (n *node) Write(ctx context.Context, fh fs.FileHandle, data []byte, off int64) (uint32, syscall.Errno) {
	by := fh.(*handle).writer(ctx, n.m)
	fenced := n.m.checkOpenFence(ctx)
	defer n.m.admit()()
	defer n.lock()()
	if fenced == nil && n.m.provisional != nil && fh.(*handle).provisional != n.m.provisional { // a mapping is written back in anyone's name
		fenced = &fencedError{"what has " + n.path().String() + " open", whileVerifying}
	}
	if fenced != nil && n.tracked() { // and the file may now never be whole
		n.m.taint(n.path(), fenced)
		return 0, n.errno(fenced)
	}
	h := fh.(*handle)
	n.noteWritten(by, false)
	// The kernel works out the offset of an append, from the size that it last saw.
	misplaced := n.resized && off&appendMark != 0
	off &^= appendMark
	n.passed = n.passed || misplaced || h.blind != nil
	if h.blind != nil && !n.copied && n.source == nil && (misplaced || off == n.size) {
		return uint32(len(data)), n.errno(n.appendBlind(data))
	}
	err := n.rely()
	if misplaced {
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
	return uint32(written), n.errno(err)
}

// writer is who writes through h. A mapping is written back in the kernel's name. The caller holds no lock.
func (h *handle) writer(ctx context.Context, m *Mount) author {
	caller := callerOf(ctx)
	if caller == 0 || caller == h.opener {
		return h.author
	}
	last := h.lastWriter.Load()
	if last == nil || last.thread != caller {
		last = &threadAuthor{caller, m.authorOf(ctx)}
		h.lastWriter.Store(last)
	}
	return last.author
}

type threadAuthor struct {
	thread process
	author author
}

func (n *node) appendBlind(data []byte) error {
	if err := cmp.Or(n.checkNotTaken(), n.beginChange()); err != nil {
		return err
	}
	if len(n.pending) >= 1<<20 {
		if err := n.stage(); err != nil {
			return err
		}
	}
	n.pending, n.hash, n.size, n.mtime = append(n.pending, data...), nil, n.size+int64(len(data)), time.Now()
	n.m.markUnstaged(n, true)
	return nil
}

func (n *node) Allocate(ctx context.Context, _ fs.FileHandle, off, size uint64, mode uint32) syscall.Errno {
	const keepSize = 1 // which only asks for room, and scratch files are sparse
	if mode == keepSize {
		return 0
	} else if mode != 0 {
		return syscall.EOPNOTSUPP
	}
	fenced := n.m.checkFence(ctx)
	defer n.m.admit()()
	defer n.lock()()
	if fenced != nil && n.tracked() { // as for a write
		n.m.taint(n.path(), fenced)
		return n.errno(fenced)
	}
	err := n.rely()
	if end := int64(off + size); err == nil && end > n.size {
		err = n.truncate(end)
	}
	return n.errno(err)
}

// stage hands the transaction what has been written to n.
func (n *node) stage() (err error) {
	switch name := n.path().String(); {
	case !n.tracked():
	case n.dirty:
		if n.writers == 0 && n.links == 0 {
			n.noteRules()
		}
		var file io.ReaderAt
		if file, err = n.content(); err == nil {
			err = n.put(io.NewSectionReader(file, 0, n.size), n.trackedNames()...)
		}
	case len(n.pending) > 0:
		err = n.m.tx.Append(name, n.pending)
	default:
		return nil
	}
	if err == nil {
		if n.dirty && n.local && n.links == 0 && !n.gone {
			n.noteRules()
		}
		n.dirty, n.pending = false, nil
		n.noteStaged()
		n.m.markUnstaged(n, false)
		for _, name := range n.trackedNames() {
			name.noteRules()
		}
	}
	return err
}

func (n *node) put(data io.Reader, names ...*node) error {
	content, err := n.m.tx.Upload(data)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := n.m.tx.WriteContent(name.path().String(), content, os.FileMode(n.mode&0o777)); err != nil {
			return err
		}
	}
	hash := content.Hash()
	n.hash = hash[:]
	return nil
}

// Flush does not keep a process waiting that exits with a file locked. It closes its files before it gives up
// its locks, and that file may be the journal, for which this request, or one that is ahead of it, is waiting.
func (n *node) Flush(ctx context.Context, fh fs.FileHandle) syscall.Errno {
	h, done := fh.(*handle), make(chan syscall.Errno, 1)
	h.flushing.RLock()
	go func() {
		defer h.flushing.RUnlock()
		done <- n.flush(ctx, h)
	}()
	for {
		select {
		case errno := <-done:
			return errno
		case <-time.After(time.Second):
		}
		if caller := callerOf(ctx); caller.exitsWithLock() {
			h.killed.Store(h.killed.Load() || caller.killed())
			return 0 // which it would not hear in any case
		}
	}
}

func (n *node) flush(ctx context.Context, h *handle) syscall.Errno {
	defer n.lock()()
	if h.blind != nil {
		n.m.checkBlind(ctx, h.blind)
	}
	n.noteClosed(h, callerOf(ctx))
	if err := n.stage(); err != nil {
		return n.errno(err)
	}
	return n.errno(n.closedBy(ctx, h))
}

func (n *node) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	defer n.lock()()
	if err := n.stage(); err != nil || !n.tracked() {
		return n.errno(err)
	}
	return n.errno(n.m.tx.Proxy().Sync())
}

func (n *node) Release(_ context.Context, fh fs.FileHandle) syscall.Errno {
	h := fh.(*handle)
	h.flushing.Lock()
	defer h.flushing.Unlock()
	defer n.lock()()
	return n.errno(n.detach(h))
}

// release is for a file that nobody has open.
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
