package replication

import (
	"sync/atomic"

	"github.com/kestrel-works/mews/internal/replication/replpb"
)

// Pulses are most of what an idle node does, and it has dozens of links. So a link that
// has carried no message for dozeTicks counts time dozeFactor times slower, at both ends.
//
// A death must still be noticed at once. Each node keeps one link awake, to its watcher.
// Whoever misses a pulse on a link that is awake raises an alarm, which spreads and wakes all.
const dozeTicks, dozeFactor = 100, 10

type alertness struct {
	watcher atomic.Uint32
	alarmed atomic.Bool
	// calmAt is the tick from which another alarm is worth passing on. The transport's lock guards it.
	calmAt int
}

// stayAlert needs the lock.
func (t *transport) stayAlert() {
	// The watcher is the next live node round the ring of IDs, so that few nodes watch each other.
	var watcher *link
	for node, l := range t.links {
		if l.silent.Load() < silentTicks && (watcher == nil || node-t.host.self < watcher.node-t.host.self) {
			watcher = l
		}
	}
	if watcher != nil {
		t.watcher.Store(watcher.node)
		watcher.rouse()
	}
	if t.alarmed.Swap(false) && t.ticks >= t.calmAt {
		t.calmAt = t.ticks + dozeTicks/2
		for _, l := range t.links {
			if l.idle.Swap(0) >= dozeTicks && l.silent.Load() < pulseTicks {
				l.silent.Store(pulseTicks) // the living are about to speak
			}
			l.alarm.Store(true)
			signal(l.wake)
		}
	}
}

// tickLink needs the lock.
func (t *transport) tickLink(l *link) {
	now := t.ticks
	if l.idle.Load() < dozeTicks {
		if l.idle.Add(1) == dozeTicks {
			signal(l.wake) // a last pulse, or the silence so far would be added to the long one to come
		}
	} else if now%dozeFactor == 0 {
		now /= dozeFactor
	} else {
		return
	}
	if l.silent.Load() < silentTicks && l.silent.Add(1) == 2*pulseTicks {
		t.alarmed.Store(true)
	}
	if w := l.wire.Load(); w != nil && w.tickQuiet() {
		w.hangUp(errQuiet)
	}
	if sent := l.sent.Swap(false); now%pulseTicks == 0 && !sent {
		signal(l.wake)
	}
}

func (t *transport) heard(l *link, frame *replpb.Frame) {
	if frame.Watch || frame.Alarm || len(frame.Messages) > 0 {
		l.rouse()
	}
	if frame.Alarm {
		t.alarmed.Store(true)
	}
	if l.silent.Swap(0) >= silentTicks {
		l.disturbed.Store(true)
		l.idle.Store(0)
	}
}

// rouse keeps a link awake. One that was dozing pulses at once, because the
// other end now counts quickly, and starts from the silence that it has seen so far.
func (l *link) rouse() {
	if l.idle.Swap(0) >= dozeTicks {
		signal(l.wake)
	}
}
