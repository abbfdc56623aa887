package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
)

// A passedExit is how CMD ended, and so how mews does.
type passedExit int

func (passedExit) Error() string { return "the command failed" }

// exitOfTimeout is how timeout(1) says that it has sent its command a signal.
const exitOfTimeout passedExit = 124

// environment is that of the programs in a run.
func (r *runner) environment(tx *client.Txn, b *berth) []string {
	env := append(os.Environ(), "MEWS_TXN="+tx.ID().String(), "MEWS_ROOT="+b.tree(), "MEWS_ADDR="+r.addr, "MEWS_AUTHOR="+r.who(),
		"MEWS_HOME="+filepath.Dir(filepath.Dir(b.dir)), "PATH="+b.bin()+":"+cmp.Or(os.Getenv("PATH"), "/usr/bin:/bin"))
	if r.token != "" {
		env = append(env, "MEWS_TOKEN="+r.token)
	}
	if !r.unsafeLinks {
		env = append(env, refuseBareRepositories()...)
	}
	return env
}

// program is one to be run in the mount.
func (a *attempt) program(ctx context.Context, args ...string) *exec.Cmd {
	// The shell changes directory for us. If Go did, it would be suspended
	// meanwhile, and could not answer the kernel's questions about the mount.
	shell, dir := shellFor(a.env), filepath.Join(a.berth.tree(), a.dir)
	for _, v := range a.env {
		if len(shell) > 1 && (strings.HasPrefix(v, "SHELLOPTS=") || strings.HasPrefix(v, "BASHOPTS=")) { // which bash replaces with its own
			if strings.Contains(args[0], "=") { // env would take that program for a variable, and has no way to be told otherwise
				args = append([]string{"nice", "-n", "0", "--"}, args...)
			}
			args = append([]string{"/usr/bin/env", v}, args...)
		}
	}
	cmd := exec.CommandContext(ctx, shell[0], slices.Concat(shell[1:], []string{"-c", `cd "$1" && shift && exec "$@"`, "mews run", dir}, args)...)
	cmd.Env = a.env
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	return cmd
}

var shellVariable = regexp.MustCompile(`^[A-Za-z_]\w*=`)

// shellFor is a shell that passes all of env on. Dash, which /bin/sh often is, drops a variable such as app.profile.
func shellFor(env []string) []string {
	if slices.ContainsFunc(env, func(v string) bool { return !shellVariable.MatchString(v) }) {
		if _, err := exec.LookPath("/bin/bash"); err == nil {
			return []string{"/bin/bash", "--norc", "-p"} // which takes no functions, options or start-up file from env
		}
	}
	return []string{"/bin/sh"}
}

func (a *attempt) execute(ctx context.Context, stdin io.Reader) error {
	args, env := a.command, a.env
	if a.session != nil {
		args, env = a.session.Args, slices.Concat(env, a.session.Env)
	}
	cmd := a.program(ctx, args...)
	cmd.Env = env
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = stdin, exact(a.stdout), exact(a.stderr), a.extraFiles(a.berth.lock)
	err := cmd.Run()
	if err == nil && a.session != nil && a.session.PID() == 0 {
		a.notef("mews: %s ran no hook, so its model could not be told of conflicts; see whether a flag or a setting turns hooks off", a.harness.Name)
	}
	exit, ok := errors.AsType[*exec.ExitError](err)
	if !ok {
		return err
	}
	if status, ok := exit.Sys().(syscall.WaitStatus); ok && status.Signaled() {
		return passedExit(128 + int(status.Signal()))
	}
	return passedExit(exit.ExitCode())
}

// runVerify shows the command's output on stderr, and keeps the end of it for the model.
func (a *attempt) runVerify(ctx context.Context, command string) (output string, ok bool, err error) {
	var end lastBytes
	cmd := a.program(ctx, "/bin/sh", "-c", command)
	cmd.Stdout, cmd.ExtraFiles = io.MultiWriter(&end, a.stderr), []*os.File{a.berth.lock}
	cmd.Stderr = cmd.Stdout
	a.notef("mews: verifying: %s", command)
	began := mount.Now()
	err = cmd.Run()
	if _, exited := errors.AsType[*exec.ExitError](err); exited || errors.Is(err, exec.ErrWaitDelay) {
		err = ctx.Err()
	}
	if err == nil { // even after a failure, or what a job still writes would not be taken back
		err = a.awaitVerifyJobs(ctx, began)
	}
	return string(end), err == nil && cmd.ProcessState.Success(), err
}

type lastBytes []byte

func (b *lastBytes) Write(data []byte) (int, error) {
	const kept = 16 << 10
	if *b = append(*b, data...); len(*b) > 2*kept {
		*b = bytes.Clone((*b)[len(*b)-kept:])
	}
	return len(data), nil
}

// refuseBareRepositories is the environment that keeps git from taking a directory of the tree for a repository
// because it holds HEAD, objects and refs, and obeying its config. It adds to the user's own entries, which win.
func refuseBareRepositories() []string {
	const key = "safe.bareRepository"
	n, err := strconv.Atoi(cmp.Or(strings.TrimSpace(os.Getenv("GIT_CONFIG_COUNT")), "0"))
	if err != nil || n < 0 {
		return nil // git will refuse to run at all
	}
	for i := range n {
		if name, ok := os.LookupEnv(fmt.Sprint("GIT_CONFIG_KEY_", i)); !ok || strings.EqualFold(name, key) {
			return nil
		}
	}
	return []string{fmt.Sprint("GIT_CONFIG_COUNT=", n+1), fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", n, key), fmt.Sprintf("GIT_CONFIG_VALUE_%d=explicit", n)}
}
