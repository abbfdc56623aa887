package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/repo"
	"github.com/kestrel-works/mews/internal/access/harness"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/workspace"
)

type runner struct {
	*app
	mountFlags
	harnessFlags
	retries      uint
	message, dir string
	verify       string
	command      []string
	input        input
	inherited    map[int]*os.File
	// landed is the last commit at an agent's stop. After one the command is not started again, or it would do that work twice.
	landed mount.Landing
	// record is that of the attempt's conversation. One that was resumed cannot start again from nothing.
	record  record
	resumed bool
	leftIn  map[string]workspace.TxnID // for the record of each that the user has left with work staged
}

func runCommand(a *app) *cobra.Command {
	r := runner{app: a}
	cmd := &cobra.Command{
		Use:   "run [--follow] [--retries N] [--verify CMD] -- CMD [ARG...]",
		Short: "Run a command in a mounted transaction, and commit if it exits with 0",
		Long: `Run starts CMD in a directory that is one transaction, and notes what it reads there.
If CMD exits with 0, what it changed is committed. If not, that is discarded, and run
exits as CMD did. After a conflict (exit 75) the work is kept, for "mews retry".

If CMD is a coding agent that mews knows, it follows, and a conflict is put before the
model, which mends it in the same conversation. Its work lands when the model stops,
and is kept if the agent ends in any other way.

CMD has MEWS_TXN set, so "mews grep", "swap" and "check" join its transaction.
New files that a .gitignore or .mewsignore matches stay local, and are there for the next run.
With --retries, each run of CMD gets the same standard input, unless that is a terminal,
and no other descriptor, since it could not be read twice.`,
		Example: "  mews run -C repo -- claude -p 'Fix the flaky test'\n  mews run -C repo -- sh -c 'gofmt -w . && go test ./...'",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if a.txn != "" {
				return usagef(`run begins a transaction of its own; unset MEWS_TXN and --txn, or use "mews mount"`)
			}
			dir, err := workspace.ParsePath(r.dir)
			if err != nil {
				return err
			}
			r.dir, r.command, r.supervised = string(dir), args, r.verify != ""
			if err := r.chooseHarness(cmd); err != nil {
				return err
			}
			return r.run(cmd.Context())
		},
	}
	r.add(cmd)
	r.addHarness(cmd)
	// Retries land a command that meets a conflict, without a person: with 30, all of 100 overlapping tasks landed (docs/performance.md).
	// There are none by default, because what a command does outside the tree would be done again. Allow some if it is safe to repeat. See
	// journal/repair-in-place.md.
	cmd.Flags().UintVar(&r.retries, "retries", 0, "after a conflict, run CMD again from the start, up to `N` times")
	// This keeps work that fails its tests out of the tree; how often it does was not measured. It is off because only the user knows the
	// command, and a tool that goes by times then builds in full (make: 6.3 s for 0.34 s). Turn it on wherever there are tests. See
	// journal/repair-in-place.md and journal/bugs/verify-passes-on-stale-products.md.
	cmd.Flags().StringVar(&r.verify, "verify", "", "a shell `command` that must succeed before the commit; it is run again if only what it read has changed")
	// This spares --verify a rebuild; the gain was not measured, but to do without products took make from 0.34 s to 6.3 s. It is off
	// because a stale product can pass a broken tree. Use it for dependencies that the task cannot have changed. See
	// journal/bugs/verify-passes-on-stale-products.md.
	cmd.Flags().StringArrayVar(&r.verifyWith, "verify-with", nil, "let --verify use the ignored files that match this `pattern`, even if what they were made from has changed")
	cmd.Flags().StringVarP(&r.message, "message", "m", "", "what the commit is for, unless CMD runs git commit (default: the command, or an agent's prompt)")
	cmd.Flags().StringVarP(&r.dir, "directory", "C", "", "start CMD at this `path` of the tree")
	cmd.Flags().SetInterspersed(false)
	return cmd
}

func (r *runner) run(ctx context.Context) error {
	mount.MarkDescendants()
	r.inherited = inheritedFiles()
	var err error
	if r.input, err = r.openInput(); err != nil {
		return err
	}
	options := following(r.follow)
	if r.harness != nil && !r.noRepair {
		options = append(options, client.Repairing())
	}
	tx, err := r.beginKept(ctx, options)
	for left := r.retries; err == nil; left-- {
		tx, err = r.attempt(ctx, tx)
		abort, aborted := errors.AsType[*workspace.AbortError](err)
		if !aborted || left == 0 || r.landed.At != 0 || r.resumed || ctx.Err() != nil {
			return errors.Join(r.conclude(tx, err), tx.Close())
		}
		r.notef("mews: %v\nmews: running it again", abort)
		r.clean = false
		r.forgetConversation()
		tx, err = tx.Restart()
	}
	return err
}

// An attempt is one run of the command, in one mount.
type attempt struct {
	*runner
	berth *berth
	mount *mount.Mount
	task  *repair.Task
	git   *repo.Repo
	env   []string
	// gitMade is closed once git is there. The mount comes first, and may be asked to commit by another process at any time.
	gitMade chan struct{}

	session *harness.Session // nil unless the command is an agent
	// unchanged says that the conversation which was last taken up has been resumed, and that all it had read still held.
	unchanged bool
}

// attempt returns the mount's last transaction. It leaves that open if, and only if, it holds work that has not landed and might.
func (r *runner) attempt(ctx context.Context, tx *client.Txn) (*client.Txn, error) {
	flags := r.mountFlags
	flags.berth, flags.resumes = r.lastRun(ctx, tx)
	b, err := r.takeBerth(tx, r.dir, flags)
	if err != nil {
		return tx, errors.Join(err, tx.Discard())
	}
	defer b.release(r.layerSpace)
	a := &attempt{runner: r, berth: b, env: r.environment(tx, b)}
	if err = cmp.Or(b.link("mews"), a.installGit(&flags), a.openSession(ctx)); a.session != nil {
		defer a.session.Close()
		defer a.releaseRecord()
		flags.scans, flags.view = a.session.Scans, a.session.View
	}
	if err == nil {
		flags.killed = b.noteRun()
		a.mount, err = r.mount(context.WithoutCancel(ctx), tx, b, b.tree(), flags)
	}
	if err != nil {
		return tx, errors.Join(err, tx.Discard())
	}
	tx.Doomed() // for its reservations
	a.serveGit(tx.ID())
	a.task = repair.New(r.conn, a.mount, repair.Options{
		Dir: workspace.Path(r.dir), Verify: r.verify, Silent: r.noRepair, Run: a.runVerify, Message: a.commitMessage, Git: a.git, Notef: r.notef,
	})
	if r.running.Store(a.task); a.session != nil {
		a.session.Serve(a.mount.Control, a.task)
	}
	err = a.run(ctx)
	return a.mount.Txn(), err
}

func (a *attempt) run(ctx context.Context) error {
	m := a.mount
	in, err := a.input()
	if err != nil {
		return errors.Join(err, m.Close(), m.Txn().Discard())
	}
	defer in.close()
	unlanded, err := a.converse(ctx, in.Reader, in.failure)
	if err == nil && unlanded == nil {
		unlanded = a.awaitBackground(ctx)
	}
	a.noteUnlanded(ctx)
	finishes := a.supervised && !m.Ended()
	if err = cmp.Or(in.failure(), err); finishes && err == nil && unlanded == nil {
		unlanded = a.task.Finish(ctx)
	}
	if exit, _ := errors.AsType[passedExit](err); exit > 128 || exit == exitOfTimeout || ctx.Err() != nil { // a signal cut it short
		m.AbandonLocal()
	}
	left := a.leftRunning()
	if a.session != nil {
		m.AbandonIfBusy(m.LeftByCalls())
	} else {
		m.AbandonIfBusy(left)
	}
	if a.berth.noteLeft(left); err != nil || unlanded != nil {
		m.NoteFailed(err != nil && a.session == nil && ctx.Err() == nil && a.task.InDoubt() == nil) // as end has it
	}
	unlanded = cmp.Or(m.Close(), unlanded)
	a.landed = a.task.Landed()
	a.shelve()
	if err = a.end(ctx, finishes, err, unlanded); err != nil && a.landed.At != 0 {
		a.notef("mews: committed %s at %d, but nothing after that", a.landed.Txn, a.landed.At)
		m.DropChanged()
	} else if err == nil {
		m.Landed()
	}
	if left = slices.DeleteFunc(left, func(p mount.Process) bool { return !p.Alive() }); err != nil && a.session != nil && len(left) > 0 {
		a.notef("mews: still running: %s. Stop that before you resume, or the agent gets another directory, and finds its conversation only by ID", nameProcesses(left))
	}
	return err
}

// end says what has come of a run whose mount has closed, and commits unless the task has seen to that.
// The command itself ended with err, and unlanded is whatever else stands in the way of its work.
func (a *attempt) end(ctx context.Context, finished bool, err, unlanded error) error {
	switch tx, failure := a.mount.Txn(), a.mount.Failure(); {
	case a.task.InDoubt() != nil: // however the command ended, its work may have landed
		return a.task.InDoubt()
	case err != nil && errors.Is(failure, workspace.Unauthenticated): // through no fault of the work's
		return errors.Join(fmt.Errorf("nothing was committed: %w", failure), unlanded)
	case err != nil && mount.IsTrouble(failure) && len(tx.Changes()) > 0: // nor may this be
		a.notef("mews: nothing was committed, and the command may have failed only because mews did: %v", failure)
		return err
	case err != nil && a.session != nil && len(tx.Changes()) > 0: // a rate limit or Ctrl-C is no verdict on an agent's work
		return err
	case err != nil && ctx.Err() != nil && len(tx.Changes()) > 0: // nor is a signal to mews, which the command might have survived
		return err
	case err != nil:
		return cmp.Or(tx.Discard(), err)
	case unlanded != nil:
		return unlanded
	case finished && len(tx.Changes()) > 0 && !tx.Ended():
		return errors.New("a program that was left running went on making changes, and those were not committed")
	case !finished && a.landed.At != 0 && (failure != nil || tx.ID() != a.landed.Txn):
		return cmp.Or(failure, endedByCommand(tx)) // no transaction could follow that commit, or the one that did was aborted
	case a.landed.At != 0:
		return cmp.Or(tx.Discard(), a.announce(verdictOf(a.landed.Txn, workspace.Outcome{Committed: true, At: a.landed.At})))
	case finished:
		return cmp.Or(tx.Discard(), a.announce(verdict{Txn: tx.ID(), Outcome: "unchanged"}))
	case tx.Ended():
		return endedByCommand(tx)
	default:
		return a.commit(ctx, tx)
	}
}

func (a *attempt) commitMessage() string {
	command := strings.Join(a.command, " ")
	if a.harness != nil {
		command = cmp.Or(promptOf(a.command[1:]), a.harness.Name)
	}
	return cmp.Or(a.git.Message(), a.message, command[:min(len(command), 1000)])
}

// endedByCommand keeps it true that an exit with 0 means that the work has landed.
func endedByCommand(tx *client.Txn) error {
	if _, err := tx.Commit(""); err == nil || errors.Is(err, workspace.Unknown) { // it sends nothing now
		return err
	}
	return errors.New("nothing was committed, because the command aborted the transaction itself")
}

func (a *attempt) commit(ctx context.Context, tx *client.Txn) error {
	// If it cannot be pruned, because it has been sent or has expired, Commit will say so.
	if changed, _ := tx.Proxy().Prune(); !changed && !a.mount.Touched() {
		return cmp.Or(tx.Discard(), a.announce(verdict{Txn: tx.ID(), Outcome: "unchanged"}))
	}
	for {
		at, err := tx.Commit(a.commitMessage())
		if abort, ok := errors.AsType[*workspace.AbortError](err); ok {
			a.mount.Advise(abort.Conflicts)
		}
		if err == nil {
			return a.announce(verdictOf(tx.ID(), workspace.Outcome{Committed: true, At: at}))
		} else if !errors.Is(err, workspace.Reserved) || ctx.Err() != nil {
			return err
		}
	}
}

// announce leaves stdout to CMD, unless JSON was asked for.
func (r *runner) announce(v verdict) error {
	if outliveReaders(); r.json {
		return r.done(r.reportVerdict(v))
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
	if r.txn = tx.ID().String(); r.harness != nil {
		r.notef(`mews: "mews diff" then shows it, "mews commit" lands it as it is, and "mews abort" discards it`)
		r.notef("mews: or resume the agent's conversation under \"mews run\", which takes the work over")
	}
	return r.reportFailure(tx.ID(), err)
}
