package main

import "github.com/spf13/cobra"

// withLost gives the node command its subcommand, which is a client of the cluster.
func withLost(a *app, node *cobra.Command) *cobra.Command {
	node.AddCommand(&cobra.Command{
		Use:   "lost NAME",
		Short: "Declare that a node's disk is gone for good",
		Long: `After a reboot, a replica waits to hear from its peers before it trusts its own disk.
Lost tells the cluster to stop waiting for one of them. Use it only if that node's
disk will never come back: "mews status" says when it is needed.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := a.client()
			if err != nil {
				return err
			}
			if err := c.DeclareLost(cmd.Context(), args[0]); err != nil {
				return err
			}
			return a.report(object{"lost": args[0]}, "declared node %s lost", args[0])
		},
	})
	return node
}
