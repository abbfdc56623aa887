package sim_test

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A run that never ends stops the virtual clock, makes it crawl, or lets it go on for ever.
// How long a run takes in real time tells none of these from a slow machine.
const (
	// longest is the virtual time that a run may take.
	longest = 5 * time.Minute
	// The virtual clock must move on by a beat within so many looks, which are a second apart.
	beat, looks = 100 * time.Millisecond, 60
	// costliest is the CPU time that the process of a run may use.
	costliest = 6 * time.Minute
)

func cpuTime() time.Duration {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it cannot fail for the process itself
	return time.Duration(self.Utime.Nano() + self.Stime.Nano())
}

// watched runs fn in a bubble, and calls hung if it seems that fn will never return, or once the process has used more than cpu.
// It counts looks, not seconds, so that a process which was suspended is not blamed.
func watched(t *testing.T, look, cpu time.Duration, hung func(why string), fn func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with several threads in one bubble, the race detector itself can crash
	var beats atomic.Int64
	done := make(chan struct{})
	defer close(done)
	go func() {
		for seen, still := int64(0), 0; still < looks; still++ {
			select {
			case <-time.After(look):
			case <-done:
				return
			}
			if used := cpuTime(); used > cpu {
				hung(fmt.Sprint("the virtual clock crawls: it is at ", time.Duration(beats.Load())*beat, " after ", used, " of CPU time"))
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

func TestAClockThatCrawlsIsAHang(t *testing.T) {
	var noticed atomic.Int64 // at what CPU time
	limit := cpuTime() + 200*time.Millisecond
	watched(t, 20*time.Millisecond, limit, func(string) { noticed.Store(int64(cpuTime())) }, func(t *testing.T) {
		for ; noticed.Load() == 0; time.Sleep(beat) {
			if cpuTime() > limit+5*time.Second {
				t.Fatal("it was not given up")
			}
			for until := cpuTime() + 5*time.Millisecond; cpuTime() < until; { //nolint:revive // it is there to use the CPU
			}
		}
		if time.Duration(noticed.Load()) <= limit {
			t.Error("it was given up too soon")
		}
	})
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
