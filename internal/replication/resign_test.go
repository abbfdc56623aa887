package replication

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/state/keys"
)

func TestResignLeavesEveryShardWithAnotherLeader(t *testing.T) {
	starts := []keys.Key{"a", "b", "c", "d"}
	withRig(t, 3, starts, func(r *rig) {
		var leaving *machine
		for _, k := range starts {
			leaving = r.write(k, "before")
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		leaving.Resign(ctx)
		a, b := leaving.others()
		for _, k := range starts {
			if leaving.group(k).Leads() || !a.group(k).Leads() && !b.group(k).Leads() {
				r.Errorf("shard %q has not been handed over", k)
			}
		}
		if ctx.Err() != nil {
			r.Error("it waited out its time")
		}
	})
}
