package main

import (
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/internal/access/mcp"
)

func mcpCommand(a *app) *cobra.Command {
	config := mcp.Config{Log: a.stderr}
	cmd := &cobra.Command{
		Use:   "mcp [--root DIR]",
		Short: "Serve the tree to an MCP client, on standard input and output",
		Long: `Mcp has the tools of the reference MCP filesystem server, and others for search, for
files that many change, and for transactions. Until the client calls begin, each call is a
transaction of its own. With MEWS_TXN, all are in that one.

A transaction that is open when the client disconnects is kept, and its ID is printed.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.StateDir, err = a.stateDir(); err == nil && a.txn != "" {
				config.Join, err = a.txnID()
			}
			if err != nil {
				return err
			}
			config.IsLocal = localFiles(config.Join)
			c, err := a.client()
			if err != nil {
				return err
			}
			return mcp.Serve(cmd.Context(), c, config, new(sdk.StdioTransport))
		},
	}
	cmd.Flags().StringVar(&config.Root, "root", "/", "the absolute `path` at which the client sees the tree")
	return cmd
}
