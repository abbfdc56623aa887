package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func watchCommand(a *app) *cobra.Command {
	var after uint64
	cmd := &cobra.Command{
		Use:   "watch [PATH]",
		Short: "Print each commit that changes anything under a path, in order, as it lands",
	}
	cmd.Flags().Uint64Var(&after, "after", 0, "start after this `timestamp`, such as the last commit's (default: now)")
	return withPath(a, cmd, func(ctx context.Context, c *client.Client, path workspace.Path) error {
		if !cmd.Flags().Changed("after") {
			now, err := c.Begin(ctx)
			if err != nil {
				return err
			}
			after = uint64(now.Snapshot())
		}
		a.notef("watching %s after %d", path, after)
		for commit, err := range c.Watch(ctx, path.String(), workspace.Timestamp(after)) {
			if err == nil {
				err = a.report(escapeCommit(commit), "%s", commitLines(commit))
			}
			if ctx.Err() != nil {
				break
			} else if errors.Is(err, workspace.Expired) {
				return workspace.Errorf(workspace.Expired, "the commits just after %d are no longer kept; --after 0 starts from the oldest that are", after)
			} else if err != nil {
				return fmt.Errorf("%w; to carry on, add --after %d", err, after)
			}
			after = uint64(commit.At)
		}
		return nil
	})
}

func commitLines(c client.Commit) string {
	subject, _, _ := strings.Cut(c.Message, "\n")
	lines := []string{strings.TrimSpace(fmt.Sprintf("commit %s at %d %s", c.Txn, c.At, harmless(subject)))}
	for _, change := range c.Changes {
		lines = append(lines, fmt.Sprintf("  %-8s %s", change.Effect, change.Path))
	}
	return strings.Join(lines, "\n")
}

func escapeCommit(c client.Commit) client.Commit {
	c.Changes = append([]client.Changed(nil), c.Changes...)
	for i, change := range c.Changes {
		c.Changes[i].Path = workspace.Path(api.Escape(change.Path))
	}
	return c
}

func hotCommand(a *app) *cobra.Command {
	var most uint
	cmd := &cobra.Command{
		Use:   "hot",
		Short: "Show the paths and the crawls that have lately cost agents most time, and what to do about each",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.client()
			if err != nil {
				return err
			}
			hot, err := c.Hot(cmd.Context())
			if err != nil {
				return err
			}
			return a.printHot(hot.Paths[:min(uint(len(hot.Paths)), most)], hot.WindowMs)
		},
	}
	cmd.Flags().UintVarP(&most, "number", "n", 20, "how many to show, up to 100")
	return cmd
}

func (a *app) printHot(paths []*api.HotPath, windowMs uint64) error {
	took := func(ms uint64) time.Duration {
		return (time.Duration(ms) * time.Millisecond).Round(100 * time.Millisecond)
	}
	if a.json || len(paths) == 0 {
		rows := make([]object, len(paths))
		for i, p := range paths {
			rows[i] = object{
				"path": p.Path, "aborts": p.Aborts, "lost_ms": p.LostMs, "waited_ms": p.WaitedMs, "changes": p.Changes, "why": p.Why, "advice": p.Advice,
				"holder": p.Holder, "holder_txn": p.HolderTxn, "crawler": p.Crawler,
			}
		}
		return a.report(object{"paths": rows, "window_ms": windowMs}, "no conflicts in the last %v", took(windowMs))
	}
	w := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "PATH\tLOST\tABORTS\tWAITED\tCHANGES/MIN\tWHAT TO DO")
	for _, p := range paths {
		advice := p.Advice
		if p.HolderTxn != "" {
			advice += fmt.Sprintf(" (last reserved by %s of %s)", p.HolderTxn, p.Holder)
		}
		culprit := fmt.Sprint(workspace.Path(api.Unescape(p.Path)))
		if p.Crawler != "" {
			culprit = fmt.Sprintf("%s crawling %s", p.Crawler, culprit)
		}
		fmt.Fprintf(w, "%s\t%v\t%d\t%v\t%d\t%s\n", culprit, took(p.LostMs), p.Aborts, took(p.WaitedMs), p.Changes, advice)
	}
	return w.Flush()
}
