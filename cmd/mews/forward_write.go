package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// A command that stages a change does not go through the mount, but is held to the same rules. It meets
// the fence, and from a sandbox, where it has to be forwarded, it may change only what that would let it write.

// staging has those commands, each with how many of its first arguments are paths that it changes.
var staging = map[string]int{"put": 1, "append": 1, "swap": 1, "rm": 1, "mkdir": 1, "mv": 2}

// mostForwardedInput bounds what travels whole, in one request.
const mostForwardedInput = 64 << 20

// noteChanging comes before any command runs.
func (a *app) noteChanging(cmd *cobra.Command, args []string) {
	for _, arg := range args[:min(len(args), staging[cmd.Name()])] {
		if p, err := workspace.ParsePath(arg); err == nil { // or else the command will fail
			a.changing = append(a.changing, p)
		}
	}
}

// sandboxed reports whether this process lacks a socket or a journal, and so cannot work in the transaction by itself.
func (a *app) sandboxed() bool {
	const writable = 2
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return true
	}
	_ = syscall.Close(socket)
	dir, err := a.stateDir()
	return err == nil && errors.Is(syscall.Access(dir, writable), syscall.EROFS)
}

// forwardedInput is the standard input of a command that takes one.
func (a *app) forwardedInput(ctx context.Context, command string) ([]byte, error) {
	if command != "put" && command != "append" {
		return nil, nil
	}
	input, err := io.ReadAll(io.LimitReader(a.input(ctx), mostForwardedInput+1))
	if len(input) > mostForwardedInput {
		err = fmt.Errorf("in a sandbox, the input is limited to %d MiB; write the file in the mount instead", mostForwardedInput>>20)
	}
	return input, err
}

type fenceRequest struct {
	Txn  workspace.TxnID
	Path []byte
}

// checkFence comes once the command has opened its transaction. A fence goes up before a retry,
// so either it is seen here, or the transaction that was opened will have ended.
func (a *app) checkFence(txn workspace.TxnID) error {
	p := workspace.Root
	if len(a.changing) > 0 {
		p = a.changing[0]
	}
	root := os.Getenv("MEWS_ROOT")
	if a.mayChange != nil {
		return a.mayChange(p)
	} else if root == "" {
		return nil
	} else if err := control.Call(root, "fence", fenceRequest{txn, []byte(p)}, io.Discard); errors.Is(err, workspace.Conflicted) {
		return err
	}
	return nil // the mount has gone, or has another transaction
}

func serveFence(m *mount.Mount) {
	control.Handle(m.Control, "fence", func(_ context.Context, from control.Caller, request fenceRequest, _ io.Writer) error {
		if !m.Txn().Proxy().Answers(request.Txn) {
			return errNotOurs
		} else if err := m.MayChange(from.PID, workspace.Path(request.Path)); err != nil {
			return workspace.Errorf(workspace.Conflicted, "%v", err)
		}
		return nil
	})
}

// checkSandbox lets a thread change paths of the mount at dir only if its own mounts show that it could write there.
// A sandbox that does not make the machine read-only works in some other way, of which they say nothing.
func checkSandbox(thread int, dir string, paths []workspace.Path) error {
	table, err := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", thread))
	for _, p := range paths {
		if err == nil && !mayWriteAt(string(table), dir, p) {
			return workspace.Errorf(workspace.Denied, "the sandbox does not let this command write there").At(p)
		}
	}
	return err
}

var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// mayWriteAt reads a table of mounts, in which each covers those before it at and under its mount point.
func mayWriteAt(table, dir string, p workspace.Path) bool {
	within := func(name, dir string) bool { return strings.HasPrefix(name+"/", strings.TrimSuffix(dir, "/")+"/") }
	target, confined, writable := filepath.Join(dir, string(p)), false, false
	for line := range strings.Lines(table) {
		fields := strings.Fields(line) // two IDs, the device, what is mounted, where, and how
		if len(fields) < 6 {
			return false
		}
		source, point, readOnly := mountEscapes.Replace(fields[3]), mountEscapes.Replace(fields[4]), !strings.HasPrefix(fields[5], "rw")
		if point == "/" {
			confined = readOnly
		}
		if within(target, point) {
			writable = !readOnly && slices.Contains(fields[6:], "fuse.mews") && filepath.Join(dir, source) == point
		} else if within(point, target) && readOnly {
			writable = false
		}
	}
	return confined && writable
}

// mayChangeFor is the check for a command that a thread has forwarded. To drop a path changes nothing that the sandbox guards.
func (a *app) mayChangeFor(m *mount.Mount, thread int, dir string) func(workspace.Path) error {
	return func(p workspace.Path) error {
		if len(a.changing) == 0 {
			return nil
		}
		return cmp.Or(checkSandbox(thread, dir, a.changing), m.MayChange(thread, p))
	}
}
