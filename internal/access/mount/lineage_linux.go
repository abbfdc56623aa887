package mount

import (
	"time"

	"golang.org/x/sys/unix"
)

// A child that outlives its parent is adopted, and may change its session and its environment, so nothing then shows who started it.
// But it inherits its limits, which can be set from outside. So before a fence goes up, each program that has been left running gets its
// own start as its limit on file locks, which Linux has not enforced since 2.4.

// lineageBase is added to the tick, so that nobody's real limit is taken for one.
const lineageBase = 1 << 60

// markLineages looks until it finds none without a mark, since a program may start another meanwhile.
func (m *Mount) markLineages() {
	for deadline, found := time.Now().Add(writerGrace), true; found && time.Now().Before(deadline); {
		found = false
		for _, p := range m.LeftRunning(m.dir) {
			var limit unix.Rlimit
			if m.mayBeJob(p) && p.founder().Started < m.began && unix.Prlimit(p.PID, unix.RLIMIT_LOCKS, nil, &limit) == nil {
				limit.Cur = lineageBase + uint64(p.Started)
				found = unix.Prlimit(p.PID, unix.RLIMIT_LOCKS, &limit, nil) == nil || found
			}
		}
	}
}

// founder has only the start of the program whose mark p has, or zero.
func (p Process) founder() Process {
	var limit unix.Rlimit
	if p.PID == 0 || unix.Prlimit(p.PID, unix.RLIMIT_LOCKS, nil, &limit) != nil || limit.Cur/lineageBase != 1 {
		return Process{}
	}
	return Process{Started: Tick(limit.Cur - lineageBase)}
}
