package replication

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// meshed keeps every link in use for a while, as groups would.
func (r *rig) meshed(d time.Duration) {
	for range d / time.Second {
		for _, from := range r.nodes[1:] {
			for _, to := range r.nodes[1:] {
				if from != to {
					from.transport.use(to.id)
				}
			}
		}
		time.Sleep(time.Second)
	}
}

// stagger restarts the nodes at odd times, because real ones do not tick in step.
func (r *rig) stagger(seed uint64) {
	dice := rand.New(rand.NewPCG(seed, 0))
	for _, m := range r.nodes[1:] {
		time.Sleep(time.Duration(dice.Int64N(int64(pulseTicks * dozeFactor * tickInterval))))
		m.reboot()
	}
}

// An alarm wakes all links, so they all doze off together. If that could raise another, they would never rest.
func TestOneAlarmDoesNotLeadToAnother(t *testing.T) {
	withRig(t, 12, nil, func(r *rig) {
		r.stagger(0)
		r.meshed(15 * time.Second)
		for range 3 {
			r.nodes[1].transport.alarmed.Store(true)
			r.meshed(2 * time.Second)
			before := r.alarms.Load()
			if r.meshed(20 * time.Second); before == 0 || r.alarms.Load() != before {
				r.Fatalf("%d frames spread the alarms, and then %d more", before, r.alarms.Load()-before)
			}
		}
	})
}

// The link may have been dozing for most of the time between two pulses, and must not hold that against the other end.
func TestWakingALinkRaisesNoAlarm(t *testing.T) {
	withRig(t, 4, nil, func(r *rig) {
		r.stagger(1)
		r.meshed(time.Minute)
		before := r.alarms.Load()
		for range 60 { // at every moment between two slow pulses
			r.nodes[1].transport.send(parcel{Message: &replpb.Message{Shard: 1, To: statepb.NewReplicaID(3)}}) // which gets no reply
			r.meshed(15 * time.Second)
			time.Sleep(tickInterval / 2)
		}
		if n := r.alarms.Load() - before; n != 0 {
			r.Errorf("%d frames carried an alarm", n)
		}
	})
}
