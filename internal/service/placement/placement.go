// Package placement decides which nodes hold a shard's replicas.
package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A Spread deals out shards so that each node gets as many replicas, and as many leaders, as any other.
type Spread struct {
	members           []*statepb.Member
	replicas, leaders map[statepb.NodeID]int
}

// NewSpread starts with nothing on any of the members.
func NewSpread(members []*statepb.Member) *Spread {
	return &Spread{members, map[statepb.NodeID]int{}, map[statepb.NodeID]int{}}
}

// Count notes a shard that is on these nodes, and led by the first.
func (s *Spread) Count(nodes []statepb.NodeID) {
	for _, node := range nodes {
		s.replicas[node]++
	}
	s.leaders[nodes[0]]++
}

// Place picks nodes for n replicas, the leader's first, and counts them. Zones
// come before balance: no zone gets a second replica while another has none.
func (s *Spread) Place(n int) (nodes []statepb.NodeID) {
	inZone := map[string]int{}
	left := slices.Clone(s.members)
	for len(nodes) < n && len(left) > 0 {
		best := slices.MinFunc(left, func(a, b *statepb.Member) int {
			return cmp.Or(cmp.Compare(inZone[a.Zone], inZone[b.Zone]), cmp.Compare(s.replicas[a.Id], s.replicas[b.Id]))
		})
		nodes = append(nodes, best.Id)
		inZone[best.Zone]++
		left = slices.DeleteFunc(left, func(m *statepb.Member) bool { return m == best })
	}
	slices.SortStableFunc(nodes, func(a, b statepb.NodeID) int { return cmp.Compare(s.leaders[a], s.leaders[b]) })
	s.Count(nodes)
	return nodes
}
