package main

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/workspace"
)

func importCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "import DIR [PATH]",
		Short: "Copy what is in a local directory into the tree, under PATH",
		Long: `Import copies files, executable bits, symbolic links and empty directories. It removes
nothing, and skips what is already identical, so running it again resumes it.

It is many commits, not one, and cannot be part of a transaction. If it has to leave
anything out, such as a socket, it names it, imports the rest and exits with 1.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if a.txn != "" {
				return usagef("an import is many commits, and cannot be part of a transaction; unset MEWS_TXN and --txn")
			}
			to, err := pathArg(args, 1)
			if err != nil {
				return err
			}
			c, err := a.client()
			if err != nil {
				return err
			}
			start := time.Now()
			sum, err := transfer.Import(cmd.Context(), c, args[0], to, transfer.Options{
				Progress: a.stderr,
				LeftOut:  func(p workspace.Path, why error) { a.notef("left out %.300q: %v", string(p), why) },
			})
			if err != nil {
				if sum.Commits > 0 {
					a.notef("%s landed; run the same command again to resume", count(sum.Files, "file"))
				}
				return err
			}
			if err := a.report(sum, "imported %s; %d unchanged", moved(sum, start), sum.Unchanged); err != nil || sum.LeftOut == 0 {
				return err
			}
			return fmt.Errorf("left out %s, named above; all else is imported", count(sum.LeftOut, "path"))
		},
	}
}

func exportCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "export DIR [PATH]",
		Short: "Copy one snapshot of what is under PATH into a new local directory",
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			from, err := pathArg(args, 1)
			if err != nil {
				return err
			}
			return a.view(cmd.Context(), func(c *client.Client, tx *client.Txn) error {
				start := time.Now()
				sum, err := transfer.Export(cmd.Context(), c, tx, from, args[0], transfer.Options{Progress: a.stderr})
				if err != nil {
					return err
				}
				return a.report(sum, "exported %s", moved(sum, start))
			})
		},
	}
}

func moved(sum transfer.Summary, start time.Time) string {
	return fmt.Sprintf("%s (%s) in %.1fs", count(sum.Files, "file"), humanize.IBytes(uint64(sum.Bytes)), time.Since(start).Seconds())
}
