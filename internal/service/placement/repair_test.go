package placement

import (
	"slices"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// expectOn checks which nodes the first shard is on.
func expectOn(t *testing.T, c *Cluster, want ...statepb.NodeID) {
	t.Helper()
	var got []statepb.NodeID
	for _, n := range c.Shards[0].Nodes {
		got = append(got, n.Id)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the shard is on nodes %v, want %v", got, want)
	}
}

func TestADrainWhileAZoneIsDeadGivesNoZoneAMajority(t *testing.T) {
	c := newCluster(5, usage{})
	c.Nodes[1].Draining = true
	c.Nodes[2].Up, c.Nodes[2].Dead = false, true
	run(t, c)
	expectOn(t, c, 1, 2, 3) // node 3 would not hear of a move
	c.Nodes[2].Up = true
	run(t, c)
	expectOn(t, c, 1, 3, 5)
}

func TestTheSystemShardShedsNoVoterWhileOneThatStaysIsDown(t *testing.T) {
	c := newCluster(5, usage{})
	c.Shards[0].Span = keys.System
	run(t, c)
	c.Nodes[4].Draining = true
	c.Nodes[1].Up, c.Nodes[2].Up = false, false
	run(t, c)
	expectOn(t, c, 1, 2, 3, 4, 5)
	c.Nodes[1].Up, c.Nodes[2].Up = true, true
	run(t, c)
	expectOn(t, c, 1, 2, 3)
}

// With two of four in one zone, it would not outlive that zone.
func TestTheSystemShardDoesNotGrowToFour(t *testing.T) {
	c := newCluster(5, usage{})
	c.Shards[0].Span = keys.System
	c.Nodes[4].Up = false
	run(t, c)
	expectOn(t, c, 1, 2, 3)
}

func TestASystemShardThatCannotGrowIsStillRepaired(t *testing.T) {
	c := newCluster(5, usage{})
	c.Shards[0].Span = keys.System
	c.Nodes[1].Up, c.Nodes[1].Dead = false, true
	run(t, c)
	expectOn(t, c, 1, 3, 5)
}

func TestAFullNodeIsGivenNoReplica(t *testing.T) {
	c := newCluster(4, slices.Repeat([]usage{{bytes: 100 << 20}}, 12)...)
	c.Nodes[3].Status = &api.NodeStatus{DiskLow: true, DiskFull: true}
	run(t, c)
	c.Nodes[0].Up, c.Nodes[0].Dead = false, true
	if run(t, c); len(c.Nodes[3].Shards) > 0 {
		t.Errorf("it was given %d", len(c.Nodes[3].Shards))
	}
}
