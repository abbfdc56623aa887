package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func revertCommand(a *app) *cobra.Command {
	var message string
	cmd := &cobra.Command{
		Use:   "revert ID",
		Short: "Undo a commit, unless a later one has changed the same paths",
		Long: `Revert puts each path that a commit changed back as it was, in a new commit. With MEWS_TXN
it only stages that, so several commits can be undone at once: take the newest first.

It never merges. If a path is no longer as the commit left it, it changes nothing, names the
path and who changed it, and exits with 75. Revert that commit first, or fetch what you need
with "mews cat --at ID^ PATH".`,
	}
	cmd.Flags().StringVarP(&message, "message", "m", "", "the new commit's message (default: it names the old one)")
	return withCommit(a, cmd, func(ctx context.Context, c *client.Client, commit client.Commit) error {
		if a.txn != "" {
			if message != "" {
				return usagef(`in a transaction, revert only stages; give the message to "mews commit"`)
			}
			return a.update(ctx, func(tx *client.Txn) error { return a.stageRevert(ctx, c, tx, commit) })
		}
		tx, err := c.Begin(ctx)
		if err != nil {
			return err
		}
		if err := a.stageRevert(ctx, c, tx, commit); err != nil {
			return err
		} else if len(tx.Changes()) == 0 {
			return a.reportVerdict(verdict{Txn: tx.ID(), Outcome: "unchanged"})
		}
		at, err := tx.Commit(cmp.Or(message, revertMessage(commit)))
		if err != nil {
			return a.reportFailure(tx.ID(), err)
		}
		return a.done(a.reportVerdict(verdictOf(tx.ID(), workspace.Outcome{Committed: true, At: at})))
	})
}

func revertMessage(commit client.Commit) string {
	if subject := subjectOf(commit); subject != "" {
		return fmt.Sprintf("Revert \"%s\"\n\nThis reverts commit %s.", subject, commit.Txn)
	}
	return "Revert " + commit.Txn.String()
}

func subjectOf(commit client.Commit) string {
	subject, _, _ := strings.Cut(commit.Message, "\n")
	return fmt.Sprintf("%.200s", subject)
}

func (a *app) stageRevert(ctx context.Context, c *client.Client, tx *client.Txn, commit client.Commit) error {
	conflicts, err := tx.Revert(commit)
	if err != nil || len(conflicts) == 0 {
		return err
	}
	err = a.reportConflicts(object{"commit": commit.Txn}, conflicts, "", "nothing was reverted; revert the later commits first")
	if !a.json {
		a.introduce(ctx, c, conflicts)
	}
	return err
}

// introduce says who made the first few of the commits that are in the way, as far as it can find out.
func (a *app) introduce(ctx context.Context, c *client.Client, conflicts []workspace.Conflict) {
	const most = 10
	seen := map[workspace.TxnID]bool{}
	for _, conflict := range conflicts {
		if seen[conflict.By] || len(seen) == most {
			continue
		}
		seen[conflict.By] = true
		if later, err := c.Show(ctx, conflict.By); err == nil {
			a.notef("%s", strings.TrimSuffix(fmt.Sprintf("%s is by %s: %s", later.Txn, byline(later), harmless(subjectOf(later))), ": "))
		}
	}
}
