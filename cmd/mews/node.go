package main

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/internal/access/console"
	"github.com/kestrel-works/mews/internal/node"
)

func nodeCommand(a *app) *cobra.Command {
	var c node.Config
	var cores int
	cmd := &cobra.Command{
		Use:   "node --name NAME --zone ZONE --addr HOST:PORT --dir DIR [--join ADDRS]",
		Short: "Run one node",
		Long: `Node runs one node in the foreground. With an empty directory it waits for "mews init",
or joins the cluster of the --join addresses. Always start it with the same command:
after a crash, a reboot, or the loss of its disk.

On SIGTERM it finishes the calls under way and hands over its shards, for 4 seconds
at most, and then closes its store.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cores < 0 {
				return usagef("--cores cannot be negative")
			}
			runtime.GOMAXPROCS(cores) // zero changes nothing
			return a.runNode(cmd.Context(), c)
		},
	}
	nodeFlags(cmd, &c)
	a.logging.addFlags(cmd.Flags())
	cmd.Flags().IntVar(&cores, "cores", 0, "how many cores to use, on a machine shared with others (default: all)")
	cmd.AddCommand(drainCommand(a), undrainCommand(a), removeCommand(a), withKey(a, lostCommand(a)), withKey(a, confirmCommand(a)))
	return cmd
}

func nodeFlags(cmd *cobra.Command, c *node.Config) {
	flags := cmd.Flags()
	flags.StringVar(&c.Name, "name", "", "the node's `name`, unique in the cluster")
	flags.StringVar(&c.Zone, "zone", "", "its `zone`: nodes that may fail together share one")
	flags.StringVar(&c.Addr, "addr", "", "the `HOST:PORT` at which clients and other nodes reach it")
	flags.StringVar(&c.Listen, "listen", "", "the `HOST:PORT` to listen on, if that is not --addr")
	flags.StringVar(&c.Dir, "dir", "", "the `directory` for its data")
	flags.StringSliceVar(&c.Join, "join", nil, "comma-separated `addresses` of any members")
	flags.StringVar(&c.JoinToken, "join-token", "", "the `token` that lets it into a secured cluster, needed until it has joined; prefer $MEWS_JOIN_TOKEN, which other users cannot see")
	flags.StringVar(&c.AuthorityFrom, "authority-from", "", "in place of a join token, a `directory` on this machine that has the cluster's authority")
	// This does without tokens and TLS, whose cost was not measured by itself. It is off because whoever reaches a node can then read,
	// write and administer everything. Turn it on only on a network where all are trusted. See journal/security.md.
	flags.BoolVar(&c.Insecure, "insecure", false, "listen beyond loopback with no TLS and no tokens, open to all who can reach it")
	// This catches a machine that was put back with its memory, even in a small cluster; how often that happens was not measured. It is
	// off because no node could then restart while a zone is down, nor a lone one without a person. Turn it on if machines may be rolled
	// back and some zone has only one node. See journal/bugs/a-machine-put-back-with-its-memory-vouches-for-itself.md.
	flags.BoolVar(&c.AlwaysAskPeers, "always-ask-peers", false, "treat every start as a reboot, on a machine that may be put back to a snapshot of its memory")
	c.JoinToken = os.Getenv("MEWS_JOIN_TOKEN")
	c.CacheBytes = node.DefaultCacheBytes
	flags.Var((*byteSize)(&c.CacheBytes), "cache", "memory for the store's cache")
	flags.Var((*byteSize)(&c.DiskReserve), "disk-reserve", "free space below which new content is refused; 0 suits it to the disk's size")
	flags.Var((*byteSize)(&c.DiskQuota), "disk-quota", "what one identity may have stored on this node lately; 0 suits it to the free space")
	for _, name := range []string{"name", "zone", "addr", "dir"} {
		_ = cmd.MarkFlagRequired(name) // it has just been defined
	}
}

func (a *app) runNode(ctx context.Context, c node.Config) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200) // the data is outside the Go heap, which is small and short-lived
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		go limitHeap(ctx, c.CacheBytes)
	}
	log, err := a.logging.logger(a.stderr)
	if err != nil {
		return err
	}
	c.Log = log.With("node", c.Name)
	slog.SetDefault(c.Log) // for what net/http has to say
	logGRPC(c.Log)
	c.Console = console.Handler()
	return node.Run(ctx, c)
}

// A byteSize is a flag such as 512MiB.
type byteSize int64

func (b *byteSize) String() string { return humanize.IBytes(uint64(*b)) }
func (b *byteSize) Type() string   { return "size" }

func (b *byteSize) Set(s string) error {
	n, err := humanize.ParseBytes(s)
	*b = byteSize(min(n, 1<<62))
	return err
}
