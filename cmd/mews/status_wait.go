package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// awaitSound returns the first status in which any one node can be spared.
func (a *app) awaitSound(ctx context.Context, c *client.Client, limit time.Duration) (*api.StatusResponse, error) {
	const pause, noteEvery = 250 * time.Millisecond, 10 * time.Second
	began := time.Now()
	for noted := began; ; {
		status, err := c.Status(ctx)
		if err == nil {
			err = unsound(status)
		}
		switch {
		case err == nil:
			return status, nil
		case errors.Is(err, workspace.Denied):
			return nil, err
		case time.Since(began) > limit:
			return nil, fmt.Errorf("after %v it is still not safe to stop a node: %w", limit, err)
		case time.Since(noted) > noteEvery:
			noted = time.Now()
			a.notef("waiting: %v", err)
		}
		if !sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
}

// unsound asks for every node, and not just a majority of each shard: after a
// reboot, a node's replicas take no part until they have heard from all their peers.
func unsound(status *api.StatusResponse) error {
	for _, n := range status.Nodes {
		if !n.Up && !n.Lost {
			return fmt.Errorf("node %s is down; bring it back, or take it out with mews node remove", n.Name)
		}
	}
	for _, n := range status.Nodes {
		if n.Unconfirmed {
			return fmt.Errorf("node %s is unconfirmed; see mews status", n.Name)
		} else if n.Up && !n.Ready {
			return fmt.Errorf("node %s is catching up", n.Name)
		}
	}
	if short := healthOf(status, false).UnderReplicated; short > 0 {
		return fmt.Errorf("%s short of a replica; see mews status --shards", count(short, "shard"))
	}
	for _, s := range status.Shards {
		if len(s.Replicas) == 2 { // with one, there was never a promise to go on without it
			return fmt.Errorf("shard %d has two replicas, and stops if either does; add a node, or stop one anyway and accept the pause", s.Id)
		}
	}
	for _, l := range status.CutLinks {
		if l.Via != "" && relays(status, l) < 2 {
			return fmt.Errorf("node %s reaches %s only through %s; mend the link, or stop a node anyway and accept the pause", l.From, l.To, l.Via)
		}
	}
	return nil
}

// relays counts the other nodes that have a direct link to both ends of a cut one.
func relays(status *api.StatusResponse, cut *api.CutLink) (count int) {
	joins := func(l *api.CutLink, a, b string) bool {
		return l.Via != "" && (l.From == a && l.To == b || l.From == b && l.To == a)
	}
	for _, n := range status.Nodes {
		if n.Up && !slices.ContainsFunc(status.CutLinks, func(l *api.CutLink) bool { return joins(l, n.Name, cut.From) || joins(l, n.Name, cut.To) }) {
			count++
		}
	}
	return count
}
