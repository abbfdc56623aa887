package mount

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A process is the thread that made a request. It waits for the answer, so what /proc says of it holds still.
// Where /proc says nothing, every question here gets the cautious answer.
type process uint32

// callerOf is zero for the kernel's own requests.
func callerOf(ctx context.Context) process {
	if caller, ok := fuse.FromContext(ctx); ok {
		return process(caller.Pid)
	}
	return 0
}

func (p process) file(name string) string { return fmt.Sprintf("/proc/%d/%s", p, name) }

// read is for the files that each request needs, of which a short read is the whole. It takes a third of the system calls of os.ReadFile.
func (p process) read(name string) []byte {
	var buffer [1024]byte
	if fd, err := syscall.Open(p.file(name), syscall.O_RDONLY|syscall.O_CLOEXEC, 0); err == nil {
		n, err := syscall.Read(fd, buffer[:])
		if _ = syscall.Close(fd); err == nil && n < len(buffer) {
			return bytes.Clone(buffer[:n])
		}
	}
	text, _ := os.ReadFile(p.file(name))
	return text
}

// Much of /proc takes locks that a process may hold while it waits for the mount, so the order of the questions matters.

// running is false for a process that is exiting, or in the middle of an exec, when it has no code.
// An exec flushes files while it holds a lock that /proc needs to show the executable or the descriptors.
func (p process) running() bool {
	sizes, _ := os.ReadFile(p.file("statm"))
	fields := strings.Fields(string(sizes))
	return len(fields) > 3 && fields[3] != "0"
}

// exiting reports whether p has given up its memory. Only then is it safe to ask for its status: see running.
func (p process) exiting() bool {
	sizes, _ := os.ReadFile(p.file("statm"))
	return strings.HasPrefix(string(sizes), "0 ")
}

// exitsWithLock reports whether p is exiting, and still has some file locked.
func (p process) exitsWithLock() bool {
	if !p.exiting() {
		return false
	}
	locks, _ := os.ReadFile("/proc/locks")
	return strings.Contains(string(locks), fmt.Sprintf(": FLOCK  ADVISORY  WRITE %d ", ProcessOf(int(p)).PID))
}

// killed reports whether p is exiting because of a signal.
func (p process) killed() bool {
	if !p.exiting() {
		return false
	}
	const exitCode = 52 - 3 // the fields after the name start with the third
	line, _ := os.ReadFile(p.file("stat"))
	fields := strings.Fields(string(line[bytes.LastIndexByte(line, ')')+1:]))
	if len(fields) <= exitCode {
		return false
	}
	status, _ := strconv.Atoi(fields[exitCode])
	return syscall.WaitStatus(status).Signaled()
}

// runs reports whether p is one of the system's own programs. It compares
// the paths before the files, since to stat a program in the mount would be to wait for ourselves.
func (p process) runs(programs ...string) bool {
	if !p.running() {
		return false
	}
	exe, _ := os.Readlink(p.file("exe"))
	return slices.ContainsFunc(programs, func(program string) bool {
		if system, err := filepath.EvalSymlinks(program); err != nil || system != exe {
			return false
		}
		ours, _ := os.Stat(exe)
		theirs, _ := os.Stat(p.file("exe")) // another file, if p has another root
		return os.SameFile(ours, theirs)
	})
}

// A shellState is the same twice only if the shell has neither become another program nor read anything
// in between. Neither dash nor bash has a command that tells an offset, but they could read it from /proc.
type shellState struct {
	pid   process
	reads string
}

var readCalls = regexp.MustCompile(`syscr: \d+`)

func (p process) asShell() (_ shellState, ok bool) {
	if !p.runs("/bin/dash", "/bin/bash") {
		return shellState{}, false
	}
	counts, _ := os.ReadFile(p.file("io"))
	reads := readCalls.Find(counts)
	return shellState{p, string(reads)}, reads != nil
}

// isMkdirP reports a plain "mkdir -p", which does and says the same whether or not the directory was there.
// Any other program might be using the directory as a lock.
func (p process) isMkdirP() bool {
	if !p.runs("/bin/mkdir") {
		return false
	}
	line, _ := os.ReadFile(p.file("cmdline"))
	args := strings.Split(string(line), "\x00")
	return len(args) > 2 && path.Base(args[0]) == "mkdir" && (args[1] == "-p" || args[1] == "--parents") &&
		!slices.ContainsFunc(args[2:], func(arg string) bool { return strings.HasPrefix(arg, "-") && arg != "--" })
}

var sendsNoFiles = []string{"dash", "bash", "cp", "mv", "install", "sed", "tee", "dd", "touch", "truncate", "sort", "tar", "patch"}

// mayHold reports whether p may have a descriptor for a file of that name, or may have sent one over a socket.
// That leaves no trace once the socket is closed, so only the system's shells and file tools are known not to have.
func (p process) mayHold(name string) bool {
	if !p.running() {
		return true
	} else if exe, _ := os.Readlink(p.file("exe")); !slices.Contains(sendsNoFiles, path.Base(exe)) || !p.runs("/bin/"+path.Base(exe), "/usr/bin/"+path.Base(exe)) {
		return true
	}
	fds, err := os.ReadDir(p.file("fd"))
	return err != nil || len(fds) > 32 || slices.ContainsFunc(fds, func(fd os.DirEntry) bool {
		target, _ := os.Readlink(p.file("fd/" + fd.Name()))
		return path.Base(target) == name
	})
}

// children lists those of all p's threads. It is nil if they are not known, or would take long to find.
func (p process) children() []string {
	threads, err := os.ReadDir(p.file("task"))
	if err != nil || len(threads) > 16 {
		return nil
	}
	children := []string{}
	for _, thread := range threads {
		list, err := os.ReadFile(p.file("task/" + thread.Name() + "/children"))
		if err != nil {
			return nil
		}
		children = append(children, strings.Fields(string(list))...)
	}
	return children
}

// mayHaveForked reports whether p may have a child that it did not have earlier.
func (p process) mayHaveForked(earlier []string) bool {
	now := p.children()
	return earlier == nil || now == nil || slices.ContainsFunc(now, func(child string) bool { return !slices.Contains(earlier, child) })
}
