package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

const (
	startTimeout = 2 * time.Minute
	probeTimeout = 2 * time.Second
	probeGap     = 20 * time.Millisecond
)

// awaitService founds the cluster if it is new, and waits until every shard serves.
func (c *Cluster) awaitService(ctx context.Context, plan *layout, opts Options) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cl, err := client.Dial(plan.addrs(), client.WithToken(c.keyProof))
	if err != nil {
		return err
	}
	defer cl.Close()

	if !plan.Founded {
		if err := c.awaitAll(ctx, c.awaitListening); err != nil {
			return err
		}
		// Exist means that an earlier Start founded it, and died before it could say so.
		if err := cl.Init(ctx, plan.addrs(), opts.Settings); err != nil && !errors.Is(err, workspace.Exist) {
			return fmt.Errorf("found the cluster: %w", err)
		}
		plan.Founded = true
		if err := writeJSON(layoutFile(c.dir), plan); err != nil {
			return err
		}
	}
	if err := c.awaitAll(ctx, c.AwaitHealthy); err != nil {
		return err
	}
	if err := c.poll(ctx, 0, func() error { return checkShards(ctx, cl) }); err != nil || len(opts.Cuts) == 0 {
		return err
	}
	return cl.Cut(ctx, opts.Cuts...)
}

func (c *Cluster) awaitAll(ctx context.Context, await func(context.Context, int) error) error {
	// All at once: one node may be waiting for another that has already died.
	group, ctx := errgroup.WithContext(ctx)
	for i := range c.Nodes() {
		group.Go(func() error { return await(ctx, i) })
	}
	return group.Wait()
}

func (c *Cluster) awaitListening(ctx context.Context, i int) error {
	addr := c.Nodes()[i].Addr
	return c.poll(ctx, i, func() error {
		if err := checkHealth(ctx, addr); !errors.Is(err, errUnhealthy) {
			return err
		}
		return nil
	})
}

// AwaitHealthy waits until node i says that it is healthy. It fails if the node dies.
func (c *Cluster) AwaitHealthy(ctx context.Context, i int) error {
	addr := c.Nodes()[i].Addr
	return c.poll(ctx, i, func() error { return checkHealth(ctx, addr) })
}

// poll repeats check until it passes, node i dies or ctx ends.
func (c *Cluster) poll(ctx context.Context, i int, check func() error) error {
	n, p := c.Nodes()[i], c.process(i)
	var last error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || last == nil {
			last = err
		}
		select {
		case <-time.After(probeGap):
		case <-p.done:
			return fmt.Errorf("node %s ended (%s); %s says:\n%s", n.Name, p.end, n.Log, p.lastWords())
		case <-ctx.Done():
			return fmt.Errorf("waiting for node %s (see %s): %w: %w", n.Name, n.Log, ctx.Err(), last)
		}
	}
}

var errUnhealthy = errors.New("not healthy")

var prober = http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

func checkHealth(ctx context.Context, addr string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/healthz", nil)
	if err != nil {
		return err
	}
	resp, err := prober.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
	return fmt.Errorf("%w: %s", errUnhealthy, strings.TrimSpace(string(reason)))
}

func checkShards(ctx context.Context, cl *client.Client) error {
	status, err := cl.Status(ctx)
	if err != nil {
		return err
	}
	for _, shard := range status.Shards {
		if shard.Unavailable {
			return fmt.Errorf("shard %d (%s) is unavailable", shard.Id, shard.Start)
		}
	}
	return nil
}
