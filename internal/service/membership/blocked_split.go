package membership

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// UnblockSplits lets a replica drop its state, if damage keeps it from a split whose new shard needs its vote.
// As before a node gives up its store, others must first have read their own copies through.
func (s *Service) UnblockSplits(ctx context.Context) {
	_, self := s.Directory.Self()
	elsewhere := func(scrubFor statepb.NodeID) (replicas []*peerpb.ReplicaStatus) {
		others := slices.DeleteFunc(slices.Clone(s.Directory.Members()), func(m *statepb.Member) bool { return m.Id == self })
		for _, said := range s.describeAll(ctx, others, &peerpb.DescribeRequest{Replicas: true, ScrubFor: scrubFor}) {
			replicas = append(replicas, said.GetReplicas()...)
		}
		return replicas
	}
	for _, g := range s.Host.Groups() {
		if !g.Damaged() || !g.Blocked() {
			continue
		}
		if d := g.Descriptor(); holdsUpASplit(self, d, elsewhere(0)) && hasSoundCopies(self, d, elsewhere(self)) {
			g.AllowDroppingState()
		}
	}
}

// holdsUpASplit reports whether a shard that has been split from d counts on self, and has no leader.
func holdsUpASplit(self statepb.NodeID, d *statepb.Descriptor, elsewhere []*peerpb.ReplicaStatus) bool {
	return slices.ContainsFunc(elsewhere, func(child *peerpb.ReplicaStatus) bool {
		return child.Shard.Id != d.Id && d.Span.Keys().Covers(child.Shard.Span.Keys()) && votesIn(self, child.Shard) &&
			!slices.ContainsFunc(elsewhere, func(r *peerpb.ReplicaStatus) bool { return r.Leads && r.Shard.Id == child.Shard.Id })
	})
}

// hasSoundCopies reports whether every key of d is in a sound replica that has got further than d.
func hasSoundCopies(self statepb.NodeID, d *statepb.Descriptor, elsewhere []*peerpb.ReplicaStatus) bool {
	var sound []keys.Span
	for _, r := range elsewhere {
		// A shard that has moved off this node is not scrubbed for it, and would never use its copy again.
		movedAway := r.VotesAs != 0 && !votesIn(self, r.Shard)
		if r.Shard.Generation > d.Generation && !r.Damaged && (!r.Unscrubbed || movedAway) {
			sound = append(sound, r.Shard.Span.Keys())
		}
	}
	slices.SortFunc(sound, func(a, b keys.Span) int { return cmp.Compare(a.Start, b.Start) })
	missing := d.Span.Keys()
	for _, span := range sound {
		if span.Contains(missing.Start) {
			missing.Start = span.End
		}
	}
	return missing.Empty()
}
