package mount

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/workspace"
)

// A dirHandle is one open of a directory. It lists the directory when it is first read, and again after each rewind.
type dirHandle struct {
	dir     *node
	entries []fuse.DirEntry
	next    uint64
	failed  bool              // at the last read
	call    *control.Exchange // if it was opened to make one
	from    control.Caller
	calling sync.Once
}

var _ interface {
	fs.FileReaddirenter
	fs.FileSeekdirer
	fs.FileIoctler
	fs.FileReleasedirer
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

func (h *dirHandle) Readdirent(ctx context.Context) (_ *fuse.DirEntry, errno syscall.Errno) {
	if h.failed { // some programs read on after an error until they are given the end
		h.failed = false
		return nil, 0
	} else if h.entries == nil {
		v := h.dir.m.viewerOf(ctx)
		if h.entries, errno = h.dir.entries(ctx, v); errno == 0 {
			h.dir.noteListed(v, h.entries)
			h.entries, errno = h.dir.withMarker(ctx, v, h.entries)
		}
		h.failed = errno != 0
	}
	if h.next >= uint64(len(h.entries)) {
		return nil, errno
	}
	entry := h.entries[h.next]
	h.next++
	entry.Off = h.next
	return &entry, 0
}

func (h *dirHandle) Ioctl(ctx context.Context, command uint32, _ uint64, in, out []byte) (int32, syscall.Errno) {
	if !control.Is(command) {
		return 0, syscall.ENOTTY
	}
	m := h.dir.m
	h.calling.Do(func() {
		m.names.RLock()
		defer m.names.RUnlock()
		h.call, h.from = m.Control.Accept(m.ctx), control.Caller{Dir: h.dir.path(), PID: int(callerOf(ctx))}
	})
	return 0, h.call.Ioctl(ctx, h.from, command, in, out)
}

func (h *dirHandle) Releasedir(context.Context, uint32) {
	if h.calling.Do(func() {}); h.call != nil {
		h.call.Close()
	}
}

// entries is what a process finds in the directory n. Only an ordinary listing is kept.
func (n *node) entries(ctx context.Context, v *viewer) ([]fuse.DirEntry, syscall.Errno) {
	var listener client.Listener
	if v.view != nil {
		listener = n.m.builders.listener(n.m.author(v))
	}
	n.m.names.RLock()
	defer n.m.names.RUnlock()
	tx, tracked := n.m.as(v, n.path(), false), n.tracked()
	var found []Entry
	var ok bool
	err := n.checkCurrent()
	if err == nil && n.revivesFor(v) {
		err = n.reviveAll(ctx)
	}
	if err == nil && tracked && v.view != nil {
		if v.view != (scan{}) && !v.listed.Swap(true) {
			err = n.m.stageLocked() // so that it finds what has been written to files that are still open
		}
		if err == nil {
			found, ok, err = v.view.List(tx.Proxy().Telling(listener), n.path())
		}
		if ok && err == nil && v.view != (scan{}) {
			n.m.noteNames(n.path(), found)
			found, err = n.withWaysToLocal(ctx, found)
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case err != nil:
	case ok:
		return n.withLocal(found), 0
	case tracked && n.listing != nil && tx.Proxy().ListingHolds(n.path()):
		err = tx.Proxy().Reread(n.path(), true)
	case tracked:
		n.listing = nil
		found, err = readDir(tx, n.path())
		n.m.noteNames(n.path(), found)
	}
	if err != nil {
		return nil, n.m.errnoFor(v, n.path(), err)
	} else if n.listing == nil {
		n.listing, n.misses = n.withLocal(found), n.misses+1
	}
	return n.listing, 0
}

func readDir(tx *client.Txn, dir workspace.Path) ([]Entry, error) {
	listed, err := tx.ReadDir(dir.String())
	entries := make([]Entry, len(listed))
	for i, e := range listed {
		if entries[i] = (Entry{e.Name(), workspace.File}); e.IsDir() {
			entries[i].Kind = workspace.Dir
		} else if e.Type() == os.ModeSymlink {
			entries[i].Kind = workspace.Symlink
		}
	}
	return entries, err
}

// withWaysToLocal adds the directories that have local entries under them. The servers know nothing of those, so a view may have left them out.
func (n *node) withWaysToLocal(ctx context.Context, found []Entry) ([]Entry, error) {
	for _, name := range n.savedNames() { // which by now are directories of the tree that had some
		if _, err := n.findShown(ctx, name); err != nil && !isDeadEnd(err) {
			return nil, err
		}
	}
	found = slices.Clip(found)
	for name, child := range n.copyOfChildren() {
		if way := (Entry{name, workspace.Dir}); child.tracked() && child.holdsLocal() && !slices.Contains(found, way) {
			found = append(found, way)
		}
	}
	return found, nil
}

func (n *node) holdsLocal() bool {
	for name, child := range n.copyOfChildren() {
		if child.local && !n.unlisted(name) || child.holdsLocal() {
			return true
		}
	}
	return len(n.savedNames()) > 0
}

func (n *node) copyOfChildren() map[string]*node {
	if n.kind() != syscall.S_IFDIR {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return maps.Clone(n.children)
}

// isHistory reports whether n is an imported history. No listing shows one, whether it is in the tree or local.
func (n *node) isHistory() bool {
	return n.name == workspace.HistoryName && n.kind() == syscall.S_IFREG
}

// withLocal makes a listing of what the transaction has in n.
func (n *node) withLocal(entries []Entry) []fuse.DirEntry {
	listing := []fuse.DirEntry{{Name: ".", Mode: syscall.S_IFDIR, Ino: n.ino}, {Name: "..", Mode: syscall.S_IFDIR, Ino: n.ino}}
	if n.parent != nil {
		listing[1].Ino = n.parent.ino
	}
	for name, child := range n.children {
		if child.local && !n.unlisted(name) && !child.isHistory() {
			listing = append(listing, fuse.DirEntry{Name: name, Mode: child.kind(), Ino: child.ino})
		}
	}
	for _, e := range entries {
		entry := fuse.DirEntry{Name: e.Name, Mode: typeOf(e.Kind), Ino: n.inoOf(e.Name)}
		if n.m.hides(e.Name) {
			n.m.Warn(fmt.Errorf(`%s is hidden, because git would obey it; remove it with "mews rm -r", or mount with --unsafe-links`, n.path().Join(e.Name)))
			continue
		} else if child := n.children[e.Name]; child != nil && child.local {
			continue
		} else if child != nil {
			entry.Ino = child.ino
		}
		listing = append(listing, entry)
	}
	return listing
}
