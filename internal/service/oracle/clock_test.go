package oracle

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// distantClock has an oracle that answers with the time at which it was asked, 10 ms later.
func distantClock(t *testing.T) *Clock {
	return newClock(t.Context(), func(context.Context, int) (workspace.Timestamp, error) {
		defer time.Sleep(10 * time.Millisecond)
		return workspace.Timestamp(time.Now().UnixMicro()), nil
	})
}

func TestNoCallerSharesAFetchThatHasAlreadyLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := distantClock(t)
		var callers sync.WaitGroup
		for i := range 40 {
			callers.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				arrived := time.Now()
				if ts, err := clock.Now(t.Context()); err != nil || ts.Time().Before(arrived) {
					t.Errorf("caller %d got a timestamp from %v before it arrived, %v", i, arrived.Sub(ts.Time()), err)
				} else if took := time.Since(arrived); i < 2 && took > 10*time.Millisecond {
					t.Errorf("caller %d waited for another's fetch: it took %v", i, took)
				}
			})
		}
		callers.Wait()
	})
}

func TestLatelyAsksOnlyWhenWhatItKnowsIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := distantClock(t)
		first, _ := clock.Lately(t.Context())
		if again, _ := clock.Lately(t.Context()); first == 0 || again != first {
			t.Errorf("got %d, and then %d", first, again)
		}
		time.Sleep(headroom)
		if later, _ := clock.Lately(t.Context()); time.Since(later.Time()) > headroom/4 {
			t.Errorf("got a timestamp that is %v old", time.Since(later.Time()))
		}
	})
}
