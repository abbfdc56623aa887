package workload_test

import (
	"syscall"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

func TestWideCommitIsNeverSeenInPart(t *testing.T) {
	tr := startTrial(t, 1)
	if n := tr.treeShards(); n != len(workload.Cuts(root)) {
		t.Fatalf("the wide files are on %d shards, want %d", n, len(workload.Cuts(root)))
	}
	tr.must(tr.Await(tr.ctx, func(p workload.Progress) bool { return p.Wide >= 15 && p.Beside >= 100 && p.Commits >= 300 }))
	tr.judge()
	tr.expectNoneDisrupted()
}

func TestKillingOneNodeLosesNoCommitAndNoOpenTransaction(t *testing.T) {
	tr := startTrial(t, 2)
	for victim := range nodes {
		// Several, so that each node will have served some, whichever the client picks.
		var held []*workload.Held
		for range 2 * nodes {
			h, err := tr.Hold(tr.ctx)
			tr.must(err)
			held = append(held, h)
		}
		tr.work(50, 1)
		tr.must(tr.cluster.Kill(victim))
		for _, h := range held {
			if err := h.Land(); err != nil {
				t.Errorf("a transaction that was open when node %d died: %v", victim, err)
			}
		}
		tr.work(50, 1)
		tr.restart(victim)
	}
	tr.work(50, 1)
	tr.judge()
	tr.expectNoneDisrupted()
}

func TestKillingAllNodesLosesNoCommit(t *testing.T) {
	tr := startTrial(t, 3)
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
