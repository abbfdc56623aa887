package sim

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/api"
)

// An idle node needs the peers of its shards, its neighbours and the steward, however many others there are.
func TestAnIdleNodeDoesNotCollectConnections(t *testing.T) {
	const nodes, most = 21, 24
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with several threads in one bubble, the race detector itself can crash
	synctest.Test(t, func(t *testing.T) {
		p := &Plan{Nodes: nodes, Latency: time.Millisecond}
		for i := range nodes {
			p.zones = append(p.zones, fmt.Sprint(i%3))
		}
		w := newWorld(p, io.Discard)
		defer time.Sleep(recovery)
		defer w.close()
		if err := w.operator.Init(t.Context(), w.addrs, new(api.Settings)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(130 * time.Second)

		w.net.mu.Lock()
		defer w.net.mu.Unlock()
		var open []int
		for _, m := range w.machines {
			own := slices.DeleteFunc(slices.Clone(w.net.conns), func(c *conn) bool { return c.port.host != m.host })
			open = append(open, len(own))
		}
		if slices.Sort(open); open[nodes/2] > most {
			t.Errorf("the median node has more than %d connections: %v", most, open)
		}
	})
}
