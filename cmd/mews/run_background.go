package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// backgroundGrace is how long a run waits for the programs that its command left running.
const backgroundGrace = 3 * time.Second

// awaitBackground keeps a commit from falling between two files of a job such as "cp -r a b &".
// It lets such a job finish, and taints the transaction if it does not, or if anything goes on making changes.
func (a *attempt) awaitBackground(ctx context.Context) error {
	left := a.leftRunning()
	if len(left) == 0 {
		return nil
	}
	before := a.mount.Txn().Changes()
	for deadline := time.Now().Add(backgroundGrace); time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if a.mount.Ended() {
			return nil
		} else if !slices.ContainsFunc(left, mount.Process.Alive) {
			if left = a.leftRunning(); len(left) == 0 {
				return nil
			}
		}
	}
	if left = a.leftRunning(); len(left) == 0 {
		return nil
	}
	tx := a.mount.Txn()
	var cause *workspace.Error
	if p, changed := firstDifference(before, tx.Changes()); changed {
		cause = workspace.Errorf(workspace.Invalid, "a program that was left running changed it after the command had ended, "+
			"and may not have finished; wait for that program, or ignore the path. Still running: %s", nameProcesses(left)).At(p)
	} else if jobs := slices.DeleteFunc(slices.Clone(left), a.isServer); len(jobs) > 0 {
		cause = workspace.Errorf(workspace.Invalid, "a job that was left running may not have finished: %s. "+
			"Wait for it, or if it is a server, name its program with --server", nameProcesses(jobs))
	} else {
		a.notef("mews: taken for a server, and left running without the tree: %s", nameProcesses(left))
		return nil
	}
	return errors.Join(cause, tx.Proxy().Taint(cause.Path.String(), cause))
}

func (a *attempt) leftRunning() []mount.Process {
	lock, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", a.berth.lock.Fd()))
	return a.mount.LeftRunning(lock)
}

// isServer reports whether p may be cut off. A daemon leaves the session that it was started in, and a job does not.
// What an agent leaves in its session is its own helpers, since it gives each tool call another.
func (a *attempt) isServer(p mount.Process) bool {
	ours, _ := unix.Getsid(0)
	if session, err := unix.Getsid(p.PID); err != nil || session != ours || a.session != nil {
		return true
	}
	for self := mount.ProcessOf(os.Getpid()); p.PID != 0 && p.PID != self.PID && p.Started >= self.Started; p = p.Parent() {
		// The second word is for a script, whose first is its interpreter.
		for _, word := range append([]string{p.Thread}, p.Args[:min(2, len(p.Args))]...) {
			if slices.Contains(a.servers, path.Base(word)) {
				return true
			}
		}
	}
	return false
}

func nameProcesses(processes []mount.Process) string {
	const shown = 5
	var names []string
	for _, p := range processes[:min(len(processes), shown)] {
		names = append(names, fmt.Sprintf("%.100q (process %d)", p.CommandLine(), p.PID))
	}
	if more := len(processes) - shown; more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}

// firstDifference compares two lists of changes that are sorted by path.
func firstDifference(a, b []client.Change) (_ workspace.Path, found bool) {
	for len(a) > 0 && len(b) > 0 && reflect.DeepEqual(a[0], b[0]) {
		a, b = a[1:], b[1:]
	}
	switch {
	case len(a) > 0 && (len(b) == 0 || a[0].Path < b[0].Path):
		return a[0].Path, true
	case len(b) > 0:
		return b[0].Path, true
	}
	return "", false
}
