package replication

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// The follower's disk is slow, so it answers many heartbeats before it can say where its log ends.
func TestReadsDoNotMultiplyWhatALaggingFollowerIsSent(t *testing.T) {
	const entries, size = 50, 2 << 10
	withRig(t, 3, oneShard, func(r *rig) {
		leader := r.write("a", "one")
		slow, _ := leader.others()
		slow.expect("a", "one")
		synctest.Wait() // until the leader knows that it has that
		slow.isolated.Store(true)
		for range entries {
			r.write("a", strings.Repeat("x", size))
		}
		synctest.Wait() // until all that is lost
		slow.syncTime.Store(int64(1500 * time.Millisecond))
		slow.must(slow.DB.Set(keys.Record("b"), nil, pebble.Sync)) // the next must wait
		before := slow.received.Load()
		slow.isolated.Store(false)

		reads := 0
		r.eventually("the follower has caught up", func() bool {
			r.write("a", "two")
			leader.expect("a", "two")
			lagging := leader.group("a").Health().Lagging
			if len(lagging) == 1 && lagging[0].Node == slow.id && strings.Contains(lagging[0].Why, "has not said") {
				reads++
			}
			return reads > 0 && len(lagging) == 0
		})
		slow.syncTime.Store(0)
		slow.expect("a", "two")
		if sent := slow.received.Load() - before; sent > 2*entries*size || reads < 50 {
			r.Errorf("it lacked %d bytes, and during %d reads it was sent %d", entries*size, reads, sent)
		}
	})
}

func TestAFollowerThatIsShortOfRoomPutsOffWhatItHasMissed(t *testing.T) {
	for name, entries := range map[string]int{"from the log": 1, "from a snapshot": 20} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, oneShard, func(r *rig) {
				short, _ := r.write("a", "one").others()
				short.expect("a", "one")
				short.stop()
				missed := strings.Repeat("x", 1<<20)
				for i := range entries {
					r.write(keys.Key(fmt.Sprint("a", i%3)), missed)
				}
				time.Sleep(time.Second) // until nothing is on its way
				short.shortOfRoom.Store(true)
				short.start()
				time.Sleep(10 * time.Second)
				if found, err := statepb.Get(short.DB, keys.Record("a0"), func([]byte) error { return nil }); found || err != nil {
					r.Errorf("it has caught up: %v", err)
				}
				short.shortOfRoom.Store(false)
				short.expect("a0", missed)
			})
		})
	}
}

func TestAFollowerThatIsShortOfRoomTakesWhatWaitsForIt(t *testing.T) {
	withRig(t, 3, oneShard, func(r *rig) {
		short, other := r.write("a", "one").others()
		short.expect("a", "one")
		short.shortOfRoom.Store(true)
		other.stop()
		r.write("a", strings.Repeat("x", 1<<20))
	})
}

// Every read is a heartbeat, and each answer to one lets the leader try again.
func TestReadsDoNotMultiplyWhatAFollowerPutsOff(t *testing.T) {
	const size, reads = 128 << 10, 500
	withRig(t, 3, oneShard, func(r *rig) {
		leader := r.write("a", "one")
		short, other := leader.others()
		short.expect("a", "one")
		short.stop()
		missed := strings.Repeat("x", size)
		r.write("a0", missed)
		time.Sleep(time.Second) // until nothing is on its way
		short.shortOfRoom.Store(true)
		short.start()
		time.Sleep(time.Second)
		other.stop() // or the leader might ask only that one
		leader.expect("a", "one")
		before, start := short.received.Load(), time.Now()
		for range reads {
			leader.expect("a", "one")
			time.Sleep(2 * time.Millisecond)
		}
		if copies, ticks := (short.received.Load()-before)/size, int64(time.Since(start)/tickInterval); copies > 3*ticks {
			r.Errorf("during %d reads and %d ticks, it was sent the entry %d times", reads, ticks, copies)
		}
		short.shortOfRoom.Store(false)
		short.expect("a0", missed)
	})
}
