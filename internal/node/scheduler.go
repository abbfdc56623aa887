package node

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A scheduler gives compactions their turns as Pebble's own does, but survives the turn of one that has been cancelled.
// Pebble 2.1 remembers the compaction that is to run next even then, and panics on finding that nobody waits for it.
type scheduler struct {
	pebble.CompactionScheduler
	stop    chan struct{}
	ticking sync.WaitGroup
}

// newScheduler builds on the only form of Pebble's that is exported, which lacks just the clock that Register adds.
func newScheduler() *scheduler {
	return &scheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), stop: make(chan struct{})}
}

// Register implements pebble.CompactionScheduler. Turns are given out whenever a compaction ends,
// so an empty one now and then lets the waiting ones start once the store allows more at a time.
func (s *scheduler) Register(goroutines int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutines, skipCancelled{db})
	s.ticking.Go(func() {
		for tick := time.Tick(100 * time.Millisecond); ; {
			select {
			case <-tick:
			case <-s.stop:
				return
			}
			if granted, turn := s.TrySchedule(); granted {
				turn.Done()
			}
		}
	})
}

// Unregister implements pebble.CompactionScheduler.
func (s *scheduler) Unregister() {
	close(s.stop)
	s.ticking.Wait()
	s.CompactionScheduler.Unregister()
}

type skipCancelled struct{ pebble.DBForCompaction }

// Schedule declines the turn of a cancelled compaction. By the time of its panic, Pebble
// has forgotten that compaction and changed nothing else, so it picks another for the next turn.
func (db skipCancelled) Schedule(turn pebble.CompactionGrantHandle) (started bool) {
	defer func() {
		if p := recover(); p != nil && !strings.Contains(fmt.Sprint(p), "did not find manual compaction") {
			panic(p)
		}
	}()
	return db.DBForCompaction.Schedule(turn)
}
