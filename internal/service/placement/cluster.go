// Package placement decides where shards are cut, and which nodes hold them.
// It only decides: it is given a picture of the cluster, and returns what to do.
//
// Safety comes before balance. No zone is given a majority of a shard while
// there are zones enough, even if that leaves a dead replica unreplaced: the
// shard would no longer outlive the loss of that zone.
package placement

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A Cluster is one picture of the nodes and the shards. Planning changes it, as if the plans had been carried out.
type Cluster struct {
	Nodes    []*Node
	Shards   []*Shard
	replicas int
	single   bool           // it was founded to stay one node
	zones    map[string]int // how many nodes each has that are not leaving, up or not
}

// A Node is a member, with the shards of which it is a voter.
type Node struct {
	*statepb.Member
	Status *api.NodeStatus
	// Up is false for a node that stands aside or whose disk has stalled, since it is of no more use to its shards than one that is down.
	Up bool
	// Dead is for the caller to set, on a node that has been down for too long to wait for. One that keeps crashing may be Up too.
	Dead   bool
	Shards []*Shard
	spans  []keys.Span // of the replicas that it says it has

	held, led usage
	duty      float64  // its load as the oracle or the hub
	awaited   int      // by restarted replicas
	awaitedBy []string // restarted nodes, which may have no replica
	stranded  int      // its replicas that are old copies, with too few peers answering
	needed    bool     // such a replica awaits it
	named     bool     // a replica on another node counts it as a voter
	incoming  int      // replicas on their way
}

// A Shard is what its replicas have said of it.
type Shard struct {
	Id, Generation uint64
	Span           keys.Span
	Nodes          []*Node
	// Leader is nil if none has been heard from.
	Leader  *Node
	Healthy int
	Bytes   float64
	// Load is that of the busiest replica.
	Load                    float64
	bytesMiddle, loadMiddle keys.Key

	// Busy: it is being changed, so it is left alone.
	Busy bool
	// Resting is for the caller to set, on a shard whose load has yet to settle after a change.
	Resting  bool
	measured bool
	// knowing counts the replicas that have applied its latest change. Until all
	// have, they still count on the voters that it replaced.
	knowing int
	// stranded is the nodes whose replicas are old copies, and wait though every voter has answered.
	stranded []*Node
}

// Survey puts together what each of members has said, which is nil if it did not answer.
func Survey(settings *api.Settings, members []*statepb.Member, said []*peerpb.Description, routes []*directory.Route) *Cluster {
	c := &Cluster{replicas: int(settings.GetReplicas()), single: settings.GetSingle()}
	nodes, shards := map[statepb.NodeID]*Node{}, map[uint64]*Shard{}
	for i, m := range members {
		n := &Node{Member: m, Up: said[i] != nil && !said[i].GetStatus().GetStandingAside() && !said[i].GetStatus().GetStalled(), Status: cmp.Or(said[i].GetStatus(), new(api.NodeStatus))}
		n.bear(float64(said[i].GetDuty()), c.replicas)
		n.Status.Load = n.duty
		n.Status.Name, n.Status.Zone, n.Status.Addr, n.Status.Lost, n.Status.Draining = m.Name, m.Zone, m.Addr, m.Lost, m.Draining
		c.Nodes, nodes[m.Id] = append(c.Nodes, n), n
	}
	c.countZones()
	for _, route := range routes {
		d := route.Shard
		// A learner on a node that is down is getting nowhere, and only a repair may ever remove it.
		learning := slices.ContainsFunc(d.Learners, func(id statepb.ReplicaID) bool { return cmp.Or(nodes[statepb.NodeOf(id)], new(Node)).Up })
		s := &Shard{Id: d.Id, Span: route.Span, Generation: d.Generation, Busy: learning || len(d.Outgoing) > 0 || route.Span != d.Span.Keys()}
		for _, voter := range d.Voters {
			if n := nodes[statepb.NodeOf(voter)]; n != nil {
				s.Nodes = append(s.Nodes, n)
			}
		}
		c.Shards, shards[d.Id] = append(c.Shards, s), s
	}
	for i, n := range c.Nodes {
		for _, id := range said[i].GetAwaits() {
			if awaited := nodes[id]; awaited != nil {
				awaited.awaitedBy = append(awaited.awaitedBy, n.Name)
			}
		}
		for _, r := range said[i].GetReplicas() {
			n.hear(r, shards[r.Shard.Id])
			if r.Stranded && !slices.ContainsFunc(r.Awaits, func(id statepb.NodeID) bool { return cmp.Or(nodes[id], new(Node)).Up }) {
				if s := shards[r.Shard.Id]; s != nil && len(r.Awaits) == 0 {
					s.stranded = append(s.stranded, n)
				}
				n.stranded++
			}
			for _, id := range r.Awaits {
				awaited := cmp.Or(nodes[id], new(Node))
				awaited.awaited, awaited.needed = awaited.awaited+1, awaited.needed || r.Stranded
			}
			for _, id := range r.Shard.Electors() {
				if voter := nodes[statepb.NodeOf(id)]; voter != nil && voter != n {
					voter.named = true
				}
			}
		}
	}
	for _, s := range c.Shards {
		s.settle(s.Nodes, s.Leader)
	}
	return c
}

// leastDuty is the least for which a node is set aside.
const leastDuty = 1000

// bear counts a duty as it would a shard that n led and had every replica of, so that busy shards leave n.
func (n *Node) bear(duty float64, replicas int) {
	n.duty += duty
	n.led.load += duty
	n.held.load += duty * float64(replicas)
}

// shardLoad is the load that n holds, less its duty.
func (c *Cluster) shardLoad(n *Node) float64 { return n.held.load - n.duty*float64(c.replicas) }

func (n *Node) hear(r *peerpb.ReplicaStatus, s *Shard) {
	n.spans = append(n.spans, r.Shard.Span.Keys())
	n.Status.Replicas++
	n.Status.Bytes += r.Bytes
	n.Status.Load += float64(r.Load)
	if s == nil || !slices.Contains(s.Nodes, n) {
		return
	}
	if r.Shard.Generation == s.Generation && len(r.Shard.Outgoing) == 0 {
		s.knowing++
	}
	if load := float64(r.Load); load > s.Load {
		s.Load, s.loadMiddle = load, keys.Key(r.LoadMiddle)
	}
	if r.Leads && int(r.Healthy) > s.Healthy {
		n.Status.Leaders++
		s.Leader, s.Healthy = n, int(r.Healthy)
		s.measured, s.Bytes, s.bytesMiddle = r.Measured, float64(r.Bytes), keys.Key(r.BytesMiddle)
	}
}

func (c *Cluster) countZones() {
	c.zones = map[string]int{}
	for _, n := range c.Nodes {
		if !n.leaving() {
			c.zones[n.Zone]++
		}
	}
}

// pinned reports whether s is left where it is for the sake of balance. All commits
// pause while the system shard's leader moves, and a hub that moves forgets what is hot.
func (s *Shard) pinned() bool { return s.Span == keys.System || s.Span.Covers(keys.Hub) }

// settle records that s is on nodes, and nowhere else.
func (s *Shard) settle(nodes []*Node, leader *Node) {
	s.Nodes, s.Leader = nodes, leader
	for _, n := range nodes {
		n.Shards, n.held = append(n.Shards, s), n.held.plus(s.usage(), 1)
	}
	if leader != nil {
		leader.led = leader.led.plus(s.usage(), 1)
	}
}

func (s *Shard) unsettle() {
	for _, n := range s.Nodes {
		n.Shards, n.held = slices.DeleteFunc(n.Shards, func(t *Shard) bool { return t == s }), n.held.plus(s.usage(), -1)
	}
	if s.Leader != nil {
		s.Leader.led = s.Leader.led.plus(s.usage(), -1)
	}
}

// Only takes the other shards out of the picture.
func (c *Cluster) Only(keep func(*Shard) bool) *Cluster {
	c.Shards = slices.DeleteFunc(c.Shards, func(s *Shard) bool {
		if !keep(s) {
			s.unsettle()
		}
		return !keep(s)
	})
	return c
}

func (n *Node) leaving() bool { return n.Lost || n.Draining }

// open reports whether n may be given a replica.
func (n *Node) open() bool { return n.Up && !n.Dead && !n.leaving() && n.Status.GetDamage() == "" }

// wanted is how many replicas a shard should have, and the most that one zone may.
func (c *Cluster) wanted(span keys.Span) (replicas, perZone int) {
	limit := func(replicas int) int { return (replicas + len(c.zones) - 1) / max(len(c.zones), 1) }
	if span == keys.System && c.room(max(limit(5), 2)) >= 5 {
		return 5, max(limit(5), 2)
	}
	replicas = c.replicas
	if replicas == 5 {
		if perZone = max(limit(5), 2); c.room(perZone) >= 5 {
			return 5, perZone
		}
		replicas = 3 // of four, a zone would have half
	}
	return min(replicas, c.room(limit(replicas))), limit(replicas)
}

// room is how many replicas of one shard the nodes that are staying could hold.
func (c *Cluster) room(perZone int) (room int) {
	for _, nodes := range c.zones {
		room += min(nodes, perZone)
	}
	return room
}

// Whole reports whether a shard has all its replicas, and all are up to date.
func (c *Cluster) Whole(s *Shard) bool {
	replicas, _ := c.wanted(keys.Tree)
	return min(s.Healthy, s.knowing) >= max(replicas, len(s.Nodes))
}

// CanSpare reports whether every shard could be as safe without n as it is with it.
func (c *Cluster) CanSpare(n *Node) bool {
	without := &Cluster{Nodes: slices.DeleteFunc(slices.Clone(c.Nodes), func(m *Node) bool { return m == n }), replicas: c.replicas}
	without.countZones()
	replicas, perZone := c.wanted(keys.Tree)
	return without.room(perZone) >= max(replicas, 1)
}

// StillNeeds says why n, which holds no replica, cannot be erased yet, or is empty. A node that has missed
// a move and one on an old disk can make a majority of the old voters. Only n could then tell them better.
func (c *Cluster) StillNeeds(n *Node) string {
	if i := slices.IndexFunc(c.Nodes, func(m *Node) bool { return m != n && m.away() }); i >= 0 {
		return adviseAway(n, c.Nodes[i])
	} else if n.named {
		return fmt.Sprintf("Some nodes have yet to learn that %s has given up its replicas.", n.Name)
	}
	return ""
}

// away reports whether n is down, and may yet come back.
func (n *Node) away() bool { return !n.Up && !n.Lost }

func adviseAway(leaving, away *Node) string {
	if away.Status.GetStandingAside() {
		return fmt.Sprintf("%s cannot be taken out while %[2]s stands aside, and would not hear of it. Free space on the disk of %[2]s, or remove that node first.", leaving.Name, away.Name)
	}
	return fmt.Sprintf("%s cannot be taken out while %[2]s is down, and would not hear of it. "+
		"Bring %[2]s back, or if its disk is gone for good: mews node lost %[2]s", leaving.Name, away.Name)
}

// Advice is what needs a person.
func (c *Cluster) Advice() (advice []string) {
	majorities := c.adviseOnMajorities()
	for _, n := range c.Nodes {
		advice = append(advice, c.adviseOnDisk(n)...)
		if why := n.Status.GetSweepFailure(); why != "" {
			advice = append(advice, fmt.Sprintf("The sweeps that %s runs keep failing, so deleted files do not give their space back. Mend the cause: %s", n.Name, why))
		}
		if files := n.Status.GetFailingFolds(); files > 0 {
			advice = append(advice, fmt.Sprintf("%s keeps failing to fold the appends and swaps of some files (%d), so new ones may have to wait. Its log names them, and says why.", n.Name, files))
		}
		leaving := slices.IndexFunc(c.Nodes, func(m *Node) bool { return n.away() && m != n && m.Draining && !m.Lost })
		switch {
		case n.Lost:
		case n.Status.GetUnconfirmed():
			advice = append(advice, AdviseUnconfirmed(n.Name))
		case n.Status.GetStandingAside():
			advice = append(advice, fmt.Sprintf(
				"The disk of %s is full, so it has stopped replicating and its shards go on without it. Free space on it, and it will catch up.", n.Name))
			if leaving >= 0 {
				advice = append(advice, adviseAway(c.Nodes[leaving], n))
			}
		case n.Status.GetDiskFull():
			advice = append(advice, fmt.Sprintf(
				"The disk of %s is full, so its shards refuse new content. Free space on it, add a node in zone %s, or delete files.", n.Name, n.Zone))
		case n.stranded > 0:
			if text := c.adviseStranded(n); !slices.Contains(advice, text) {
				advice = append(advice, text)
			}
		case n.needed && !n.Up:
			advice = append(advice, fmt.Sprintf("%s is down, and may have the only copy of some commits. Bring it back.", n.Name))
		case n.awaited > 0 && !n.Up:
			advice = append(advice, fmt.Sprintf("%d restarted replicas cannot take part until they hear from %[2]s. Bring it back, "+
				"or if its disk is gone for good, and no other node has been put back from a copy: mews node lost %[2]s", n.awaited, n.Name))
		case len(n.awaitedBy) > 0 && !n.Up:
			advice = append(advice, fmt.Sprintf("Since a restart, %s can take no replica before hearing from %[2]s. Bring it back, "+
				"or if its disk is gone for good, and no other node has been put back from a copy: mews node lost %[2]s", strings.Join(n.awaitedBy, ", "), n.Name))
		case leaving >= 0:
			advice = append(advice, adviseAway(c.Nodes[leaving], n))
		case len(majorities) > 0: // a new node would be no help
		case !n.Up && len(n.Shards) > 0 && !slices.ContainsFunc(c.Nodes, func(m *Node) bool { return m.open() && m.Zone == n.Zone }) && len(c.zones) <= c.replicas:
			advice = append(advice, fmt.Sprintf(
				"%s is down, and its replicas cannot be rebuilt, because no node in zone %s is up. Bring it back, or start another there.", n.Name, n.Zone))
		}
	}
	if len(advice) == 0 {
		advice = majorities
	}
	if len(c.zones) < 3 && !c.single {
		advice = append(advice, fmt.Sprintf("The nodes are in %d zones, so the loss of one can stop the cluster. Start nodes in three.", len(c.zones)))
	} else if replicas, _ := c.wanted(keys.Tree); c.replicas == 5 && replicas < 5 && !c.single {
		advice = append(advice, "There is room for three replicas of a shard, not five, since a zone may have only two. Add nodes to the smaller zones.")
	}
	return advice
}

// adviseOnMajorities is for shards that have no leader, and too few replicas on the nodes that are up to elect one.
func (c *Cluster) adviseOnMajorities() []string {
	stopped := 0
	for _, s := range c.Shards {
		if s.Leader != nil {
			continue
		}
		holders := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { // one that has yet to split holds its parts
			return !n.Up || !slices.ContainsFunc(n.spans, func(span keys.Span) bool { return span.Contains(s.Span.Start) })
		})
		if 2*len(holders) <= len(s.Nodes) {
			stopped++
		}
	}
	var away []string
	for _, n := range c.Nodes {
		if n.away() {
			away = append(away, n.Name)
		}
	}
	switch {
	case stopped == 0:
		return nil
	case len(away) > 0:
		return []string{fmt.Sprintf("Some shards (%d) have no majority of their replicas up. Bring back %s; to declare a node lost restores no majority.", stopped, strings.Join(away, ", "))}
	}
	return []string{fmt.Sprintf("Some shards (%d) have lost most of their replicas, and will not come back by themselves. Start any emptied node on its former data, "+
		"or restore a backup into a new cluster. If the cluster has never served, as when mews init was cut short, empty every node's directory and run that again.", stopped)}
}

// adviseStranded is the same for all the nodes whose old disks stop the same shards.
func (c *Cluster) adviseStranded(n *Node) string {
	var old, others []string
	stopped := 0
	for _, s := range c.Shards {
		if len(s.stranded) < 2 || !slices.Contains(s.stranded, n) {
			continue
		}
		stopped++
		for _, voter := range s.Nodes {
			if slices.Contains(s.stranded, voter) {
				old = append(old, voter.Name)
			} else {
				others = append(others, voter.Name)
			}
		}
	}
	old, others = slices.Compact(slices.Sorted(slices.Values(old))), slices.Compact(slices.Sorted(slices.Values(others)))
	if len(old) == 0 || len(others) == 0 {
		return fmt.Sprintf("The disk of %[1]s is older than what that node last wrote, and for %[2]d shards too few other replicas are up and sound "+
			"to make up for it. Put its newest data back, and bring back any node that is down. Failing that, restore a backup into a new cluster. "+
			"Only if this certainly is its newest data: mews node confirm %[1]s", n.Name, n.stranded)
	}
	return fmt.Sprintf("The disks of %[1]s are older than what those nodes last wrote. %[2]d shards have stopped, because they may have made commits there without %[3]s. "+
		"If you still have the newest data of one of them, put it back and confirm that node. Otherwise you can go on from what is left on %[3]s, "+
		"which is safe only if no commit was made without it: any that was is lost, perhaps in part. If in doubt, restore a backup into a new cluster. "+
		"To go on: mews node confirm %[4]s", strings.Join(old, " and "), stopped, strings.Join(others, " and "), old[0])
}

// AdviseUnconfirmed is what to do about a node that cannot tell whether its shards have gained other voters.
func AdviseUnconfirmed(name string) string {
	return fmt.Sprintf("node %[1]s serves nothing, because its disk may be a copy from before the cluster grew. "+
		"If there are other nodes, let it reach them, and name them in its --join. "+
		"If it really is the only node, or its disk is certainly not an old copy: mews node confirm %[1]s", name)
}
