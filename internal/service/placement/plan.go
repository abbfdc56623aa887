package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// An Order is one thing to do to one shard: split it, or else move it.
type Order struct {
	Shard   uint64
	Start   keys.Key
	SplitAt keys.Key
	// Nodes is where its voters are to be, the leader's first.
	Nodes []statepb.NodeID
	Why   string
}

// These bound what is under way at once, so that agents do not notice it.
const (
	maxIncoming = 2 // replicas being copied to one node
	maxSplits   = 16
	maxBalances = 32
)

// Assume changes the picture as if an order that is under way had been carried
// out. It returns false if that is now unlikely: a node that it needs is down, or full.
func (c *Cluster) Assume(o Order) bool {
	i := slices.IndexFunc(c.Shards, func(s *Shard) bool { return s.Id == o.Shard })
	if i < 0 {
		return false
	}
	s := c.Shards[i]
	// A voter that is down may have to be rebuilt where it is, which blocks the whole order.
	// So unless a copy is being made, an order that names one is better thought out again.
	copying := s.Busy
	s.Busy = true
	var nodes []*Node
	for _, id := range o.Nodes {
		n := c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Id == id })]
		if !n.Up && (!copying || id == o.Nodes[0] || !slices.Contains(s.Nodes, n)) {
			return false
		} else if n.Status.GetDiskFull() && !slices.Contains(s.Nodes, n) {
			return false
		}
		nodes = append(nodes, n)
	}
	if len(nodes) > 0 {
		s.move(nodes, "")
	}
	return true
}

// move returns the order that puts s on nodes, and counts it as done.
func (s *Shard) move(nodes []*Node, why string) Order {
	order := Order{Shard: s.Id, Start: s.Span.Start, Why: why}
	for _, n := range nodes {
		if order.Nodes = append(order.Nodes, n.Id); !slices.Contains(s.Nodes, n) {
			n.incoming++
		}
	}
	s.unsettle()
	s.settle(nodes, nodes[0])
	s.Busy = true
	return order
}

// Plan is what to start now, the most urgent first.
func (c *Cluster) Plan() []Order {
	return slices.Concat(c.repairs(), c.splits(), c.partDuties(), c.balances(), c.handOvers())
}

// Spread deals out the shards that have just been cut off at some sorted keys. It never takes a voter away without
// giving another, and while any node is down or damaged it leaves them all to [Cluster.Plan], which knows how to wait.
func (c *Cluster) Spread(cuts []keys.Key) (orders []Order) {
	if slices.ContainsFunc(c.Nodes, func(n *Node) bool { return !n.Lost && (!n.Up || n.Status.GetDamage() != "") }) {
		return nil
	}
	voters := map[keys.Key]int{}
	for _, s := range c.Shards {
		voters[s.Span.Start] = len(s.Nodes)
	}
	c.Only(func(s *Shard) bool {
		_, isNew := slices.BinarySearch(cuts, s.Span.Start)
		return !isNew && keys.Tree.Covers(s.Span)
	})
	for _, at := range cuts {
		if nodes := c.Place(keys.Tree); len(nodes) >= voters[at] {
			orders = append(orders, Order{Start: at, Nodes: nodes})
		}
	}
	return orders
}

// Place picks the nodes for a new, empty shard, the leader's first.
func (c *Cluster) Place(span keys.Span) []statepb.NodeID {
	s := &Shard{Span: span}
	c.Shards = append(c.Shards, s)
	nodes := c.fill(s, nil, func(a, b *Node) int { return cmp.Compare(len(a.Shards), len(b.Shards)) })
	slices.SortStableFunc(nodes, func(a, b *Node) int { return cmp.Compare(a.led.replicas, b.led.replicas) })
	return s.move(nodes, "").Nodes
}

// fill adds to nodes until s has all that it wants, or the zones allow no more.
func (c *Cluster) fill(s *Shard, nodes []*Node, better func(a, b *Node) int) []*Node {
	replicas, perZone := c.wanted(s.Span)
	for len(nodes) < replicas {
		candidates := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool {
			return !n.open() || len(s.Nodes) > 0 && n.Status.GetDiskFull() || slices.Contains(nodes, n) || inZone(nodes, n.Zone) >= perZone
		})
		if len(candidates) == 0 {
			break
		}
		nodes = append(nodes, slices.MinFunc(candidates, func(a, b *Node) int {
			return cmp.Or(cmp.Compare(inZone(nodes, a.Zone), inZone(nodes, b.Zone)), better(a, b))
		}))
	}
	return nodes
}

func inZone(nodes []*Node, zone string) (count int) {
	for _, n := range nodes {
		if n.Zone == zone {
			count++
		}
	}
	return count
}

// repairs replaces the voters that are dead, leaving or crowded into a zone, and adds those that are missing.
func (c *Cluster) repairs() (orders []Order) {
	scale := c.scale()
	weakestFirst := slices.SortedStableFunc(slices.Values(c.Shards), func(a, b *Shard) int { return cmp.Compare(a.Healthy, b.Healthy) })
	for _, s := range weakestFirst {
		if s.Busy || s.Healthy <= len(s.Nodes)/2 {
			continue
		}
		replicas, perZone := c.wanted(s.Span)
		var kept, unwanted []*Node
		for _, n := range s.byWorth() {
			if n.Dead || n.leaving() || inZone(kept, n.Zone) >= perZone || len(kept) >= replicas {
				unwanted = append(unwanted, n)
			} else {
				kept = append(kept, n)
			}
		}
		if len(unwanted) == 0 && len(kept) == replicas {
			continue
		}
		better := func(a, b *Node) int {
			return cmp.Or(cmp.Compare(a.incoming/maxIncoming, b.incoming/maxIncoming), cmp.Compare(scale.gain(a, s), scale.gain(b, s)))
		}
		nodes := c.fill(s, kept, better)
		if len(nodes) > len(s.Nodes) && s.weakenedBy(nodes, replicas) { // it cannot grow yet, but can be repaired like any other
			nodes = c.fill(&Shard{Span: keys.Tree}, kept, better)
		}
		if slices.ContainsFunc(nodes[len(kept):], func(n *Node) bool { return n.incoming >= maxIncoming }) {
			continue
		}
		// A voter that nothing can replace stays: it may yet come back, and fewer would be no safer.
		for len(unwanted) > 0 && len(nodes) < min(len(s.Nodes), max(replicas, c.replicas)) {
			stays := slices.MinFunc(unwanted, func(a, b *Node) int { return cmp.Compare(inZone(nodes, a.Zone), inZone(nodes, b.Zone)) })
			nodes, unwanted = append(nodes, stays), slices.DeleteFunc(unwanted, func(n *Node) bool { return n == stays })
		}
		if len(s.Nodes) == 4 {
			nodes = s.oneToAZone(nodes)
		}
		changed := len(nodes) != len(s.Nodes) || slices.ContainsFunc(nodes, func(n *Node) bool { return !slices.Contains(s.Nodes, n) })
		if changed && nodes[0].Up && !s.weakenedBy(nodes, replicas) && s.mayMoveTo(nodes) {
			orders = append(orders, s.move(nodes, "repair"))
		}
	}
	return orders
}

// oneToAZone is for a shard that has four voters, and is to stay on them for want of a fifth. If they are in
// three zones, the loss of one stops it, and it is better off with three. The first of nodes always stays.
func (s *Shard) oneToAZone(nodes []*Node) []*Node {
	var three []*Node
	for _, n := range nodes {
		if !slices.Contains(s.Nodes, n) {
			return nodes
		} else if inZone(three, n.Zone) == 0 {
			three = append(three, n)
		}
	}
	if len(three) != 3 {
		return nodes
	}
	return three
}

// weakenedBy reports whether changing the number of voters to that of nodes would leave s easier to stop.
func (s *Shard) weakenedBy(nodes []*Node, wanted int) bool {
	if len(nodes) < len(s.Nodes) { // its majority may rest on those that would go
		return slices.ContainsFunc(nodes, func(n *Node) bool { return !n.Up })
	}
	return len(s.Nodes) == 3 && len(nodes) == 4 && wanted > 4 // a zone would have half
}

// mayMoveTo reports whether the leader would take the first step, in which it replaces a voter that is down if it can.
func (s *Shard) mayMoveTo(nodes []*Node) bool {
	unaware, replaced := 0, 0
	for _, n := range s.Nodes {
		if n.away() {
			if unaware++; !slices.Contains(nodes, n) {
				replaced = 1
			}
		}
	}
	adds := slices.ContainsFunc(nodes, func(n *Node) bool { return !slices.Contains(s.Nodes, n) })
	return !adds || replication.MayAddVoter(len(s.Nodes), unaware-replaced)
}

// byWorth is the shard's nodes, with its leader first and those that are down last.
func (s *Shard) byWorth() []*Node {
	rank := func(n *Node) int {
		if n == s.Leader {
			return 0
		} else if n.Up {
			return 1
		}
		return 2
	}
	return slices.SortedStableFunc(slices.Values(s.Nodes), func(a, b *Node) int { return cmp.Compare(rank(a), rank(b)) })
}

// splits cuts each shard that is too much of a node's share to be dealt out evenly.
// Shards never merge, so there is a least size and load worth cutting, and a most to a node.
func (c *Cluster) splits() (orders []Order) {
	const (
		shardsPerShare          = 8
		leastBytes, mostBytes   = 4 << 20, 256 << 20
		mostTreeBytes           = 128 << 20
		leastLoad, mostReplicas = 200, 500
	)
	share := c.mean()
	for _, s := range c.Shards {
		// A replica that damage has stopped still votes in its shard, but would never apply the split, and so not in the new one.
		damaged := slices.ContainsFunc(s.Nodes, func(n *Node) bool { return n.Status.GetDamage() != "" })
		if s.Busy || !s.measured || !c.Whole(s) || damaged || len(orders) == maxSplits {
			continue
		}
		limit := float64(mostBytes)
		if keys.Tree.Covers(s.Span) {
			limit = mostTreeBytes
		}
		order := Order{Shard: s.Id, Start: s.Span.Start}
		switch {
		case s.Bytes > min(max(share.bytes/shardsPerShare, leastBytes), limit) && s.bytesMiddle != "":
			order.SplitAt, order.Why = s.bytesMiddle, "size"
		case s.Load > max(share.load/shardsPerShare, leastLoad) && !s.Resting && share.replicas < mostReplicas:
			order.SplitAt, order.Why = s.loadMiddle, "load"
		}
		if order.SplitAt > s.Span.Start && order.SplitAt < s.Span.End {
			orders, s.Busy = append(orders, order), true
		}
	}
	return orders
}

// partDuties takes the hub away from the oracle's node, once they are a fair part of its work. Every commit calls on both.
func (c *Cluster) partDuties() []Order {
	system := slices.IndexFunc(c.Shards, func(s *Shard) bool { return s.Span == keys.System })
	hub := slices.IndexFunc(c.Shards, func(s *Shard) bool { return s.Span.Covers(keys.Hub) })
	if system < 0 || hub < 0 {
		return nil
	}
	s := c.Shards[hub]
	if s.Busy || !c.Whole(s) || s.Leader != c.Shards[system].Leader || s.Leader.duty < leastDuty {
		return nil
	}
	nodes := s.byWorth()
	if len(nodes) < 2 || !nodes[1].open() {
		return nil
	}
	nodes[0], nodes[1] = nodes[1], nodes[0]
	return []Order{s.move(nodes, "leader")}
}

// handOvers evens out the leaders, and the load on the shards that they lead, since clients read
// from a leader unless another replica is nearer. As with replicas, each lowers a sum of squares.
func (c *Cluster) handOvers() (orders []Order) {
	const margin = 0.15
	k := c.scale()
	k = scale{math.Inf(1), k.load / float64(c.replicas), k.replicas / float64(c.replicas)}
	for _, s := range c.Shards {
		if s.Busy || !c.Whole(s) || s.pinned() || len(orders) == maxBalances {
			continue
		}
		nodes := slices.SortedStableFunc(slices.Values(s.Nodes), func(a, b *Node) int { return cmp.Compare(k.dot(a.led, s.usage()), k.dot(b.led, s.usage())) })
		benefit := k.dot(s.Leader.led.plus(nodes[0].led, -1).plus(s.usage(), -1), s.usage())
		if nodes[0].open() && benefit > max(margin*s.Load/k.load, k.chance(s))+0.5/(k.replicas*k.replicas) {
			orders = append(orders, s.move(nodes, "leader"))
		}
	}
	return orders
}
