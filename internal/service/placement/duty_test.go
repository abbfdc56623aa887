package placement

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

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

// An idle cluster still asks for a timestamp now and then.
func TestAnIdleOracleIsGivenItsShare(t *testing.T) {
	c := newCluster(6, slices.Repeat([]usage{{bytes: 1e8}}, 60)...)
	oracle := c.Nodes[5]
	oracle.bear(4, c.replicas)
	if run(t, c); len(oracle.Shards) < 25 {
		t.Errorf("it holds %d shards, and its share is 30", len(oracle.Shards))
	}
}

// If such a duty made the cluster count as busy, its node would shed shards until it no longer did, and then get them back.
func TestALightDutyMovesNothing(t *testing.T) {
	for duty := 10.0; duty < leastDuty; duty += 10 {
		c := newCluster(6, slices.Repeat([]usage{{bytes: 1e8, load: 10}}, 40)...)
		run(t, c)
		c.Nodes[0].bear(duty, c.replicas)
		if orders := run(t, c); orders > 0 {
			t.Errorf("a duty of %v took %d orders", duty, orders)
		}
	}
}

func TestPlansEndWhateverTheDuties(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		load := rapid.Float64Range(0, 300).Draw(t, "load")
		c := newCluster(rapid.IntRange(3, 12).Draw(t, "nodes"), slices.Repeat([]usage{{bytes: 1e8, load: load}}, 40)...)
		c.Shards[0].Span, c.Shards[1].Span = keys.System, keys.Outcomes
		for range 3 {
			rapid.SampledFrom(c.Nodes).Draw(t, "node").bear(rapid.Float64Range(0, 5000).Draw(t, "duty"), c.replicas)
			run(t, c)
		}
		if len(c.Nodes) > 3 {
			c.Nodes[0].Draining = true
			if run(t, c); len(c.Nodes[0].Shards) > 0 {
				t.Errorf("a drained oracle keeps %d shards", len(c.Nodes[0].Shards))
			}
		}
	})
}
