package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

func releaseCommand(a *app) *cobra.Command {
	var bar time.Duration
	cmd := &cobra.Command{
		Use:   "release ID|IDENTITY",
		Short: "End the reservations of a transaction, or of an identity",
		Long: `Release lets the commits that wait for a holder go ahead. "mews status" names the holders.
It aborts nothing, but a released transaction cannot reserve again. It takes an admin's token.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if bar < 0 {
				return workspace.Errorf(workspace.Invalid, "--for cannot be negative; use 0 to let the identity reserve again at once")
			}
			req := &api.ReleaseRequest{Txn: args[0]}
			if _, err := workspace.ParseTxnID(args[0]); err != nil {
				req = &api.ReleaseRequest{Identity: args[0], BarMs: uint64(bar.Milliseconds())}
			}
			c, err := a.client()
			if err != nil {
				return err
			}
			released, err := c.Release(cmd.Context(), req)
			if err != nil {
				return err
			}
			return a.report(object{"released": released}, "released %s", count(released, "transaction"))
		},
	}
	cmd.Flags().DurationVar(&bar, "for", time.Hour, "how long an identity's new transactions cannot reserve either")
	return cmd
}

// A holder is a transaction with reservations, as status shows it.
type holder struct {
	Identity string `json:"identity"`
	Txn      string `json:"txn"`
	Paths    uint32 `json:"paths"`
	HeldMs   uint64 `json:"held_ms"`
	WaitedMs uint64 `json:"waited_ms"`
}

func holdersOf(status *api.StatusResponse) []holder {
	holders := []holder{}
	for _, h := range status.Holders {
		holders = append(holders, holder{h.Identity, h.Txn, h.Paths, h.HeldMs, h.WaitedMs})
	}
	return holders
}

func printHolders(w io.Writer, holders []holder) {
	const shown = 10
	took := func(ms uint64) time.Duration { return (time.Duration(ms) * time.Millisecond).Round(time.Second) }
	if len(holders) > 0 {
		fmt.Fprintln(w, "\nRESERVED BY\tTRANSACTION\tPATHS\tFOR\tOTHERS WAITED")
	}
	for _, h := range holders[:min(len(holders), shown)] {
		fmt.Fprintf(w, "%s\t%s\t%d\t%v\t%v\n", h.Identity, h.Txn, h.Paths, took(h.HeldMs), took(h.WaitedMs))
	}
}
