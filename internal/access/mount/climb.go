package mount

import (
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// The kernel takes a ".." by itself, from wherever the link before it has led, and asks the mount nothing. But it does
// ask for the link, and the program then waits in the system call that has the path. So the mount reads that, and judges all of it.

// takesOnePath has the numbers of Linux's system calls whose only path is the first argument, and of those in which it is the second. They are
// the forms of open, stat, access, readlink, getxattr, statfs, execve, chdir, mkdir and unlink. Of any other call, every argument is tried.
var takesOnePath = map[string][2][]string{
	"amd64": {strings.Fields("2 4 6 21 89 191 192 137 59 80 83 87"), strings.Fields("257 437 262 332 269 439 267 258 263")},
	"arm64": {strings.Fields("8 9 43 221 49"), strings.Fields("56 437 79 291 48 439 78 34 35")},
}[runtime.GOARCH]

// A givenPath is one in a system call, up to its last "..".
type givenPath struct {
	from  string // the directory that it starts in, if it is relative
	names []string
}

// pathsThatClimb returns those of the system call that p waits in. The caller holds no lock.
func (p process) pathsThatClimb() (paths []givenPath) {
	call := strings.Fields(string(p.read("syscall")))
	for deadline := time.Now().Add(time.Second); len(call) == 1 && time.Now().Before(deadline); { // "running": it has yet to start waiting
		time.Sleep(50 * time.Microsecond)
		call = strings.Fields(string(p.read("syscall")))
	}
	const arguments = 6 // which follow its number
	memory, err := os.Open(p.file("mem"))
	if err != nil {
		return nil
	}
	defer memory.Close()
	text := make([]byte, workspace.MaxPathBytes)
	for i := 1; i <= arguments && i < len(call); i++ {
		if only := 1 + slices.IndexFunc(takesOnePath[:], func(calls []string) bool { return slices.Contains(calls, call[0]) }); only > 0 && i != only {
			continue
		}
		address, _ := strconv.ParseInt(call[i], 0, 64)
		got, _ := memory.ReadAt(text, address)
		path, _, _ := strings.Cut(string(text[:got]), "\x00")
		given := givenPath{names: strings.Split(path, "/")}
		for len(given.names) > 0 && given.names[len(given.names)-1] != ".." {
			given.names = given.names[:len(given.names)-1]
		}
		if len(given.names) > 0 {
			if given.names[0] != "" {
				given.from = p.startOf(call[1:i])
			}
			paths = append(paths, given)
		}
	}
	return paths
}

// startOf returns the directory in which a relative path starts, given the arguments before it. The last may be a descriptor for that.
func (p process) startOf(before []string) string {
	if len(before) > 0 {
		fd, _ := strconv.ParseUint(before[len(before)-1], 0, 64)
		if dir := p.descriptor(strconv.Itoa(int(int32(fd)))); dir != "" { // as the kernel reads it
			return dir
		}
	}
	dir, _ := os.Readlink(p.file("cwd"))
	return dir
}

// climbsAfter returns how the paths go on after the link n. Where it cannot tell which name is the link, it takes each that may be.
func (n *node) climbsAfter(paths []givenPath) (ways []string) {
	for _, given := range paths {
		names, first := n.m.pastDirectories(given)
		if first == n { // any later link is followed on the way
			ways = append(ways, strings.Join(names[1:], "/"))
			continue
		}
		for i := slices.Index(names, n.name); i >= 0; i = slices.Index(names, n.name) {
			names = names[i+1:]
			ways = append(ways, strings.Join(names, "/"))
		}
	}
	return ways
}

// pastDirectories returns what is left of a path after the plain directories of the mount that it starts with, and the node of the next name, if any.
func (m *Mount) pastDirectories(given givenPath) (names []string, next *node) {
	whole := strings.Join(given.names, "/")
	if given.from != "" {
		whole = given.from + "/" + whole
	}
	inside, ok := strings.CutPrefix(whole, m.point.dir+"/")
	if !ok {
		return given.names, nil
	}
	names = strings.Split(inside, "/")
	for dir := m.root; len(names) > 0; dir, names = next, names[1:] {
		switch names[0] {
		case "", ".":
			next = dir
		case "..":
			next = dir.parent
		default:
			next = dir.child(names[0])
		}
		if next == nil || next.kind() != syscall.S_IFDIR {
			return names, next
		}
	}
	return nil, nil
}
