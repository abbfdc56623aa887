package main

import (
	"bufio"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// reader makes a command that looks at the path in its first argument.
func reader(a *app, cmd *cobra.Command, look func(*client.Txn, workspace.Path) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		path, err := pathArg(args, 0)
		if err != nil {
			return err
		}
		return a.view(cmd.Context(), func(_ *client.Client, tx *client.Txn) error { return look(tx, path) })
	}
	return inThePast(a, cmd)
}

func catCommand(a *app) *cobra.Command {
	var offset, length uint64
	cmd := &cobra.Command{Use: "cat PATH", Short: "Print a file", Args: cobra.ExactArgs(1)}
	cmd.Flags().Uint64Var(&offset, "offset", 0, "skip this many `bytes`")
	cmd.Flags().Uint64Var(&length, "length", 0, "print at most this many `bytes` (default: all)")
	return reader(a, cmd, func(tx *client.Txn, path workspace.Path) error {
		f, err := tx.Open(path.String())
		if err != nil {
			return err
		}
		defer f.Close()
		var r io.Reader = f
		if file, ok := f.(io.Seeker); ok && offset > 0 {
			if _, err := file.Seek(int64(min(offset, math.MaxInt64)), io.SeekStart); err != nil {
				return err
			}
		}
		if cmd.Flags().Changed("length") {
			r = io.LimitReader(f, int64(min(length, math.MaxInt64)))
		}
		_, err = io.Copy(a.stdout, r)
		return err
	})
}

// entry is the result of stat.
type entry struct {
	Path       string         `json:"path"`
	Kind       workspace.Kind `json:"kind"`
	Size       uint64         `json:"size"`
	Executable bool           `json:"executable"`
	Target     string         `json:"target,omitempty"`
	Hash       string         `json:"hash,omitempty"`
	Version    uint64         `json:"version,omitempty"` // absent from a directory, and from what is only staged
	Txn        string         `json:"txn,omitempty"`
}

func statCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "stat PATH", Short: "Show what is at a path, and who wrote it", Args: cobra.ExactArgs(1)}
	return reader(a, cmd, func(tx *client.Txn, path workspace.Path) error {
		info, err := tx.Lstat(path.String())
		if err != nil {
			return err
		}
		found := info.Sys().(*api.Entry)
		e := entry{
			Path: path.String(), Kind: workspace.Kind(found.Kind), Size: found.Size, Executable: found.Executable,
			Hash: hex.EncodeToString(found.Hash), Version: found.Version, Txn: found.Txn,
		}
		if e.Kind == workspace.Symlink {
			if e.Target, err = tx.ReadLink(path.String()); err != nil {
				return err
			}
		}
		if a.json {
			e.Path, e.Target = api.Escape(e.Path), api.Escape(e.Target)
			return a.printJSON(e)
		}
		return e.print(a.stdout)
	})
}

func (e entry) print(out io.Writer) error {
	w := bufio.NewWriter(out)
	field := func(name string, value any, shown bool) {
		if shown {
			fmt.Fprintf(w, "%-11s %v\n", name+":", value)
		}
	}
	field("path", e.Path, true)
	field("kind", e.Kind, true)
	field("target", e.Target, e.Kind == workspace.Symlink)
	field("size", e.Size, e.Kind == workspace.File)
	field("executable", e.Executable, e.Kind == workspace.File)
	field("hash", e.Hash, e.Hash != "")
	field("version", e.Version, e.Version != 0)
	field("txn", e.Txn, e.Txn != "")
	return w.Flush()
}

func lsCommand(a *app) *cobra.Command {
	var recursive bool
	cmd := &cobra.Command{Use: "ls [-R] [PATH]", Short: "List a directory, one name a line", Args: cobra.MaximumNArgs(1)}
	cmd.Flags().BoolVarP(&recursive, "recursive", "R", false, "list everything under it, as paths from the root")
	return reader(a, cmd, func(tx *client.Txn, dir workspace.Path) error {
		out := a.startList()
		show := func(path workspace.Path, kind workspace.Kind) error {
			line := path.Name()
			if recursive {
				line = string(path)
			}
			return out.add(object{"name": api.Escape(path.Name()), "path": api.Escape(path), "kind": kind}, line)
		}
		err := list(tx, dir, recursive, show)
		if errors.Is(err, workspace.NotDir) { // like ls, show a file as itself
			if info, statErr := tx.Lstat(dir.String()); statErr == nil {
				err = show(dir, kindOf(info.Mode()))
			}
		}
		if err != nil {
			return err
		}
		return out.end()
	})
}

// list asks only for names and kinds, so that edits to the files do not conflict.
func list(tx *client.Txn, dir workspace.Path, recursive bool, show func(workspace.Path, workspace.Kind) error) error {
	if recursive {
		return tx.Walk(dir.String(), func(path string, kind workspace.Kind) error { return show(workspace.Path(path), kind) })
	}
	entries, err := tx.ReadDir(dir.String())
	if err != nil {
		return err
	}
	for _, e := range entries {
		if err := show(dir.Join(e.Name()), kindOf(e.Type())); err != nil {
			return err
		}
	}
	return nil
}

func kindOf(mode fs.FileMode) workspace.Kind {
	switch mode.Type() {
	case fs.ModeDir:
		return workspace.Dir
	case fs.ModeSymlink:
		return workspace.Symlink
	}
	return workspace.File
}
