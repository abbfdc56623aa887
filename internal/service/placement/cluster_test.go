package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Node 3 lost its disk, and died while the leader was rebuilding its replica there.
func TestALearnerOnADeadNodeDoesNotHoldUpRepair(t *testing.T) {
	d := &statepb.Descriptor{
		Id: 1, Span: statepb.FromSpan(keys.Tree), Voters: []statepb.ReplicaID{1, 2, 3}, Learners: []statepb.ReplicaID{statepb.NewReplicaID(3)},
	}
	var members []*statepb.Member
	for _, n := range newCluster(6).Nodes {
		members = append(members, n.Member)
	}
	said := []*peerpb.Description{
		{Replicas: []*peerpb.ReplicaStatus{{Shard: d, Leads: true, Healthy: 2}}}, {Replicas: []*peerpb.ReplicaStatus{{Shard: d}}}, nil, {}, {}, {},
	}
	c := Survey(&api.Settings{Replicas: 3}, members, said, []*directory.Route{{Span: keys.Tree, Shard: d}})
	c.Nodes[2].Dead = true
	if plan := c.Plan(); len(plan) != 1 || !slices.Equal(plan[0].Nodes, []statepb.NodeID{1, 2, 6}) {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestAdviceNamesTheNodeThatASpareWaitsFor(t *testing.T) {
	members := []*statepb.Member{{Id: 1, Name: "dead"}, {Id: 2, Name: "slow"}, {Id: 3, Name: "spare"}}
	said := []*peerpb.Description{nil, {}, {Awaits: []statepb.NodeID{1, 2, 9}}}
	advice := strings.Join(Survey(&api.Settings{Replicas: 3}, members, said, nil).Advice(), "\n")
	if !strings.Contains(advice, "spare can take no replica") || !strings.Contains(advice, "mews node lost dead") || strings.Contains(advice, "lost slow") {
		t.Errorf("the advice is %q", advice)
	}
}

func TestAdviceNamesANodeThatStandsAsideInTheWayOfARemoval(t *testing.T) {
	c := newCluster(6)
	full, leaving := c.Nodes[0], c.Nodes[1]
	full.Name, full.Up, full.Status = "full", false, &api.NodeStatus{StandingAside: true}
	leaving.Name, leaving.Draining = "leaving", true
	const want = "leaving cannot be taken out while full stands aside"
	if advice := c.Advice(); !strings.Contains(strings.Join(advice, "\n"), want) || !strings.Contains(c.StillNeeds(leaving), want) {
		t.Errorf("the advice is %q, and the refusal %q", advice, c.StillNeeds(leaving))
	}
}

func TestNewShardsAreNeverSpreadOverFewerNodes(t *testing.T) {
	damage := func(n *Node) { n.Status = &api.NodeStatus{Damage: "a bad block"} }
	for _, c := range []struct {
		name   string
		harm   func(*Node)
		harmed int
	}{
		{"all are sound", damage, 0},
		{"one is damaged", damage, 1},
		{"all are damaged", damage, 3},
		{"one is down", func(n *Node) { n.Up = false }, 1},
		{"one is lost", func(n *Node) { n.Up, n.Lost = false, true }, 1},
	} {
		cluster, shard := newCluster(3), &Shard{Span: keys.Subtree("dir")}
		shard.settle(slices.Clone(cluster.Nodes), nil)
		cluster.Shards = []*Shard{shard}
		for _, n := range cluster.Nodes[:c.harmed] {
			c.harm(n)
		}
		cluster.countZones()
		orders := cluster.Spread([]keys.Key{shard.Span.Start})
		if c.harmed > 0 && len(orders) > 0 || c.harmed == 0 && (len(orders) != 1 || len(orders[0].Nodes) != 3) {
			t.Errorf("if %s, the orders are %+v", c.name, orders)
		}
	}
}
