package sim_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A run that never ends either stops the virtual clock, or lets it go on for ever.
// How long a run takes in real time tells neither from a slow machine.
const (
	// longest is the virtual time that a run may take.
	longest = 5 * time.Minute
	// The virtual clock must move on by a beat within so many looks, which are a second apart.
	beat, looks = 100 * time.Millisecond, 60
)

// watched runs fn in a bubble, and calls hung if it seems that fn will never return.
// It counts looks, not seconds, so that a process which was suspended is not blamed.
func watched(t *testing.T, look time.Duration, hung func(why string), fn func(*testing.T)) {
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
	watched(t, time.Millisecond, func(why string) { noticed <- why }, func(t *testing.T) { t.Log(<-noticed) })
}

func TestARunThatGoesOnForEverIsAHang(t *testing.T) {
	var noticed atomic.Bool
	watched(t, time.Second, func(string) { noticed.Store(true) }, func(t *testing.T) {
		if time.Sleep(longest - beat); noticed.Load() {
			t.Error("it was given up too soon")
		}
		if time.Sleep(2 * beat); !noticed.Load() {
			t.Error("it was not given up")
		}
	})
}
