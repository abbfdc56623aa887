package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	coordinator "github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// An outcome record has room for 64 attempts, and each that is slow to lay its intents takes a place.
// There is one node for the reason that [startSingle] gives.
func TestACommitThatIsToldReservedAgainAndAgainStaysOpen(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		var slow atomic.Bool
		cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: func(_ int, c *node.Config) {
			c.World.Disk, c.World.HubPatience = vfs.NewMem(), time.Minute
			c.World.Reached = func(step coordinator.Step, _ workspace.TxnID) {
				if step == coordinator.PartPrepared && slow.Load() {
					time.Sleep(150 * time.Millisecond)
				}
			}
		}})
		c := dial(t, cluster.Addrs(), client.WithTimeout(5*time.Minute))
		land(t, c, "a/x", "0")
		holder := hold(t, cluster, c)
		caller, req := api.NewMewsClient(connect(t, cluster.Addrs()[0])), requestOf(t, c, put("a/x", "young"))
		req.Age = req.Snapshot

		slow.Store(true)
		resp, err := caller.Commit(t.Context(), req)
		for try := 1; try < 100 && workspace.KindOf(api.FromStatus(err)) == workspace.Reserved; try++ {
			resp, err = caller.Commit(t.Context(), req)
		}
		commit(t, holder)
		for workspace.KindOf(api.FromStatus(err)) == workspace.Reserved {
			time.Sleep(20 * time.Millisecond)
			resp, err = caller.Commit(t.Context(), req)
		}
		if resp.GetOutcome().GetState() != api.Outcome_COMMITTED {
			t.Fatalf("got %v, %v", resp, err)
		}
	})
}
