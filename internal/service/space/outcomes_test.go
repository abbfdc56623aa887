package space

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

const (
	day, step = 24 * time.Hour, 5 * time.Minute
	// fleetPerStep is what 4,000 agents store, at 100 commits a second with the longest records.
	fleetPerStep = 100 * 650 * int64(step/time.Second)
)

// record stores a step's outcomes, if they are admitted, and returns how many bytes that was.
func (l *lone) record(identity string, bytes int64, settling bool) int64 {
	if l.check(); l.AdmitRecord(&statepb.Descriptor{Voters: []statepb.ReplicaID{statepb.NewReplicaID(1)}}, identity, settling) != nil {
		return 0
	}
	l.ChargeRecord(identity, bytes)
	l.disk.free, l.outcomes = l.disk.free-bytes, l.outcomes+bytes
	return bytes
}

// live calls store at each step, and collects what that stored once it is 30 days old.
func (l *lone) live(days int, store func() int64) {
	var kept []int64
	for range days * int(day/step) {
		if kept = append(kept, store()); len(kept) > int(30*day/step) {
			l.disk.free, l.outcomes, kept = l.disk.free+kept[0], l.outcomes-kept[0], kept[1:]
		}
		time.Sleep(step)
	}
}

func TestAFloodOfOutcomesNeverMakesADiskLow(t *testing.T) {
	for _, free := range []int64{16 * gib, 90 * gib, 700 * gib} {
		synctest.Test(t, func(t *testing.T) {
			l, steps := newLone(t, &fakeDisk{size: 800 * gib, free: free}, 0), 0
			l.live(70, func() int64 {
				if steps++; steps%int(day/step) == 0 {
					l.Keeper.outcomes = rateLimit{} // as at a restart
				}
				stored := l.record("flood", free/1000, true)
				if l.Low() || l.record("agent", 0, false) != 0 || l.limited["agent"] {
					t.Fatalf("after %v, %s of %s is free, and these are limited: %v", time.Duration(steps)*step, size(l.disk.free), size(free), l.limited)
				}
				return stored
			})
		})
	}
}

func TestAFloodOfOutcomesDoesNotFillADiskWithTwoReservesFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := newLone(t, &fakeDisk{size: 100 * gib, free: 8 * gib}, 0), time.Now()
		var breach error
		l.live(30, func() int64 {
			if breach == nil && l.Full() {
				breach = fmt.Errorf("the disk is full after %v", time.Since(began))
			}
			return l.record("flood", 16*mib, true)
		})
		knownbug.Expect(t, "outcomes-keep-their-space-after-a-revocation", breach, "the disk is full")
	})
}

func TestAFloodOfOutcomesLeavesAFullDiskRoomToWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLone(t, &fakeDisk{size: 100 * gib, free: 4*gib - 1}, 0)
		l.live(70, func() int64 {
			if levelOf(l.Room()) == critical {
				t.Fatalf("only %s is free", size(l.disk.free))
			}
			return l.record("flood", 16*mib, true)
		})
	})
}

func TestAFleetBehindOneIdentityIsNotLimitedIfItsOutcomesFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLone(t, &fakeDisk{size: 300 * gib, free: 250 * gib}, 0) // they come to 157 GiB
		l.live(70, func() int64 { return l.record("fleet", fleetPerStep, false) })
		if l.limited["fleet"] {
			t.Fatalf("it was limited, with %s free", size(l.disk.free))
		}

		free := l.disk.free
		if l.disk.free = gib; l.record("fleet", mib, false) == 0 {
			t.Error("it cannot delete anything once the disk is full")
		}
		if l.record("fleet", mib, false) != 0 {
			t.Error("it is not limited on the full disk")
		}
		l.disk.free = free
		l.live(1, func() int64 { l.check(); return 0 })
		if l.record("fleet", fleetPerStep, false) == 0 {
			t.Error("it is still limited a day after the disk has room again")
		}
	})
}
