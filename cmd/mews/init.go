package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/workspace"
)

func initCommand(a *app) *cobra.Command {
	var f founding
	var dir string
	var insecure, single bool
	cmd := &cobra.Command{
		Use:   "init --dir DIR",
		Short: "Found a cluster, once, on the nodes in MEWS_ADDR",
		Long: `Init founds a cluster on all the nodes in MEWS_ADDR. It never harms one that exists.

Run it on the first node's machine. It makes the cluster's certificate authority in that
node's --dir, prints a join token, and waits for every node to be started with it.
Once the cluster serves, it prints an admin's token.

Without --dir it founds an open cluster, on nodes that are running: those on loopback,
or with --insecure, any.

Give --single for a cluster that is to stay one node. It refuses joins, and serves at once
after a reboot. Without it, a rebooted node that is still alone waits for "mews node confirm".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			settings, err := f.settings()
			if err != nil {
				return err
			}
			settings.Single = single
			addrs, err := a.addrs()
			var authority *guard.Authority
			switch {
			case err != nil:
			case single && (len(addrs) > 1 || f.replicas != 0):
				err = usagef("--single founds a cluster of one node; give one address, and no --replicas")
			case dir != "" && insecure:
				err = usagef("--dir is for a secured cluster, and --insecure for an open one; give one of them")
			case dir != "":
				if authority, err = a.awaitFounders(cmd.Context(), dir, addrs); err == nil {
					a.token, err = authority.ProveKey(), node.EndFounding(vfs.Default, dir)
				}
			case !insecure && slices.ContainsFunc(addrs, func(addr string) bool { return !node.Loopback(addr) }):
				err = usagef("run this on the first node's machine, with that node's --dir; or for a cluster that is open to all, add --insecure")
			}
			if err != nil {
				return err
			}
			if err := a.found(cmd.Context(), addrs, settings, f.cuts); err != nil {
				return err
			}
			if len(addrs) == 1 && !single {
				a.notef(`Until other nodes have joined, this one will wait for "mews node confirm" after each reboot. One founded with --single does not.`)
			}
			if dir == "" {
				return a.report(object{"addrs": addrs}, "founded a cluster of %s", count(len(addrs), "node"))
			}
			token, err := issueFrom(dir, authority, &api.Grant{Identity: "admin", Admin: true}, adminTTL)
			if err != nil {
				return err
			}
			a.notef("Founded a cluster of %s. This is its admin's token, good for 90 days:", count(len(addrs), "node"))
			return a.report(object{"addrs": addrs, "token": token}, "MEWS_TOKEN=%s", token)
		},
	}
	f.addFlags(cmd.Flags())
	cmd.Flags().StringVar(&dir, "dir", "", "the first node's data `directory`, on this machine")
	// This spares a lone node one "mews node confirm" after each reboot; there is nothing else to measure. It is off because the cluster
	// can then never grow, nor tell that its whole machine was put back from a copy. Turn it on for one machine that must start
	// unattended. See journal/founder.md and journal/bugs/a-single-node-serves-an-old-copy-of-its-machine.md.
	cmd.Flags().BoolVar(&single, "single", false, "found a cluster that stays one node, and refuses joins")
	// This does without tokens and TLS, whose cost was not measured by itself. It is off because whoever reaches a node can then read,
	// write and administer everything. Turn it on only on a network where all are trusted. See journal/security.md.
	cmd.Flags().BoolVar(&insecure, "insecure", false, "found an open cluster, on nodes that were started with --insecure")
	return cmd
}

func (a *app) found(ctx context.Context, addrs []string, settings *api.Settings, cuts []string) error {
	c, err := a.client()
	if err == nil {
		err = c.Init(ctx, addrs, settings)
	}
	if err != nil || len(cuts) == 0 {
		return err
	}
	if err := c.Cut(ctx, cuts...); err != nil {
		return fmt.Errorf("the cluster is founded, but cutting its shards failed: %w", err)
	}
	return nil
}

// awaitFounders returns the authority in dir once every founder has it.
func (a *app) awaitFounders(ctx context.Context, dir string, addrs []string) (*guard.Authority, error) {
	if _, err := os.Stat(filepath.Join(dir, node.CertificateFile)); err == nil {
		a.notef("Keeping the authority that %s already has. For a new cluster, stop every node and empty its directory first.", dir)
	}
	authority, err := node.FoundAuthority(dir)
	if err != nil {
		return nil, err
	}
	join, err := node.BeginFounding(dir, authority, joinTTL)
	if err != nil {
		return nil, err
	}
	a.notef("Start each node with this in its environment, within an hour:")
	if err := a.report(object{"join_token": join}, "MEWS_JOIN_TOKEN=%s", join); err != nil {
		return nil, err
	}
	dialer := tls.Dialer{Config: authority.Pin().TLS(), NetDialer: &net.Dialer{Timeout: 2 * time.Second}}
	for _, addr := range addrs {
		for told := (time.Time{}); ; time.Sleep(100 * time.Millisecond) {
			conn, err := dialer.DialContext(ctx, "tcp", addr)
			if err == nil {
				_ = conn.Close()
				break
			} else if ctx.Err() != nil {
				return nil, ctx.Err()
			} else if time.Since(told) > 30*time.Second {
				told = time.Now()
				a.notef("waiting for %s (%v)", addr, err)
			}
		}
	}
	return authority, nil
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
		return nil, usagef("--replicas must be 3 or 5; for one node, use mews init --single or mews dev --nodes 1")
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
