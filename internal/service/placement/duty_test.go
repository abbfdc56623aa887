package placement

import (
	"slices"
	"testing"

	"github.com/kestrel-works/mews/internal/state/keys"
)

// busyCluster is even, and its first node is both the oracle and the hub.
func busyCluster(t *testing.T) (c *Cluster, system, hub *Shard) {
	c = newCluster(30, slices.Repeat([]usage{{bytes: 1e8, load: 100}}, 600)...)
	system, hub = c.Shards[0], c.Shards[1]
	system.Span, hub.Span = keys.System, keys.Outcomes
	run(t, c)
	if system.Leader != c.Nodes[0] || hub.Leader != c.Nodes[0] {
		t.Fatal("the oracle or the hub moved, though neither had any work")
	}
	return c, system, hub
}

func TestTheHubLeavesABusyOracle(t *testing.T) {
	c, system, hub := busyCluster(t)
	c.Nodes[0].bear(4000, c.replicas)
	if run(t, c); system.Leader != c.Nodes[0] || hub.Leader == c.Nodes[0] {
		t.Errorf("the oracle is on node %d, and the hub on node %d", system.Leader.Id, hub.Leader.Id)
	}
}

func TestABusyOracleShedsItsShardsAndIsGivenNoOthers(t *testing.T) {
	c, _, _ := busyCluster(t)
	oracle := c.Nodes[0]
	for i, s := range c.Shards { // idle shards would even out its bytes
		if nodes, leader := s.Nodes, s.Leader; i%2 == 0 && !slices.Contains(nodes, oracle) {
			s.unsettle()
			s.Load = 0
			s.settle(nodes, leader)
		}
	}
	before := slices.Clone(oracle.Shards)
	oracle.bear(4000, c.replicas)
	run(t, c)
	if len(oracle.Shards) > len(before)/2 || oracle.led.load > oracle.duty+200 {
		t.Errorf("it holds %d of its %d shards, and leads a load of %v", len(oracle.Shards), len(before), oracle.led.load)
	}
	for _, s := range oracle.Shards {
		if !slices.Contains(before, s) {
			t.Fatalf("it was given shard %d", s.Id)
		}
	}
}
