package replica

import (
	"context"
	"maps"
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// reportLag says why shards that are led here stay short of healthy replicas, which
// the status cannot. It logs a line for each node, with one shard as an example.
func (s *Server) reportLag(ctx context.Context) {
	var watch lagWatch
	for ticker := time.NewTicker(15 * time.Second); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		why := map[voter]string{}
		for _, g := range s.host.Groups() {
			for _, lag := range g.Health().Lagging {
				why[voter{g.Descriptor().Id, lag.Node}] = lag.Why
			}
		}
		for node, voters := range watch.news(why, s.host.Silent) {
			s.log.Warn("replicas still lag", "on", s.router.Directory.Member(node).GetName(), "replicas", len(voters), "shard", voters[0].shard, "why", why[voters[0]])
		}
	}
}

type voter struct {
	shard uint64
	node  statepb.NodeID
}

// A lagWatch is what the last round found.
type lagWatch struct {
	lagging map[voter]string
	down    map[statepb.NodeID]bool // reported, and silent ever since
}

// news is the voters that lag for a second round, by node. A silent node is news only
// once: each of its peers would have the same to say for as long as it is down.
func (w *lagWatch) news(lagging map[voter]string, silent func(statepb.NodeID) bool) map[statepb.NodeID][]voter {
	lasting, down := map[statepb.NodeID][]voter{}, map[statepb.NodeID]bool{}
	for v := range lagging {
		if w.lagging[v] != "" {
			lasting[v.node] = append(lasting[v.node], v)
			down[v.node] = silent(v.node)
		}
	}
	maps.DeleteFunc(lasting, func(node statepb.NodeID, _ []voter) bool { return down[node] && w.down[node] })
	w.lagging, w.down = lagging, down
	return lasting
}
