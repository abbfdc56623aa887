package space

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeCatchesUpAtAPaceThatFollowsItsFreeSpace(t *testing.T) {
	for _, c := range []struct {
		name                    string
		size, free, least, most int64 // the last two in a minute, of 6,000 MiB offered
	}{
		{"a small disk", 200 * mib, 80 * mib, 550 * mib, 650 * mib},
		{"no room at all", 200 * mib, 0, 25 * mib, 35 * mib},
		{"an ordinary disk that is full", 100 * gib, 2 * gib, 6000 * mib, 6000 * mib},
		{"an ordinary disk", 100 * gib, 50 * gib, 6000 * mib, 6000 * mib},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, taken := newLone(t, &fakeDisk{size: c.size, free: c.free}, 0), int64(0)
			for range 6000 {
				if time.Sleep(10 * time.Millisecond); l.AdmitCatchUp(mib) {
					taken += mib
				}
			}
			if taken < c.least || taken > c.most {
				t.Errorf("%s: it took %s in a minute", c.name, size(taken))
			}
			time.Sleep(2 * time.Second)
			if !l.AdmitCatchUp(128 * mib) {
				t.Errorf("%s: the largest entry is never taken", c.name)
			} else if time.Sleep(longestCatchUpCharge); !l.AdmitCatchUp(mib) {
				t.Errorf("%s: the largest entry holds the next up for too long", c.name)
			}
		})
	}
}
