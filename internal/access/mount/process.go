package mount

import (
	"context"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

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

// args is nil for a process that is exiting, or in the middle of an exec. Ask this first: an exec
// that waits for us to flush a file holds a lock, and other files in /proc wait for that lock.
func (p process) args() []string {
	line, _ := os.ReadFile(p.file("cmdline"))
	if len(line) == 0 {
		return nil
	}
	return strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")
}

// runs reports whether p is one of the system's own programs, whatever it calls itself.
func (p process) runs(programs ...string) bool {
	exe, err := os.Stat(p.file("exe"))
	return err == nil && slices.ContainsFunc(programs, func(program string) bool {
		system, err := os.Stat(program)
		return err == nil && os.SameFile(exe, system)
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
	if p.args() == nil || !p.runs("/bin/dash", "/bin/bash") {
		return shellState{}, false
	}
	counts, _ := os.ReadFile(p.file("io"))
	reads := readCalls.Find(counts)
	return shellState{p, string(reads)}, reads != nil
}

// isMkdirP reports a plain "mkdir -p", which does and says the same whether or not the directory was there.
// Any other program might be using the directory as a lock.
func (p process) isMkdirP() bool {
	args := p.args()
	return len(args) > 2 && path.Base(args[0]) == "mkdir" && (args[1] == "-p" || args[1] == "--parents") &&
		!slices.ContainsFunc(args[2:], func(arg string) bool { return strings.HasPrefix(arg, "-") && arg != "--" }) &&
		p.runs("/bin/mkdir")
}

// mayHold reports whether p may have a descriptor for a file of that name.
func (p process) mayHold(name string) bool {
	if p.args() == nil {
		return true
	}
	fds, err := os.ReadDir(p.file("fd"))
	return err != nil || len(fds) > 32 || slices.ContainsFunc(fds, func(fd os.DirEntry) bool {
		target, _ := os.Readlink(p.file("fd/" + fd.Name()))
		return path.Base(target) == name
	})
}
