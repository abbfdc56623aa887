package main

import (
	"context"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/internal/verify/local"
)

func devCommand(a *app) *cobra.Command {
	opts := local.Options{Share: true}
	var f founding
	cmd := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a local cluster, one process a node, over three zones",
		Long: `Dev runs a cluster on this machine until it is interrupted. It keeps its data in DIR,
and resumes from there. It does not restart a node that dies. The nodes share the
machine's cores, and at most 4 GiB of cache. With --nodes 1 the cluster is founded as by
"mews init --single".

Once the cluster serves, DIR/cluster.json has each node's name, zone, address,
process ID and data directory, and the command that starts it again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if opts.Settings, err = f.settings(); err != nil {
				return err
			}
			switch {
			case opts.Dir == "":
				return usagef("--dir must name a directory for the cluster's data")
			case cmd.Flags().Changed("nodes") && opts.Nodes < 1:
				return usagef("--nodes must be at least 1")
			case opts.Nodes == 1 && f.replicas != 0:
				return usagef("--nodes 1 holds one replica of each shard; leave out --replicas")
			}
			opts.Cuts = f.cuts
			return a.runDev(cmd.Context(), opts)
		},
	}
	cmd.Flags().StringVar(&opts.Dir, "dir", "", "the `directory` that holds the cluster (required)")
	cmd.Flags().IntVar(&opts.Nodes, "nodes", 0, "how many nodes (default 3)")
	cmd.Flags().IntVar(&opts.Port, "port", 0, "the first node's port; the others follow it (default: any that are free)")
	cmd.Flags().Var((*byteSize)(&opts.CacheBytes), "cache", "memory for each node's cache, in place of its share")
	// This keeps the machine's other users out, and lets tokens be tried; its cost was not measured by itself. It is off so that a first
	// try, on loopback, needs no token. Turn it on if the machine is shared. See journal/security.md.
	cmd.Flags().BoolVar(&opts.Secure, "secure", false, "found it with TLS and tokens, and print an admin's")
	f.addFlags(cmd.Flags())
	return cmd
}

func (a *app) runDev(ctx context.Context, opts local.Options) error {
	opts.Exited = func(n local.Node, end *os.ProcessState) {
		a.notef("node %s ended (%s); see %s. To start it again:\n  %s", n.Name, end, n.Log, strings.Join(n.Command, " "))
	}
	shaped := opts.Settings.SizeVT() > 0
	opts.Settings.Single = opts.Nodes == 1
	cluster, err := local.Start(ctx, opts)
	if err != nil {
		return err
	}
	defer cluster.Close()

	for _, n := range cluster.Nodes() {
		a.notef("node %s in zone %s serves on %s (pid %d)", n.Name, n.Zone, n.Addr, n.PID)
	}
	if cluster.Resumed() && shaped {
		a.notef("the cluster resumed, and keeps the settings that it was founded with")
	}
	a.notef("the console is at http://%s/", cluster.Addrs()[0])
	a.notef("The cluster is ready; Ctrl-C stops it. In another terminal:")
	addr := strings.Join(cluster.Addrs(), ",")
	result, exports := object{"addr": addr, "nodes": cluster.Nodes()}, "MEWS_ADDR="+addr
	if token := cluster.Token(); token != "" {
		result["token"], exports = token, exports+" MEWS_TOKEN="+token
	}
	if err := a.report(result, "export %s", exports); err != nil {
		return err
	}
	<-ctx.Done()
	return cluster.Close()
}
