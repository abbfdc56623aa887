package mount

import (
	"bytes"
	"context"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A Process is a thread that has made a request, as /proc shows it.
type Process struct {
	PID, TID int
	Thread   string // what the thread calls itself
	Exe      string
	Args     []string
	Started  Tick // of the process

	parent int
}

// A Tick is a time since the machine started, in the hundredths of a second that /proc uses.
type Tick uint64

// Now is the present tick, by the clock that the starts of processes go by. A container may have a /proc/uptime of its own.
func Now() Tick {
	const bootTime = 7 // CLOCK_BOOTTIME, which only Linux has
	var now unix.Timespec
	_ = unix.ClockGettime(bootTime, &now)
	return Tick(now.Nano() / 1e7)
}

// ProcessOf describes a thread. Its PID is zero if it has gone, or cannot be seen from here.
// The caller must hold no lock of the mount, since /proc may wait for a process that waits for the mount.
func ProcessOf(tid int) Process {
	thread := process(tid)
	status, _ := os.ReadFile(thread.file("status"))
	_, tgid, _ := strings.Cut(string(status), "\nTgid:\t")
	tgid, _, _ = strings.Cut(tgid, "\n")
	p := Process{TID: tid}
	if p.PID, _ = strconv.Atoi(tgid); p.PID == 0 {
		return p
	}
	p.Thread, _, _ = thread.stat()
	_, p.parent, p.Started = process(p.PID).stat()
	p.Exe, _ = os.Readlink(thread.file("exe"))
	line, _ := os.ReadFile(thread.file("cmdline"))
	p.Args = strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")
	return p
}

// Signal signals the process, unless it has gone. It never reaches another that has since been given the same PID.
func (p Process) Signal(signal os.Signal) error {
	if p.PID <= 0 {
		return os.ErrProcessDone
	}
	held, err := os.FindProcess(p.PID) // which on Linux sticks to one process, so it comes before the check
	if err != nil {
		return err
	}
	defer held.Release() //nolint:errcheck // it only closes a descriptor
	if _, _, started := process(p.PID).stat(); started != p.Started || started == 0 {
		return os.ErrProcessDone
	}
	return held.Signal(signal)
}

// stat reads the line "pid (name) state parent ...", whose 22nd field is the start.
func (p process) stat() (name string, parent int, started Tick) {
	line := p.read("stat")
	from, to := bytes.IndexByte(line, '('), bytes.LastIndexByte(line, ')')
	fields := strings.Fields(string(line[to+1:]))
	if from < 0 || len(fields) < 20 {
		return "", 0, 0
	}
	parent, _ = strconv.Atoi(fields[1])
	ticks, _ := strconv.ParseUint(fields[19], 10, 64)
	return string(line[from+1 : to]), parent, Tick(ticks)
}

// Parent describes the process that started p, or has adopted it.
func (p Process) Parent() Process { return ProcessOf(p.parent) }

// Getenv returns a variable of the environment that p started with.
func (p Process) Getenv(name string) string {
	environment, _ := os.ReadFile(process(p.PID).file("environ"))
	for entry := range strings.SplitSeq(string(environment), "\x00") {
		if value, ok := strings.CutPrefix(entry, name+"="); ok {
			return value
		}
	}
	return ""
}

// A View is the tree as one searching process is shown it. The view sees to it that the transaction relies on all that
// the process can print. Its methods are called concurrently, and must not touch the mount through the kernel.
type View interface {
	// List returns what the process finds in a directory. If not ok, it gets an ordinary listing, which is relied on.
	List(tx *client.Txn, dir workspace.Path) (entries []Entry, ok bool, err error)
	// Covers reports whether the process may look at p without that being recorded.
	Covers(p workspace.Path) bool
}

// An Entry is a name in a directory.
type Entry struct {
	Name string
	Kind workspace.Kind
}

// scan is the view of a process whose output never reaches the agent.
type scan struct{}

// Scan is the view that [Options.Scans] gives.
var Scan View = scan{}

func (scan) Covers(workspace.Path) bool { return true }

func (scan) List(tx *client.Txn, dir workspace.Path) ([]Entry, bool, error) {
	entries, err := readDir(tx.Proxy().Unrelied(), dir)
	return entries, true, err
}

// A viewer is who has made a request.
type viewer struct {
	Process
	view   View   // nil for an ordinary process
	line   string // its command line
	fenced error
	listed atomic.Bool // a directory, ever

	firstChange sync.Once
	stranger    error // if it is of another task

	findAuthor sync.Once
	author     author
}

func (v *viewer) covers(p workspace.Path) bool { return v.view != nil && v.view.Covers(p) }

// viewers remembers who is who. To forget is safe: a process then starts afresh, and relies on more.
type viewers struct {
	mu        sync.Mutex
	byThread  map[identity]*viewer
	byProcess map[identity]View
	requests  atomic.Uint64
}

// An identity changes when a thread runs another program, and when its number is used again.
type identity struct {
	id         int
	started    Tick
	name, args string
}

func (vs *viewers) forget() {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.byThread, vs.byProcess = nil, nil
}

// lockFor takes Mount.names for reading, and returns who has made a request about n. All processes are shown
// the same of what is local, so there it spares itself the trip to /proc, which is a third of a request's work.
func (n *node) lockFor(ctx context.Context) *viewer {
	if n.m.names.RLock(); n.local && !n.tracked() {
		return &viewer{}
	}
	n.m.names.RUnlock()
	v := n.m.viewerOf(ctx)
	n.m.names.RLock()
	return v
}

// viewerOf must be called before any lock is taken: see [ProcessOf].
func (m *Mount) viewerOf(ctx context.Context) *viewer {
	const mostKept = 4096
	caller, vs := callerOf(ctx), &m.viewers
	name, _, started := caller.stat()
	args := caller.read("cmdline")
	thread := identity{int(caller), started, name, string(args)}
	vs.mu.Lock()
	v := vs.byThread[thread]
	if vs.mu.Unlock(); v == nil {
		v = m.newViewer(ProcessOf(int(caller)))
		vs.mu.Lock()
		defer vs.mu.Unlock()
		if vs.byThread == nil || len(vs.byThread) > mostKept {
			vs.byThread, vs.byProcess = map[identity]*viewer{}, map[identity]View{}
		}
		if v.view != nil && v.view != (scan{}) { // all the threads of a search share one view
			key := identity{id: v.PID, started: v.Started, args: thread.args}
			if vs.byProcess[key] == nil {
				vs.byProcess[key] = v.view
			}
			v.view = vs.byProcess[key]
		}
		vs.byThread[thread] = v
	}
	if v.view != (scan{}) && m.calls.ofCall(v.Process) {
		vs.requests.Add(1)
	}
	return v
}

func (m *Mount) newViewer(p Process) *viewer {
	v := &viewer{Process: p, line: "an unknown program"}
	if p.PID == 0 {
		return v
	}
	v.line = p.CommandLine()
	v.fenced = m.calls.whyFenced(p, v.line)
	if m.Scans != nil && m.Scans(p) {
		v.view = scan{}
	} else if m.Search != nil {
		v.view = m.Search(p)
	}
	return v
}
