package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/diff"
	"github.com/kestrel-works/mews/workspace"
)

func logCommand(a *app) *cobra.Command {
	var most uint
	cmd := &cobra.Command{
		Use:   "log [PATH]",
		Short: "List the commits that changed anything under a path, the newest first",
	}
	cmd.Flags().UintVarP(&most, "number", "n", 20, "how many to show; 0 is all that the cluster keeps")
	return withPath(a, cmd, func(ctx context.Context, c *client.Client, path workspace.Path) error {
		out, shown := a.startList(), uint(0)
		for commit, err := range c.History(ctx, path.String()) {
			if err == nil {
				err = out.add(dated(commit), heading(commit)+someChanges(commit))
			}
			if err != nil {
				return err
			} else if shown++; shown == most {
				break
			}
		}
		return out.end()
	})
}

type datedCommit struct {
	client.Commit
	Time time.Time `json:"time"`
}

func dated(c client.Commit) datedCommit { return datedCommit{escapeCommit(c), c.At.Time().UTC()} }

// heading says who made a commit, when and why.
func heading(c client.Commit) string {
	var b strings.Builder
	fmt.Fprintf(&b, "commit %s at %d\nauthor %s\ntime   %s\n\n", c.Txn, c.At, byline(c), c.At.Time().Format("2006-01-02 15:04:05 MST"))
	for line := range strings.Lines(c.Message) {
		fmt.Fprintln(&b, harmless(strings.TrimRight("    "+line, " \r\n")))
	}
	if c.Message != "" {
		b.WriteString("\n")
	}
	return b.String()
}

// byline adds to what the author calls itself the identity that the cluster has checked.
func byline(c client.Commit) string {
	if c.Identity == "" {
		return harmless(c.Author)
	}
	return harmless(fmt.Sprintf("%s (token of %s)", c.Author, c.Identity))
}

func someChanges(c client.Commit) string {
	const most = 20
	var b strings.Builder
	for _, change := range c.Changes[:min(len(c.Changes), most)] {
		fmt.Fprintf(&b, "  %-8s %s\n", change.Effect, harmless(change.Path.String()))
	}
	if more := len(c.Changes) - most; more > 0 {
		fmt.Fprintf(&b, "  and %d more\n", more)
	}
	return b.String()
}

// withCommit calls fn with the commit whose ID is the command's argument.
func withCommit(a *app, cmd *cobra.Command, fn func(context.Context, *client.Client, client.Commit) error) *cobra.Command {
	return withID(a, cmd, func(ctx context.Context, c *client.Client, id workspace.TxnID) error {
		commit, err := c.Show(ctx, id)
		if err != nil {
			return err
		}
		return fn(ctx, c, commit)
	})
}

func showCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "show ID", Short: "Show a commit, with its diffs"}
	return withCommit(a, cmd, func(ctx context.Context, c *client.Client, commit client.Commit) error {
		if a.json {
			return a.showJSON(ctx, c, commit)
		}
		fmt.Fprint(a.stdout, heading(commit))
		return diff.Landed(ctx, c, commit, func(l diff.Landing) error {
			_, err := fmt.Fprint(a.stdout, harmless(l.Headline), "\n", l.Diff)
			return err
		})
	})
}

func (a *app) showJSON(ctx context.Context, c *client.Client, commit client.Commit) error {
	changes := []object{}
	if err := diff.Landed(ctx, c, commit, func(l diff.Landing) error {
		item := object{"path": api.Escape(l.Path), "effect": l.Effect, "was": l.Was, "kind": l.Kind, "diff": api.Escape(l.Diff)}
		if l.From != workspace.Root {
			item["from"] = api.Escape(l.From)
		}
		changes = append(changes, item)
		return nil
	}); err != nil {
		return err
	}
	return a.printJSON(struct {
		datedCommit
		Changes []object `json:"changes"`
	}{dated(commit), changes})
}

// inThePast lets commands that only read be pointed at a commit.
func inThePast(a *app, cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Func("at", "read the tree as commit `ID` left it, or with ID^ as it found it; this is no part of any transaction", func(id string) error {
		a.at = id
		_, err := workspace.ParseTxnID(strings.TrimSuffix(id, "^"))
		return err
	})
	return cmd
}

// past is the tree that --at names.
func (a *app) past(ctx context.Context, c *client.Client) (*client.Txn, error) {
	text, before := strings.CutSuffix(a.at, "^")
	id, _ := workspace.ParseTxnID(text) // the flag has checked it
	at, err := c.Landed(ctx, id)
	if err != nil {
		return nil, err
	} else if before {
		at--
	}
	return c.At(ctx, at), nil
}
