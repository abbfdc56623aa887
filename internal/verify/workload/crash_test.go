package workload_test

import (
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

func TestWideCommitIsNeverSeenInPart(t *testing.T) {
	tr := startTrial(t, workload.Config{Seed: 1, Editors: 8})
	if n := tr.treeShards(); n != len(workload.Cuts(root)) {
		t.Fatalf("the wide files are on %d shards, want %d", n, len(workload.Cuts(root)))
	}
	tr.must(tr.Await(tr.step(), func(p workload.Progress) bool { return p.Wide >= 15 && p.Beside >= 100 && p.Commits >= 300 }))
	tr.judge()
	tr.expectNoneDisrupted()
}

func TestKillingOneNodeLosesNoCommitAndNoOpenTransaction(t *testing.T) {
	tr := startTrial(t, workload.Config{Seed: 2, Editors: 8})
	for victim := range nodes {
		// Several, so that each node will have served some, whichever the client picks.
		held := make([]*workload.Held, 2*nodes)
		var opening errgroup.Group
		for i := range held {
			opening.Go(func() (err error) {
				held[i], err = tr.Hold(t.Context())
				return err
			})
		}
		tr.work(50, 1)
		tr.must(opening.Wait())

		tr.must(tr.cluster.Kill(victim))
		var landing errgroup.Group
		for _, h := range held {
			landing.Go(h.Land)
		}
		tr.work(50, 1)
		if err := landing.Wait(); err != nil {
			t.Errorf("a transaction that was open when node %d died: %v", victim, err)
		}
		tr.restart(victim)
	}
	tr.work(50, 1)
	tr.judge()
	tr.expectNoneDisrupted()
}

func TestKillingAllNodesLosesNoCommit(t *testing.T) {
	tr := startTrial(t, workload.Config{Seed: 3, Editors: 8, Contenders: true})
	for range 2 {
		tr.work(100, 2)
		for i := range nodes {
			tr.must(tr.cluster.Signal(i, syscall.SIGKILL)) // not Kill, which would wait for each in turn
		}
		tr.restart(0, 1, 2)
	}
	tr.work(50, 1)
	tr.judge()
}

// expectNoneDisrupted holds whenever a majority was up throughout.
func (tr *trial) expectNoneDisrupted() {
	tr.Helper()
	if n := tr.Progress().Disrupted; n > 0 {
		tr.Errorf("%d transactions failed, or aborted without a conflict", n)
	}
}
