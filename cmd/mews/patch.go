package main

import (
	"context"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func peekCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "peek PATH",
		Short: "Print a file as the newest commit left it, without relying on it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path, err := pathArg(args, 0)
			if err != nil {
				return err
			}
			path, err = a.printNewest(cmd.Context(), path)
			if a.txn != "" && err == nil { // a peek is outside the transaction, so it does not fail for that having ended
				_ = a.inTxn(cmd.Context(), func(_ *client.Client, tx *client.Txn) error {
					return a.give(tx, client.View{Kind: client.Newest, Path: path})
				})
			}
			return err
		},
	}
}

// printNewest returns the path of what it has printed, which differs if path is a link.
func (a *app) printNewest(ctx context.Context, path workspace.Path) (workspace.Path, error) {
	c, err := a.client()
	if err != nil {
		return path, err
	}
	now, err := c.Begin(ctx)
	if err != nil {
		return path, err
	}
	path, _, err = a.printFile(now, path, 0, math.MaxInt64)
	return path, err
}

func appendCommand(a *app) *cobra.Command {
	const most = 256 << 20
	return &cobra.Command{
		Use:   "append PATH",
		Short: "Add standard input to the end of a file, whatever it holds by then",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path, err := fileArg(args)
			if err != nil {
				return err
			}
			data, err := io.ReadAll(io.LimitReader(a.input(cmd.Context()), most+1))
			if err != nil {
				return err
			} else if len(data) > most {
				return workspace.Errorf(workspace.TooLarge, "the input is over the limit of %d MiB for one append; append it in parts", most>>20)
			}
			if done, err := a.throughMount("append", func(names []string) error { return appendToFile(names[0], data) }); done {
				return err
			}
			return a.update(cmd.Context(), func(tx *client.Txn) error { return tx.Append(path.String(), data) })
		},
	}
}

func swapCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "swap PATH OLD NEW",
		Short:   "Replace text that is in a file exactly once, whatever else has changed there",
		Example: "  mews swap board 'task 17: open' 'task 17: ann'\n  mews swap TODO.md '- [ ] tidy' '- [x] tidy'",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) > 3 { // flags may come last too
				if err := cmd.Flags().Parse(args[3:]); err != nil || cmd.Flags().NArg() == 0 {
					return err
				}
			}
			return cobra.ExactArgs(3)(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			path, err := fileArg(args)
			if err != nil {
				return err
			}
			if done, err := a.throughMount("swap", func([]string) error {
				return workspace.Errorf(workspace.Invalid, "it is an ignored file of this mount; change it there, with any other program").At(path)
			}); done {
				return err
			}
			// On its own it is not tried again, because a conflict means that another has won.
			return a.updateOnce(cmd.Context(), func(tx *client.Txn) error { return tx.Swap(path.String(), []byte(args[1]), []byte(args[2])) })
		},
	}
	cmd.Flags().SetInterspersed(false) // so that the texts may start with a dash
	return cmd
}
