package search

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
)

// An invocation is how a tool was started.
type invocation struct {
	name     string
	args     []string // after the name
	terminal bool     // its output may be going to one
	getenv   func(name string) string
	readFile func(name string) (string, error)
}

// A plan is what to ask the servers for an invocation.
type plan struct {
	operands []string
	queries  func(root) []client.Query

	follows     bool                    // links
	readsFiles  bool                    // what it prints for a file that is found is not settled by the queries
	meetsOutput bool                    // it complains if it comes to the file that it writes
	ignoreFiles []string                // the names of those that it obeys
	searches    func(root) client.Query // at least the files that it would search, if it needs a [sample]
}

var planners = map[string]func(invocation) (*plan, error){
	"rg": planRipgrep, "grep": planGrep, "egrep": planGrep, "fgrep": planGrep, "ugrep": planGrep, "find": planFind, "bfs": planFind,
}

// Views returns the [mount.Options.Search] of a mount at dir, which must have no links in it.
// Each search that has to do without a view is explained to warn.
func Views(dir string, warn func(error)) func(mount.Process) mount.View {
	var known programs
	return func(p mount.Process) mount.View {
		name := path.Base(p.Args[0])
		if planners[name] == nil || inside(dir, p.Exe) || !known.is(p, name) { // one that has been built in the mount could do anything
			return nil
		}
		proc := fmt.Sprintf("/proc/%d/", p.PID)
		output, err := os.Readlink(proc + "fd/1")
		in := invocation{name: name, args: p.Args[1:], getenv: p.Getenv, terminal: err != nil || strings.HasPrefix(output, "/dev/") && output != os.DevNull}
		in.readFile = func(name string) (string, error) {
			if !path.IsAbs(name) || inside(dir, path.Clean(name)) {
				return "", errors.ErrUnsupported
			}
			return readSmallFile(proc + "root" + name)
		}
		v := &view{tool: name, mount: dir, output: output, warn: warn}
		v.cwd, _ = os.Readlink(proc + "cwd")
		if v.plan, err = planners[name](in); err != nil {
			v.plan, v.refusal = new(plan), fmt.Errorf("mews does not understand %w", err)
		}
		return v
	}
}

func inside(dir, name string) bool { return name == dir || strings.HasPrefix(name, dir+"/") }

// readSmallFile neither waits for a pipe nor reads without end, whatever the process has named.
func readSmallFile(name string) (string, error) {
	const most = 64 << 10
	file, err := os.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK|syscall.O_NOCTTY, 0)
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() || info.Size() > most {
		return "", errors.ErrUnsupported
	}
	text, err := io.ReadAll(io.LimitReader(file, most))
	return string(text), err
}
