package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

func initCommand(a *app) *cobra.Command {
	var f founding
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster, once, on the nodes in MEWS_ADDR",
		Long: `Init founds a cluster on all the nodes in MEWS_ADDR, which must be running with empty
data directories. It returns when the cluster serves. It never harms one that exists.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			settings, err := f.settings()
			if err != nil {
				return err
			}
			addrs, err := a.addrs()
			if err != nil {
				return err
			}
			c, err := a.client()
			if err != nil {
				return err
			}
			if err := c.Init(cmd.Context(), addrs, settings); err != nil {
				return err
			}
			if len(f.cuts) > 0 {
				if err := c.Cut(cmd.Context(), f.cuts...); err != nil {
					return fmt.Errorf("the cluster is founded, but cutting its shards failed: %w", err)
				}
			}
			return a.report(object{"addrs": addrs}, "founded a cluster of %s", count(len(addrs), "node"))
		},
	}
	f.addFlags(cmd.Flags())
	return cmd
}

// founding holds the flags that shape a new cluster.
type founding struct {
	replicas               uint32
	retention, repairAfter time.Duration
	cuts                   []string
}

func (f *founding) addFlags(flags *pflag.FlagSet) {
	flags.Uint32Var(&f.replicas, "replicas", 0, "`copies` of each shard, 3 or 5 (default 3)")
	flags.DurationVar(&f.retention, "retention", 0, "how long a snapshot stays readable (default 30m)")
	flags.DurationVar(&f.repairAfter, "repair-after", 0, "how long a node may be down before its replicas are rebuilt (default 5m)")
	flags.StringArrayVar(&f.cuts, "cut", nil, "start a shard at this `directory`; may be repeated")
}

// settings checks every flag first, because a cluster can be founded only once.
func (f *founding) settings() (*api.Settings, error) {
	if f.replicas != 0 && f.replicas != 3 && f.replicas != 5 {
		return nil, usagef("--replicas must be 3 or 5")
	}
	for _, d := range []time.Duration{f.retention, f.repairAfter} {
		if d != 0 && d < time.Millisecond {
			return nil, usagef("--retention and --repair-after must be at least 1ms, not %s", d)
		}
	}
	for _, dir := range f.cuts {
		if _, err := workspace.ParsePath(dir); err != nil {
			return nil, usagef("--cut %w", err)
		}
	}
	return &api.Settings{
		Replicas:      f.replicas,
		RetentionMs:   uint64(f.retention.Milliseconds()),
		RepairAfterMs: uint64(f.repairAfter.Milliseconds()),
	}, nil
}
