package placement

import (
	"slices"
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
