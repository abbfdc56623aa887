package replica

import (
	"maps"
	"slices"
	"testing"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

func TestASilentNodeIsReportedOnceAndASlowOneEveryRound(t *testing.T) {
	const slow, flaky statepb.NodeID = 1, 2
	lagging := map[voter]string{{7, slow}: "behind", {7, flaky}: "behind", {8, flaky}: "behind"}
	var watch lagWatch
	for round, c := range []struct {
		silent bool
		want   []statepb.NodeID
	}{
		{true, nil}, // it may pass
		{true, []statepb.NodeID{slow, flaky}},
		{true, []statepb.NodeID{slow}},
		{true, []statepb.NodeID{slow}},
		{false, []statepb.NodeID{slow, flaky}}, // back, and not caught up
		{true, []statepb.NodeID{slow, flaky}},  // gone again
		{true, []statepb.NodeID{slow}},
	} {
		news := watch.news(lagging, func(node statepb.NodeID) bool { return node == flaky && c.silent })
		if got := slices.Sorted(maps.Keys(news)); !slices.Equal(got, c.want) {
			t.Errorf("round %d reports nodes %v, want %v", round, got, c.want)
		}
	}
}
