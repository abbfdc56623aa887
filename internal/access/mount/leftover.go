package mount

import (
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/workspace"
)

// A task's programs may outlive its command, and even its mount. The end of the mount must not cut one off
// unnoticed, and one that is still there later must not change the tree of another task.

// Processes returns the IDs of all that can be seen. A process that hands over to a child
// would slip through one listing of /proc, so it looks again for those that have come meanwhile.
func Processes(yield func(pid int) bool) {
	seen := map[int]bool{}
	for range 3 {
		entries, _ := os.ReadDir("/proc")
		for _, entry := range entries {
			if pid, err := strconv.Atoi(entry.Name()); err == nil && !seen[pid] {
				if seen[pid] = true; !yield(pid) {
					return
				}
			}
		}
	}
}

// changers is the processes that have set out to change something, and when each started.
type changers struct {
	mu      sync.Mutex
	started map[int]Tick
	pruneAt int
}

func (c *changers) add(p Process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.started == nil {
		c.started = map[int]Tick{}
	}
	if c.started[p.PID] = p.Started; len(c.started) > c.pruneAt {
		maps.DeleteFunc(c.started, func(pid int, _ Tick) bool { _, err := os.Stat(process(pid).file("")); return err != nil })
		c.pruneAt = 1024 + 2*len(c.started)
	}
}

func (c *changers) has(pid int, started Tick) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.started[pid] == started
}

// LeftRunning returns the programs that have started since the mount did, and still have to do with it: by their
// lineage, environment, working directory or a descriptor, or because they or their children have changed something. The caller holds no lock.
// A descriptor for the file lock counts too, since a run's programs inherit that.
func (m *Mount) LeftRunning(lock string) (left []Process) {
	inMount := func(link string) bool {
		target, _ := os.Readlink(link)
		return target == lock || strings.HasPrefix(target+"/", m.point.dir+"/")
	}
	for pid := range Processes {
		p := process(pid)
		_, parent, started := p.stat()
		if started < m.began || pid == os.Getpid() || p.hasExited() || (Process{PID: pid, parent: parent}).isOurs() {
			continue
		}
		fds, _ := os.ReadDir(p.file("fd"))
		if m.changers.has(pid, started) || m.jobs.has(Process{PID: pid, Started: started}) || lineageOf(pid).run == os.Getpid() ||
			(Process{PID: pid}).Getenv("MEWS_ROOT") == m.dir || inMount(p.file("cwd")) ||
			slices.ContainsFunc(fds, func(fd os.DirEntry) bool { return inMount(p.file("fd/" + fd.Name())) }) {
			if found := ProcessOf(pid); found.PID != 0 {
				left = append(left, found)
			}
		}
	}
	return left
}

// isOurs reports whether this process has started p. As a container's first process, or as a subreaper, it is also the parent of every orphan.
// Go holds a pidfd for each child that it has started, and for no other, unless the kernel has none to give.
func (p Process) isOurs() bool {
	if p.parent != os.Getpid() || !adoptsOrphans() {
		return p.parent == os.Getpid()
	}
	self := process(os.Getpid())
	fds, _ := os.ReadDir(self.file("fd"))
	return slices.ContainsFunc(fds, func(fd os.DirEntry) bool {
		return strings.Contains(self.descriptor(fd.Name()), "pidfd") && strings.Contains(string(self.read("fdinfo/"+fd.Name())), fmt.Sprintf("\nPid:\t%d\n", p.PID))
	})
}

// Alive reports whether the process with p's ID and start is still running.
func (p Process) Alive() bool {
	_, _, started := process(p.PID).stat()
	return started == p.Started && !process(p.PID).hasExited()
}

// hasExited is true from when a process has given up its memory, which is before it closes its files.
func (p process) hasExited() bool {
	status := string(p.read("status"))
	return status == "" || !strings.Contains(status, "\nVmSize:") && strings.Contains(status, "\nThreads:\t1\n")
}

// CommandLine is p's, without the program's directory.
func (p Process) CommandLine() string {
	if len(p.Args) == 0 {
		return ""
	}
	return strings.Join(append([]string{path.Base(p.Args[0])}, p.Args[1:]...), " ")
}

// Name is p for a message.
func (p Process) Name() string { return fmt.Sprintf("%.100q (process %d)", p.CommandLine(), p.PID) }

// A Period is the ticks from one to another. The zero value has none.
type Period struct{ From, To Tick }

// checkTask refuses a process that another run has left. Its environment tells, or if that says nothing, then after a kill its age.
// What this run's own programs start may name any transaction. The caller holds no lock.
func (m *Mount) checkTask(p Process) error {
	if id, err := workspace.ParseTxnID(p.Getenv("MEWS_TXN")); err == nil && p.Getenv("MEWS_ROOT") != "" {
		if m.Txn().Proxy().Answers(id) {
			return nil
		}
	} else if !(fence{m.Killed.From, m.Killed.To}).holds(p, func(above Process) bool { return !startedMews(above) }) {
		return nil
	}
	for above := p; above.PID != 0 && above.Started >= m.began; above = above.Parent() {
		if above.parent == os.Getpid() { // if only by adoption, it may be this run's all the same
			return nil
		}
	}
	return fmt.Errorf("%.100q may belong to another task, so it may not change this one's tree; stop it, and start it again from here (%w)", p.CommandLine(), workspace.Conflicted)
}

// startedMews reports whether p is an ancestor of this process, and so may have adopted one of this run's programs.
func startedMews(p Process) bool {
	for above := ProcessOf(os.Getppid()); above.PID != 0; above = above.Parent() {
		if above.PID == p.PID {
			return true
		}
	}
	return false
}
