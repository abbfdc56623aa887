package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/workspace"
)

// awaitBackground keeps a commit from falling between two files of a job such as "cp -r a b &".
// It lets such a job finish, and taints the transaction if it does not, or if anything goes on making changes.
func (a *attempt) awaitBackground(ctx context.Context) error {
	// A daemon leaves the session that it was started in, and has no cause to change the tree. What an agent
	// leaves in its session is its own helpers, since it gives each tool call another, and its model has been asked about the rest.
	ours, _ := unix.Getsid(0)
	cause := a.awaitLeft(ctx, 0, func(p mount.Process, wrote, serves bool) bool {
		session, _ := unix.Getsid(p.PID)
		return a.session == nil && (session == ours || wrote || !serves)
	})
	if cause == nil {
		return ctx.Err()
	}
	return errors.Join(cause, a.mount.Txn().Proxy().Taint(cause.Path.String(), cause))
}

// awaitVerifyJobs is the same for a verifying command that began at a tick, since what that writes lands too.
// Tests leave all sorts of programs behind, so only one that has changed the tree is a job.
func (a *attempt) awaitVerifyJobs(ctx context.Context, began mount.Tick) error {
	if cause := a.awaitLeft(ctx, began, func(_ mount.Process, wrote, _ bool) bool { return wrote }); cause != nil {
		return fmt.Errorf("after --verify: %w", cause)
	}
	return ctx.Err()
}

// awaitLeft waits for the programs that have started since a tick, and says why the rest may not be cut off.
func (a *attempt) awaitLeft(ctx context.Context, since mount.Tick, isJob func(p mount.Process, wrote, serves bool) bool) *workspace.Error {
	before := a.mount.Txn().Changes()
	left, unfinished := a.mount.WatchJobs(ctx, func() []mount.Process {
		left := slices.DeleteFunc(a.leftRunning(), func(p mount.Process) bool { return p.Started < since })
		// A sleep that is alone is of a watchdog that has been killed.
		if a.mount.Ended() || !slices.ContainsFunc(left, func(p mount.Process) bool { return path.Base(p.Args[0]) != "sleep" }) {
			return nil
		}
		return left
	})
	if len(left) == 0 || ctx.Err() != nil {
		return nil
	} else if p, changed := firstDifference(before, a.mount.Txn().Changes()); changed {
		return workspace.Errorf(workspace.Invalid, "a program that was left running changed it after the command had ended, "+
			"and may not have finished; wait for that program, or ignore the path. Still running: %s", nameProcesses(left)).At(p)
	}
	writers := a.mount.Writers()
	if jobs := slices.DeleteFunc(slices.Clone(left), func(p mount.Process) bool {
		same := func(other mount.Process) bool { return other.PID == p.PID }
		return p.OnlyWaits() || !isJob(p, slices.ContainsFunc(writers, same), !slices.ContainsFunc(unfinished, same)) || a.isServer(p)
	}); len(jobs) > 0 {
		return workspace.Errorf(workspace.Invalid, "a job that was left running may not have finished: %s. "+
			"Wait for it, or if it is a server, name its program with --server", nameProcesses(jobs))
	}
	a.notef("mews: taken for a server, and left running without the tree: %s", nameProcesses(left))
	return nil
}

func (a *attempt) leftRunning() []mount.Process {
	lock, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", a.berth.lock.Fd()))
	return a.mount.LeftRunning(lock)
}

// isServer reports whether --server names p, or a program that has started it and is younger than mews.
func (f *mountFlags) isServer(p mount.Process) bool {
	if len(f.servers) == 0 {
		return false
	}
	for self := mount.ProcessOf(os.Getpid()); p.PID != 0 && p.PID != self.PID; {
		// The second word is for a script, whose first is its interpreter.
		for _, word := range append([]string{p.Thread}, p.Args[:min(2, len(p.Args))]...) {
			if slices.Contains(f.servers, path.Base(word)) {
				return true
			}
		}
		if p = p.Parent(); p.Started < self.Started {
			break
		}
	}
	return false
}

func nameProcesses(processes []mount.Process) string {
	const shown = 5
	var names []string
	for _, p := range processes[:min(len(processes), shown)] {
		names = append(names, p.Name())
	}
	if more := len(processes) - shown; more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}

// firstDifference compares two lists of changes that are sorted by path.
func firstDifference(a, b []client.Change) (_ workspace.Path, found bool) {
	for len(a) > 0 && len(b) > 0 && repair.SameChanges(a[:1], b[:1]) {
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
