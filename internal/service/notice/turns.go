package notice

import (
	"slices"
	"time"
)

// To hold a hot path for long would stop everyone. But a firm holder that has just read one gets a short turn at it,
// which is enough for a task that reads it last. The path may well change between the read and the hold, so
// a turn outlasts the transaction that was given it, and protects the task's next attempt too.
// The same can happen at a busy path that is not yet hot, so a task that has lost in spite of a firm reservation gets a turn there too.
const (
	turnLength = 10 * time.Second
	// Turns at one path begin only in a window of turnLength, which opens at most this often.
	windowEvery = time.Minute
	// A task can open windows this many times. After that it is plainly too slow for them.
	mostTurns = 3
	// A window has room for this many turns, and the hub for this many windows.
	mostInWindow, mostWindows = 16, 4096
)

// A window is the turns at one topic.
type window struct {
	opened  time.Time
	hot     bool // as the topic was then
	holders []*holder
	began   []time.Time // each one's turn
}

// offerTurn gives a holder that has just taken t a turn at it, if it needs one and may have one.
func (h *Hub) offerTurn(elder *holder, t topic, now time.Time) {
	if elder.tentative || elder.unproven && !elder.trusted || !h.needsTurn(elder, t) {
		return
	}
	w, hot := h.heat.windows[t], h.heat.hot(t)
	if h.heat.mayOpen(w, hot, now) && h.tasks.spendTurn(elder.age, hot, now) {
		if w = (&window{opened: now, hot: hot}); h.heat.windows == nil {
			h.heat.windows = map[topic]*window{}
		}
		h.heat.windows[t] = w
	}
	if w != nil && now.Sub(w.opened) < turnLength && len(w.holders) < mostInWindow {
		w.holders, w.began = append(w.holders, elder), append(w.began, now)
	}
}

// mayOpen reports whether a topic, whose last window was w, may have a new one. Those at busy topics never stand in the way of those at hot ones.
func (h *heat) mayOpen(w *window, hot bool, now time.Time) bool {
	if w == nil {
		return len(h.windows) < mostWindows/2 || hot && len(h.windows) < mostWindows
	}
	since := now.Sub(w.opened)
	return since >= windowEvery || hot && !w.hot && since >= turnLength
}

// needsTurn reports whether t is hot, or has lately changed often enough to have cost the task its first firm attempt and those before.
func (h *Hub) needsTurn(elder *holder, t topic) bool {
	const firmAttempt = 3
	task, _ := h.tasks.Get(elder.age)
	return h.heat.hot(t) || task.losses >= firmAttempt && h.heat.count(t) >= firmAttempt
}

// holdersAt returns those for whom a writer may have to wait at t. One that has a turn may have ended already.
func (h *Hub) holdersAt(t topic, now time.Time) []*holder {
	w := h.heat.windows[t]
	switch {
	case w == nil:
		return h.reservations.byTopic[t]
	case h.heat.hot(t):
		return w.holders
	}
	inTurn := slices.DeleteFunc(slices.Clone(w.holders), func(elder *holder) bool { return !h.hasTurn(elder, t, now) })
	return append(inTurn, h.reservations.byTopic[t]...)
}

// hasTurn is false once the task has landed, or an admin has released it.
func (h *Hub) hasTurn(elder *holder, t topic, now time.Time) bool {
	w := h.heat.windows[t]
	if w == nil {
		return false
	}
	i := slices.Index(w.holders, elder)
	task, _ := h.tasks.Get(elder.age)
	return i >= 0 && now.Sub(w.began[i]) < turnLength && !task.landed && !h.reservations.barred.Contains(elder.txn) && !now.Before(elder.quota.barredUntil)
}

// spendTurn reports whether a task may open a window. Those that it opens close together count as one.
func (ts tasks) spendTurn(age uint64, hot bool, now time.Time) bool {
	t, _ := ts.Get(age)
	spent := &t.busyTurns
	if hot {
		spent = &t.hotTurns
	}
	if now.Sub(spent.last) >= turnLength {
		spent.count, spent.last = spent.count+1, now
		ts.Add(age, t)
	}
	return spent.count <= mostTurns
}
