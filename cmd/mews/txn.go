package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func beginCommand(a *app) *cobra.Command {
	var follow bool
	cmd := &cobra.Command{
		Use:     "begin [--follow]",
		Short:   "Start a transaction, and print its ID",
		Example: "  export MEWS_TXN=$(mews begin)\n  set -o pipefail\n  mews cat a.txt | tr a-z A-Z | mews put b.txt && mews commit -m 'Shout'\n  unset MEWS_TXN",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := a.stateDir()
			if err != nil {
				return err
			}
			c, err := a.client()
			if err != nil {
				return err
			}
			tx, err := c.BeginIn(cmd.Context(), dir, following(follow)...)
			if err != nil {
				return err
			}
			defer tx.Close()
			return a.report(object{"txn": tx.ID(), "snapshot": tx.Snapshot()}, "%s", tx.ID())
		},
	}
	// Following alone cut fleet's lost time from 36.6% to 27.5% at high sharing, and from 10.2% to 8.0% at low. It is off because the
	// snapshot then moves unasked, and a script may count on the one that it was told. Turn it on for a task that is long, or reads as it
	// goes. See journal/contention.md and journal/long-tasks.md.
	cmd.Flags().BoolVar(&follow, "follow", false, followUsage)
	return cmd
}

// failedBegin is what begin prints in place of an ID. Every command refuses it.
const failedBegin = "begin-failed"

// keepMewsTxnSet sees to it that begin and retry print something, however they fail. The shell's
// "export MEWS_TXN=$(mews ...)" hides the exit code, and with MEWS_TXN empty, each later change
// would land at once, checked against nothing that had been read. Call what it returns at the end.
func (a *app) keepMewsTxnSet(root *cobra.Command, args []string) (finish func()) {
	named := args // a flag that is unknown, and comes before the command, hides that from cobra
	if cmd, _, err := root.Find(args); err == nil && cmd != root {
		named = []string{cmd.Name()}
	} else if len(args) > 0 { // or the command itself is mistyped
		root.SuggestionsMinimumDistance = 2 // cobra's default, which it sets only later
		named = append(root.SuggestionsFor(args[0]), args...)
	}
	retries := slices.Contains(named, "retry")
	if !retries && !slices.Contains(named, "begin") {
		return func() {}
	}
	out := &watchedWriter{Writer: a.stdout}
	a.stdout = out
	root.SetOut(out)
	return func() {
		value := failedBegin
		if retries {
			value = cmp.Or(a.txn, value)
		}
		if a.json = a.json || slices.Contains(args, "--json"); !out.written { // the flags may not have been parsed
			_ = a.report(object{"txn": value}, "%s", value)
		}
	}
}

type watchedWriter struct {
	io.Writer
	written bool
}

func (w *watchedWriter) Write(p []byte) (int, error) {
	w.written = w.written || len(p) > 0
	return w.Writer.Write(p)
}

const followUsage = "advance the snapshot, where that is safe, before reading something that has changed and before it expires"

func following(follow bool) []client.TxnOption {
	if follow {
		return []client.TxnOption{client.Follow()}
	}
	return nil
}

func commitCommand(a *app) *cobra.Command {
	var message string
	cmd := &cobra.Command{
		Use:   "commit [-m TEXT]",
		Short: "Land all the staged changes, or none",
		Long: `Commit lands the transaction, unless something that it read or wrote has changed.

After a conflict (exit 75) the staged work stays, for "mews retry" to carry on
with, until "mews abort". If the outcome is unknown (exit 76), commit again or ask
"mews outcome".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			id, err := a.txnID()
			if err != nil {
				return err
			}
			err = a.inTxn(cmd.Context(), func(_ *client.Client, tx *client.Txn) error {
				id = tx.ID() // which differs after a retry in a mount
				at, err := tx.Commit(message)
				if err != nil {
					return err
				}
				return a.done(a.reportVerdict(verdictOf(id, workspace.Outcome{Committed: true, At: at})))
			})
			if e, ok := errors.AsType[*workspace.Error](err); ok && e.Op == "resume" {
				// Its state goes when it lands, so exit 1 could send a script to do the work twice.
				// We do not ask for the outcome ourselves: if it is open elsewhere, that would abort it.
				id, err = a.successor(id), workspace.Errorf(workspace.Unknown, "an earlier commit may have landed: %s", e.Message)
			}
			return a.reportFailure(id, err)
		},
	}
	cmd.Flags().StringVarP(&message, "message", "m", "", "what the commit is for")
	return cmd
}

func abortCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "abort",
		Short: "End the transaction, and drop its staged changes",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.inTxn(cmd.Context(), func(_ *client.Client, tx *client.Txn) error {
				// An earlier commit may be on its way or have landed. Only the cluster can say "aborted".
				outcome, askErr := tx.Outcome()
				if err := tx.Discard(); err != nil {
					return err
				}
				switch {
				case askErr != nil:
					return a.reportFailure(tx.ID(), workspace.Errorf(workspace.Unknown,
						"dropped the staged changes of %s, but if a commit was sent it may have landed: %v", tx.ID(), askErr))
				case outcome.Committed:
					return errors.Join(a.reportVerdict(verdictOf(tx.ID(), outcome)), errors.New("too late to abort: the transaction has committed"))
				}
				return a.report(verdictOf(tx.ID(), outcome), "aborted %s", tx.ID())
			})
		},
	}
}

func outcomeCommand(a *app) *cobra.Command {
	var peek bool
	cmd := &cobra.Command{
		Use:   "outcome [--peek] ID",
		Short: "Say whether a transaction committed or aborted",
		Long: `Outcome prints "committed" or "aborted" first, and its answer never changes.
To keep it so, asking about a transaction that is still open aborts it.

With --peek it aborts nothing, and prints "undecided" for such a transaction.
That one may yet commit, so do not do its work again.`,
	}
	cmd.Flags().BoolVar(&peek, "peek", false, `leave an open transaction open, and say "undecided"`)
	return withID(a, cmd, func(ctx context.Context, c *client.Client, id workspace.TxnID) error {
		if peek {
			return a.peekOutcome(ctx, c, id)
		}
		outcome, err := c.Outcome(ctx, id)
		if err != nil {
			return err
		}
		return a.reportOutcome(id, outcome)
	})
}

// successor is where the work of a transaction went, as far as the home knows.
func (a *app) successor(id workspace.TxnID) workspace.TxnID {
	if dir, err := a.stateDir(); err == nil {
		return client.Successor(dir, id)
	}
	return id
}

// reportOutcome warns that an abort is not the end of work that a retry has carried on.
func (a *app) reportOutcome(id workspace.TxnID, outcome workspace.Outcome) error {
	v := verdictOf(id, outcome)
	if next := a.successor(id); next != id && !outcome.Committed {
		v.Successor = next
		a.notef("mews: a retry carried its work to %s; ask about that before you do the work again", next)
	}
	return a.reportVerdict(v)
}

func (a *app) peekOutcome(ctx context.Context, c *client.Client, id workspace.TxnID) error {
	outcome, decided, err := c.PeekOutcome(ctx, id)
	if err != nil {
		return err
	} else if !decided {
		return a.reportVerdict(verdict{Txn: id, Outcome: "undecided"})
	}
	return a.reportOutcome(id, outcome)
}
