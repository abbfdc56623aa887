// Experiment measures how a cluster bears a large tree, long churn, or thousands of listeners.
// Run it through bench/experiment; journal/collection.md and journal/notice.md have what it found.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/local"
)

var (
	binary    = flag.String("mews", "bin/mews", "the program that the nodes run")
	cache     = flag.Int64("cache", 0, "MiB of cache for each node (default: its share, as in mews dev)")
	nodes     = flag.Int("nodes", 0, "how many nodes (default 60 for scale, 3 for churn, 6 for notice)")
	files     = flag.Int("files", 2_000_000, "scale: files in the large tree")
	open      = flag.Int("open", 4000, "churn: transactions kept open")
	retention = flag.Duration("retention", 45*time.Second, "churn: how long versions and outcomes are kept")
	periods   = flag.Int("periods", 8, "churn: for how many retention periods")
	addr      = flag.String("addr", "", "the comma-separated addresses of a cluster to use (default: start one)")
	clients   = flag.Int("clients", 0, "notice: how many clients, each with one connection (default: one for all, connected to every node)")
	modes     = flag.String("modes", "off,listen,off,listen,off,listen,poll", "notice: what to measure, in turn")
	window    = flag.Duration("window", 20*time.Second, "notice, crowd: for how long to measure each")
)

func main() {
	flag.Parse()
	experiment, ok := map[string]func(context.Context) error{"scale": scale, "churn": churn, "notice": notice, "crowd": crowd}[flag.Arg(0)]
	if !ok || flag.CommandLine.Parse(flag.Args()[1:]) != nil {
		log.Fatal("usage: bench/experiment (scale | churn | notice | crowd) [flags]")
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
	return withNodes(ctx, nodes, settings, func(addrs []string) error { return withClient(addrs, fn) })
}

func withNodes(ctx context.Context, nodes int, settings *api.Settings, fn func(addrs []string) error) error {
	if *addr != "" {
		return fn(strings.Split(*addr, ","))
	}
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
	return fn(cluster.Addrs())
}

func withClient(addrs []string, fn func(*client.Client) error) error {
	c, err := client.Dial(addrs)
	if err != nil {
		return err
	}
	return errors.Join(fn(c), c.Close())
}
