package main

import (
	"bufio"
	"context"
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
func reader(a *app, cmd *cobra.Command, look func(*client.Txn, workspace.Path) (client.View, error)) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		path, err := pathArg(args, 0)
		if err != nil {
			return err
		}
		return a.show(cmd.Context(), func(tx *client.Txn) (client.View, error) { return look(tx, path) })
	}
	return inThePast(a, cmd)
}

func catCommand(a *app) *cobra.Command {
	var offset, length uint64
	var mine bool
	cmd := &cobra.Command{Use: "cat PATH", Short: "Print a file", Args: cobra.ExactArgs(1)}
	cmd.Flags().Uint64Var(&offset, "offset", 0, "skip this many `bytes`")
	cmd.Flags().Uint64Var(&length, "length", 0, "print at most this many `bytes` (default: all)")
	cmd.Flags().BoolVar(&mine, "mine", false, "print what the transaction wrote there, even if a retry has set that aside")
	cmd.MarkFlagsMutuallyExclusive("mine", "offset")
	cmd.MarkFlagsMutuallyExclusive("mine", "length")
	return reader(a, cmd, func(tx *client.Txn, path workspace.Path) (client.View, error) {
		if mine {
			return client.View{}, a.printMine(cmd.Context(), tx, path)
		} else if !cmd.Flags().Changed("length") {
			length = math.MaxInt64
		}
		path, whole, err := a.printFile(tx, path, int64(min(offset, math.MaxInt64)), int64(min(length, math.MaxInt64)))
		if !whole {
			return client.View{}, err
		}
		return client.View{Kind: client.Content, Path: path}, err
	})
}

// printFile prints a range of a file. It returns the file's own path, which differs
// if path is a link, and whether the range was all of it.
func (a *app) printFile(tx *client.Txn, path workspace.Path, offset, length int64) (_ workspace.Path, whole bool, err error) {
	f, err := tx.Open(path.String())
	if err != nil {
		return path, false, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err == nil {
		path, err = tx.Resolve(path.String())
	}
	if err != nil {
		return path, false, err
	}
	var r io.Reader = f // which fetches ahead, if all of it is copied
	whole = offset == 0 && length > 0 && length >= info.Size()
	if file, ok := f.(io.ReaderAt); ok && !whole {
		r = io.NewSectionReader(file, offset, length)
	}
	_, err = io.Copy(exact(a.stdout), r)
	return path, whole, err
}

func (a *app) printMine(ctx context.Context, tx *client.Txn, path workspace.Path) error {
	for _, c := range tx.Changes() {
		if c.Path == path && c.Op == client.Put {
			return tx.Download(ctx, c.Content, exact(a.stdout))
		}
	}
	return workspace.Errorf(workspace.NotExist, `the transaction has written no file there; "mews diff" shows what it has changed`).At(path)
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
	return reader(a, cmd, func(tx *client.Txn, path workspace.Path) (client.View, error) {
		info, err := tx.Lstat(path.String())
		if err != nil {
			return client.View{}, err
		}
		found := info.Sys().(*api.Entry)
		e := entry{
			Path: path.String(), Kind: workspace.Kind(found.Kind), Size: found.Size, Executable: found.Executable,
			Hash: hex.EncodeToString(found.Hash), Version: found.Version, Txn: found.Txn,
		}
		if e.Kind == workspace.Symlink {
			if e.Target, err = tx.ReadLink(path.String()); err != nil {
				return client.View{}, err
			}
		}
		shown := client.View{Kind: client.Content, Path: path} // there is no more to a directory or a link
		if e.Kind == workspace.File {
			shown.Kind = client.Attributes
		}
		if a.json {
			e.Path, e.Target = api.Escape(e.Path), api.Escape(e.Target)
			return shown, a.printJSON(e)
		}
		return shown, e.print(a.stdout)
	})
}

func (e entry) print(out io.Writer) error {
	w := bufio.NewWriter(out)
	field := func(name string, value any, shown bool) {
		if shown {
			fmt.Fprintf(w, "%-11s %v\n", name+":", value)
		}
	}
	field("path", workspace.OneLine(e.Path), true)
	field("kind", e.Kind, true)
	field("target", workspace.OneLine(e.Target), e.Kind == workspace.Symlink)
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
	return reader(a, cmd, func(tx *client.Txn, dir workspace.Path) (client.View, error) {
		out := a.startList()
		show := func(path workspace.Path, kind workspace.Kind) error {
			line := path.Name()
			if recursive {
				line = string(path)
			}
			return out.add(object{"name": api.Escape(path.Name()), "path": api.Escape(path), "kind": kind}, workspace.OneLine(line))
		}
		shown, err := list(tx, dir, recursive, show)
		if errors.Is(err, workspace.NotDir) { // like ls, show a file as itself
			if info, statErr := tx.Lstat(dir.String()); statErr == nil {
				shown, err = client.View{}, show(dir, kindOf(info.Mode()))
			}
		}
		if err != nil {
			return client.View{}, err
		}
		return shown, out.end()
	})
}

// list asks only for names and kinds, so that edits to the files do not conflict.
func list(tx *client.Txn, dir workspace.Path, recursive bool, show func(workspace.Path, workspace.Kind) error) (client.View, error) {
	if recursive {
		return client.View{Kind: client.Subtree, Path: dir},
			tx.Walk(dir.String(), func(path string, kind workspace.Kind) error { return show(workspace.Path(path), kind) })
	}
	entries, err := tx.ReadDir(dir.String())
	if err != nil {
		return client.View{}, err
	}
	target, err := tx.Resolve(dir.String())
	for i := 0; i < len(entries) && err == nil; i++ {
		err = show(dir.Join(entries[i].Name()), kindOf(entries[i].Type()))
	}
	return client.View{Kind: client.Listing, Path: target}, err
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
