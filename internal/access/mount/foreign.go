package mount

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// sync is called by any other process that works in the transaction, as for "mews swap" by a program in the mount.
// It shows all that has been staged elsewhere, and stages all that has been written here. Only before a commit
// does it stage what is no longer ignored, which would be wrong while an ignore file is being rewritten.
func (m *Mount) sync(toCommit bool) error {
	if m.takeInForeign(); m.tx.Ended() {
		return nil
	} else if err := m.Flush(); err != nil || !toCommit {
		return err
	}
	return m.settle()
}

// settle comes before a commit. It fails if anything is local that may not be, or if a file is still being written.
func (m *Mount) settle() error {
	m.awaitWriters()
	m.names.Lock()
	defer m.names.Unlock()
	err := cmp.Or(m.applyNewRules(), m.root.eachLocal((*node).checkPipe))
	for _, n := range m.beingWritten() {
		err = cmp.Or(err, n.checkFinished())
	}
	return err
}

const pollInterval = 100 * time.Millisecond

// pollForeign is for a process that cannot reach the mount, as from another network namespace, or has died between a change and its sync.
func (m *Mount) pollForeign() {
	unmounted := make(chan struct{})
	go func() { m.Wait(); close(unmounted) }()
	for tick := time.Tick(pollInterval); ; {
		select {
		case <-tick:
			m.takeInForeign()
		case <-unmounted:
			return
		}
	}
}

func (m *Mount) takeInForeign() {
	m.takingIn.Lock()
	defer m.takingIn.Unlock()
	var resized []*node
	defer func() { m.tellAppenders(resized) }()
	for _, c := range m.tx.Proxy().Foreign() {
		dir, n := m.outdate(c)
		// Outside our locks, because the kernel may first have to finish a request. It fails for what it has not cached.
		if n != nil {
			_, resized = n.NotifyContent(0, 0), append(resized, n)
		}
		if dir != nil {
			_ = dir.NotifyEntry(c.Path.Name()) // or its absence
			_ = dir.NotifyContent(-1, 0)
		}
	}
}

// tellAppenders has the kernel look up again those of the files that are open for appending.
// It takes the offset of an append from the size that it last saw, however out of date.
func (m *Mount) tellAppenders(files []*node) {
	if len(files) == 0 {
		return
	}
	names := m.openNames(func(h *handle, n *node) bool { return h.flags&syscall.O_APPEND != 0 && slices.Contains(files, n) })
	if len(names) > 0 && !m.tx.Ended() {
		_ = syncFiles(names) // a request that fails has tainted the transaction, if it should
	}
}

// outdate forgets what a change has made untrue. It returns the nodes for its directory and its path, if there were any.
func (m *Mount) outdate(c client.Change) (dir, n *node) {
	m.names.Lock()
	defer m.names.Unlock()
	if m.ignores.changed(c.Path.Name()); c.Op != client.Put && c.Op != client.Patch {
		m.ignores.forget() // it may be a directory, with ignore files in it
	}
	n = m.root
	for name := range strings.SplitSeq(string(c.Path), "/") {
		if dir = n; dir == nil || m.hides(name) {
			return nil, nil
		}
		n = dir.children[name]
	}
	switch dir.listing = nil; {
	case n == nil:
		dir.changed()
	case c.Op == client.Mkdir && c.Was == workspace.None && n.kind() == syscall.S_IFDIR:
		n.local, n.listing = false, nil // what was local in it stays so
		return dir, nil
	case (c.Op == client.Put || c.Op == client.Patch) && n.kind() == syscall.S_IFREG && n.tracked():
		if !n.dirty { // or else it is being written here, and that comes later
			n.closeFiles()
			_ = os.Remove(n.scratchPath())
			n.known, n.copied, n.resized, n.mtime = false, false, true, time.Now()
		}
	default:
		n.orphan()
		n.taken = true
	}
	return dir, n
}

// checkNotTaken is for a write to an open file. If another process has moved that, it would go nowhere.
func (n *node) checkNotTaken() error {
	for above := n; above != nil && !n.local; above = above.parent {
		if above.taken {
			return fmt.Errorf("%s was moved or removed from outside the mount while it was open; close it first, or use mv there", n.path())
		}
	}
	return nil
}
