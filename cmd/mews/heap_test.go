package main

import "testing"

func TestTheHeapLeavesRoomForWhatIsHeldOutsideIt(t *testing.T) {
	const cache = 60
	for _, c := range []struct {
		name                string
		live, outside, want int64 // in MiB
	}{
		{"as usual", 200, 130, 778},
		{"where it cannot be measured", 200, -400, 778},
		{"after a burst of large writes", 200, 330, 626},
		{"when no limit would do", 200, 2000, 522},
		{"when more is in use", 800, 330, 1000},
	} {
		if got := heapLimit(cache<<20, cache/6<<20, c.live<<20, c.outside<<20) >> 20; got != c.want {
			t.Errorf("%s: the limit is %d MiB, want %d", c.name, got, c.want)
		}
	}
}
