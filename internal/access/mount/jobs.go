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

	early map[int]bool // the writers that no call has started, such as the harness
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
		p := ProcessOf(int(thread))
		pid, early := p.PID, m.Agent && p.PID != 0 && !m.calls.ofCall(p)
		if !m.Agent && p.PID != 0 && p.PID != os.Getpid() { // however old it is
			found[process(p.PID)] = p.Started
		}
		for ; m.mayBeJob(p) && !j.has(p); p = p.Parent() {
			found[process(p.PID)] = p.Started
		}
		j.mu.Lock()
		if j.writers == nil {
			j.writers, j.early = map[process]Tick{}, map[int]bool{}
		}
		maps.Copy(j.writers, found)
		if early {
			j.early[pid] = true
		}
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

// HarnessWrote reports whether the harness's own process has changed the tree since this was last asked.
func (m *Mount) HarnessWrote(pid int) bool {
	j := &m.jobs
	j.mu.Lock()
	defer j.mu.Unlock()
	wrote := j.early[pid]
	clear(j.early)
	j.last = 0
	return wrote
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

// awaitJobs keeps a commit that a process asks for from falling between two files of a job, such as "cp -r a b &". It lets a short one finish.
func (m *Mount) awaitJobs(committer int) error {
	const looksInARow = 3 // since a job may be caught between two of its steps
	for deadline, calm := time.Now().Add(writerGrace), 0; ; time.Sleep(20 * time.Millisecond) {
		late := time.Now().After(deadline)
		asking, writers, all := m.besides(ProcessOf(committer))
		err := m.checkIdle(asking, writers, all)
		if calm++; err != nil {
			calm = 0
		}
		if len(all) == 0 || calm == looksInARow || late && err != nil {
			return err
		}
	}
}

// besides returns the programs that a commit would cut off, and which of them have changed the tree.
// Those that have started the committer, or give it its input, have asked for the commit too.
func (m *Mount) besides(committer Process) (asking, writers, all []Process) {
	for p := committer; p.PID != 0; p = p.Parent() {
		asking = append(asking, p)
	}
	asks := func(p Process) bool {
		return slices.ContainsFunc(asking, p.is) || committer.readsFrom(p) || p.Exe == committer.Exe && slices.Contains(p.Args, "commit")
	}
	writers = slices.DeleteFunc(m.Writers(), asks)
	others := slices.DeleteFunc(m.LeftRunning(m.dir), func(p Process) bool { return asks(p) || slices.ContainsFunc(writers, p.is) })
	return asking, writers, slices.Concat(writers, others)
}

// checkIdle fails if one of the programs may be halfway. In a run, one that has changed the tree is a server only if the user says so.
func (m *Mount) checkIdle(asking, writers, all []Process) error {
	m.jobs.mu.Lock()
	quiet := time.Since(m.jobs.lastAt) > writerGrace
	if m.jobs.mu.Unlock(); len(writers) > 0 && !quiet {
		return fmt.Errorf("the tree is still being changed, and %s may not have finished. Wait for it, or stop it", writers[0].Name())
	}
	jobs := those(writers, func(p Process) bool { return m.Exclusive && !m.declared(p) })
	unasked := those(m.jobsAmong(all), func(p Process) bool { return !p.waitsForInput(all, asking) })
	if jobs = slices.Concat(jobs, unasked, m.atWork(all)); len(jobs) > 0 {
		return fmt.Errorf(`%s may not have finished. Wait for it or stop it. If it is a server, name its program with --server to "mews run" or "mews mount"`, jobs[0].Name())
	}
	return nil
}

// LeftByCalls returns the programs that an agent's calls have started and that are still running, other than the harness's hook.
func (m *Mount) LeftByCalls() []Process {
	if !m.Agent {
		return nil
	}
	writers := m.Writers()
	return append(writers, slices.DeleteFunc(m.LeftRunning(m.dir), func(p Process) bool {
		return slices.ContainsFunc(writers, p.is) || !m.mayBeJob(p) || m.isHelper(p) ||
			strings.Contains(strings.ReplaceAll(p.CommandLine(), "'", ""), " hook "+m.dir+" ")
	})...)
}

// Watchers returns the programs that use inotify on the tree, and were there when it last changed with no event, as it does at a retry.
// Any of the first may be a build daemon, whoever has started it. The others serve the harness.
func (m *Mount) Watchers() (daemons, others []Process) {
	changed := Tick(m.unannounced.Load())
	if changed == 0 {
		return nil, nil
	}
	minor := m.minor()
	for pid := range Processes {
		if _, _, started := process(pid).stat(); started > changed || pid == os.Getpid() || !watches(process(pid), minor) {
			continue
		}
		p := ProcessOf(pid)
		ofRun := p.Getenv("MEWS_ROOT") != ""
		switch {
		case p.PID == 0, !ofRun && m.IsServer != nil && m.IsServer(p):
		case p.Started < m.began || m.mayBeJob(p) && !m.isHelper(p) || !ofRun && !m.startedHere(p):
			daemons = append(daemons, p)
		case m.mayBeJob(p):
			others = append(others, p)
		}
	}
	return daemons, others
}

func (m *Mount) startedHere(p Process) bool {
	for p.PID != 0 && p.parent != os.Getpid() && p.Started >= m.began {
		p = p.Parent()
	}
	return p.isOurs()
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
