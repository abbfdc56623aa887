package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/diff"
)

func diffCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "diff",
		Short: "Show the staged changes, as a unified diff against the snapshot",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.inTxn(cmd.Context(), func(c *client.Client, tx *client.Txn) error {
				out := a.startList()
				if err := diff.Staged(cmd.Context(), c, tx, func(change client.Change, headline, text string) error {
					item := object{"path": api.Escape(change.Path), "op": change.Op, "was": change.Was, "kind": change.Kind, "diff": api.Escape(text)}
					if change.Op == client.Move {
						item["from"] = api.Escape(change.From)
					}
					if change.SetAside {
						item["set_aside"] = true
					}
					return out.add(item, trimNewline(headline+"\n"+text))
				}); err != nil {
					return err
				}
				return out.end()
			})
		},
	}
}
