package main

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func putCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "put PATH",
		Short: "Write standard input to a file, making its parents",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path, err := fileArg(args)
			if err != nil {
				return err
			}
			ctx := cmd.Context()
			input := a.input(ctx)
			if a.txn == "" {
				return a.putAlone(ctx, path.String(), input)
			}
			return a.update(ctx, func(tx *client.Txn) error {
				w, err := tx.Create(path.String())
				if err != nil {
					return err
				}
				if _, err := io.Copy(w, input); err != nil {
					return err // without Close, which would stage half a file
				}
				return w.Close()
			})
		},
	}
}

// putAlone uploads before it begins, because a redo could not read the input again.
func (a *app) putAlone(ctx context.Context, name string, input io.Reader) error {
	c, err := a.client()
	if err != nil {
		return err
	}
	content, err := c.Upload(ctx, input)
	if err != nil {
		return err
	}
	return a.update(ctx, func(tx *client.Txn) error {
		perm := fs.FileMode(0o644)
		if old, err := tx.Lstat(name); err == nil && old.Mode().IsRegular() {
			perm = old.Mode()
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return tx.WriteContent(name, content, perm)
	})
}

// writer makes a command whose arguments are all paths, and which stages one change. If there is an inMount, it may do that instead: see write_local.go.
func writer(a *app, cmd *cobra.Command, inMount func() (done bool, _ error), change func(tx *client.Txn, names []string) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		names := make([]string, len(args))
		for i := range args {
			path, err := pathArg(args, i)
			if err != nil {
				return err
			}
			names[i] = path.String()
		}
		if inMount != nil {
			if done, err := inMount(); done {
				return err
			}
		}
		// To move or remove a large directory takes seconds, in which any commit under it wins.
		return a.update(cmd.Context(), func(tx *client.Txn) error { return change(tx, names) }, client.Reserving(3))
	}
	return cmd
}

func rmCommand(a *app) *cobra.Command {
	var recursive bool
	cmd := &cobra.Command{Use: "rm [-r] PATH", Short: "Remove a file or a directory", Args: cobra.ExactArgs(1)}
	cmd.Flags().BoolVarP(&recursive, "recursive", "r", false, "remove a directory with all that is under it")
	inMount := func() (bool, error) {
		if recursive {
			return false, nil
		}
		return a.throughMount("rm", func([]string) error {
			return workspace.Errorf(workspace.NotEmpty, "the directory has ignored files in it; move them away, or remove it all with -r").At(a.changing[0])
		})
	}
	return writer(a, cmd, inMount, func(tx *client.Txn, names []string) error {
		if !recursive {
			return tx.Remove(names[0])
		}
		if _, err := tx.Lstat(names[0]); err != nil { // RemoveAll would pass over a mistyped path
			return err
		}
		return tx.RemoveAll(names[0])
	})
}

func mvCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "mv FROM TO", Short: "Rename a file or a whole directory, making the target's parents", Args: cobra.ExactArgs(2)}
	return writer(a, cmd, nil, func(tx *client.Txn, names []string) error {
		if strings.HasSuffix(cmd.Flags().Arg(1), "/") {
			info, err := tx.Lstat(names[0])
			if err != nil {
				return err
			}
			if !info.IsDir() {
				return errNamesDir(names[1])
			}
		}
		return tx.Rename(names[0], names[1])
	})
}

// fileArg is the first argument, which must name a file.
func fileArg(args []string) (workspace.Path, error) {
	path, err := pathArg(args, 0)
	if err == nil && strings.HasSuffix(args[0], "/") {
		err = errNamesDir(path.String())
	}
	return path, err
}

// errNamesDir refuses "dir/" as the name of a file. Otherwise the first file sent
// there would take the directory's name, and the second would overwrite it.
func errNamesDir(name string) error {
	return workspace.Errorf(workspace.IsDir, "%q names a directory; add the file's name", name+"/")
}

func mkdirCommand(a *app) *cobra.Command {
	var mayExist bool
	cmd := &cobra.Command{Use: "mkdir [-p] PATH", Short: "Make a directory, and its parents", Args: cobra.ExactArgs(1)}
	cmd.Flags().BoolVarP(&mayExist, "parents", "p", false, "it may exist already, and others may make it too")
	return writer(a, cmd, nil, func(tx *client.Txn, names []string) error {
		if mayExist {
			return tx.MkdirAll(names[0])
		}
		return tx.Mkdir(names[0])
	})
}
