package sim_test

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A run that never ends stops the virtual clock, makes it crawl, or lets it go on for ever.
// How long a whole run takes, in real time or in CPU time, tells none of these from a slow machine.
const (
	// longest is the virtual time that a run may take.
	longest = 5 * time.Minute
	// The virtual clock must move on by a beat within so many looks, which are a second apart.
	beat, looks = 100 * time.Millisecond, 60
)

// A budget bounds the work of a run. Work is counted in allocations, which no machine makes more
// of by being slow. CPU time is left to catch a loop that allocates nothing.
type budget struct {
	allocations uint64
	// These are for each second of virtual time.
	allocationsASecond uint64
	cpuASecond         time.Duration
}

// journal/bugs/a-sound-seed-is-taken-for-a-hang.md has what sound runs use.
var costliest = budget{allocations: 100e6, allocationsASecond: 10e6, cpuASecond: 2 * time.Minute}

// A run may use idleCPU, and for its work twice what the slowest machine that we have seen needed under the race detector.
const idleCPU, cpuAnAllocation = 6 * time.Minute, 30 * time.Microsecond

// A reading is what the process had used when the virtual clock was at a time.
type reading struct {
	at, cpu     time.Duration
	allocations uint64
}

func readAt(at time.Duration) reading {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}}
	metrics.Read(sample)
	return reading{at, cpuTime(), sample[0].Value.Uint64()}
}

// A meter holds a run to its budget.
type meter struct {
	budget
	first, recent reading // recent is the first in the present virtual second
}

// excess says how the run has overspent, or nothing.
func (m *meter) excess(now reading) string {
	if now.at/time.Second != m.recent.at/time.Second {
		m.recent = now
	}
	if n := now.allocations - m.first.allocations; n > m.allocations {
		return fmt.Sprint(n, " allocations")
	}
	if used := now.cpu - m.first.cpu; used > idleCPU+cpuAnAllocation*time.Duration(now.allocations-m.first.allocations) {
		return fmt.Sprint(used, " of CPU time, which its work does not explain")
	}
	if n := now.allocations - m.recent.allocations; n > m.allocationsASecond {
		return fmt.Sprint(n, " allocations in one of its seconds")
	}
	if used := now.cpu - m.recent.cpu; used > m.cpuASecond {
		return fmt.Sprint(used, " of CPU time in one of its seconds")
	}
	return ""
}

func cpuTime() time.Duration {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it cannot fail for the process itself
	return time.Duration(self.Utime.Nano() + self.Stime.Nano())
}

// watched runs fn in a bubble, and calls hung if it seems that fn will never return, or once it has overspent.
// It counts looks, not seconds, so that a process which was suspended is not blamed.
func watched(t *testing.T, look time.Duration, limit budget, hung func(why string), fn func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with several threads in one bubble, the race detector itself can crash
	var beats atomic.Int64
	done := make(chan struct{})
	defer close(done)
	first := readAt(0)
	go func() {
		spending := meter{limit, first, first}
		for seen, still := int64(0), 0; still < looks; still++ {
			select {
			case <-time.After(look):
			case <-done:
				return
			}
			now := readAt(time.Duration(beats.Load()) * beat)
			if excess := spending.excess(now); excess != "" {
				hung(fmt.Sprint("the virtual clock crawls: it is at ", now.at, " after ", excess))
				return
			}
			if now := beats.Load(); now != seen {
				seen, still = now, -1
			}
		}
		hung(fmt.Sprint("the virtual clock stands still at ", time.Duration(beats.Load())*beat))
	}()
	synctest.Test(t, func(t *testing.T) {
		go func() {
			for tick := time.Tick(beat); beats.Add(1) <= int64(longest/beat); {
				select {
				case <-tick:
				case <-t.Context().Done():
					return
				}
			}
			hung(fmt.Sprint("the run has not ended after ", longest, " of virtual time"))
		}()
		fn(t)
	})
}

func TestAClockThatStandsStillIsAHang(t *testing.T) {
	noticed := make(chan string) // it is not the bubble's, so to wait for it stops the clock, as a mutex does
	watched(t, time.Millisecond, costliest, func(why string) { noticed <- why }, func(t *testing.T) { t.Log(<-noticed) })
}

func spin(d time.Duration) {
	for until := cpuTime() + d; cpuTime() < until; { //nolint:revive // it is there to use the CPU
	}
}

var litter *[64]byte

func allocate() {
	for range 1000 {
		litter = new([64]byte)
	}
}

func TestAClockThatCrawlsIsAHang(t *testing.T) {
	for name, c := range map[string]struct {
		limit budget
		work  func()
		every time.Duration // of virtual time
		want  string
	}{
		"it spins":              {budget{1e12, 1e12, 200 * time.Millisecond}, func() { spin(5 * time.Millisecond) }, time.Microsecond, "CPU time in one of its seconds"},
		"it is busy":            {budget{1e12, 1e5, time.Hour}, allocate, time.Microsecond, "allocations in one of its seconds"},
		"it is busy throughout": {budget{1e5, 1e12, time.Hour}, func() { allocate(); spin(time.Millisecond) }, 20 * time.Millisecond, "allocations"},
	} {
		t.Run(name, func(t *testing.T) {
			var noticed atomic.Value
			first := readAt(0)
			watched(t, 200*time.Millisecond, c.limit, func(why string) { noticed.Store(why) }, func(t *testing.T) {
				for ; noticed.Load() == nil; time.Sleep(c.every) {
					if c.work(); cpuTime() > first.cpu+5*time.Second {
						t.Fatal("it was not given up")
					}
				}
			})
			if why, _ := noticed.Load().(string); !strings.HasSuffix(why, c.want) {
				t.Errorf("it was given up because %q", why)
			}
			if (&meter{c.limit, first, first}).excess(readAt(0)) == "" {
				t.Error("it was given up too soon")
			}
		})
	}
}

func TestASlowMachineIsNoHang(t *testing.T) {
	spending := meter{budget: costliest}
	for look := range time.Duration(1200) { // a heavy seed, at a fifth of its usual speed under the race detector
		now := reading{at: look * beat, cpu: look * time.Second, allocations: uint64(look) * 25000}
		if excess := spending.excess(now); excess != "" {
			t.Fatal("it was given up after ", excess)
		}
	}
}

func TestALoopThatAllocatesNothingAndLetsTheClockCreepIsAHang(t *testing.T) {
	spending := meter{budget: costliest}
	for look := range time.Duration(600) {
		if spending.excess(reading{at: look * beat / 2, cpu: look * time.Second, allocations: uint64(look) * 10000}) != "" {
			return
		}
	}
	t.Error("it was not given up after ten minutes")
}

func TestARunThatGoesOnForEverIsAHang(t *testing.T) {
	var noticed atomic.Bool
	watched(t, time.Second, costliest, func(string) { noticed.Store(true) }, func(t *testing.T) {
		if time.Sleep(longest - beat); noticed.Load() {
			t.Error("it was given up too soon")
		}
		if time.Sleep(2 * beat); !noticed.Load() {
			t.Error("it was not given up")
		}
	})
}
