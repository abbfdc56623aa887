package oracle

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A register is a Ceiling whose quorum takes a millisecond.
type register struct {
	value         atomic.Uint64
	confirmations atomic.Int64
}

func newRegister() *register {
	r := new(register)
	r.value.Store(uint64(time.Now().UnixMicro()))
	return r
}

func (r *register) Confirm(context.Context) (workspace.Timestamp, error) {
	r.confirmations.Add(1)
	defer time.Sleep(time.Millisecond)
	return workspace.Timestamp(r.value.Load()), nil
}

func (r *register) Raise(_ context.Context, from, to workspace.Timestamp) (bool, error) {
	return r.value.CompareAndSwap(uint64(from), uint64(to)), nil
}

func issue(t *testing.T, o *Oracle) workspace.Timestamp {
	ts, err := o.Issue(t.Context(), 1)
	if err != nil {
		t.Error(err)
	}
	return ts
}

// Two oracles both believe that they lead, as after a pause or a re-election.
func TestAReplacedOracleIssuesNothingOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ceiling := newRegister()
		oracles := []*Oracle{New(t.Context(), ceiling, time.Now), New(t.Context(), ceiling, time.Now)}
		var mu sync.Mutex
		var highest workspace.Timestamp
		issued := map[workspace.Timestamp]bool{}
		var callers sync.WaitGroup
		for caller := range 8 {
			callers.Go(func() {
				for i := range 50 {
					time.Sleep(time.Duration(caller*137) * time.Microsecond)
					mu.Lock()
					floor := highest
					mu.Unlock()
					ts := issue(t, oracles[(caller+i/5)%2])
					mu.Lock()
					if ts <= floor || issued[ts] {
						t.Errorf("got %d (a repeat: %v) after %d had been issued", ts, issued[ts], floor)
					}
					highest, issued[ts] = max(highest, ts), true
					mu.Unlock()
				}
			})
		}
		callers.Wait()
	})
}

func TestARunOfNewOraclesExpiresNothing(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 0, time.Second, 1400 * time.Millisecond, 2 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			ceiling, clock, began := newRegister(), new(Clock), time.Now()
			wall := func() time.Time { return time.Now().Add(skew) }
			snapshot := issue(t, New(t.Context(), ceiling, wall))
			for range 40 {
				clock.Observe(issue(t, New(t.Context(), ceiling, wall)))
			}
			if floor := clock.Floor(time.Since(began)); floor > snapshot {
				t.Errorf("with a skew of %v, the floor is %v past a snapshot that must be kept", skew, floor.Time().Sub(snapshot.Time()))
			}
		})
	}
}

func TestCallersShareAQuorumRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ceiling := newRegister()
		o := New(t.Context(), ceiling, time.Now)
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() { issue(t, o) })
		}
		callers.Wait()
		if n := ceiling.confirmations.Load(); n > 2 {
			t.Errorf("1000 callers needed %d rounds", n)
		}
	})
}

func TestAClockThatJumpsBarelyMovesClusterTime(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var skew time.Duration
			o := New(t.Context(), newRegister(), func() time.Time { return time.Now().Add(skew) })
			before := issue(t, o)
			skew = jump
			time.Sleep(time.Minute)
			if passed := issue(t, o).Time().Sub(before.Time()); passed < 56*time.Second || passed > 64*time.Second {
				t.Errorf("after a jump of %v, a minute counted as %v", jump, passed)
			}
		})
	}
}
