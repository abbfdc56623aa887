package sim

import (
	"bytes"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/api"
)

// removals counts the replicas that n4 logs as removed.
type removals struct{ atomic.Int64 }

func (r *removals) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(`msg="replica removed" node=n4`)) {
		r.Add(1)
	}
	return len(line), nil
}

// Those who remain may not know that the change is committed, and would then need its vote.
func TestARemovedReplicaStaysWhileItsShardIsDown(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with several threads in one bubble, the race detector itself can crash
	synctest.Test(t, func(t *testing.T) {
		var removed removals
		w := newWorld(&Plan{Nodes: 4, Latency: time.Millisecond, zones: []string{"a", "b", "c", "a"}}, &removed)
		defer time.Sleep(recovery)
		defer w.close()
		if err := w.operator.Init(t.Context(), w.addrs, new(api.Settings)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Second)
		if err := w.operator.Drain(t.Context(), "n4", true); err != nil {
			t.Fatal(err)
		}
		for named := true; named; time.Sleep(50 * time.Millisecond) {
			status, err := w.operator.Status(t.Context())
			named = err != nil || slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return slices.Contains(s.Replicas, "n4") })
		}
		time.Sleep(2500 * time.Millisecond) // by now it has the new map

		for _, m := range w.machines[:3] {
			m.crash(kill)
		}
		time.Sleep(500 * time.Millisecond)
		removed.Store(0)
		if time.Sleep(20 * time.Second); removed.Load() > 0 {
			t.Errorf("%d replicas went while their shards were down", removed.Load())
		}
		for _, m := range w.machines[:3] {
			m.release()
		}
		if time.Sleep(20 * time.Second); removed.Load() == 0 {
			t.Error("none went once they were back")
		}
	})
}
