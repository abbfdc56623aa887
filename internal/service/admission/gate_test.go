package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// flood keeps n requests of one client at the gate, each of which runs for 10 ms.
func flood(ctx context.Context, g *gate, n int, served *atomic.Int64) (wait func()) {
	var callers sync.WaitGroup
	for range n {
		callers.Go(func() {
			for ctx.Err() == nil {
				leave, err := g.enter(ctx, ticket{client: "greedy", weight: 1, patience: time.Second})
				time.Sleep(10 * time.Millisecond)
				if err == nil {
					served.Add(1)
					leave()
				}
			}
		})
	}
	return callers.Wait
}

func TestAGreedyClientWaitsBehindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, served := newGate(4, 4, 100, nil), new(atomic.Int64)
		ctx, stop := context.WithCancel(t.Context())
		wait := flood(ctx, g, 500, served)
		time.Sleep(time.Second)

		newWork := ticket{client: "polite", weight: 1, patience: 25 * time.Millisecond, retryAfter: time.Second}
		for range 20 {
			leave, err := g.enter(t.Context(), newWork)
			if err != nil {
				t.Fatalf("the polite client: %v", err)
			}
			leave()
		}
		newWork.client = "greedy"
		began := time.Now()
		_, err := g.enter(t.Context(), newWork)
		if refusal, ok := errors.AsType[*workspace.Error](err); !ok || refusal.Kind != workspace.Overloaded || refusal.RetryAfter == 0 || time.Since(began) > 0 {
			t.Errorf("the greedy client got %v after %v, want a refusal at once, with a hint", err, time.Since(began))
		}
		stop()
		wait()
		if n := served.Load(); n < 400 {
			t.Errorf("only %d were served: the gate stood idle", n)
		}
		if g.running != 0 || g.waiting != 0 || len(g.clients)+len(g.queued) != 0 {
			t.Errorf("left behind: %+v", g)
		}
	})
}

func TestTheGateOpensWiderOnlyWhileTheCPUKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var crowded atomic.Bool
		g := newGate(4, 64, 100, crowded.Load)
		ctx, stop := context.WithCancel(t.Context())
		wait := flood(ctx, g, 200, new(atomic.Int64))
		for _, want := range []int{64, 4, 64} {
			crowded.Store(want == 4)
			time.Sleep(time.Second)
			most, sum := 0, 0 // waiters go in by ticks, so the number rises and falls
			for range 200 {
				time.Sleep(100 * time.Microsecond)
				g.mu.Lock()
				most, sum = max(most, g.running), sum+g.running
				g.mu.Unlock()
			}
			full := 0.9 // a place that falls free stays so for a tick
			if crowded.Load() {
				full = 0.6 // or for the longest hold
			}
			if mean := float64(sum) / 200; most != want || mean < full*float64(want) {
				t.Errorf("up to %d are running, and %.1f on average; want %d", most, mean, want)
			}
		}
		stop()
		wait()
		time.Sleep(time.Second)
	})
}

func TestAWaiterGoesInOnceTheCPUHasCaughtUpOrHasHadItsChance(t *testing.T) {
	for _, catchesUp := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var crowded, entered atomic.Bool
			crowded.Store(true)
			g, one := newGate(1, 1, 100, crowded.Load), ticket{weight: 1, patience: time.Second}
			leave, _ := g.enter(t.Context(), one)
			go func() {
				_, err := g.enter(t.Context(), one)
				entered.Store(err == nil)
			}()
			synctest.Wait()
			leave()
			if time.Sleep(2 * time.Millisecond); entered.Load() {
				t.Fatal("it went in while goroutines were queueing for the cores")
			}
			wait := 10 * time.Millisecond
			if crowded.Store(!catchesUp); catchesUp {
				wait = time.Millisecond
			}
			if time.Sleep(wait); !entered.Load() {
				t.Errorf("it is still waiting after %v more", wait)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestTheRefusedAreSentAwayForLongerAsOverloadLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(1, 1, 0, nil)
		newWork := ticket{weight: 1, patience: 25 * time.Millisecond, retryAfter: time.Second}
		if _, err := g.enter(t.Context(), newWork); err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct{ after, want time.Duration }{{0, 25}, {300, 300}, {900, 1000}, {2000, 25}} {
			time.Sleep(step.after * time.Millisecond)
			_, err := g.enter(t.Context(), newWork)
			if refusal, ok := errors.AsType[*workspace.Error](err); !ok || refusal.RetryAfter != step.want*time.Millisecond {
				t.Errorf("%d ms later: %+v, want to be sent away for %d ms", step.after, refusal, step.want)
			}
		}
	})
}
