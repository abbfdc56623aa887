package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// awaitShards returns once every shard is whole, and the shards are as wanted.
func awaitShards(t *testing.T, c *client.Client, wanted func([]*api.ShardStatus) bool) {
	t.Helper()
	for poll := time.Tick(100 * time.Millisecond); ; <-poll {
		status, err := c.Status(t.Context())
		must(t, err)
		if !slices.ContainsFunc(status.Shards, (*api.ShardStatus).GetUnderReplicated) && wanted(status.Shards) {
			return
		}
	}
}

func someOn(name string) func([]*api.ShardStatus) bool {
	return func(shards []*api.ShardStatus) bool {
		return slices.ContainsFunc(shards, func(s *api.ShardStatus) bool { return slices.Contains(s.Replicas, name) })
	}
}

func noneOn(name string) func([]*api.ShardStatus) bool {
	return func(shards []*api.ShardStatus) bool { return !someOn(name)(shards) }
}

func TestANodeThatJoinsIsGivenReplicas(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Cuts: []string{"a", "b", "c"}})
	put(t, c.Client(), "b/f")
	joined := c.Grow()
	awaitShards(t, c.Client(0), someOn("n4"))
	expect(t, c.Client(joined), "b/f")
}

func TestTheSystemShardReachesFiveReplicas(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "f")
	c.Grow()
	c.Grow()
	awaitShards(t, c.Client(0), func(shards []*api.ShardStatus) bool {
		return slices.ContainsFunc(shards, func(s *api.ShardStatus) bool { return s.Start == "system" && len(s.Replicas) == 5 })
	})
	c.Stop(0) // with n4, all of a zone
	c.Stop(3)
	expect(t, c.Client(), "f")
}

func TestADeadNodesReplicasAreRebuilt(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Cuts: []string{"b"}, Settings: &api.Settings{RepairAfterMs: 500}})
	put(t, c.Client(), "a/f")
	put(t, c.Client(), "b/f")
	c.Stop(0)
	c.Grow()
	awaitShards(t, c.Client(1), noneOn("n1"))
	c.Stop(1) // so that every quorum needs the new copy
	put(t, c.Client(), "b/g")
	expect(t, c.Client(), "a/f", "b/f", "b/g")
}

func TestANodeIsDrainedUndrainedAndRemoved(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 4, Cuts: []string{"a", "b", "c"}})
	admin, ctx := c.Client(1), t.Context()
	put(t, admin, "b/f")
	if err := admin.Remove(ctx, "n1"); !errors.Is(err, workspace.NotEmpty) {
		t.Fatalf("removing a node that holds replicas: %v", err)
	}

	must(t, admin.Drain(ctx, "n1", true))
	awaitShards(t, admin, noneOn("n1"))
	expect(t, c.Client(0), "b/f")

	must(t, admin.Drain(ctx, "n1", false))
	awaitShards(t, admin, someOn("n1"))

	must(t, admin.Drain(ctx, "n1", true))
	for poll := time.Tick(100 * time.Millisecond); ; <-poll {
		if err := admin.Remove(ctx, "n1"); !errors.Is(err, workspace.NotEmpty) {
			must(t, err)
			break
		}
	}
	c.Stop(0)
	awaitShards(t, admin, noneOn("n1"))
	c.Stop(2)
	expect(t, admin, "b/f")
}

func TestADrainWithNowhereToGoIsRefused(t *testing.T) {
	t.Parallel()
	admin := nodetest.Start(t, nodetest.Options{Nodes: 4}).Client()
	if err := admin.Drain(t.Context(), "n2", true); !errors.Is(err, workspace.Invalid) { // the spare node is in another zone
		t.Fatalf("draining the only node of a zone: %v", err)
	}
	status, err := admin.Status(t.Context())
	must(t, err)
	if slices.ContainsFunc(status.Nodes, (*api.NodeStatus).GetDraining) {
		t.Error("the node is draining all the same")
	}
}
