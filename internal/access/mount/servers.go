package mount

import (
	"bytes"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A program that has changed nothing may be a server, or a job that has yet to write. These are the signs that tell some of them apart.

// AtWork returns the programs that calls have left running and that want the processor just now, or have started one that does.
func (m *Mount) AtWork() (busy []Process) {
	left := map[int]Process{}
	for _, p := range m.leftByCalls() {
		left[p.PID] = p
	}
	for _, p := range left {
		if !process(p.PID).isRunning() {
			continue
		}
		for left[p.parent].PID != 0 {
			p = left[p.parent]
		}
		busy = append(busy, p)
	}
	return busy
}

func (p process) isRunning() bool {
	threads, _ := os.ReadDir(p.file("task"))
	return slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		line := p.read("task/" + thread.Name() + "/stat")
		return bytes.HasPrefix(line[bytes.LastIndexByte(line, ')')+1:], []byte(" R"))
	})
}

// Servers counts the calls that have left programs running, each of which has a session of its own.
// It is zero unless each of those has one that listens on a port, and none has changed the tree.
func (m *Mount) Servers() int {
	listens := map[int]bool{}
	for _, p := range m.leftByCalls() {
		if session, err := unix.Getsid(p.PID); err == nil {
			listens[session] = listens[session] || process(p.PID).listens()
		}
	}
	for _, server := range listens {
		if !server {
			return 0
		}
	}
	if len(m.Writers()) > 0 {
		return 0
	}
	return len(listens)
}

func (p process) listens() bool {
	const state, inode, listening = 3, 9, "0A" // in a row of the table
	sockets := map[string]bool{}
	v4, _ := os.ReadFile(p.file("net/tcp"))
	v6, _ := os.ReadFile(p.file("net/tcp6"))
	for row := range strings.Lines(string(v4) + string(v6)) {
		if fields := strings.Fields(row); len(fields) > inode && fields[state] == listening {
			sockets["socket:["+fields[inode]+"]"] = true
		}
	}
	fds, _ := os.ReadDir(p.file("fd"))
	return slices.ContainsFunc(fds, func(fd os.DirEntry) bool {
		target, _ := os.Readlink(p.file("fd/" + fd.Name()))
		return sockets[target]
	})
}
