package membership

import (
	"context"
	"slices"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// MayGiveUpStore reports whether every shard here can do without this node, and refill it.
// After true the node must stop, since no other will give up its store while this one answers.
//
// It says that it means to go before it takes its last look. So of two nodes that decide
// at once, at least one sees that the other is going, or has gone.
func (s *Service) MayGiveUpStore(ctx context.Context) bool {
	// The others scrub only when nothing else stands in the way, so that what they find is news.
	_, self := s.Directory.Self()
	if !s.canBeSpared(ctx, 0) || !s.canBeSpared(ctx, self) {
		return false
	}
	s.givingUp.Store(true)
	spared := s.canBeSpared(ctx, self)
	s.givingUp.Store(spared)
	return spared
}

// scrubFor marks the replicas that another node cannot yet count on to refill it.
func (s *Service) scrubFor(node statepb.NodeID, replicas []*peerpb.ReplicaStatus) {
	if _, self := s.Directory.Self(); node == 0 || node == self {
		return
	}
	scrubbed := map[uint64]bool{}
	for _, g := range s.Host.Groups() {
		scrubbed[g.Descriptor().Id] = votesIn(node, g.Descriptor()) && g.Scrubbed()
	}
	for _, r := range replicas {
		r.Unscrubbed = !scrubbed[r.Shard.Id]
	}
}

func votesIn(node statepb.NodeID, d *statepb.Descriptor) bool {
	return slices.ContainsFunc(d.Electors(), func(id statepb.ReplicaID) bool { return statepb.NodeOf(id) == node })
}

func (s *Service) canBeSpared(ctx context.Context, scrubFor statepb.NodeID) bool {
	_, self := s.Directory.Self()
	members := s.Directory.Members()
	said := s.describeAll(ctx, members, &peerpb.DescribeRequest{Replicas: true, ScrubFor: scrubFor})
	var here []uint64
	for _, g := range s.Host.Groups() {
		if !g.Newcomer() {
			here = append(here, g.Descriptor().Id)
		}
	}
	return ctx.Err() == nil && shardsCanSpare(self, here, members, said)
}

// shardsCanSpare goes by what the members have said. Each shard that counts on self must have a leader to judge by: those
// that it has here, and those that only others know of, since damage may keep its replica from applying a split.
func shardsCanSpare(self statepb.NodeID, here []uint64, members []*statepb.Member, said []*peerpb.Description) bool {
	needed := slices.Clone(here)
	var leaders []*peerpb.ReplicaStatus
	others := map[replicaOf]*peerpb.ReplicaStatus{}
	for i, d := range said {
		other := members[i].Id != self
		if other && d.GetGivingUpStore() {
			return false
		}
		for _, r := range d.GetReplicas() {
			if votesIn(self, r.Shard) && other {
				needed = append(needed, r.Shard.Id)
			}
			if r.Leads {
				leaders = append(leaders, r)
			}
			if other && !d.Status.GetStandingAside() && !d.Status.GetStalled() {
				others[replicaOf{r.Shard.Id, r.VotesAs}] = r
			}
		}
	}
	for _, id := range needed {
		if !slices.ContainsFunc(leaders, func(r *peerpb.ReplicaStatus) bool { return r.Shard.Id == id }) {
			return false
		}
	}
	return !slices.ContainsFunc(leaders, func(leader *peerpb.ReplicaStatus) bool {
		return votesIn(self, leader.Shard) && !managesWith(others, leader)
	})
}

// A replicaOf is one replica of one shard. A split leaves both halves with the same replica IDs.
type replicaOf struct {
	shard uint64
	id    statepb.ReplicaID
}

// managesWith reports whether replicas have a majority of a leader's shard, and a sound copy of it.
// Each must speak for itself, because a leader takes a second to miss one that has gone.
func managesWith(replicas map[replicaOf]*peerpb.ReplicaStatus, leader *peerpb.ReplicaStatus) bool {
	d := leader.Shard
	able, sound := 0, false
	for _, id := range d.Voters {
		if r := replicas[replicaOf{d.Id, id}]; r != nil && !slices.Contains(leader.Lagging, statepb.NodeOf(id)) {
			able, sound = able+1, sound || !r.Damaged && !r.Unscrubbed
		}
	}
	return len(d.Outgoing) == 0 && able > len(d.Voters)/2 && sound
}
