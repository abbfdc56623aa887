package replica

import (
	"context"
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// reportLag says why shards that are led here stay short of healthy replicas, which
// the status cannot. It logs a line for each node, with one shard as an example.
func (s *Server) reportLag(ctx context.Context) {
	type voter struct {
		shard uint64
		node  statepb.NodeID
	}
	var before map[voter]string
	for ticker := time.NewTicker(15 * time.Second); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now, lasting := map[voter]string{}, map[statepb.NodeID][]voter{}
		for _, g := range s.host.Groups() {
			for _, lag := range g.Health().Lagging {
				v := voter{g.Descriptor().Id, lag.Node}
				if now[v] = lag.Why; before[v] != "" {
					lasting[v.node] = append(lasting[v.node], v)
				}
			}
		}
		for node, voters := range lasting {
			s.log.Warn("replicas still lag", "on", s.router.Directory.Member(node).GetName(), "replicas", len(voters), "shard", voters[0].shard, "why", now[voters[0]])
		}
		before = now
	}
}
