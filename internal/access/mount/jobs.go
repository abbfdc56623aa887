package mount

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/workspace"
)

// jobs is what is known of the programs that may be halfway through a job. Of an agent's, only those count that its calls have started.
type jobs struct {
	mu      sync.Mutex
	last    process          // that has changed the tree
	lastAt  time.Time        // and when
	writers map[process]Tick // those that have, and the programs that started them, with their starts
	refused []Refusal
}

// A Refusal is a change to the tree that a program was not allowed to make, because of a conflict or a fence.
type Refusal struct {
	Path workspace.Path
	Why  string // empty for a conflict
}

func (m *Mount) noteRefusal(r Refusal) {
	const most = 100 // one is enough to have the agent look its work over
	j := &m.jobs
	j.mu.Lock()
	defer j.mu.Unlock()
	if m.Agent && len(j.refused) < most && !slices.Contains(j.refused, r) {
		j.refused = append(j.refused, r)
	}
}

// Refusals returns those that an agent's programs have met since it was last called.
func (m *Mount) Refusals() []Refusal {
	j := &m.jobs
	j.mu.Lock()
	defer j.mu.Unlock()
	refused := j.refused
	j.refused = nil
	return refused
}

// MayChange is the fence for a thread that stages a change without going through the mount, as "mews put" does.
func (m *Mount) MayChange(thread int, p workspace.Path) error {
	err := m.newViewer(ProcessOf(thread)).fenced
	if err != nil {
		m.noteRefusal(Refusal{p, err.Error()})
	} else {
		m.noteWriting(process(thread))
	}
	return err
}

// noteWriter is for a request that changes the tree.
func (m *Mount) noteWriter(ctx context.Context) { m.noteWriting(callerOf(ctx)) }

// noteWriting must look before the thread goes on, since a loop's programs are soon gone. But its caller
// may hold a lock for which /proc is waiting (see [ProcessOf]), so it does not wait for long.
func (m *Mount) noteWriting(thread process) {
	const mostKept = 1024
	j := &m.jobs
	j.mu.Lock()
	known := j.last == thread
	j.last, j.lastAt = thread, time.Now()
	if j.mu.Unlock(); known {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		found := map[process]Tick{}
		for p := ProcessOf(int(thread)); m.mayBeJob(p) && !j.has(p); p = p.Parent() {
			found[process(p.PID)] = p.Started
		}
		j.mu.Lock()
		if j.writers == nil {
			j.writers = map[process]Tick{}
		}
		maps.Copy(j.writers, found)
		crowded := len(j.writers) > mostKept
		if j.mu.Unlock(); crowded {
			m.Writers() // which forgets those that have exited
		}
	}()
	select {
	case <-done:
	case <-time.After(time.Second):
	}
}

func (j *jobs) has(p Process) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.writers[process(p.PID)] == p.Started
}

// mayBeJob is false for a process that has exited, even if nobody has yet waited for it.
func (m *Mount) mayBeJob(p Process) bool {
	return p.PID != 0 && p.PID != os.Getpid() && p.Exe != "" && p.Started >= m.began && (!m.Agent || m.calls.ofCall(p))
}

// isHelper recognises what a harness has started for itself since its first call, such as an MCP server.
// That is still its descendant, and in its session, whereas each tool call is given another.
func (m *Mount) isHelper(p Process) bool {
	ours, _ := unix.Getsid(0)
	if session, err := unix.Getsid(p.PID); err != nil || session != ours || !m.Agent {
		return false
	}
	for m.mayBeJob(p) {
		p = p.Parent()
	}
	return p.PID != 0 && p.PID != os.Getpid() && p.Started >= m.began
}

// Writers returns the programs that are still running, and that have changed the tree themselves or through a child. The oldest is first.
func (m *Mount) Writers() (running []Process) {
	j := &m.jobs
	j.mu.Lock()
	writers := maps.Clone(j.writers)
	j.mu.Unlock()
	for pid, started := range writers {
		if p := ProcessOf(int(pid)); p.Started == started && p.Exe != "" {
			if !m.isHelper(p) {
				running = append(running, p)
			}
			continue
		}
		j.mu.Lock()
		delete(j.writers, pid)
		j.mu.Unlock()
	}
	slices.SortFunc(running, func(a, b Process) int { return int(a.Started) - int(b.Started) })
	return running
}

// awaitJobs keeps a commit that a process asks for from falling between two files of a job, such as "cp -r a b &".
// It lets a short one finish. The programs that have started that process have asked for the commit too.
func (m *Mount) awaitJobs(committer int) error {
	asking := map[int]bool{}
	for p := ProcessOf(committer); p.PID != 0 && p.Started >= m.began; p = p.Parent() {
		asking[p.PID] = true
	}
	for deadline := time.Now().Add(writerGrace); ; time.Sleep(20 * time.Millisecond) {
		late := time.Now().After(deadline)
		m.jobs.mu.Lock()
		quiet := time.Since(m.jobs.lastAt) > writerGrace
		m.jobs.mu.Unlock()
		jobs := slices.DeleteFunc(m.Writers(), func(p Process) bool { return asking[p.PID] || quiet && (m.IsServer == nil || m.IsServer(p)) })
		switch {
		case len(jobs) == 0:
			return nil
		case late && quiet:
			return fmt.Errorf("%s has changed the tree, and may not have finished. Wait for it, or if it is a server, name its program with --server", jobs[0].Name())
		case late:
			return fmt.Errorf("the tree is still being changed, and %s may not have finished. Wait for it, or stop it", jobs[0].Name())
		}
	}
}

// HasJobs reports whether a program that a call has started is still running, other than the harness's hook.
func (m *Mount) HasJobs() bool { return m.Agent && (len(m.Writers()) > 0 || len(m.leftByCalls()) > 0) }

func (m *Mount) leftByCalls() []Process {
	return slices.DeleteFunc(m.LeftRunning(m.dir), func(p Process) bool {
		return !m.mayBeJob(p) || m.isHelper(p) || strings.Contains(strings.ReplaceAll(p.CommandLine(), "'", ""), " hook "+m.dir+" ")
	})
}

// Watchers returns the programs that use inotify on the tree, to which a retry sends no event. The first are those that a call or an
// earlier run has left. The others have come to work in the mount in some other way, or serve the harness.
func (m *Mount) Watchers() (ours, others []Process) {
	minor := m.minor()
	for pid := range Processes {
		if (Process{PID: pid}).Getenv("MEWS_ROOT") == "" || !watches(process(pid), minor) {
			continue
		} else if p := ProcessOf(pid); p.PID != 0 && (p.Started < m.began || m.mayBeJob(p) && !m.isHelper(p)) {
			ours = append(ours, p)
		}
	}
	return ours, slices.DeleteFunc(m.LeftRunning(m.dir), func(p Process) bool {
		return !m.mayBeJob(p) || !watches(process(p.PID), minor) || slices.ContainsFunc(ours, func(o Process) bool { return o.PID == p.PID })
	})
}

func watches(p process, minor int) bool {
	fds, _ := os.ReadDir(p.file("fd"))
	return slices.ContainsFunc(fds, func(fd os.DirEntry) bool {
		if target, _ := os.Readlink(p.file("fd/" + fd.Name())); target != "anon_inode:inotify" {
			return false
		}
		watches, _ := os.ReadFile(p.file("fdinfo/" + fd.Name()))
		return strings.Contains(string(watches), fmt.Sprintf(" sdev:%x ", minor))
	})
}

// minor is the number of the mount's device, whose major number is zero. To stat the mount would be to wait on it.
func (m *Mount) minor() (n int) {
	table, _ := os.ReadFile("/proc/self/mountinfo")
	point := strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`).Replace(m.point.dir)
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > 4 && fields[4] == point {
			n, _ = strconv.Atoi(strings.TrimPrefix(fields[2], "0:"))
		}
	}
	return n
}
