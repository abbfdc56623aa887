package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/chaos"
)

func chaosCommand(a *app) *cobra.Command {
	opts := chaos.Options{Progress: a.stderr}
	var addr string
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Break a cluster under load, and check that it kept its promises",
		Long: `Chaos starts a cluster of its own, injects faults under load, and checks all that the
clients saw. It fails on a broken promise, a node that dies unbidden, or a cluster that
does not recover, and then keeps the record and the logs.

With --addr it injects nothing, and loads and checks that cluster while you break it.
It leaves its files there, under chaos-*. It waits out any outage.

The faults: ` + strings.Join(chaos.FaultNames(), ", ") + ".",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			given := cmd.Flags().Changed
			switch {
			case opts.Nodes < 1 || opts.Duration <= 0:
				return usagef("--nodes and --duration must be more than zero")
			case given("addr") && (given("nodes") || given("faults") || opts.Secure):
				return usagef("--nodes, --faults and --secure are for a cluster of its own; leave them out, or leave out --addr")
			case given("addr"):
				a.addr, opts.Token = addr, a.token
				if opts.Addrs, err = a.addrs(); err != nil {
					return err
				}
			}
			if !given("seed") {
				opts.Seed = uint64(rand.Uint32())
			}
			return a.runChaos(cmd.Context(), opts)
		},
	}
	flags := cmd.Flags()
	// This hides the global flag: a variable left over in the shell must not aim a load at a real cluster.
	flags.StringVar(&addr, "addr", "", "comma-separated `addresses` of a cluster to load (never taken from the environment)")
	flags.IntVar(&opts.Nodes, "nodes", 6, "how many nodes, over three zones")
	// This puts TLS and tokens under the faults too; what more it finds was not measured. It is off because a run tests one kind of
	// cluster, and the open kind is the simpler to look into afterwards. Turn it on after a change to connections or tokens. See
	// journal/security.md.
	flags.BoolVar(&opts.Secure, "secure", false, "give its cluster TLS and tokens")
	flags.DurationVar(&opts.Duration, "duration", time.Minute, "how long to keep up the load")
	flags.Uint64Var(&opts.Seed, "seed", 0, "fixes the faults and their order (default: any)")
	flags.IntVar(&opts.Leisure, "leisure", 1, "rest this many times as long between tasks, for a lighter load beside another")
	flags.StringSliceVar(&opts.Faults, "faults", nil, "comma-separated `kinds` of fault (default: all)")
	flags.StringVar(&opts.Dir, "dir", "", "an empty `directory` for data and logs (default: a temporary one, removed if all is well)")
	cmd.AddCommand(chaosNodeCommand(a))
	return cmd
}

func (a *app) runChaos(ctx context.Context, opts chaos.Options) (err error) {
	var report *chaos.Report
	if opts.Dir == "" {
		if opts.Dir, err = os.MkdirTemp("", "mews-chaos-"); err != nil {
			return err
		}
		defer func() {
			if err == nil || report == nil && ctx.Err() != nil {
				os.RemoveAll(opts.Dir)
			}
		}()
	}
	a.notef("seed %d, in %s", opts.Seed, opts.Dir)
	if report, err = chaos.Run(ctx, opts); err != nil {
		return err
	}
	if err := a.report(report, "%s under %s, %s and %s: %s",
		count(report.Commits, "commit"), count(report.Faults, "fault"), count(report.Splits, "split"), count(report.Moves, "move"),
		count(report.Violations, "violation")); err != nil || report.Violations == 0 {
		return err
	}
	return fmt.Errorf("%s\n\nthe record and the logs are in %s", strings.Join(report.Explanations, "\n\n"), opts.Dir)
}

// chaosNodeCommand is the production node, on a machine that a run can break.
func chaosNodeCommand(a *app) *cobra.Command {
	var c node.Config
	cmd := &cobra.Command{
		Use:    "node",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c.World = chaos.World(c.Dir)
			return a.runNode(cmd.Context(), c)
		},
	}
	nodeFlags(cmd, &c)
	return cmd
}
