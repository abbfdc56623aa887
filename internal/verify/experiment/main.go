// Experiment measures how a local cluster bears a large tree, or long churn.
// Run it through bench/experiment; journal/collection.md has what it found.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/local"
)

var (
	binary    = flag.String("mews", "bin/mews", "the program that the nodes run")
	cache     = flag.Int64("cache", 0, "MiB of cache for each node (default: its share, as in mews dev)")
	nodes     = flag.Int("nodes", 0, "how many nodes (default 60 for scale, 3 for churn)")
	files     = flag.Int("files", 2_000_000, "scale: files in the large tree")
	open      = flag.Int("open", 4000, "churn: transactions kept open")
	retention = flag.Duration("retention", 45*time.Second, "churn: how long versions and outcomes are kept")
	periods   = flag.Int("periods", 8, "churn: for how many retention periods")
)

func main() {
	flag.Parse()
	experiment, ok := map[string]func(context.Context) error{"scale": scale, "churn": churn}[flag.Arg(0)]
	if !ok || flag.CommandLine.Parse(flag.Args()[1:]) != nil {
		log.Fatal("usage: bench/experiment (scale | churn) [flags]")
	}
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := experiment(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// withCluster runs fn against a new cluster, which it then removes.
func withCluster(ctx context.Context, nodes int, settings *api.Settings, fn func(*client.Client) error) error {
	dir, err := os.MkdirTemp("", "mews-experiment-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Start(ctx, local.Options{
		Binary: *binary, Dir: dir, Nodes: nodes, Settings: settings, Share: true, CacheBytes: *cache << 20,
		Exited: func(n local.Node, end *os.ProcessState) { log.Printf("node %s ended: %s", n.Name, end) },
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	c, err := client.Dial(cluster.Addrs())
	if err != nil {
		return err
	}
	return errors.Join(fn(c), c.Close())
}
