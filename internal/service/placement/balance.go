package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-works/mews/internal/state/keys"
)

// Balance has three measures, which one number reconciles: the sum, over nodes and
// measures, of the square of what the node holds as a multiple of its fair share.
// It is least when all is even. A move is made only if it lowers that sum by a
// clear margin, so no series of moves can go round in a circle.

type usage struct{ bytes, load, replicas float64 }

func (s *Shard) usage() usage { return usage{s.Bytes, s.Load, 1} }

func (u usage) plus(v usage, times float64) usage {
	return usage{u.bytes + times*v.bytes, u.load + times*v.load, u.replicas + times*v.replicas}
}

// mean is an open node's fair share.
func (c *Cluster) mean() usage {
	var total usage
	open := 0
	for _, n := range c.Nodes {
		if total = total.plus(n.held, 1); n.open() {
			open++
		}
	}
	return usage{}.plus(total, 1/float64(max(open, 1)))
}

// A scale is the fair share, but never so small that noise would count.
type scale usage

func (c *Cluster) scale() scale {
	const leastBytes, leastLoad, busy = 4 << 20, 200, 400
	mean := c.mean()
	// A light load is a few commits falling where they may. Chasing it would cost more than serving it.
	// A light duty has no say in that, or its node would shed shards until it was not busy, and then get them back.
	if !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.duty >= leastDuty || c.shardLoad(n) >= busy }) {
		mean.load = math.Inf(1)
	}
	// Replicas matter less in themselves, so they are measured against three shares.
	return scale{max(mean.bytes, leastBytes), max(mean.load, leastLoad), 3 * max(mean.replicas, 1)}
}

// dot is the product of two usages, each as a multiple of the share.
func (k scale) dot(u, v usage) float64 {
	return u.bytes*v.bytes/(k.bytes*k.bytes) + u.load*v.load/(k.load*k.load) + u.replicas*v.replicas/(k.replicas*k.replicas)
}

// chance is how much of a move's benefit may be owed to luck. Two nodes with the same agents
// differ from moment to moment, by a few times the root of their load.
func (k scale) chance(s *Shard) float64 {
	const spread = 8
	return spread / math.Sqrt(k.load) * s.Load / k.load
}

// gain is how much n's part of the sum would grow, less what is the same for any node, if it were given s.
func (k scale) gain(n *Node, s *Shard) float64 { return k.dot(n.held, s.usage()) }

// balances moves replicas off the fullest nodes, one best move at a time.
func (c *Cluster) balances() (orders []Order) {
	const fullest = 12
	scale := c.scale()
	for len(orders) < maxBalances {
		sources := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !n.open() })
		slices.SortStableFunc(sources, func(a, b *Node) int { return cmp.Compare(scale.dot(b.held, b.held), scale.dot(a.held, a.held)) })
		var best transfer
		// A node whose duty is most of its load is given nothing for what it has shed: the copying would slow every commit.
		targets := slices.DeleteFunc(emptiest(sources), func(n *Node) bool { return n.duty >= leastDuty && c.shardLoad(n) < n.held.load/2 })
		for i, from := range sources {
			if i >= fullest && best.shard != nil {
				break
			}
			if t := c.bestTransfer(from, targets, scale); t.benefit > best.benefit {
				best = t
			}
		}
		if best.shard == nil {
			break
		}
		nodes := best.shard.byWorth()
		nodes[slices.Index(nodes, best.from)] = best.to
		orders = append(orders, best.shard.move(nodes, "balance"))
	}
	return orders
}

// emptiest is the nodes worth moving a replica to. To try all would cost the square of their number.
func emptiest(fullestFirst []*Node) (targets []*Node) {
	const perZone = 24
	taken := map[string]int{}
	for _, n := range slices.Backward(fullestFirst) {
		if n.incoming < maxIncoming && !n.Status.GetDiskLow() && taken[n.Zone] < perZone {
			taken[n.Zone]++
			targets = append(targets, n)
		}
	}
	return targets
}

type transfer struct {
	shard    *Shard
	from, to *Node
	benefit  float64
}

func (c *Cluster) bestTransfer(from *Node, targets []*Node, k scale) (best transfer) {
	// Nodes within this much of each other, in the measures of the shard in question, are even enough.
	const margin = 0.08
	_, perZone := c.wanted(keys.Tree)
	targets = slices.DeleteFunc(slices.Clone(targets), func(n *Node) bool {
		gap := from.held.plus(n.held, -1)
		return k.dot(gap, gap) < margin*margin
	})
	for _, s := range from.Shards {
		if len(targets) == 0 || s.Busy || s.Resting || !s.measured || s.pinned() || min(s.Healthy, s.knowing) < len(s.Nodes) {
			continue
		}
		size := k.dot(s.usage(), s.usage())
		for _, to := range targets {
			if to.Zone != from.Zone && inZone(s.Nodes, to.Zone) >= perZone || slices.Contains(s.Nodes, to) {
				continue
			}
			benefit := k.gain(from, s) - k.gain(to, s) - size - k.chance(s)
			if benefit > best.benefit && benefit*benefit > margin*margin*size/4 {
				best = transfer{s, from, to, benefit}
			}
		}
	}
	return best
}
