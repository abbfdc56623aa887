package workload

import (
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
)

func TestRepairIsExcusedOnlyWhereItCannotBeDone(t *testing.T) {
	const dead, ask = "a1", "mews node lost a1"
	for name, test := range map[string]struct {
		start, replicas, spares, advice string
		unavailable, passes             bool
	}{
		"done":                      {start: "tree /", replicas: "a2 b1 c1", passes: true},
		"not done":                  {start: "tree /", replicas: "a1 b1 c1", spares: "a2"},
		"stuck, and says so":        {start: "tree /", replicas: "a1 b1 c1", advice: ask, unavailable: true, passes: true},
		"stuck in silence":          {start: "tree /", replicas: "a1 b1 c1", unavailable: true},
		"asks without need":         {start: "tree /", replicas: "a1 b1 c1", spares: "a2", advice: ask},
		"system, with no spare":     {start: "system", replicas: "a1 a2 b1 b2 c1", passes: true},
		"system, spare's zone full": {start: "system", replicas: "a1 a2 b1 b2 c1", spares: "b3", passes: true},
		"system, with room":         {start: "system", replicas: "a1 a2 b1 b2 c1", spares: "c2"},
	} {
		status := &api.StatusResponse{
			Advice: []string{test.advice},
			Shards: []*api.ShardStatus{{Start: test.start, Replicas: strings.Fields(test.replicas), Unavailable: test.unavailable}},
		}
		for node := range strings.FieldsSeq(test.replicas + " " + test.spares) {
			status.Nodes = append(status.Nodes, &api.NodeStatus{Name: node, Zone: node[:1]})
		}
		if err := repaired(status, dead); (err == nil) != test.passes {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
