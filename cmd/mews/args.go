package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// pathArg parses argument i as a path in the tree. If it was left out, that is the root.
func pathArg(args []string, i int) (workspace.Path, error) {
	if i >= len(args) {
		return workspace.Root, nil
	}
	if args[i] == "" { // more likely an unset variable than a wish for the root
		return "", workspace.Errorf(workspace.Invalid, `a path cannot be empty; the root is "."`)
	}
	return workspace.ParsePath(args[i])
}

// withPath makes cmd call fn with the path that is its argument, if it has one.
func withPath(a *app, cmd *cobra.Command, fn func(context.Context, *client.Client, workspace.Path) error) *cobra.Command {
	cmd.Args = cobra.MaximumNArgs(1)
	return withParsed(a, cmd, func(args []string) (workspace.Path, error) { return pathArg(args, 0) }, fn)
}

// withID makes cmd call fn with the transaction ID that is its argument.
func withID(a *app, cmd *cobra.Command, fn func(context.Context, *client.Client, workspace.TxnID) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	return withParsed(a, cmd, func(args []string) (workspace.TxnID, error) { return workspace.ParseTxnID(args[0]) }, fn)
}

func withParsed[T any](a *app, cmd *cobra.Command, parse func([]string) (T, error), fn func(context.Context, *client.Client, T) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		arg, err := parse(args)
		if err != nil {
			return err
		}
		c, err := a.client()
		if err != nil {
			return err
		}
		return fn(cmd.Context(), c, arg)
	}
	return cmd
}
