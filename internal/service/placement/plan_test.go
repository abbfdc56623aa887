package placement

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// newCluster deals nodes over three zones, and puts every shard on the first three.
func newCluster(nodes int, shards ...usage) *Cluster {
	c := &Cluster{replicas: 3}
	for i := range nodes {
		c.Nodes = append(c.Nodes, &Node{Member: &statepb.Member{Id: statepb.NodeID(i + 1), Zone: fmt.Sprint(i % 3)}, Up: true})
	}
	for i, u := range shards {
		s := &Shard{Id: uint64(i + 1), Span: keys.Tree, Bytes: u.bytes, Load: u.load, measured: true}
		s.settle(slices.Clone(c.Nodes[:3]), c.Nodes[0])
		c.Shards = append(c.Shards, s)
	}
	return c
}

// run carries out plans until there are no more, and checks the zones after each.
func run(t rapid.TB, c *Cluster) (orders int) {
	for range 1000 {
		c.countZones()
		for _, n := range c.Nodes {
			n.incoming = 0
		}
		for _, s := range c.Shards {
			s.Busy, s.Healthy = false, 0
			for _, n := range s.Nodes {
				if n.Up {
					s.Healthy++
				}
				if 2*inZone(s.Nodes, n.Zone) > len(s.Nodes) {
					t.Fatalf("zone %s has a majority of shard %d", n.Zone, s.Id)
				}
			}
			s.knowing = s.Healthy
		}
		plan := c.Plan()
		if orders += len(plan); len(plan) == 0 {
			return orders
		}
	}
	t.Fatalf("the plans never end")
	return orders
}

func TestAGrownClusterEvensOutAndThenRests(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Splitting sees to it that no shard is much of a share.
		shards := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) usage {
			return usage{bytes: rapid.Float64Range(1e7, 1e8).Draw(t, "bytes"), load: rapid.Float64Range(100, 1000).Draw(t, "load")}
		}), 80, 120).Draw(t, "shards")
		c := newCluster(12, shards...)
		if orders := run(t, c); orders > 6*len(shards) {
			t.Errorf("%d shards took %d orders", len(shards), orders)
		}
		mean := c.mean()
		for _, n := range c.Nodes {
			for _, ratio := range []float64{n.held.bytes / mean.bytes, n.held.load / mean.load} {
				if ratio < 0.8 || ratio > 1.2 {
					t.Fatalf("node %d holds %+v, and the mean is %+v", n.Id, n.held, mean)
				}
			}
		}
	})
}

func TestRepair(t *testing.T) {
	for name, c := range map[string]struct {
		nodes int
		harm  func(nodes []*Node)
		stays bool
	}{
		"a dead node is replaced":             {6, func(n []*Node) { n[1].Up, n[1].Dead = false, true }, false},
		"a drained node is replaced":          {6, func(n []*Node) { n[1].Draining = true }, false},
		"one that is only down is waited for": {6, func(n []*Node) { n[1].Up = false }, true},
		"a dead zone is not made up for":      {6, func(n []*Node) { n[1].Up, n[1].Dead, n[4].Up, n[4].Dead = false, true, false, true }, true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(c.nodes, make([]usage, 10)...)
			c.harm(cluster.Nodes)
			run(t, cluster)
			if held := len(cluster.Nodes[1].Shards); held != map[bool]int{true: 10}[c.stays] {
				t.Errorf("it has %d replicas", held)
			}
		})
	}
}

func TestTheSystemShardGetsFiveReplicasWhereThereIsRoom(t *testing.T) {
	for nodes, want := range map[int]int{3: 3, 4: 3, 5: 5, 12: 5} {
		c := newCluster(nodes, usage{})
		c.Shards[0].Span = keys.System
		if run(t, c); len(c.Shards[0].Nodes) != want {
			t.Errorf("on %d nodes it has %d replicas, want %d", nodes, len(c.Shards[0].Nodes), want)
		}
	}
}

func TestAnOrderThatWaitsOnADeadVoterIsGivenUp(t *testing.T) {
	for _, copying := range []bool{false, true} {
		c := newCluster(5, usage{})
		c.Nodes[2].Up, c.Shards[0].Busy = false, copying
		if kept := c.Assume(Order{Shard: 1, Nodes: []statepb.NodeID{1, 2, 3, 4, 5}}); kept != copying {
			t.Errorf("with a copy under way: %v, the order is kept: %v", copying, kept)
		}
	}
}

func TestLoadMovesReplicasOnlyOnceSomeNodeIsBusy(t *testing.T) {
	for load, moves := range map[float64]bool{40: false, 400: true} {
		shards := make([]usage, 8)
		for i := range 4 {
			shards[i].load = load
		}
		c := newCluster(6, shards...)
		for i, s := range c.Shards {
			if i >= 4 { // the idle half goes to the other three nodes, so only the load is uneven
				s.move(slices.Clone(c.Nodes[3:]), "")
			}
		}
		before := c.Nodes[0].held.load
		if run(t, c); (c.Nodes[0].held.load != before) != moves {
			t.Errorf("a node's load went from %v to %v", before, c.Nodes[0].held.load)
		}
	}
}

func TestChanceDifferencesInLoadMoveNothing(t *testing.T) {
	const nodes, shardsEach = 30, 20
	c := newCluster(nodes, slices.Repeat([]usage{{bytes: 1e8, load: 25}}, nodes*shardsEach)...)
	for i, s := range c.Shards {
		s.Load *= 1 + 0.12*float64(i%nodes-nodes/2)/(nodes/2) // the last node leads a quarter more than the first
	}
	for _, n := range c.Nodes {
		n.Shards, n.held, n.led = nil, usage{}, usage{}
	}
	for i, s := range c.Shards {
		s.settle([]*Node{c.Nodes[i%nodes], c.Nodes[(i+1)%nodes], c.Nodes[(i+2)%nodes]}, c.Nodes[i%nodes])
	}
	if orders := run(t, c); orders > 0 {
		t.Errorf("%d orders", orders)
	}
}

func TestAShardIsNotSplitWhileOneOfItsNodesIsDamaged(t *testing.T) {
	for damage, want := range map[string]int{"": 1, "a bad block": 0} {
		c := newCluster(3, usage{bytes: 1 << 30})
		s := c.Shards[0]
		s.measured, s.bytesMiddle, s.Nodes[1].Status = true, s.Span.Start+"\x00", &api.NodeStatus{Damage: damage}
		c.countZones()
		s.Healthy, s.knowing = 3, 3
		if got := len(c.splits()); got != want {
			t.Errorf("with the damage %q, there are %d splits", damage, got)
		}
	}
}
