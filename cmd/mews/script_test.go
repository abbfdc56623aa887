package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/kestrel-works/mews/internal/verify/local"
)

func TestMain(m *testing.M) {
	// A race should kill a node, where a test will notice, and a command should not linger.
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0 clear_shadow_mmap_threshold=1073741824") // the last as in test.sh
	if filepath.Base(os.Args[0]) == "git" {                                                         // a run's link to this program
		main()
	}
	testscript.Main(m, map[string]func(){"mews": main})
}

// TestCommands runs scripts that share one cluster, each in a directory of its own.
func TestCommands(t *testing.T) {
	binary, err := exec.LookPath("mews")
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := local.Start(t.Context(), local.Options{
		Binary: binary, Dir: t.TempDir(), Cuts: []string{"conflict/docs", "txn/b"},
		Exited: failOnExit(t),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cluster.Close() })
	runScripts(t, "testdata/commands", "MEWS_ADDR="+strings.Join(cluster.Addrs(), ","), "NODE="+cluster.Addrs()[0])
}

// failOnExit is for a cluster whose nodes must all last. Two would carry on, and hide a race or a panic in the third.
func failOnExit(t *testing.T) func(local.Node, *os.ProcessState) {
	return func(n local.Node, end *os.ProcessState) {
		log, _ := os.ReadFile(n.Log)
		t.Errorf("node %s ended (%s):\n%s", n.Name, end, log)
	}
}

// TestClusters runs scripts that start and break clusters of their own.
func TestClusters(t *testing.T) { runScripts(t, "testdata/clusters") }

func runScripts(t *testing.T, dir string, vars ...string) {
	testscript.Run(t, testscript.Params{
		Dir: dir,
		Setup: func(env *testscript.Env) error {
			env.Vars = append(append(env.Vars, vars...), "MEWS_HOME="+filepath.Join(env.WorkDir, "home"), "GORACE="+os.Getenv("GORACE"))
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": exits, "capture": capture, "expand": expand, "eventually": eventually, "await-dev": awaitDev, "signal": sendSignal,
			"free-addrs": freeAddrs,
		},
	})
}

// exits CODE PROGRAM ARGS... runs a program, and demands that exit code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	err, code := ts.Exec(args[1], args[2:]...), 0
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code = exit.ExitCode()
	} else {
		ts.Check(err)
	}
	if strconv.Itoa(code) != args[0] {
		ts.Fatalf("exit code %d, want %s", code, args[0])
	}
}

// capture VAR [REGEXP] sets a variable to the last output, or to the first group matched in it.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	value := strings.TrimSpace(ts.ReadFile("stdout"))
	if len(args) > 1 {
		match := regexp.MustCompile(args[1]).FindStringSubmatch(value)
		if match == nil {
			ts.Fatalf("no match for %s", args[1])
		}
		value = match[1]
	}
	ts.Setenv(args[0], value)
}

// expand FILE replaces the variables in a file.
func expand(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(os.Expand(ts.ReadFile(args[0]), ts.Getenv)), 0o666))
}

// eventually PROGRAM ARGS... runs a program until it succeeds.
func eventually(ts *testscript.TestScript, _ bool, args []string) {
	deadline := time.Now().Add(2 * time.Minute)
	for tick := time.Tick(50 * time.Millisecond); ; <-tick {
		err := ts.Exec(args[0], args[1:]...)
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			ts.Fatalf("still failing: %v", err)
		}
	}
}

// await-dev DIR waits for DIR/cluster.json. It sets MEWS_ADDR, and for each node
// variables such as n1_addr, n1_pid, n1_dir and n1_command.
func awaitDev(ts *testscript.TestScript, _ bool, args []string) {
	path := filepath.Join(args[0], "cluster.json")
	eventually(ts, false, []string{"test", "-e", path})
	var cluster struct {
		Nodes []struct {
			Name    string   `json:"name"`
			Addr    string   `json:"addr"`
			PID     int      `json:"pid"`
			Dir     string   `json:"dir"`
			Command []string `json:"command"`
		} `json:"nodes"`
	}
	ts.Check(json.Unmarshal([]byte(ts.ReadFile(path)), &cluster))
	var addrs []string
	for _, n := range cluster.Nodes {
		addrs = append(addrs, n.Addr)
		ts.Setenv(n.Name+"_addr", n.Addr)
		ts.Setenv(n.Name+"_pid", fmt.Sprint(n.PID))
		ts.Setenv(n.Name+"_dir", n.Dir)
		ts.Setenv(n.Name+"_command", strings.Join(n.Command, " "))
	}
	ts.Setenv("MEWS_ADDR", strings.Join(addrs, ","))
}

// signal NAME PID... signals processes.
func sendSignal(ts *testscript.TestScript, _ bool, args []string) {
	sig := map[string]syscall.Signal{"KILL": syscall.SIGKILL, "STOP": syscall.SIGSTOP, "CONT": syscall.SIGCONT}[args[0]]
	for _, arg := range args[1:] {
		pid, err := strconv.Atoi(arg)
		ts.Check(err)
		ts.Check(syscall.Kill(pid, sig))
	}
}

// free-addrs VAR... sets each variable to an address that nothing listens on.
func freeAddrs(ts *testscript.TestScript, _ bool, args []string) {
	first := freePorts(ts.Defer)
	for i, name := range args {
		ts.Setenv(name, fmt.Sprint("127.0.0.1:", first+i))
	}
}
