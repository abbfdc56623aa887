package mount

import (
	"bytes"
	"context"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A commit may cut a server off, but not a job. A job goes on by itself, and a server only when it is asked to.
// So a program is a job unless it shows a way to be asked: it listens on a socket, watches the tree, or is there
// only for a program that does. That it is quiet, or has left its session, says nothing.

// Jobs returns those of the programs that may be halfway through a job, or else the oldest of them that has started such a one.
func (m *Mount) Jobs(programs []Process) []Process {
	return eldest(programs, m.jobsAmong(programs))
}

// jobsAmong returns the jobs themselves.
func (m *Mount) jobsAmong(programs []Process) []Process {
	minor := m.minor()
	servers := those(programs, func(p Process) bool {
		return m.declared(p) || process(p.PID).listens() || watches(process(p.PID), minor)
	})
	return those(programs, func(p Process) bool {
		children := those(programs, func(child Process) bool { return child.parent == p.PID })
		switch {
		case p.OnlyWaits() || slices.ContainsFunc(servers, p.is):
			return false
		case process(p.PID).sleeps() || slices.ContainsFunc(children, p.pausesWith):
			return true
		case slices.ContainsFunc(children, func(child Process) bool { return !child.readsFrom(p) }): // it waits for that, which is judged by itself
			return false
		}
		return !slices.ContainsFunc(servers, p.worksFor) && !slices.ContainsFunc(programs, p.readsFrom)
	})
}

func (m *Mount) declared(p Process) bool { return m.IsServer != nil && m.IsServer(p) }

func those(programs []Process, wanted func(Process) bool) []Process {
	return slices.DeleteFunc(slices.Clone(programs), func(p Process) bool { return !wanted(p) })
}

// eldest returns, for each of some programs, its oldest ancestor among them all. That lasts while its children come and go.
func eldest(all, some []Process) (found []Process) {
	byID := map[int]Process{}
	for _, p := range all {
		byID[p.PID] = p
	}
	for _, p := range some {
		for byID[p.parent].PID != 0 {
			p = byID[p.parent]
		}
		if !slices.ContainsFunc(found, p.is) {
			found = append(found, p)
		}
	}
	return found
}

func (p Process) is(other Process) bool { return p.PID == other.PID }

// OnlyWaits reports whether p is a program that does nothing itself.
func (p Process) OnlyWaits() bool {
	return len(p.Args) > 0 && slices.Contains([]string{"sleep", "tail"}, path.Base(p.Args[0]))
}

// pausesWith reports whether p waits for a child such as sleep, and then has more to do. It has not if its command line ends with that.
func (p Process) pausesWith(child Process) bool {
	_, rest, named := strings.Cut(p.CommandLine(), child.CommandLine())
	return child.OnlyWaits() && (!named || strings.Trim(rest, "'\" \n") != "")
}

// worksFor reports whether p is a worker of a server. What a server such as tmux runs for a client is another program, in another session.
func (p Process) worksFor(server Process) bool {
	ours, _ := unix.Getsid(p.PID)
	if theirs, _ := unix.Getsid(server.PID); ours != theirs && p.Exe != server.Exe {
		return false
	}
	for p.PID != 0 && p.Started >= server.Started && !p.is(server) {
		p = p.Parent()
	}
	return p.is(server)
}

// readsFrom reports whether p comes after another in a pipeline, as in "server | tee log".
func (p Process) readsFrom(other Process) bool {
	in, from := process(p.PID).descriptor("0"), process(other.PID)
	return strings.HasPrefix(in, "pipe:") && !other.OnlyWaits() && (from.descriptor("1") == in || from.descriptor("2") == in)
}

// waitsForInput reports whether p, which is no server, may only be waiting to be asked, as an agent or an editor is.
// An input that it shares with those that ask for the commit is one that it has inherited, and says nothing.
func (p Process) waitsForInput(programs, asking []Process) bool {
	in := process(p.PID).descriptor("0")
	return p.takesInput() && !process(p.PID).sleeps() &&
		!slices.ContainsFunc(programs, func(child Process) bool { return child.parent == p.PID && p.pausesWith(child) }) &&
		!slices.ContainsFunc(asking, func(other Process) bool { return in != "" && process(other.PID).descriptor("0") == in })
}

// atPrompt reports whether p is a shell that has no script, and waits for a command.
func (p Process) atPrompt(programs []Process) bool {
	return isShell(p) && !slices.ContainsFunc(p.Args[min(1, len(p.Args)):], func(arg string) bool { return !strings.HasPrefix(arg, "-") }) &&
		p.waitsForInput(programs, nil)
}

// takesInput reports whether anyone can talk to p. A shell gives a job nothing to read, or leaves it in the background of its terminal.
func (p Process) takesInput() bool {
	const group, session, foreground = 2, 3, 5 // of the fields after the name
	self := process(p.PID)
	line, in := self.read("stat"), self.descriptor("0")
	fields := strings.Fields(string(line[bytes.LastIndexByte(line, ')')+1:]))
	if len(fields) <= foreground || slices.ContainsFunc(self.descriptors(), func(name string) bool { return path.Base(name) == "ptmx" }) {
		return true // it has gone, or is a terminal itself
	} else if strings.HasPrefix(in, "/dev/pts/") || strings.HasPrefix(in, "/dev/tty") {
		return fields[group] == fields[foreground] || fields[session] == strconv.Itoa(p.PID)
	}
	return strings.HasPrefix(in, "pipe:") || strings.HasPrefix(in, "socket:")
}

// sleeps reports whether p's only thread waits for nothing but the clock.
func (p process) sleeps() bool {
	return bytes.Contains(p.read("wchan"), []byte("nanosleep")) && bytes.Contains(p.read("status"), []byte("\nThreads:\t1\n"))
}

func (p process) descriptor(number string) string {
	target, _ := os.Readlink(p.file("fd/" + number))
	return target
}

func (p process) descriptors() (targets []string) {
	fds, _ := os.ReadDir(p.file("fd"))
	for _, fd := range fds {
		targets = append(targets, p.descriptor(fd.Name()))
	}
	return targets
}

// socketTables says in which columns each has a socket's inode and state, and which state is that of one that listens.
var socketTables = []struct {
	name         string
	inode, state int
	listening    string
}{{"net/unix", 6, 3, "00010000"}, {"net/tcp", 9, 3, "0A"}, {"net/tcp6", 9, 3, "0A"}}

func (p process) listens() bool {
	sockets := slices.DeleteFunc(p.descriptors(), func(name string) bool { return !strings.HasPrefix(name, "socket:") })
	if len(sockets) == 0 {
		return false
	}
	for _, table := range socketTables {
		rows, _ := os.ReadFile(p.file(table.name))
		for row := range strings.Lines(string(rows)) {
			if f := strings.Fields(row); len(f) > table.inode && f[table.state] == table.listening && slices.Contains(sockets, "socket:["+f[table.inode]+"]") {
				return true
			}
		}
	}
	return false
}

// WatchJobs gives the programs that find returns a while to end. It returns those that are left, and of them
// the jobs: see [Mount.Jobs]. A server that was hardly ever idle in that time is doing one too.
func (m *Mount) WatchJobs(ctx context.Context, find func() []Process) (left, jobs []Process) {
	const fewestLooks = 10
	looks, idle := 0, 0
	var busy []Process
	for deadline := time.Now().Add(writerGrace); time.Now().Before(deadline) || looks < fewestLooks; looks++ {
		if left = find(); len(left) == 0 || ctx.Err() != nil {
			return left, left
		} else if now := m.atWork(left); len(now) == 0 {
			idle++
		} else {
			busy = eldest(left, now)
		}
		time.Sleep(50 * time.Millisecond)
	}
	left = find()
	jobs = m.Jobs(left)
	for _, p := range busy {
		if idle <= looks/fewestLooks && slices.ContainsFunc(left, p.is) && !slices.ContainsFunc(jobs, p.is) {
			jobs = append(jobs, p)
		}
	}
	return left, jobs
}

// atWork returns the programs that want the processor just now.
func (m *Mount) atWork(programs []Process) []Process {
	return those(programs, func(p Process) bool { return process(p.PID).isRunning() && !m.declared(p) })
}

func (p process) isRunning() bool {
	threads, _ := os.ReadDir(p.file("task"))
	return slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		line := p.read("task/" + thread.Name() + "/stat")
		return bytes.HasPrefix(line[bytes.LastIndexByte(line, ')')+1:], []byte(" R"))
	})
}

// Servers counts the calls that have left programs running, each of which has a session of its own.
// It is zero if one of those programs is a job, or has changed the tree.
func (m *Mount) Servers() int {
	left, sessions := m.LeftByCalls(), map[int]bool{}
	if len(m.Jobs(left)) > 0 || len(m.Writers()) > 0 {
		return 0
	}
	for _, p := range left {
		if session, err := unix.Getsid(p.PID); err == nil && !p.OnlyWaits() {
			sessions[session] = true
		}
	}
	return len(sessions)
}
