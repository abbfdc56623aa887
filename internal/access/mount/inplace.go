package mount

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A mount outlives its transaction. The next one takes over while no request is in progress, and the nodes of
// the paths that differ lose their names. So the next lookup gets a new inode, and none of the old one's pages.

// Txn is the mount's present transaction. Another takes its place at each retry and commit, so do not keep it.
func (m *Mount) Txn() *client.Txn {
	m.names.RLock()
	defer m.names.RUnlock()
	return m.tx
}

// Ended reports whether the mount has no open transaction.
func (m *Mount) Ended() bool {
	m.names.RLock()
	defer m.names.RUnlock()
	return m.tx.Ended()
}

// Retry carries the work to a new transaction at the present: see [client.Proxy.Retry]. What is provisional is taken back.
func (m *Mount) Retry(finished bool) error {
	err := m.alone(func() error { return m.retry(finished) })
	if err == nil {
		err = m.Flush() // what an expired snapshot could not take
	}
	return err
}

func (m *Mount) retry(finished bool) error {
	if m.provisional == nil { // or it has been done
		_ = m.trackUnignored() // so that those files are carried or set aside. If it fails, see outdateAll
	}
	if err := m.takeBack(); err != nil {
		return err
	}
	next, err := m.tx.Proxy().Retry(finished)
	if err == nil {
		m.tx = next
		m.retries++
		m.noteSetAside()
	}
	return err
}

// Retries counts those that the mount has made. Only at one does it move past a change to what has been read.
func (m *Mount) Retries() uint64 {
	m.names.RLock()
	defer m.names.RUnlock()
	return m.retries
}

func (m *Mount) noteSetAside() {
	m.undone = m.undone || slices.ContainsFunc(m.tx.Changes(), func(c client.Change) bool { return c.SetAside })
}

// NeedsCommit reports whether programs have changed anything, or have set out to. It fails if a file is still being written.
func (m *Mount) NeedsCommit() (bool, error) {
	if m.Ended() {
		return false, nil
	} else if err := cmp.Or(m.Flush(), m.settle()); errors.Is(err, workspace.Expired) {
		return true, nil // and a retry first
	} else if err != nil {
		return false, err
	}
	return m.Touched() || m.Failure() != nil || len(m.Txn().Changes()) > 0, nil
}

// A Landing is a commit that a mount has made.
type Landing struct {
	Txn workspace.TxnID
	At  workspace.Timestamp
}

// Commit lands what has been written, and goes on in a new transaction. It returns nothing if there was nothing to land.
// After an abort it retries, since the old transaction takes no more changes, and returns the [*workspace.AbortError].
func (m *Mount) Commit(message string) (landed Landing, err error) {
	if err := cmp.Or(m.Flush(), m.settle()); err != nil {
		return Landing{}, err
	}
	err = m.alone(func() error {
		if err := m.checkSettled(); err != nil {
			return err
		}
		// If it cannot be pruned, because it has been sent or has expired, Commit will say so.
		if changed, _ := m.tx.Proxy().Prune(); !changed && !m.Touched() {
			if err := m.tx.Proxy().Unmark(); err != nil {
				return err
			}
			m.endProvisional()
			return nil
		}
		at, err := m.tx.Commit(message)
		if NeedsRetry(err) {
			return cmp.Or(m.retry(true), err)
		} else if err == nil {
			landed = Landing{m.tx.ID(), at}
			m.carryOn()
		}
		return err
	})
	return landed, err
}

// NeedsRetry reports whether a commit has failed in a way that takes a new transaction.
func NeedsRetry(err error) bool {
	_, aborted := errors.AsType[*workspace.AbortError](err)
	return aborted || errors.Is(err, workspace.Expired)
}

// carryOn follows a commit. If it fails, the work has landed all the same, and the mount is of no more use.
func (m *Mount) carryOn() {
	m.touched.Store(false)
	m.logsTakenBack = slices.DeleteFunc(m.logsTakenBack, func(p workspace.Path) bool { return !m.tx.Proxy().Untouched(databaseOf(p)) })
	m.ignores.carried.Clear()
	m.root.eachNode(func(n *node) { n.added = false }) // the tree has it now
	m.mu.Lock()
	m.failure = nil // or it has been accepted, since no commit is sent before
	m.mu.Unlock()
	m.endProvisional()
	if next, err := m.tx.Proxy().Sequel(); err != nil {
		m.Warn(err)
	} else {
		m.tx, m.hasLanded = next, true
	}
}

// Provisionally makes what is written from now on last only if the next Commit lands. A retry takes it back, and so does a crash.
// Until then, only the programs that start from now on may write.
func (m *Mount) Provisionally() error {
	m.markLineages()
	to := endOfTick()
	return m.alone(func() error {
		m.fenceForVerify(to)
		err := m.applyNewRules() // first, or what it stages would be taken back with the rest
		mark, markErr := m.tx.Proxy().Mark()
		m.provisional, m.ignores.addedAtMark, m.ignores.serialAtMark = mark, m.addedPaths(), m.serial.Add(1)
		m.logsAtMark = m.intactLogs()
		return cmp.Or(err, markErr)
	})
}

func (m *Mount) endProvisional() {
	m.provisional = nil
	m.fenceForVerify(0)
}

// TakeBack undoes what has been written since [Mount.Provisionally], but for local files.
func (m *Mount) TakeBack() error { return m.alone(m.takeBack) }

func (m *Mount) takeBack() error {
	var err error
	if m.provisional != nil {
		before := m.tx.Changes()
		m.noteLogsTakenBack()
		err = m.tx.Proxy().TakeBack(m.provisional)
		m.tookBack = !slices.Equal(before, m.tx.Changes())
		m.undone = m.undone || m.tookBack
		for _, p := range m.ignores.addedAtMark {
			m.ignores.carried.Store(p, true)
		}
	}
	if err == nil {
		m.endProvisional()
	}
	return err
}

// alone calls fn with all that was written staged and no request in progress, and then shows what fn has changed.
func (m *Mount) alone(fn func() error) error {
	// A file that the transaction cannot take fails its sync too, and is dealt with below.
	if err := m.drainMappings(); err != nil && !m.Txn().Proxy().Sent() && !errors.Is(m.Failure(), workspace.Expired) {
		return err
	}
	m.takeInForeign()
	m.takingIn.Lock()
	defer m.takingIn.Unlock()
	var stale []outdated
	defer func() { m.tellKernel(stale) }()
	m.names.Lock()
	defer m.names.Unlock()
	if m.closed {
		return workspace.Errorf(workspace.Unavailable, "the mount is ending; try again in a moment")
	}
	err := m.stageLocked()
	if errors.Is(err, workspace.Expired) || err != nil && m.tx.Proxy().Sent() { // which only a retry mends, so it must not stand in the way of one
		m.taintUnstaged(err)
		err = nil
	}
	if err = cmp.Or(err, m.retryTaints()); err == nil {
		err = fn()
	}
	m.viewers.forget()
	changes := m.tx.Proxy().Foreign()
	// A file comes before its directory, through which it is found.
	slices.SortStableFunc(changes, func(a, b client.Change) int { return cmp.Compare(b.Path, a.Path) })
	for _, c := range changes {
		stale = append(stale, m.outdateAll(c)...)
	}
	if m.tookBack && m.ignores.outdated.Load() {
		stale = append(stale, m.removeUnignoredProducts()...)
	}
	m.tookBack = false
	return err
}

// madeSinceMark reports whether n was made during the latest verification, or after it. It needs Mount.names.
func (n *node) madeSinceMark() bool { return n.ino > n.m.ignores.serialAtMark && n.ino < treeInodes }

// removeUnignoredProducts follows a verification that has been taken back. What it made under an ignore
// rule of its own goes with that rule, or it would be staged as the task's work. It needs Mount.names for writing.
func (m *Mount) removeUnignoredProducts() (stale []outdated) {
	_ = m.root.eachLocal(func(n *node) error {
		if !n.madeSinceMark() || n.parent.unlisted(n.name) {
			return nil
		} else if local, err := n.parent.keepsLocal(n.name, n.kind()); err == nil && !local {
			m.keepDisplaced(client.Change{Path: n.path()}, "the verification's rule for them has been taken back")
			n.orphan()
			stale = append(stale, outdated{dir: n.parent, name: n.name})
		}
		return nil
	})
	return stale
}

// taintUnstaged is for writes that may now be lost: if a retry finds their paths changed, there is nothing to set aside.
func (m *Mount) taintUnstaged(cause error) {
	m.mu.Lock()
	nodes := slices.Collect(maps.Keys(m.unstaged))
	m.mu.Unlock()
	for _, n := range nodes {
		m.taint(n.path(), cause)
	}
}

// outdateAll forgets what was shown at and under a change's path. It needs Mount.names for writing.
func (m *Mount) outdateAll(c client.Change) (stale []outdated) {
	_, n := m.nodeAt(c.Path)
	if n != nil && c.Op == "" && n.lasts() {
		if n.local && !n.joinTree() {
			return nil
		}
		m.changedBy(c)
		for name := range n.absent {
			if n.children[name] == nil { // or it has been made since, and may be a working directory
				stale = append(stale, outdated{dir: n, name: name})
			}
		}
		for name := range n.children {
			stale = append(stale, m.outdateAll(client.Change{Path: c.Path.Join(name)})...)
		}
		m.ignores.forget()
		n.changed()
		n.absent, n.parent.listing = nil, nil
		return append(stale, outdated{node: n})
	}
	if n != nil && m.ignores.failed && (n.local || n.holdsLocal()) {
		m.taint(c.Path, errors.New("a local file there may no longer have been ignored, and another commit has taken its place"))
	}
	stale = n.removeOutdatedLogs()
	o := m.outdate(c)
	if o.node != nil && o.node.gone {
		o.node.superseded = true
		stale = append(stale, o.node.openBelow()...)
	}
	return append(stale, o)
}

// lasts reports whether n can still stand for its path: a directory if one is there, and what is local if nothing is.
// A directory that kept its name but not its node would be lost to the programs that work in it, with its local files.
func (n *node) lasts() bool {
	if !n.local && (n.kind() != syscall.S_IFDIR || n.unrelied()) {
		return false
	}
	e, err := n.m.tx.Proxy().Lookup(n.path().String())
	return n.local && errors.Is(err, workspace.NotExist) || err == nil && e.Kind == api.Kind_DIR && n.kind() == syscall.S_IFDIR
}

// joinTree has a local directory stand for one that the tree has gained at its path, if it has. What was local in it stays so.
func (n *node) joinTree() bool {
	if _, err := n.m.tx.Proxy().Lookup(n.path().String()); err == nil {
		n.local = false
	}
	return !n.local
}

// openBelow returns the files under n whose pages the kernel may keep for a descriptor or a mapping.
func (n *node) openBelow() (files []outdated) {
	for _, child := range n.children {
		if files = append(files, child.openBelow()...); child.opened && !child.local {
			files = append(files, outdated{node: child})
		}
	}
	return files
}

// checkCurrent refuses a request through a descriptor, a mapping or a working directory
// from before a retry, which would show what is no longer there, or take work that went nowhere.
func (n *node) checkCurrent() error {
	for above := n; above != nil && !n.local; above = above.parent {
		if above.superseded {
			return syscall.ESTALE
		}
	}
	return nil
}

// TakeOver carries the reads and the work of an earlier transaction into the mount: see [client.Proxy.TakeOver].
func (m *Mount) TakeOver(earlier *client.Txn, note func(workspace.TxnID) error) error {
	return m.alone(func() error {
		earlier.Proxy().StopRenewing()
		if err := m.retry(false); err != nil { // so that the snapshot is no older than the earlier one's
			return err
		}
		if err := m.tx.Proxy().TakeOver(earlier, note); err != nil {
			return err
		}
		m.ignores.forget()
		m.noteSetAside()
		m.noteChangedDatabases()
		return m.noteCarried()
	})
}
