package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/diff"
	"github.com/kestrel-works/mews/workspace"
)

func checkCommand(a *app) *cobra.Command {
	var wait bool
	cmd := &cobra.Command{
		Use:     "check [--wait]",
		Short:   "Show the conflicts that a commit would meet now",
		Example: "  think & mews check --wait || kill $!   # stop thinking as soon as it is in vain",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.inTxn(cmd.Context(), func(_ *client.Client, tx *client.Txn) error {
				conflicts, err := tx.Check()
				if wait && err == nil && len(conflicts) == 0 {
					conflicts, err = awaitConflicts(cmd.Context(), tx)
				} else if wait && slices.ContainsFunc(conflicts, func(c workspace.Conflict) bool { return !tx.Clearable(c) }) {
					select { // it listens all the same, since that is how its next attempt gets a turn at a hot file
					case <-tx.Doomed():
					case <-cmd.Context().Done():
					case <-time.After(5 * time.Second):
					}
				}
				if err != nil {
					return err
				}
				return a.reportConflicts(object{"txn": tx.ID()}, conflicts, "no conflicts so far", "a commit would abort")
			})
		},
	}
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until there is one, or the transaction ends; meanwhile hold its reservations")
	return cmd
}

// An awaited is what awaitConflicts needs of a transaction.
type awaited interface {
	Doomed() <-chan struct{}
	Ended() bool
	Check() ([]workspace.Conflict, error)
}

// awaitConflicts also checks now and then by itself, since a notice can be lost.
// It gives another process's commit a while to end, but that process may have died.
func awaitConflicts(ctx context.Context, tx awaited) ([]workspace.Conflict, error) {
	var inDoubt time.Time // since when
	for doomed, ended, recheck := tx.Doomed(), time.Tick(100*time.Millisecond), time.Tick(10*time.Second); ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ended:
			if !tx.Ended() {
				continue
			}
		case <-doomed:
			doomed = nil
		case <-recheck:
		}
		switch conflicts, err := tx.Check(); {
		case tx.Ended():
			return nil, nil
		case errors.Is(err, workspace.Unknown):
			if inDoubt = cmp.Or(inDoubt, time.Now()); time.Since(inDoubt) > 5*time.Second {
				return nil, err
			}
		case err != nil || len(conflicts) > 0:
			return conflicts, err
		default:
			inDoubt = time.Time{}
		}
	}
}

func (a *app) reportConflicts(result object, found []workspace.Conflict, ifNone, ifAny string) error {
	conflicts := workspace.ByPath(found)
	if result["conflicts"] = escapeConflicts(conflicts); len(conflicts) == 0 {
		return a.report(result, "%s", ifNone)
	}
	return errors.Join(a.report(result, "%s", conflictLines(conflicts)),
		workspace.Errorf(workspace.Conflicted, "%s: %s", count(len(conflicts), "conflict"), ifAny))
}

func advanceCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "advance",
		Short: "Move the snapshot to the present, if nothing conflicts there",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.inTxn(cmd.Context(), func(_ *client.Client, tx *client.Txn) error {
				conflicts, err := tx.Advance()
				if err != nil {
					return err
				}
				return a.reportConflicts(object{"txn": tx.ID(), "snapshot": tx.Snapshot()}, conflicts, "advanced", "the snapshot has not moved")
			})
		},
	}
}

func retryCommand(a *app) *cobra.Command {
	var show bool
	cmd := &cobra.Command{
		Use:   "retry [--show]",
		Short: "Carry the work to a new transaction, and print its ID",
		Long: `Retry keeps the staged changes and the reads of a transaction that has aborted, or is
going to, and moves them to the present. It prints on stderr what conflicts, and the diffs.

Each such path now shows the other's version, and goes on conflicting until you have seen
what changed: by --show, or by running "mews cat", "ls" or "grep" on it again. If you had
changed it too, your change is set aside ("mews diff" and "mews cat --mine" show it), and
you must then write the path again. Or give it up, with "mews drop".

If retry fails, it prints the old ID, which still has the work.`,
		Example: "  mews commit || export MEWS_TXN=$(mews retry --show)",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.inTxn(cmd.Context(), func(c *client.Client, tx *client.Txn) error {
				next, conflicts, err := tx.Retry()
				if err != nil {
					return err
				}
				defer next.Close()
				if show && a.task != nil && !a.json { // a harness would cut all the diffs at once
					_, err := fmt.Fprintln(a.stdout, next.ID())
					a.notef("%s", a.task.Page(cmd.Context(), next))
					return err
				}
				shown, err := a.reportRetry(cmd.Context(), c, next, conflicts, show)
				if err != nil || !show {
					return err
				}
				return a.give(next, shown...)
			})
		},
	}
	// This clears conflicts without a read of each file, a gain that was not measured. It is off because a diff that nobody reads would
	// clear one too. Turn it on if the whole output reaches whoever repairs the work. See journal/clearing-a-conflict.md.
	cmd.Flags().BoolVar(&show, "show", false, "you will read the diffs, so they clear the conflicts that they show in full")
	return cmd
}

type explainedConflict struct {
	workspace.PathConflict
	Diff string `json:"diff,omitempty"`
}

// reportRetry prints the new ID, the conflicts, and the diffs of the first few paths, or
// with all, of as many as a reader could use. It returns those that it has printed in full.
func (a *app) reportRetry(ctx context.Context, c *client.Client, tx *client.Txn, conflicts []workspace.Conflict, all bool) (shown []client.View, err error) {
	diffs, room := 50, 16<<20
	if all {
		diffs = 5000
	}
	if !a.json { // first, since whatever happens next, the work is now under this ID
		_, err = fmt.Fprintln(a.stdout, tx.ID())
	}
	explained := []explainedConflict{}
	for _, account := range diff.Accounts(tx, conflicts) {
		var text string
		var complete bool
		if diffs--; diffs >= 0 && room > 0 {
			text, complete = account.Diff(ctx, c, tx.Snapshot())
			account = account.AsOf(ctx, c, tx.Snapshot())
		}
		if room -= len(text); complete {
			shown = append(shown, account.View())
		}
		named := workspace.ByPath(account.Conflicts)
		if !a.json {
			_, printErr := fmt.Fprintf(a.stderr, "%s\n%s", conflictLines(named), text)
			err = cmp.Or(err, printErr)
			continue
		}
		explained = append(explained, explainedConflict{escapeConflicts(named)[0], api.Escape(text)})
	}
	if a.json {
		err = a.printJSON(object{"txn": tx.ID(), "snapshot": tx.Snapshot(), "conflicts": explained})
	} else if left := len(workspace.ByPath(tx.Ungiven(shown...))); all && left > 0 {
		a.notef(`mews: not shown in full: %s; read those paths, or run "mews retry --show" again for more`, count(left, "conflict"))
	}
	return shown, err
}

func dropCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "drop PATH",
		Short: "Give up a path that keeps a commit from landing: the change to it, and the reliance on it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path, err := pathArg(args, 0)
			if err == nil {
				_, err = a.txnID()
			}
			if err != nil {
				return err
			}
			return a.update(cmd.Context(), func(tx *client.Txn) error {
				discarded, err := diff.Drop(tx, path)
				for _, line := range discarded {
					a.notef("mews: %s", line)
				}
				return err
			})
		},
	}
}
