package membership

import (
	"testing"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

func TestAReplicaDropsItsStateOnlyForAStoppedShardThatHasSoundCopies(t *testing.T) {
	const self = 1
	shard := func(id, generation uint64, start, end keys.Key) *statepb.Descriptor {
		return &statepb.Descriptor{Id: id, Generation: generation, Span: statepb.FromSpan(keys.Span{Start: start, End: end}), Voters: []statepb.ReplicaID{self, 2, 3}}
	}
	type status = peerpb.ReplicaStatus
	for _, c := range []struct {
		name   string
		change func(left, right *status)
		drops  bool
	}{
		{"both halves are sound", func(_, _ *status) {}, true},
		{"the left has moved away", func(left, _ *status) { left.Shard.Voters[0], left.Unscrubbed = 4, true }, true},
		{"the right has a leader", func(_, right *status) { right.Leads = true }, false},
		{"the right has moved away", func(_, right *status) { right.Shard.Voters[0] = 4 }, false},
		{"the left is damaged", func(left, _ *status) { left.Damaged = true }, false},
		{"the right has not been read through", func(_, right *status) { right.Unscrubbed = true }, false},
		{"the left is from before the split", func(left, _ *status) { left.Shard = shard(4, 10, "a", "z") }, false},
		{"a third part has no copy", func(_, right *status) { right.Shard = shard(9, 30, "m", "p") }, false},
	} {
		left, right := &status{Shard: shard(4, 20, "a", "m"), VotesAs: 2, Leads: true}, &status{Shard: shard(9, 20, "m", "z"), VotesAs: 2}
		c.change(left, right)
		blocked, elsewhere := shard(4, 10, "a", "z"), []*status{right, left}
		if drops := holdsUpASplit(self, blocked, elsewhere) && hasSoundCopies(self, blocked, elsewhere); drops != c.drops {
			t.Errorf("%s: it drops its state: %v", c.name, drops)
		}
	}
}
