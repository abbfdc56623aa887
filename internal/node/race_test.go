package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/workspace"
)

// These tests hold a coordinator at a step, to make certain of a race that chance seldom gives.

// startHolding returns a cluster, and a way to have its coordinators call fn whenever they reach a step.
func startHolding(t *testing.T) (b *bare, at func(step commit.Step, fn func())) {
	var hooks sync.Map
	b = startBare(t, func(w *node.World) {
		w.Reached = func(step commit.Step, _ workspace.TxnID) {
			if fn, ok := hooks.Load(step); ok {
				fn.(func())()
			}
		}
	})
	return b, func(step commit.Step, fn func()) { hooks.Store(step, fn) }
}

// barrier holds its callers until there have been n.
func barrier(t *testing.T, n int32) func() {
	var arrived atomic.Int32
	open := make(chan struct{})
	return func() {
		if arrived.Add(1) == n {
			close(open)
		}
		select {
		case <-open:
		case <-t.Context().Done():
		}
	}
}

// text is what a new snapshot has at path.
func (b *bare) text(ctx context.Context, path string) (string, error) {
	began, err := b.Begin(ctx, &api.BeginRequest{})
	if err != nil {
		return "", err
	}
	read, err := b.Read(ctx, &api.ReadRequest{Snapshot: began.Snapshot, Path: path})
	return string(read.GetContent().GetData()), err
}

// Held at Planned, its prepares arrive after the abort. Held later, its decision does.
func TestACommitThatGoesOnAfterItsAbortLeavesNothing(t *testing.T) {
	for _, step := range []commit.Step{commit.Planned, commit.Validated} {
		t.Run(string(step), func(t *testing.T) {
			b, at := startHolding(t)
			late := b.begin(t, "a/late", "b/late")
			at(step, func() {
				if asked, err := b.Outcome(t.Context(), &api.OutcomeRequest{Txn: late.Txn}); asked.GetOutcome().GetState() != api.Outcome_ABORTED {
					t.Errorf("asking gave %v, %v", asked, err)
				}
			})
			next := b.begin(t, "a/late")
			if response, err := b.Commit(t.Context(), late); response.GetOutcome().GetReason() != string(workspace.Fenced) {
				t.Fatalf("the commit gave %v, %v", response, err)
			}
			at(step, func() {})
			if got, err := b.text(t.Context(), "b/late"); got != "" || err != nil {
				t.Errorf("read %q, %v", got, err)
			}
			b.land(t, next)
		})
	}
}

// duel commits both at once. One must land, and the other must be told of that one and no other trouble.
func (b *bare) duel(t *testing.T, requests ...*api.CommitRequest) {
	var responses [2]*api.CommitResponse
	var errs [2]error
	var both sync.WaitGroup
	for i, request := range requests {
		both.Go(func() { responses[i], errs[i] = b.Commit(t.Context(), request) })
	}
	both.Wait()
	for winner, response := range responses {
		if lost := responses[1-winner].GetConflicts(); response.GetOutcome().GetState() == api.Outcome_COMMITTED && len(lost) > 0 && lost[0].By == requests[winner].Txn {
			return
		}
	}
	t.Errorf("the commits gave %v, %v", responses, errs)
}

func TestTwoCommitsThatHoldEachOthersFilesDoNotWaitForEver(t *testing.T) {
	b, at := startHolding(t)
	b.land(t, b.begin(t, "a/z", "b/z"))
	first, second := b.begin(t, "a/z", "b/z"), b.begin(t, "a/z", "b/z")
	// A full part goes ahead of a/z in one commit and of b/z in the other, so each first gets only one of them.
	for i := range 16 {
		filler := strings.Repeat("x", workspace.MaxInlineBytes)
		first.Changes = append(first.Changes, write(fmt.Sprint("a/", i), filler))
		second.Changes = append(second.Changes, write(fmt.Sprint("b/", i), filler))
	}
	at(commit.PartPrepared, barrier(t, 4))
	b.duel(t, first, second)
}

func TestTwoCommitsThatValidateEachOthersFilesDoNotPushForEver(t *testing.T) {
	b, at := startHolding(t)
	b.land(t, b.begin(t, "a/x", "b/x"))
	first, second := b.begin(t, "a/x"), b.begin(t, "b/x")
	first.Reads, second.Reads = []*api.Observation{{Path: "b/x"}}, []*api.Observation{{Path: "a/x"}}
	at(commit.Prepared, barrier(t, 2))
	b.duel(t, first, second)
}

// Each time that it is about to decide, a reader with a newer snapshot gets there first.
func TestFreshReadersCannotPushASlowCommitForEver(t *testing.T) {
	const tooMany = 30
	b, at := startHolding(t)
	var stamps atomic.Int32
	at(commit.Validated, func() {
		n, ctx := stamps.Add(1), t.Context()
		if n > 2 { // from now on the reader may be made to wait for the commit, which is waiting for it here
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, 500*time.Millisecond)
			defer cancel()
		}
		if n <= tooMany {
			if got, err := b.text(ctx, "a/slow"); got != "" || err != nil && n <= 2 {
				t.Errorf("reader %d got %q, %v", n, got, err)
			}
		}
	})
	b.land(t, b.begin(t, "a/slow"))
	if n := stamps.Load(); n <= 2 || n > tooMany {
		t.Errorf("it landed with stamp number %d", n)
	}
}
