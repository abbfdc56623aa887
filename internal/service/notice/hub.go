package notice

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/peerpb"
)

// The hub keeps landings for long enough that a relay which was slow, or a
// listener that has only just spoken, misses none.
const (
	keptFor        = 4 * time.Second
	mostTopicsKept = 2 << 20
)

// A Hub is where the relays meet. Every node has one, and only one at a time is called.
type Hub struct {
	id uint64
	// Key is the relays' key.
	Key Key
	// Limited, if set, is told whenever a limit stops an identity.
	Limited account.Recorder
	// Doomed, if set, is told once of each transaction that has a conflict, and how long it had been open.
	Doomed func(open time.Duration)

	mu           sync.Mutex
	kept         []keptLanding
	first        uint64 // the number of kept[0]
	topicsKept   int
	heat         heat
	reservations reservations
	limits       limits
	tasks        tasks
	tolls        tolls
}

type keptLanding struct {
	*peerpb.Landing
	arrived time.Time
}

// NewHub returns a hub that knows nothing.
func NewHub() *Hub {
	h := &Hub{id: rand.Uint64() | 1, reservations: newReservations(), tasks: newTasks()}
	h.limits = limits{quotas: map[string]*quota{}, record: func(identity, limit string) {
		if h.Limited != nil {
			h.Limited(identity, limit)
		}
	}}
	return h
}

// Serve answers an Exchange, a Yield, a Loss, a Release, a Holders or a Hot.
func (h *Hub) Serve(request *peerpb.Request) *peerpb.Response {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	h.heat.age(now)
	h.tolls.age(now)
	h.reservations.expire(now)
	h.limits.expire(now)
	switch op := request.Op.(type) {
	case *peerpb.Request_Exchange:
		return &peerpb.Response{Bulletin: h.exchange(op.Exchange, now)}
	case *peerpb.Request_Yield:
		return h.yield(op.Yield, now)
	case *peerpb.Request_Loss:
		return &peerpb.Response{Conflicts: h.loss(op.Loss)}
	case *peerpb.Request_Release:
		return &peerpb.Response{Release: h.release(op.Release, now)}
	case *peerpb.Request_Holders:
		return &peerpb.Response{Holders: h.holders(now)}
	}
	return &peerpb.Response{Hot: h.hot(now)}
}

func (h *Hub) exchange(e *peerpb.Exchange, now time.Time) *peerpb.Bulletin {
	for _, l := range e.GetLandings() {
		h.kept, h.topicsKept = append(h.kept, keptLanding{l, now}), h.topicsKept+len(l.GetTopics())
		h.tasks.landed(l.GetAge())
		for _, t := range l.GetTopics() {
			h.heat.touch(t)
		}
	}
	for len(h.kept) > 0 && (now.Sub(h.kept[0].arrived) > keptFor || h.topicsKept > mostTopicsKept) {
		h.topicsKept -= len(h.kept[0].GetTopics())
		h.kept[0], h.kept, h.first = keptLanding{}, h.kept[1:], h.first+1
	}
	b := &peerpb.Bulletin{Cursor: &peerpb.Cursor{Hub: h.id, Next: h.first + uint64(len(h.kept))}}
	for _, hold := range e.GetHolds() {
		if hold != nil {
			h.hold(hold, b, now)
		}
	}
	if c := e.GetCursor(); c != nil {
		from := h.first
		if c.Hub == h.id && c.Next >= h.first {
			from = min(c.Next, b.Cursor.Next)
		} else {
			b.Gap = c.Hub != 0
		}
		b.Landings = slices.Grow(b.Landings, int(b.Cursor.Next-from))
		for _, l := range h.kept[from-h.first:] {
			b.Landings = append(b.Landings, l.Landing)
		}
	}
	return b
}
