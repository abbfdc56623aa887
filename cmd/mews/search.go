package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func grepCommand(a *app) *cobra.Command {
	var q client.Query
	cmd := &cobra.Command{
		Use:   "grep PATTERN [PATH]",
		Short: "Search files on the servers, relying only on what is found",
		Long: `Grep prints PATH:TEXT for each line that matches a regular expression (Go's syntax).
Finding nothing is not an error. A transaction conflicts only with a change to what
was printed, so with -n it also minds lines that move.

A file that is past a limit, such as one with a line of over 32 MiB, is named on stderr.
The rest are searched, and the exit code is then 3.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			path, err := pathArg(args, 1)
			if err != nil {
				return err
			}
			if q.Pattern = args[0]; q.Glob != "" && !strings.Contains(q.Glob, "/") {
				q.Glob = "**/" + q.Glob
			}
			return a.grep(cmd, path, q)
		},
	}
	flags := cmd.Flags()
	flags.BoolVarP(&q.Fixed, "fixed-strings", "F", false, "the pattern is plain text")
	flags.BoolVarP(&q.IgnoreCase, "ignore-case", "i", false, "upper and lower case are alike")
	flags.BoolVarP(&q.LineNumbers, "line-number", "n", false, "print PATH:LINE:TEXT")
	flags.BoolVarP(&q.FilesOnly, "files-with-matches", "l", false, "print only the paths")
	flags.StringVarP(&q.Glob, "glob", "g", "", "only files that match this `pattern`: their names, or if it has a slash, their paths")
	return inThePast(a, cmd)
}

// grep has given its whole result once it has named the files that it passed over, so those do not keep a conflict open.
func (a *app) grep(cmd *cobra.Command, path workspace.Path, q client.Query) error {
	var passed *client.PassedOverError
	err := a.streamed(cmd, client.View{Kind: client.Matches, Path: path, Query: q}, func(tx *client.Txn, out *listing) error {
		err := tx.Grep(path.String(), q, func(m client.Match) error { return addMatch(out, q, m) })
		if !errors.As(err, &passed) {
			return err
		}
		for _, f := range passed.Files {
			a.noteLeftOut(workspace.Path(f.Path), errors.New(f.Why))
		}
		return nil
	})
	if err != nil || passed == nil {
		return err
	}
	return workspace.Errorf(workspace.Incomplete, "left out %s, named above; all else is searched", count(len(passed.Files), "file"))
}

func addMatch(out *listing, q client.Query, m client.Match) error {
	item, line := object{"path": api.Escape(m.Path)}, workspace.OneLine(m.Path)
	if q.LineNumbers && !q.FilesOnly {
		item["line"], line = m.Line, fmt.Sprintf("%s:%d", line, m.Line)
	}
	if !q.FilesOnly {
		item["text"], line = api.Escape(m.Text), line+":"+m.Text
	}
	return out.add(item, line)
}

func globCommand(a *app) *cobra.Command {
	return inThePast(a, &cobra.Command{
		Use:     "glob PATTERN",
		Short:   "Print the paths that match a pattern, relying only on what is found",
		Example: "  mews glob 'src/**/*_test.go'",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.streamed(cmd, client.View{Kind: client.Matches, Query: client.Query{Glob: args[0]}}, func(tx *client.Txn, out *listing) error {
				return tx.Glob(args[0], func(path string, kind workspace.Kind) error {
					return out.add(object{"path": api.Escape(path), "kind": kind}, workspace.OneLine(path))
				})
			})
		},
	})
}

func (a *app) streamed(cmd *cobra.Command, result client.View, look func(*client.Txn, *listing) error) error {
	return a.show(cmd.Context(), func(tx *client.Txn) (client.View, error) {
		out := a.startList()
		if err := look(tx, out); err != nil {
			return client.View{}, err
		}
		return result, out.end()
	})
}
