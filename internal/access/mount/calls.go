package mount

import (
	"cmp"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// calls is what the mount has been told of an agent's tool calls. It credits each read to the call that made it, and
// fences the programs that a call has left running across a retry. Without any, a read is credited to its process.
type calls struct {
	mu        sync.Mutex
	command   string // of those now running
	since     Tick   // when the first of those began
	read      bool
	firstCall Tick
	cached    []cachedName              // since the last call ended
	entered   map[workspace.Path]bool   // the directories that the kernel has been given, and keeps
	readFor   map[workspace.Path]string // the command for which the harness last opened each file

	// What starts from resumed, until the call that comes next, is the harness once more.
	resumed, nextCall Tick

	retried, verifying fence
}

type cachedName struct {
	dir  *node
	name string
	held bool // it has stayed open after the calls ended
}

func (n cachedName) isNew() bool { return !n.held }

// Running says which command is at work from now on, or with none, that the calls have ended. The kernel then
// forgets the files that it has looked up, so that the mount learns of it if another command looks at them too.
// It reports whether anything was read for the command that was at work until now.
func (m *Mount) Running(command string) (read bool) {
	c := &m.calls
	c.mu.Lock()
	if c.command == "" {
		c.since = Now()
	}
	if c.firstCall == 0 && command != "" {
		c.firstCall, c.readFor = c.since, map[workspace.Path]string{}
	}
	if c.nextCall == 0 && command != "" {
		c.nextCall = c.since
	}
	cached, read := c.cached, c.read
	c.command, c.cached, c.read = command, nil, false
	c.mu.Unlock()
	open := m.uncache(cached)
	// The kernel tells of a close a little after the program has exited.
	for deadline := time.Now().Add(releaseLag); command == "" && slices.ContainsFunc(open, cachedName.isNew) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		open = m.uncache(open)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, entry := range open {
		entry.held = entry.held || command == ""
		c.cached = append(c.cached, entry)
	}
	return read
}

const releaseLag = 100 * time.Millisecond

// uncache has the kernel forget these names, and returns those of open files, which are left for later.
// If it forgot a program's open file or working directory, /proc and getcwd would call that deleted.
func (m *Mount) uncache(entries []cachedName) (open []cachedName) {
	for _, entry := range entries {
		switch isDir, isOpen := m.use(entry); {
		case isDir:
		case isOpen:
			open = append(open, entry)
		default:
			_ = entry.dir.NotifyEntry(entry.name)
		}
	}
	return open
}

func (m *Mount) use(entry cachedName) (isDir, isOpen bool) {
	m.names.RLock()
	defer m.names.RUnlock()
	child := entry.dir.child(entry.name)
	if child == nil {
		return false, false
	}
	child = child.file()
	child.mu.Lock()
	defer child.mu.Unlock()
	return child.kind() == syscall.S_IFDIR, child.opens > 0
}

// noteCached is told of each file and absence of the transaction that the kernel may cache.
func (m *Mount) noteCached(dir *node, name string) {
	c := &m.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.command != "" || m.Agent { // what a harness looks up between calls would hide the next call's look
		c.cached = append(c.cached, cachedName{dir: dir, name: name})
	}
}

func (m *Mount) noteEntered(dir workspace.Path) {
	c := &m.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entered == nil {
		c.entered = map[workspace.Path]bool{}
	}
	c.entered[dir] = true
}

// Entered reports whether a program has found a directory at p, so that others may have since without the mount's hearing of it.
func (m *Mount) Entered(p workspace.Path) bool {
	m.calls.mu.Lock()
	defer m.calls.mu.Unlock()
	return m.calls.entered[p]
}

// Glance ends the credit for a harness's own look at a name, such as a check of its permissions, which shows the model no content.
const Glance = " (stat)"

// as is the transaction, with a read of p credited to whoever wants it. A process that is older than the
// running call is the harness, or was left running. It reads for that call only if the call names the file.
// A harness that goes back to such a file is keeping that call's result fresh.
func (m *Mount) as(v *viewer, p workspace.Path, lookup bool) *client.Txn {
	c := &m.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	harness := m.Agent && v.PID != 0 && c.ofHarness(v.Started)
	switch {
	case c.command != "" && (v.Started >= c.since || p != workspace.Root && strings.Contains(c.command, p.Name())):
		if c.read = true; harness && !lookup {
			c.readFor[p] = c.command
		}
		return m.tx.As(c.command)
	case !harness:
		return m.tx.As(v.line)
	case c.readFor[p] != "":
		return m.tx.As(c.readFor[p])
	case lookup:
		return m.tx.As(path.Base(v.Args[0]) + Glance)
	}
	return m.tx.As(path.Base(v.Args[0])) // without its arguments, which hold a prompt
}

// TxnFor is the transaction in which to read on behalf of a thread that has made a call: see package control.
// Its reads are credited as they would be through the mount, or are not recorded, if it is a background scan.
func (m *Mount) TxnFor(thread int) *client.Txn {
	v := m.newViewer(ProcessOf(thread))
	listener := m.builders.listener(m.author(v))
	m.names.RLock()
	defer m.names.RUnlock()
	if v.view == (scan{}) {
		return m.tx.Proxy().Unrelied()
	}
	return m.as(v, workspace.Root, false).Proxy().Telling(listener)
}

// Resume says that the harness has exited, and is about to be started again to go on with its conversation.
func (m *Mount) Resume() {
	m.calls.mu.Lock()
	defer m.calls.mu.Unlock()
	m.calls.resumed, m.calls.nextCall = Now(), 0
}

// ofHarness reports whether a process started before any call could have started it. The caller holds mu.
func (c *calls) ofHarness(started Tick) bool {
	return started < cmp.Or(c.firstCall, math.MaxUint64) || started >= c.resumed && started < cmp.Or(c.nextCall, math.MaxUint64)
}

// ofCall reports whether a call may have started a process.
func (c *calls) ofCall(p Process) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.ofHarness(p.Started)
}

// Busy reports whether a program that a call has left running looks at the tree within a while.
func (m *Mount) Busy(while time.Duration) bool {
	before := m.viewers.requests.Load()
	time.Sleep(while)
	return m.viewers.requests.Load() != before
}
