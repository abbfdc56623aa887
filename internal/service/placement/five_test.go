package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/state/keys"
)

func TestFiveReplicasWaitForRoomForFive(t *testing.T) {
	for zones, want := range map[string]int{"abc": 3, "abca": 3, "abcaa": 3, "abcab": 5, "abcde": 5} {
		c := newCluster(len(zones))
		for i, n := range c.Nodes {
			n.Zone = zones[i : i+1]
		}
		c.replicas = 5
		c.countZones()
		c.Place(keys.Tree)
		run(t, c)
		nodes := c.Shards[0].Nodes
		if len(nodes) != want || slices.ContainsFunc(nodes, func(n *Node) bool { return 2*inZone(nodes, n.Zone) >= len(nodes) }) {
			t.Errorf("in zones %s, the shard has %d voters, or would not outlive a zone", zones, len(nodes))
		}
		if advised := strings.Contains(strings.Join(c.Advice(), ""), "not five"); advised != (want == 3) {
			t.Errorf("in zones %s, the advice is %q", zones, c.Advice())
		}
	}
}

// Its growth to five has stopped half way, or an earlier mews has founded it so.
func TestAShardThatIsLeftWithFourVotersGoesBackToThree(t *testing.T) {
	system, tree := newCluster(5, usage{}), newCluster(4, usage{})
	system.Shards[0].Span, system.Nodes[4].Up, tree.replicas = keys.System, false, 5
	for _, c := range []*Cluster{system, tree} {
		c.Shards[0].move(slices.Clone(c.Nodes[:4]), "")
		run(t, c)
		expectOn(t, c, 1, 2, 3)
	}
}
