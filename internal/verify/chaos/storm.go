package chaos

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// stormFaults are those that need no administrator, and destroy no disk.
var stormFaults = []string{"kill", "kill-all", "restart", "pause", "reboot", "crash-at-step", "partition", "one-way", "slow-links", "clock-jump"}

// Storm starts a cluster and breaks it again and again until load returns. It is for a test that brings its own
// load and its own checks. It returns the number of faults of each kind, and fails if a node dies or logs a bug.
func Storm(ctx context.Context, opts local.Options, seed uint64, log io.Writer, load func(ctx context.Context, addrs []string)) (map[string]int, error) {
	r := &run{
		Options: Options{Nodes: opts.Nodes, Seed: seed, Faults: stormFaults}, log: log,
		dice: rand.New(rand.NewPCG(seed, 0)), report: Report{FaultsByKind: map[string]int{}},
	}
	err := r.chooseFaults()
	if err != nil {
		return nil, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if r.cluster, err = startCluster(ctx, opts, fail); err != nil {
		return nil, err
	}
	defer r.close()

	stormy, calm := context.WithCancel(ctx)
	var striking sync.WaitGroup
	striking.Go(func() {
		// The lull lets work that a fault has disturbed go on to its commit.
		for workload.Sleep(stormy, time.Duration(2+r.dice.IntN(5))*time.Second) {
			r.must(r.bout(stormy))
		}
	})
	load(ctx, r.cluster.Addrs())
	calm()
	striking.Wait()
	r.must(r.checkLogs())
	return r.report.FaultsByKind, context.Cause(ctx)
}
