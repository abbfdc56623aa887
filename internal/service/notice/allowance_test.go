package notice

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A testFleet is agents with an identity and a file each. Each thinks for thinkTime, and then commits once it may.
type testFleet struct {
	*testHub
	txns    []workspace.TxnID
	commits int
}

const thinkTime = 40 * time.Second

func newTestFleet(agents int) *testFleet {
	f := &testFleet{testHub: newTestHub()}
	for i := range agents {
		f.txns = append(f.txns, workspace.NewTxnID(ago(thinkTime*time.Duration(i)/time.Duration(agents))))
	}
	return f
}

// tick lets two seconds pass. It returns how many agents wait, and whether any of the first so many has committed.
func (f *testFleet) tick(first int) (waiting int, changed bool) {
	for i, txn := range f.txns {
		switch {
		case txn.Birth() > ago(thinkTime):
		case f.waits(fmt.Sprint("agent", i), txn, txn.Birth(), file(i)):
			waiting++
		default:
			f.txns[i], f.commits, changed = workspace.NewTxnID(ago(0)), f.commits+1, changed || i < first
		}
	}
	time.Sleep(2 * time.Second)
	return waiting, changed
}

// sweep tries until it has held the first so many files for 15 minutes on end, and says how long that took.
func (f *testFleet) sweep(files int) time.Duration {
	start, age := time.Now(), ago(time.Minute)
	hold := f.holdOf("sweeper", age, files)
	for began := start; time.Since(began) < 15*time.Minute && time.Since(start) < 2*time.Hour; {
		f.send(hold)
		if _, lost := f.tick(files); lost {
			f.lose(age, 1)
			hold.Release = true
			f.send(hold)
			hold, began = f.holdOf("sweeper", age, files), time.Now()
		}
	}
	return time.Since(start)
}

func TestLongTasksLandAmongAgentsOfOtherIdentities(t *testing.T) {
	// The smaller fleet cannot afford one after another, so there they must rest between times.
	for agents, most := range map[int]time.Duration{200: 20 * time.Minute, 72: 90 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			f := newTestFleet(agents)
			for n := range 4 {
				if took := f.sweep(16); took > most || n == 0 && took > 20*time.Minute {
					t.Fatalf("among %d agents, long task %d took %v", agents, n, took)
				}
			}
		})
	}
}

func TestLosingOnPurposeDoesNotStopAFleet(t *testing.T) {
	for name, c := range map[string]struct {
		agents, mostWaiting int
		// longTasks land at the start, and make the fleet look larger than it is.
		longTasks int
		leastRate float64
	}{
		"a large fleet":                  {400, 40, 0, 0.9},
		"a small one":                    {20, 10, 0, 0.5},
		"a small one that looked larger": {20, 20, 10, 0.5},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, age, most := newTestFleet(c.agents), ago(time.Hour), 0
			f.lose(age, 2)
			hold := f.holdOf("mallory", age, c.agents)
			f.send(hold)
			for range c.longTasks {
				f.waits("ann", workspace.NewTxnID(ago(longestHold)), ago(longestHold), "elsewhere")
			}
			for start := time.Now(); time.Since(start) < longestHold; {
				f.send(hold)
				waiting, _ := f.tick(0)
				most = max(most, waiting)
			}
			if rate := float64(f.commits) / float64(c.agents) / float64(longestHold/thinkTime); most > c.mostWaiting || rate < c.leastRate {
				t.Errorf("%s: up to %d agents waited at once, and they kept %.2f of their rate", name, most, rate)
			}
		})
	}
}

func TestLosingOnPurposeStopsATinyFleetForOneHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, age, stopped := newTestFleet(5), ago(time.Hour), 0
		f.lose(age, 2)
		for start := time.Now(); time.Since(start) < time.Hour; {
			f.send(f.holdOf("mallory", age, 5)) // under a new ID each time
			if waiting, _ := f.tick(0); waiting == 5 {
				stopped += 2
			}
		}
		if stopped > 25*60 {
			t.Errorf("all five waited for %d seconds of an hour", stopped)
		}
	})
}
