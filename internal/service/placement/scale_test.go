package placement

import (
	"fmt"
	"testing"

	"github.com/kestrel-works/mews/internal/state/keys"
)

// Most rounds find nothing to do, and the steward pays for each.
func BenchmarkPlanWhenAllIsEven(b *testing.B) {
	for _, nodes := range []int{99, 999, 9999} {
		b.Run(fmt.Sprint(nodes, " nodes"), func(b *testing.B) {
			c := newCluster(nodes)
			c.countZones()
			for i := range 4 * nodes {
				s := &Shard{Id: uint64(i + 1), Span: keys.Tree, Bytes: 1e8, measured: true, Healthy: 3, knowing: 3}
				s.settle([]*Node{c.Nodes[i%nodes], c.Nodes[(i+1)%nodes], c.Nodes[(i+2)%nodes]}, c.Nodes[i%nodes])
				c.Shards = append(c.Shards, s)
			}
			for b.Loop() {
				if plan := c.Plan(); len(plan) > 0 {
					b.Fatalf("the plan is %+v", plan)
				}
			}
		})
	}
}
