package mount

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A file that is still open for writing at a commit, or when the mount ends, may be half written, and must not be
// committed as if it were whole. A mount that is alive sees that for itself. In case it is killed instead, each
// such file has a marker in the journal, which the next command in the transaction finds.

// A handle is one open of a file. The content is the node's, so that all see each other's writes.
type handle struct {
	flags   uint32
	opener  process
	author  author // of the opener, if that matters
	blind   *blindAppend
	covered bool // by its opener's view

	flushing sync.RWMutex // held for reading by each flush, which may outlast its request
	killed   atomic.Bool  // as was a process that did not wait for its flush

	// Of an open for writing.
	children    []string     // that the opener had then, or nil if that is not known
	shared      bool         // another process has had the descriptor
	provisional *client.Mark // of the verification that it came in, if any
	lastWriter  atomic.Pointer[threadAuthor]
}

func (h *handle) writes() bool   { return h.flags&syscall.O_ACCMODE != syscall.O_RDONLY }
func (h *handle) mappable() bool { return h.flags&syscall.O_ACCMODE == syscall.O_RDWR }

func onlyAppends(flags uint32) bool {
	return flags&(syscall.O_ACCMODE|syscall.O_APPEND|syscall.O_TRUNC|syscall.O_EXCL) == syscall.O_WRONLY|syscall.O_APPEND
}

// attach counts an open. Even if it fails, it is detach that undoes it.
func (n *node) attach(h *handle) error {
	if n.opens, n.opened = n.opens+1, true; !h.writes() {
		return nil
	}
	if h.provisional = n.m.provisional; n.tracked() {
		h.children = h.opener.children()
	}
	if n.writers++; n.links > 0 {
		n.openedAs = append(n.openedAs, n.trackedNames()...)
	}
	n.m.mu.Lock()
	if n.m.writers[h] = n; onlyAppends(h.flags) {
		n.m.appended[n.path()] = true
	}
	n.m.mu.Unlock()
	return n.mark(n.unfinished || h.mappable()) // the kernel does not tell of a write to a mapping until later
}

// detach counts a release. A mapping may have written to the file since its last close.
func (n *node) detach(h *handle) (err error) {
	if n.opens--; n.opens == 0 {
		err = n.release()
	} else if h.writes() {
		err = n.stage()
	}
	if h.blind != nil {
		n.endBlind(h.blind)
	}
	if !h.writes() {
		return err
	}
	if n.writers--; n.writers == 0 && err == nil {
		n.written, n.openedAs, err = false, nil, n.mark(false)
	}
	n.m.mu.Lock()
	defer n.m.mu.Unlock()
	delete(n.m.writers, h)
	select {
	case n.m.released <- struct{}{}:
	default:
	}
	return err
}

// beginChange comes before each change to a file's content.
func (n *node) beginChange() error {
	if n.m.closed {
		return syscall.EROFS
	}
	n.written, n.flushed = n.writers > 0, false
	return n.mark(n.written)
}

// closedBy is told of a flush that succeeded. The release is what shows that a file is finished, but the
// program does not wait for that. So the marker goes at once if the only writer has closed its last descriptor,
// and cannot have passed one on: it is a program that sends none, no other process has closed one, and it has no child that is younger than the open.
func (n *node) closedBy(ctx context.Context, h *handle) error {
	n.flushed = true
	n.torn = n.torn || n.written && h.writes() && n.m.Layer != "" && (callerOf(ctx).killed() || h.killed.Load())
	h.shared = h.shared || callerOf(ctx) != h.opener
	if n.marker == "" || n.writers != 1 || !h.writes() || h.mappable() || h.shared || h.opener.mayHold(n.name) || h.opener.mayHaveForked(h.children) {
		return nil
	}
	return n.mark(false)
}

// mark makes the marker agree with whether n is unfinished, and with where it is now.
func (n *node) mark(unfinished bool) error {
	var p workspace.Path
	if n.unfinished = unfinished; unfinished && n.tracked() {
		p = n.path()
	}
	if p == n.marker {
		return nil
	}
	// If it cannot be taken away, then at worst a crash is taken for worse than it was.
	if err := n.m.tx.Proxy().Writing(cmp.Or(n.markedAs, n.StableAttr().Gen), p); err != nil && p != workspace.Root {
		return err
	}
	n.marker = p
	return nil
}

// moveMarkers follows a change of names.
func (m *Mount) moveMarkers() (err error) {
	for _, n := range m.openWriters() {
		err = cmp.Or(err, n.mark(n.unfinished))
	}
	return err
}

func (m *Mount) openWriters() map[*handle]*node {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.writers)
}

// writerGrace is how long a commit waits for the kernel's releases, and for programs that are about to finish.
const writerGrace = 3 * time.Second

// awaitWriters waits for the files of the tree, and if asked, for the local ones whose release may be on its way.
func (m *Mount) awaitWriters(local bool) {
	busy := func(n *node) bool {
		defer n.lock()()
		return n.written && n.tracked() && !m.tx.Ended() || local && n.unfinished && n.flushed
	}
	for timeout := time.After(writerGrace); slices.ContainsFunc(slices.Collect(maps.Values(m.openWriters())), busy); {
		select {
		case <-m.released:
		case <-timeout:
			return
		}
	}
}

// beingWritten returns the files that have been changed through descriptors that are still open.
// It needs Mount.names for writing, and so does taintUnfinished.
func (m *Mount) beingWritten() []*node {
	return slices.DeleteFunc(slices.Collect(maps.Values(m.openWriters())), func(n *node) bool { return !n.written })
}

// checkFinished is for a file that is being written.
func (n *node) checkFinished() error {
	if !n.tracked() {
		return nil
	}
	return workspace.Errorf(workspace.Invalid, "%s may be half written: a program still had it open; wait for that program, or ignore the file", n.path())
}

// taintUnfinished is for a mount that has closed, so that the files can never be finished.
func (m *Mount) taintUnfinished(files []*node) (err error) {
	for _, n := range files {
		if cause := n.checkFinished(); cause != nil {
			m.taint(n.path(), cause)
			err = cmp.Or(err, cause)
		}
	}
	return err
}
