package main

import (
	"context"
	"errors"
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

// awaitConflicts also checks now and then by itself, since a notice can be lost.
func awaitConflicts(ctx context.Context, tx *client.Txn) ([]workspace.Conflict, error) {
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
		conflicts, err := tx.Check()
		if tx.Ended() {
			return nil, nil
		}
		if conflicts = slices.DeleteFunc(conflicts, func(c workspace.Conflict) bool { return c.By == tx.ID() }); err != nil || len(conflicts) > 0 {
			return conflicts, err
		}
	}
}

func (a *app) reportConflicts(result object, conflicts []workspace.Conflict, ifNone, ifAny string) error {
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
	return &cobra.Command{
		Use:   "retry",
		Short: "Carry the work to a new transaction, and print its ID",
		Long: `Retry keeps the staged changes and the reads of a transaction that has aborted, or is
going to, and moves them to the present. It shows on stderr what conflicts, and the diffs.

Each such path goes on conflicting until you have read it again and, if you had
changed it, written it again; or until you "mews drop" it.`,
		Example: "  mews commit || export MEWS_TXN=$(mews retry)",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.inTxn(cmd.Context(), func(c *client.Client, tx *client.Txn) error {
				next, conflicts, err := tx.Retry()
				if err != nil {
					return err
				}
				defer next.Close()
				explained := a.explainConflicts(cmd.Context(), c, conflicts, next.Snapshot())
				return a.report(object{"txn": next.ID(), "snapshot": next.Snapshot(), "conflicts": explained}, "%s", next.ID())
			})
		},
	}
}

type explainedConflict struct {
	workspace.Conflict
	Diff string `json:"diff,omitempty"`
}

// explainConflicts adds the diffs of the first few, and unless the result is JSON, shows them.
func (a *app) explainConflicts(ctx context.Context, c *client.Client, conflicts []workspace.Conflict, now workspace.Timestamp) []explainedConflict {
	const mostDiffs = 50
	explained := make([]explainedConflict, len(conflicts))
	for i, escaped := range escapeConflicts(conflicts) {
		var text string
		if i < mostDiffs && (i == 0 || conflicts[i].Path != conflicts[i-1].Path) {
			text = diff.Conflict(ctx, c, conflicts[i], now)
		}
		if explained[i] = (explainedConflict{escaped, api.Escape(text)}); !a.json {
			a.notef("%s", trimNewline(conflicts[i].String()+"\n"+text))
		}
	}
	return explained
}

func dropCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "drop PATH",
		Short: "After a retry, give up a conflicted path: the change to it, and the reliance on it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path, err := pathArg(args, 0)
			if err == nil {
				_, err = a.txnID()
			}
			if err != nil {
				return err
			}
			return a.update(cmd.Context(), func(tx *client.Txn) error { return tx.Drop(path.String()) })
		},
	}
}
