package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// A runCluster is a cluster for tests of "mews run".
type runCluster struct {
	*local.Cluster
	inProcess *nodetest.Cluster // in place of that
	client    *client.Client
	shells    atomic.Int64
}

func (c *runCluster) Addrs() []string {
	if c.inProcess != nil {
		return c.inProcess.Addrs()
	}
	return c.Cluster.Addrs()
}

func startForRuns(t *testing.T, cuts ...string) *runCluster {
	nodetest.NeedFUSE(t)
	binary, err := exec.LookPath("mews")
	check(t, err)
	// Only a test sends SIGKILL. A race or a panic ends a node in another way.
	exited := func(n local.Node, end *os.ProcessState) {
		if status := end.Sys().(syscall.WaitStatus); !status.Signaled() || status.Signal() != syscall.SIGKILL {
			failOnExit(t)(n, end)
		}
	}
	cluster, err := local.Start(t.Context(), local.Options{Binary: binary, Dir: t.TempDir(), Cuts: cuts, Exited: exited})
	check(t, err)
	t.Cleanup(func() { cluster.Close() })
	c, err := client.Dial(cluster.Addrs())
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return &runCluster{Cluster: cluster, client: c}
}

// whileStopped is a script that runs another while no node can answer.
// A signal takes a while to stop every thread, and a node that still runs would answer, so it waits for them all.
func (c *runCluster) whileStopped(script string) string {
	var pids string
	for _, n := range c.Nodes() {
		pids += fmt.Sprint(" ", n.PID)
	}
	return "kill -STOP" + pids + "; for pid in" + pids + "; do while grep -hs ^State: /proc/$pid/task/*/status | grep -qv stopped; do :; done; done; " +
		script + "; kill -CONT" + pids
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A shell runs scripts in one directory of the tree. $T is a directory of its own outside it.
type shell struct {
	*runCluster
	dir, temp string
}

var startingTree = map[string]string{
	"f": "1\n", "g": "1\n", "log": "1\n", "board": "one\ntwo\n", "news": "old\n", "d/a": "1\n", "d/b": "1\n", "d/sub/c": "1\n",
}

func (c *runCluster) newShell(t *testing.T) *shell {
	s := &shell{c, fmt.Sprint("case", c.shells.Add(1)), t.TempDir()}
	check(t, c.client.Transact(t.Context(), func(_ context.Context, tx *client.Txn) (err error) {
		for name, text := range startingTree {
			err = cmp.Or(err, tx.WriteFile(s.dir+"/"+name, []byte(text), 0o644))
		}
		return cmp.Or(err, tx.Mkdir(s.dir+"/empty"), tx.Symlink("f", s.dir+"/link"))
	}))
	return s
}

// prelude gives each script "holds FILE LINE...", "refused COMMAND...", and "meanwhile SCRIPT", which commits another run.
const prelude = `set -e
holds() { file=$1; shift; printf '%s\n' "$@" | cmp -s - "$file" || { echo "$file does not hold $*, but:"; od -c "$file"; exit 9; } >&2; }
refused() { if "$@"; then echo "$* was let through"; exit 9; fi >&2; }
meanwhile() { (cd /; unset MEWS_TXN; mews run -C "$D" -- sh -c "$PRELUDE$1" >&2); }
`

func quote(script string) string { return "'" + strings.ReplaceAll(script, "'", `'\''`) + "'" }

// A ran is how a script ended.
type ran struct {
	verdict
	code           int
	stdout, stderr string
}

func (r ran) String() string { return fmt.Sprintf("exit code %d\n%s%s", r.code, r.stdout, r.stderr) }

// run gives a script to "mews run".
func (s *shell) run(t *testing.T, script string, flags ...string) ran {
	return s.start(t, "mews", append(append([]string{"run", "--json", "-C", s.dir}, flags...), "--", "sh", "-c", prelude+script)...)
}

func (s *shell) must(t *testing.T, script string, flags ...string) {
	t.Helper()
	if got := s.run(t, script, flags...); got.code != exitDone {
		t.Fatalf("%s: %s", script, got)
	}
}

func (s *shell) start(t *testing.T, program string, args ...string) ran {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var stdout, stderr strings.Builder
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdout, cmd.Stderr, cmd.Dir, cmd.WaitDelay = &stdout, &stderr, s.temp, 10*time.Second
	cmd.Env = append(os.Environ(), "MEWS_TXN=", "MEWS_ADDR="+strings.Join(s.Addrs(), ","), "MEWS_HOME="+s.temp+"/home", "D="+s.dir, "T="+s.temp, "PRELUDE="+prelude)
	if err := cmd.Run(); cmd.ProcessState == nil || ctx.Err() != nil {
		t.Errorf("%s %q: %v\n%s", program, args, err, &stderr)
	}
	got := ran{code: cmd.ProcessState.ExitCode(), stdout: stdout.String(), stderr: stderr.String()}
	if i := strings.LastIndex("\n"+got.stdout, "\n{"); i >= 0 {
		_ = json.Unmarshal([]byte(got.stdout[i:]), &got.verdict) // without one, its Outcome is empty
	}
	return got
}
