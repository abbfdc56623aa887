package mount

import (
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// A dirHandle is one open of a directory. It lists the directory when it is first read, and again after each rewind.
type dirHandle struct {
	dir     *node
	entries []fuse.DirEntry
	next    uint64
}

var _ interface {
	fs.FileReaddirenter
	fs.FileSeekdirer
} = (*dirHandle)(nil)

func (n *node) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return &dirHandle{dir: n}, 0, 0
}

func (h *dirHandle) Seekdir(_ context.Context, off uint64) syscall.Errno {
	if h.next = off; off == 0 {
		h.entries = nil
	}
	return 0
}

func (h *dirHandle) Readdirent(context.Context) (_ *fuse.DirEntry, errno syscall.Errno) {
	if h.entries == nil {
		h.entries, errno = h.dir.entries()
	}
	if h.next >= uint64(len(h.entries)) {
		return nil, errno
	}
	entry := h.entries[h.next]
	h.next++
	entry.Off = h.next
	return &entry, 0
}

func (n *node) entries() ([]fuse.DirEntry, syscall.Errno) {
	defer n.lock()()
	if n.listing == nil {
		listing, err := n.list()
		if err != nil {
			return nil, n.errno(err)
		}
		n.listing, n.misses = listing, n.misses+1
	}
	return n.listing, 0
}

func (n *node) list() ([]fuse.DirEntry, error) {
	listing := []fuse.DirEntry{{Name: ".", Mode: syscall.S_IFDIR, Ino: n.ino}, {Name: "..", Mode: syscall.S_IFDIR, Ino: n.ino}}
	if n.parent != nil {
		listing[1].Ino = n.parent.ino
	}
	for name, child := range n.children {
		if child.local {
			listing = append(listing, fuse.DirEntry{Name: name, Mode: child.kind(), Ino: child.ino})
		}
	}
	if !n.tracked() {
		return listing, nil
	}
	entries, err := n.m.tx.ReadDir(n.path().String())
	for _, e := range entries {
		entry := fuse.DirEntry{Name: e.Name(), Mode: syscall.S_IFREG, Ino: n.inoOf(e.Name())}
		if e.IsDir() {
			entry.Mode = syscall.S_IFDIR
		} else if e.Type() == os.ModeSymlink {
			entry.Mode = syscall.S_IFLNK
		}
		if n.m.hides(e.Name()) {
			n.m.Warn(fmt.Errorf(`%s is hidden, because git would obey it; remove it with "mews rm -r", or mount with --unsafe-links`, n.path().Join(e.Name())))
			continue
		} else if child := n.children[e.Name()]; child != nil && child.local {
			continue
		} else if child != nil {
			entry.Ino = child.ino
		}
		listing = append(listing, entry)
	}
	return listing, err
}
