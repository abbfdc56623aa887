package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/workspace"
)

func importCommand(a *app) *cobra.Command {
	var rev string
	var noIgnore, noHistory bool
	cmd := &cobra.Command{
		Use:   "import DIR [PATH]",
		Short: "Copy what is in a local directory, or a git commit, into the tree under PATH",
		Long: `Import copies files, executable bits, symbolic links and empty directories. It removes
nothing, and skips what is already identical, so running it again resumes it.

It passes over what .gitignore, .git/info/exclude and .mewsignore name, unless git tracks
it, and never takes .git itself. With --rev, DIR is a git repository, which may be bare.

If DIR is the top of a git repository, the history of its HEAD, or of --rev, is kept for
git log and git blame in a mount. Whoever may read all of PATH can read that, deleted files too.

It is many commits, not one, and cannot be part of a transaction. If it has to leave
anything out, such as a socket or a submodule, it names it, imports the rest and exits with 3.`,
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
			opts := transfer.Options{NoIgnore: noIgnore, NoHistory: noHistory, Progress: exact(a.stderr), LeftOut: a.noteLeftOut}
			var sum transfer.Summary
			if cmd.Flags().Changed("rev") {
				sum, err = transfer.ImportRevision(cmd.Context(), c, args[0], rev, to, opts)
			} else {
				sum, err = transfer.Import(cmd.Context(), c, args[0], to, opts)
			}
			return a.reportImport(sum, start, err)
		},
	}
	cmd.Flags().StringVar(&rev, "rev", "", "import this git `revision`, such as HEAD or v1.2, and not the files on disk")
	// This brings in files that git would pass over; there is no gain to measure. It is off because those are mostly products and secrets,
	// which everyone would then see. Turn it on for an exact copy of a directory. It has no journal entry of its own: the nearest is
	// journal/bugs/an-export-deletes-what-the-import-left-out.md.
	cmd.Flags().BoolVar(&noIgnore, "no-ignore", false, "import what ignore files name, too")
	// This saves what the history takes: 18 s and 248 MB for django, 31 s and 454 MB for golang. It is off because git log and blame in a
	// mount then begin at the import. Turn it on if agents need no history, or must not see it. See journal/git-history.md.
	cmd.Flags().BoolVar(&noHistory, "no-history", false, "leave a git repository's history behind")
	return cmd
}

func (a *app) reportImport(sum transfer.Summary, start time.Time, err error) error {
	if err != nil {
		if sum.Commits > 0 {
			a.notef("%s landed; run the same command again to resume", count(sum.Files, "file"))
		}
		return err
	}
	more := ""
	if sum.History > 0 {
		more = fmt.Sprintf("; %s of history", count(sum.History, "git commit"))
	}
	if sum.Ignored > 0 {
		more += fmt.Sprintf("; %s ignored (--no-ignore takes them)", count(sum.Ignored, "path"))
	}
	outliveReaders()
	if err := a.done(a.report(sum, "imported %s; %d unchanged%s", moved(sum, start), sum.Unchanged, more)); err != nil || sum.LeftOut == 0 {
		return err
	}
	return workspace.Errorf(workspace.Incomplete, "left out %s, named above; all else is imported", count(sum.LeftOut, "path"))
}

func (a *app) noteLeftOut(p workspace.Path, why error) {
	if a.json {
		_ = json.NewEncoder(a.stderr).Encode(object{"left_out": api.Escape(p), "why": why.Error()}) // the exit code still tells
		return
	}
	a.notef("left out %.300q: %v", string(p), why)
}

func exportCommand(a *app) *cobra.Command {
	var git, follow, unsafeLinks, overwrite bool
	var branch string
	cmd := &cobra.Command{
		Use:   "export DIR [PATH]",
		Short: "Copy what is under PATH into a new local directory, or its commits into git",
		Long: `Export copies one snapshot into a directory that is new or empty, and writes nothing outside
it. Without --unsafe-links, it leaves out what could lead a program outside: a link that is
absolute, climbs out or has ".." after a name, anything called .git, and the HEAD of a bare
repository. It also leaves out what this machine refuses, such as a link that is too long.
It names each, exports the rest and exits with 3.

With --git, DIR is a git repository, made if need be, and each commit since the last export
becomes a git commit. The first export, or one after the cluster has dropped those commits,
makes one commit of a snapshot, unless the branch has that tree already. A checked-out branch
takes its work tree along. It refuses to overwrite uncommitted work, to add to a branch
that someone else has moved, or to undo what was committed there after the import. The
branch's submodules, and what the import left out, stay: without --overwrite, a file that
would replace them is named and left out. After a crash, run it again.
Unless the repository is bare, the same things are left out of its commits, and .git always is.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			from, err := pathArg(args, 1)
			opts := transfer.Options{UnsafeLinks: unsafeLinks, Overwrite: overwrite, Progress: exact(a.stderr), LeftOut: a.noteLeftOut}
			switch {
			case err != nil:
				return err
			case git && a.at != "":
				return usagef("--git exports up to the present, and does not go with --at")
			case git:
				return a.exportGit(cmd.Context(), from, args[0], branch, follow, opts)
			case follow || overwrite || branch != "":
				return usagef("--branch, --follow and --overwrite go with --git")
			}
			return a.view(cmd.Context(), func(c *client.Client, tx *client.Txn) error {
				start := time.Now()
				sum, err := transfer.Export(cmd.Context(), c, tx, from, args[0], opts)
				if err != nil {
					return err
				}
				return cmp.Or(a.report(sum, "exported %s", moved(sum, start)), incomplete(sum.LeftOut, opts))
			})
		},
	}
	cmd.Flags().BoolVar(&git, "git", false, "add new commits to the git repository in DIR")
	cmd.Flags().StringVar(&branch, "branch", "", "the `branch` to add to (default: that of HEAD)")
	cmd.Flags().BoolVar(&follow, "follow", false, "keep exporting commits as they land, until interrupted")
	// This lets an export go on to a branch that has moved; there is no gain to measure. It is off because it undoes what people have
	// committed there. Turn it on once their changes are in the tree, or are not wanted. See
	// journal/bugs/the-first-export-undoes-what-was-committed-since-the-import.md.
	cmd.Flags().BoolVar(&overwrite, "overwrite", false, "put a snapshot on the branch even if that undoes what others have committed there, or replaces what was never imported")
	// This makes the export complete; there is no gain to measure. It is off because the next program to run there would follow any
	// committer's link, or run their git settings. Turn it on only if you trust every committer. See journal/export-links.md.
	cmd.Flags().BoolVar(&unsafeLinks, "unsafe-links", false, "also write links that lead out of DIR, and git repositories; only for a tree that you trust")
	return inThePast(a, cmd)
}

// incomplete is the error that an export ends with if it has left anything out.
func incomplete(leftOut int64, opts transfer.Options) error {
	if leftOut == 0 {
		return nil
	}
	remedy := ""
	if !opts.UnsafeLinks {
		remedy = " (if you trust the tree, see --unsafe-links)"
	}
	return workspace.Errorf(workspace.Incomplete, "left out %s, named above; all else is exported%s", count(leftOut, "path"), remedy)
}

func (a *app) exportGit(ctx context.Context, from workspace.Path, dir, branch string, follow bool, opts transfer.Options) error {
	if a.txn != "" {
		return usagef("git gets only what has been committed; unset MEWS_TXN and --txn")
	}
	c, err := a.client()
	if err != nil {
		return err
	}
	mirror, err := transfer.OpenMirror(c, from, dir, branch, opts)
	if err != nil {
		return err
	}
	defer mirror.Close()
	var leftOut int64
	for first := true; ; first = false {
		sum, err := mirror.Export(ctx)
		for leftOut += sum.LeftOut; follow && a.outwait(ctx, err); leftOut += sum.LeftOut {
			sum, err = mirror.Export(ctx)
		}
		if follow && ctx.Err() != nil {
			return incomplete(leftOut, opts)
		}
		if err == nil && sum.Snapshot != "" {
			a.notef("took a snapshot of the whole tree, because %s", sum.Snapshot)
		}
		if err == nil && (first || sum.Commits > 0) {
			err = a.report(sum, "added %s to %s, which is at %.12s", count(sum.Commits, "commit"), sum.Branch, sum.Head)
		}
		if err != nil || !follow {
			return cmp.Or(err, incomplete(leftOut, opts))
		}
		mirror.Await(ctx, sum.Through)
	}
}

// outwait reports whether err is one that may pass, after a pause for it to do so.
func (a *app) outwait(ctx context.Context, err error) bool {
	if ctx.Err() != nil || !errors.Is(err, workspace.Unavailable) && !errors.Is(err, workspace.Overloaded) {
		return false
	}
	a.notef("will try again: %v", err)
	return sleep(ctx, time.Second)
}

func moved(sum transfer.Summary, start time.Time) string {
	return fmt.Sprintf("%s (%s) in %.1fs", count(sum.Files, "file"), humanize.IBytes(uint64(sum.Bytes)), time.Since(start).Seconds())
}
