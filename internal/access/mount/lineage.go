package mount

import (
	"os"
	"time"
)

// A lineage is what a process has inherited, even if all its ancestors have gone.
type lineage struct {
	run   int  // the PID of the mews that it descends from
	since Tick // the start of an ancestor that had been left running when a fence went up
}

// MarkDescendants lets [Mount.LeftRunning] find whatever this process starts from now on, however that hides.
func MarkDescendants() { lineage{run: os.Getpid()}.set(os.Getpid()) }

// markLineages comes before a fence goes up. It looks until it finds none without a mark, since a program may start another meanwhile.
func (m *Mount) markLineages() {
	for deadline, found := time.Now().Add(writerGrace), true; found && time.Now().Before(deadline); {
		found = false
		for _, p := range m.LeftRunning(m.dir) {
			if l := lineageOf(p.PID); m.mayBeJob(p) && l.since < m.began {
				found = lineage{l.run, p.Started}.set(p.PID) || found
			}
		}
	}
}
