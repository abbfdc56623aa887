package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/internal/access/backup"
)

func backupCommand(a *app) *cobra.Command {
	var list, verify bool
	cmd := &cobra.Command{
		Use:   "backup DIR | --list DIR | --verify DIR [NAME]",
		Short: "Add one snapshot of the whole tree to a local directory of backups",
		Long: `Backup saves the tree as it is at one instant, while agents go on working. It fetches only
what DIR lacks, so a second backup is quick, and an interrupted one resumes. If it outlasts
the retention time, it moves to a newer snapshot and keeps what it has.

--list and --verify need no cluster. --verify reads every byte that a restore would, of the
newest backup or of the one named.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case list && verify, len(args) > 1 && !verify:
				return usagef("give DIR, or --list DIR, or --verify DIR and perhaps a NAME")
			case list:
				return a.listBackups(args[0])
			case !verify:
				return a.takeBackup(cmd.Context(), args[0])
			}
			b, err := backup.Verify(cmd.Context(), args[0], backupName(args))
			if err != nil {
				return err
			}
			return a.report(b, "backup %s is sound: %s", b.Name, backupSize(b))
		},
	}
	cmd.Flags().BoolVar(&list, "list", false, "list the backups in DIR, oldest first")
	cmd.Flags().BoolVar(&verify, "verify", false, "check that a backup in DIR can be restored")
	return cmd
}

func (a *app) takeBackup(ctx context.Context, dir string) error {
	if a.txn != "" {
		return usagef("a backup holds only what has been committed; unset MEWS_TXN and --txn")
	}
	c, err := a.client()
	if err != nil {
		return err
	}
	start := time.Now()
	sum, err := backup.Take(ctx, c, dir, a.stderr)
	if err != nil {
		return err
	}
	return a.report(sum, "backup %s holds %s; fetched %s and wrote %s in %.1fs", sum.Name, backupSize(sum.Backup),
		humanize.IBytes(uint64(sum.Fetched)), humanize.IBytes(uint64(sum.Written)), time.Since(start).Seconds())
}

// listBackups shows the sound ones even if others are damaged, since that is when they are wanted.
func (a *app) listBackups(dir string) error {
	names, err := backup.Names(dir)
	if err != nil {
		return err
	}
	var damage error
	out := a.startList()
	for _, name := range names {
		if b, err := backup.Describe(dir, name); err != nil {
			damage = errors.Join(damage, err)
		} else if err := out.add(b, b.Name+"  "+backupSize(b)); err != nil {
			return err
		}
	}
	if damage == nil {
		_, damage = backup.Describe(dir, "") // the newest may be gone altogether
	}
	return errors.Join(out.end(), damage)
}

func restoreCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "restore DIR [NAME]",
		Short: "Fill an empty cluster from the newest backup in a directory, or the one named",
		Long: `Restore verifies the whole backup before it writes anything, and refuses a damaged one.

It is many commits, so keep agents away until it ends. Until then, the root holds a file
named .mews-restoring-NAME. If it is interrupted, run it again.

A file that is over the limit of 16 GiB is named and left out, and the exit code is 3.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if a.txn != "" {
				return usagef("a restore is many commits, and cannot be part of a transaction; unset MEWS_TXN and --txn")
			}
			c, err := a.client()
			if err != nil {
				return err
			}
			start := time.Now()
			b, err := backup.Restore(cmd.Context(), c, args[0], backupName(args), exact(a.stderr))
			if err != nil {
				return err
			}
			return a.report(b, "restored backup %s: %s in %.1fs", b.Name, backupSize(b), time.Since(start).Seconds())
		},
	}
}

// backupName is empty for the newest.
func backupName(args []string) string {
	if len(args) < 2 {
		return ""
	}
	return args[1]
}

func backupSize(b backup.Backup) string {
	return fmt.Sprintf("%s (%s)", count(b.Files, "file"), humanize.IBytes(uint64(b.Bytes)))
}
