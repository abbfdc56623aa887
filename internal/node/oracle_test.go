package node_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// BenchmarkSnapshots asks three nodes, joined by sockets and Raft, for snapshots:
// from inside, as their gateways do, and from outside, with one gRPC call for each.
func BenchmarkSnapshots(b *testing.B) {
	const nodes = 3
	cluster := nodetest.Start(b, nodetest.Options{Nodes: nodes})
	var clocks, begins []func() (workspace.Timestamp, error)
	for i := range nodes {
		c := cluster.Client(i)
		clocks = append(clocks, func() (workspace.Timestamp, error) { return cluster.Node(i).Clock().Now(b.Context()) })
		begins = append(begins, func() (workspace.Timestamp, error) {
			tx, err := c.Begin(b.Context())
			if err != nil {
				return 0, err
			}
			return tx.Snapshot(), nil
		})
	}
	for _, callers := range []int{1, 64, 4000} {
		b.Run(fmt.Sprint("clock/callers=", callers), func(b *testing.B) { askTogether(b, callers, clocks) })
		b.Run(fmt.Sprint("begin/callers=", callers), func(b *testing.B) { askTogether(b, callers, begins) })
	}
}

// askTogether checks that each answer is above all that were known when it was asked for.
func askTogether(b *testing.B, callers int, sources []func() (workspace.Timestamp, error)) {
	var asked, waited atomic.Int64
	var latest atomic.Uint64
	var all sync.WaitGroup
	for i := range callers {
		all.Go(func() {
			for asked.Add(1) <= int64(b.N) {
				known, start := latest.Load(), time.Now()
				ts, err := sources[i%len(sources)]()
				if waited.Add(int64(time.Since(start))); uint64(ts) <= known {
					b.Errorf("got %d after %d: %v", ts, known, err)
					return
				}
				latest.Store(uint64(ts))
			}
		})
	}
	all.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "snapshots/s")
	b.ReportMetric(float64(waited.Load())/1e6/float64(b.N), "ms/wait")
}
