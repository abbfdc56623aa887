package sim

import (
	"io"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// If the nodes routed around a storm's partitions, Raft would never meet one that lasts.
func TestOnlyALinkFaultLeavesAWayRound(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with several threads in one bubble, the race detector itself can crash
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(&Plan{Nodes: 3, Latency: time.Millisecond, zones: []string{"a", "b", "c"}}, io.Discard)
		defer time.Sleep(recovery)
		defer w.close()
		if err := w.operator.Init(t.Context(), w.addrs, new(api.Settings)); err != nil {
			t.Fatal(err)
		}
		detoursUntil := func(heal func()) int {
			defer heal()
			time.Sleep(5 * time.Second)
			status, err := w.probes["n3"].Status(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			return len(status.CutLinks)
		}
		if n := detoursUntil(w.net.block(routesFrom([]host{nodeHost(0)}, []host{nodeHost(1)}))); n > 0 {
			t.Errorf("a partition has %d detours", n)
		}
		time.Sleep(5 * time.Second)
		if detoursUntil(w.net.cut(workload.LinkFault{From: []string{"n1"}, To: []string{"n2"}, How: workload.OneWay})) == 0 {
			t.Error("a cut link has no detour")
		}
	})
}
