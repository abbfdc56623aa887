package mount

import (
	"golang.org/x/sys/unix"
)

// A child that outlives its parent is adopted, and may change its session, its directory and its environment, so nothing then shows
// who started it. But it inherits its limits, which can also be set from outside. So its lineage is kept in its limit on file locks,
// which Linux has not enforced since 2.4.

// The limit is lineageBase, so that nobody's real one is taken for a lineage, plus the run's PID above the bits of the tick.
const lineageBase, tickBits = 1 << 60, 38

func lineageOf(pid int) lineage {
	var limit unix.Rlimit
	if pid == 0 || unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) != nil || limit.Cur/lineageBase != 1 {
		return lineage{}
	}
	return lineage{int((limit.Cur - lineageBase) >> tickBits), Tick(limit.Cur % (1 << tickBits))}
}

func (l lineage) set(pid int) (ok bool) {
	var limit unix.Rlimit
	err := unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit)
	limit.Cur = lineageBase + uint64(l.run)<<tickBits + uint64(l.since)
	return err == nil && unix.Prlimit(pid, unix.RLIMIT_LOCKS, &limit, nil) == nil
}
