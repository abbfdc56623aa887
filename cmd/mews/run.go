package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

type runner struct {
	*app
	mountFlags
	retries      uint
	message, dir string
	command      []string
	input        input
	inherited    map[int]*os.File
}

func runCommand(a *app) *cobra.Command {
	r := runner{app: a}
	cmd := &cobra.Command{
		Use:   "run [--follow] [--retries N] -- CMD [ARG...]",
		Short: "Run a command in a mounted transaction, and commit if it exits with 0",
		Long: `Run starts CMD in a directory that is one transaction, and notes what it reads there.
If CMD exits with 0, what it changed is committed. If not, that is discarded, and run
exits as CMD did. After a conflict (exit 75) the work is kept, for "mews retry".

CMD has MEWS_TXN set, so "mews grep", "swap" and "check" join its transaction.
New files that a .gitignore or .mewsignore matches stay local, and go when it ends.
With --retries, each run of CMD gets the same standard input, unless that is a terminal,
and no other descriptor, since it could not be read twice.`,
		Example: "  mews run -C repo -- sh -c 'gofmt -w . && go test ./...'",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if a.txn != "" {
				return usagef(`run begins a transaction of its own; unset MEWS_TXN and --txn, or use "mews mount"`)
			}
			dir, err := workspace.ParsePath(r.dir)
			if err != nil {
				return err
			}
			r.dir, r.command = string(dir), args
			return r.run(cmd.Context())
		},
	}
	r.add(cmd)
	cmd.Flags().UintVar(&r.retries, "retries", 0, "after a conflict, run CMD again from the start, up to `N` times")
	cmd.Flags().StringVarP(&r.message, "message", "m", "", "what the commit is for (default: the command)")
	cmd.Flags().StringVarP(&r.dir, "directory", "C", "", "start CMD at this `path` of the tree")
	cmd.Flags().SetInterspersed(false)
	return cmd
}

func (r *runner) run(ctx context.Context) error {
	r.inherited = inheritedFiles()
	var err error
	if r.input, err = r.openInput(); err != nil {
		return err
	}
	tx, err := r.beginKept(ctx, r.follow)
	for left := r.retries; err == nil; left-- {
		err = r.attempt(ctx, tx)
		abort, aborted := errors.AsType[*workspace.AbortError](err)
		if !aborted || left == 0 || ctx.Err() != nil {
			return errors.Join(r.conclude(tx, err), tx.Close())
		}
		r.notef("mews: %v\nmews: running it again", abort)
		tx, err = tx.Restart()
	}
	return err
}

// attempt leaves the transaction open if, and only if, it holds work that has not landed and might.
func (r *runner) attempt(ctx context.Context, tx *client.Txn) error {
	b, err := r.takeBerth()
	if err != nil {
		return errors.Join(err, tx.Discard())
	}
	defer b.lock.Close()
	m, err := r.mount(context.WithoutCancel(ctx), tx, b, b.tree(), r.mountFlags)
	if err != nil {
		return errors.Join(err, tx.Discard())
	}
	tx.Doomed() // for its reservations
	stdin, finish, err := r.input()
	if err != nil {
		return errors.Join(err, m.Close(), tx.Discard())
	}
	err = cmp.Or(r.execute(ctx, tx, b, stdin), ctx.Err())
	var busy error
	if err == nil {
		busy = awaitBackground(ctx, tx)
	}
	closeErr := cmp.Or(m.Close(), busy)
	err = cmp.Or(finish(), err) // only now, or a program left running would see the input end, and finish its file
	switch failure := m.Failure(); {
	case err != nil && errors.Is(failure, workspace.Unauthenticated): // through no fault of the work's
		return errors.Join(fmt.Errorf("nothing was committed: %w", failure), closeErr)
	case err != nil:
		return cmp.Or(tx.Discard(), err)
	case closeErr != nil:
		return closeErr
	case tx.Ended():
		return endedByCommand(tx)
	case failure != nil:
		return fmt.Errorf("nothing was committed, because the command may have taken a failure for an answer: %w", failure)
	}
	return r.commit(ctx, tx, m)
}

// endedByCommand keeps it true that an exit with 0 means that the work has landed.
func endedByCommand(tx *client.Txn) error {
	if _, err := tx.Commit(""); err == nil || errors.Is(err, workspace.Unknown) { // it sends nothing now
		return err
	}
	return errors.New("nothing was committed, because the command aborted or retried the transaction itself")
}

func (r *runner) commit(ctx context.Context, tx *client.Txn, m *mount.Mount) error {
	// If it cannot be pruned, because it has been sent or has expired, Commit will say so.
	if changed, _ := tx.Proxy().Prune(); !changed && !m.Touched() {
		return cmp.Or(tx.Discard(), r.announce(verdict{Txn: tx.ID(), Outcome: "unchanged"}))
	}
	command := strings.Join(r.command, " ")
	for {
		at, err := tx.Commit(cmp.Or(r.message, command[:min(len(command), 1000)]))
		if abort, ok := errors.AsType[*workspace.AbortError](err); ok {
			m.Advise(abort.Conflicts)
		}
		if err == nil {
			return r.announce(verdictOf(tx.ID(), workspace.Outcome{Committed: true, At: at}))
		} else if !errors.Is(err, workspace.Reserved) || ctx.Err() != nil {
			return err
		}
		r.notef("mews: waiting: %v", err)
	}
}

// announce leaves stdout to CMD, unless JSON was asked for.
func (r *runner) announce(v verdict) error {
	if r.json {
		return r.reportVerdict(v)
	} else if v.At != 0 {
		r.notef("mews: committed %s at %d", v.Txn, v.At)
	}
	return nil
}

func (r *runner) conclude(tx *client.Txn, err error) error {
	if err == nil || tx.Ended() {
		return err
	}
	r.notef("mews: the work is kept; to carry on with it: export MEWS_TXN=%s", tx.ID())
	r.txn = tx.ID().String()
	return r.reportFailure(tx.ID(), err)
}

// A passedExit is how CMD ended, and so how mews does.
type passedExit int

func (passedExit) Error() string { return "the command failed" }

func (r *runner) execute(ctx context.Context, tx *client.Txn, b *berth, stdin io.Reader) error {
	// The shell changes directory for us. If Go did, it would be suspended
	// meanwhile, and could not answer the kernel's questions about the mount.
	dir := filepath.Join(b.tree(), r.dir)
	cmd := exec.CommandContext(ctx, "/bin/sh", append([]string{"-c", `cd "$1" && shift && exec "$@"`, "mews run", dir}, r.command...)...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, exact(r.stdout), exact(r.stderr)
	cmd.ExtraFiles = r.extraFiles(b.lock)
	cmd.Env = append(os.Environ(), "MEWS_TXN="+tx.ID().String(), "MEWS_ROOT="+b.tree(), "MEWS_ADDR="+r.addr, "MEWS_AUTHOR="+r.who(),
		"MEWS_HOME="+filepath.Dir(filepath.Dir(b.dir)))
	if r.token != "" {
		cmd.Env = append(cmd.Env, "MEWS_TOKEN="+r.token)
	}
	if !r.unsafeLinks {
		cmd.Env = append(cmd.Env, refuseBareRepositories()...)
	}
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, 10*time.Second
	err := cmd.Run()
	exit, ok := errors.AsType[*exec.ExitError](err)
	if !ok {
		return err
	}
	if status, ok := exit.Sys().(syscall.WaitStatus); ok && status.Signaled() {
		return passedExit(128 + int(status.Signal()))
	}
	return passedExit(exit.ExitCode())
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
