package mount

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// answer is for any other process that works in the transaction, as for "mews swap" by a program in the mount.
// It shows all that has been staged elsewhere, and stages all that has been written here. Only before a commit
// does it stage what is no longer ignored, which would be wrong while an ignore file is being rewritten.
func (m *Mount) answer(r client.MountRequest, pid int, turn func() (finished bool)) error {
	if r == client.MountRetry {
		return m.retryOnRequest()
	} else if m.takeInForeign(); m.Ended() {
		return nil
	} else if r == client.MountCommit && m.Supervised {
		return errors.New(`"mews run" commits by itself when the work is done, so there is no need to`)
	}
	if r == client.MountCommit && !m.Txn().Proxy().Sent() {
		if err := m.awaitJobs(pid); err != nil {
			return err
		}
	}
	if r == client.MountSync {
		m.noteUnseenRead(ProcessOf(pid))
	}
	switch err := m.Flush(); {
	case err != nil && r == client.MountSync && m.Txn().Proxy().Sent():
		return nil // what was written too late waits for a retry, and is no reason not to read
	case err != nil || r == client.MountSync:
		return err
	case r == client.MountCommit:
		m.awaitWriters(false)
	}
	m.author(m.newViewer(ProcessOf(pid))) // so that its builder is known to be running: see noteForeignChange
	return m.holdWriters(r == client.MountCommit, turn)
}

// holdWriters gives another process its turn, with all that was written staged. Nothing here changes until
// the mount has taken in what that process has done. Reads go on: its own program may be a file of the mount.
func (m *Mount) holdWriters(toCommit bool, turn func() (finished bool)) error {
	m.takingIn.Lock()
	defer m.takingIn.Unlock()
	var stale []outdated
	defer func() { m.tellKernel(stale) }() // last, since a writer that waits has the kernel's lock of its directory
	m.changing.Lock()
	defer m.changing.Unlock()
	m.names.Lock()
	err := cmp.Or(m.stageLocked(), m.retryTaints())
	if err == nil && toCommit && !m.tx.Ended() {
		err = m.checkSettled()
	}
	if m.names.Unlock(); err != nil {
		return err
	}
	if !turn() { // and the taint stops it from committing later, too
		m.names.RLock()
		m.taint(workspace.Root, errors.New("a command was stopped while it staged or committed, and the mount's programs went on without it"))
		m.names.RUnlock()
	}
	stale = m.outdateForeign()
	return nil
}

// admit is for a request that may change something. It comes after any look at /proc, and before any lock.
func (m *Mount) admit() (done func()) {
	m.changing.RLock()
	return m.changing.RUnlock
}

// settle comes before a commit. It fails if anything is local that may not be, or if a file is still being written.
func (m *Mount) settle() error {
	m.awaitWriters(false)
	m.names.Lock()
	defer m.names.Unlock()
	return m.checkSettled()
}

// checkSettled needs Mount.names for writing.
func (m *Mount) checkSettled() error {
	err := cmp.Or(m.applyNewRules(), m.checkLocal())
	for _, n := range m.beingWritten() {
		err = cmp.Or(err, n.checkFinished())
	}
	return err
}

const pollInterval = 100 * time.Millisecond

// pollForeign is for a process that staged something just as the mount began, and so did not ask.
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
	m.tellKernel(m.outdateForeign())
}

// outdateForeign needs Mount.takingIn.
func (m *Mount) outdateForeign() (stale []outdated) {
	tx := m.Txn()
	defer m.noteForeignTaint(tx)
	changes := tx.Proxy().Foreign()
	if len(changes) > 0 {
		m.builders.noteForeignChange()
	}
	for _, c := range changes {
		m.names.Lock()
		stale = append(stale, m.outdate(c))
		m.names.Unlock()
	}
	return stale
}

// outdated is a name that the kernel may have cached wrongly, with the nodes for its directory and itself, if there were any.
type outdated struct {
	dir, node *node
	name      string
}

// tellKernel holds none of the locks that a request takes, because the kernel may first have to finish one.
// Each notice fails for what the kernel has not cached.
func (m *Mount) tellKernel(stale []outdated) {
	var resized []*node
	for _, o := range stale {
		if o.node != nil {
			_, resized = o.node.NotifyContent(0, 0), append(resized, o.node)
		}
		if o.dir != nil {
			_ = o.dir.NotifyEntry(o.name) // or its absence
			_ = o.dir.NotifyContent(-1, 0)
		}
	}
	m.tellAppenders(resized)
}

// tellAppenders has the kernel look up again those of the files that are open for appending.
// It takes the offset of an append from the size that it last saw, however out of date.
func (m *Mount) tellAppenders(files []*node) {
	if len(files) == 0 {
		return
	}
	names := m.openNames(func(h *handle, n *node) bool { return h.flags&syscall.O_APPEND != 0 && slices.Contains(files, n) })
	if len(names) > 0 && !m.Ended() {
		_ = syncFiles(names) // a request that fails has tainted the transaction, if it should
	}
}

// outdate forgets what a change has made untrue. It needs Mount.names for writing.
func (m *Mount) outdate(c client.Change) outdated {
	if isIgnoreFile(c.Path.Name()) {
		m.rulesChanged(c.Path)
	} else if c.Op != client.Put && c.Op != client.Patch {
		m.ignores.forget() // it may be a directory, with ignore files in it
	}
	m.changedBy(c)
	m.forgetLookup(c.Path)
	if c.Op != "" {
		m.builders.changedTree.Store(true)
		m.ignores.carried.Delete(c.Path)
	}
	const cause = "a command of mews, another commit or the undoing of a verification has changed that path"
	dir, n := m.nodeAt(c.Path)
	if n == nil && c.Op != "" && c.Op != client.Mkdir { // what is inherited there has no node yet
		m.keepDisplaced(c, cause)
	}
	if dir == nil {
		return outdated{}
	}
	switch dir.listing = nil; {
	case n == nil:
		dir.changed()
	case c.Op == client.Mkdir && c.Was == workspace.None && n.kind() == syscall.S_IFDIR:
		n.local, n.listing = false, nil // what was local in it stays so
		n.unreliedAt.Store(0)
		n = nil
	case (c.Op == client.Put || c.Op == client.Patch) && n.kind() == syscall.S_IFREG && n.tracked() && !n.unrelied() && n.linkTo == nil:
		if !n.dirty { // or else it is being written here, and that comes later
			n.closeFiles()
			_ = os.Remove(n.scratchPath())
			n.known, n.copied, n.resized, n.mtime = false, false, true, time.Now()
		}
	default:
		m.keepDisplaced(c, cause)
		n.forgetLookups()
		n.orphan()
		n.taken = true
	}
	return outdated{dir, n, c.Path.Name()}
}

// nodeAt returns the nodes of p and its directory, as far as there are any. It needs Mount.names for writing.
func (m *Mount) nodeAt(p workspace.Path) (dir, n *node) {
	n = m.root
	for name := range strings.SplitSeq(string(p), "/") {
		if dir = n; dir == nil || m.hides(name) {
			return nil, nil
		}
		n = dir.children[name]
	}
	return dir, n
}

// checkNotTaken is for a write to an open file. If another process has moved that, it would go nowhere.
func (n *node) checkNotTaken() error {
	for _, name := range n.openedAs {
		if err := name.checkNotTaken(); err != nil {
			return err
		}
	}
	for above := n; above != nil && !n.local; above = above.parent {
		if above.taken {
			return fmt.Errorf("%s was moved or removed from outside the mount while it was open; close it first, or use mv there", n.path())
		}
	}
	return nil
}
