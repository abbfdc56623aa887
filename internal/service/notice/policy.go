package notice

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kestrel-works/mews/workspace"
)

const (
	// A reservation ends this long after it began.
	longestHold = 20 * time.Minute
	// A tentative holder keeps no more commits than this waiting for one path. If more begin to
	// wait within crowdWithin, they are coming at the rate that makes a path hot, whoever holds it.
	longestQueue = 16
	crowdWithin  = longestQueue * time.Minute / hotRate
)

// holdsAgainst reports whether a writer should wait for a holder of t. The oldest task waits for nobody, so no two wait for each other.
func (h *Hub) holdsAgainst(elder *holder, t topic, w writer, now time.Time) bool {
	switch firm := !elder.tentative && (!elder.unproven || !elder.limitedAgainst(w)); {
	case elder.age >= w.age || now.Sub(elder.began) >= longestHold:
		return false
	case h.heat.hot(t):
		return firm && h.hasTurn(elder, t, now)
	case firm:
		return true
	}
	queue := h.reservations.queues[t]
	return w.patient(now) && (len(queue) < longestQueue || queue[w.txn])
}

// patient reports whether a commit has so far waited for less than half as long as its task had been going.
func (w writer) patient(now time.Time) bool {
	return now.Equal(w.since) || now.Sub(w.since) < w.going/2
}

// tasks is what the hub has itself seen of recent tasks, to set against what they claim.
// A task is known by its age, since no two transactions have the same birth.
type tasks struct{ *simplelru.LRU[uint64, task] }

type task struct {
	losses int
	landed bool
	// These count the times that it has opened windows on hot paths, and on those that were only busy.
	hotTurns, busyTurns struct {
		count int
		last  time.Time
	}
}

func newTasks() tasks {
	byAge, _ := simplelru.NewLRU[uint64, task](remembered, nil) // it fails only for a size below one
	return tasks{byAge}
}

func (ts tasks) landed(age uint64) {
	if age != 0 {
		ts.Add(age, task{landed: true})
	}
}

func (ts tasks) lost(age uint64) {
	t, _ := ts.Get(age)
	t.losses++
	ts.Add(age, t)
}

// keepsLosing reports whether a task can really be on its third attempt.
func (ts tasks) keepsLosing(age uint64) bool {
	t, _ := ts.Get(age)
	return t.losses >= 2 && !t.landed
}

// age is what a transaction's claim counts for. A task ends when it lands, so one old ID cannot keep a client first for ever.
func (ts tasks) age(claimed uint64, txn workspace.TxnID) uint64 {
	if t, _ := ts.Get(claimed); t.landed {
		return max(claimed, uint64(txn.Birth()))
	}
	return claimed
}
