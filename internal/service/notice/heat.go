package notice

import (
	"maps"
	"math"
	"time"
)

const (
	// A topic that is touched hotRate times in about a minute is hot.
	hotRate = 30
	// One whose reservation held up too many commits counts as hot for this long.
	overrunFor = 10 * time.Minute
)

// heat counts how often topics are touched, in fixed space. Two that share a slot
// are counted together, which at worst leaves a quiet path unprotected.
type heat struct {
	now, before []uint16
	turned      time.Time
	overruns    map[topic]time.Time
	windows     map[topic]*window
}

func (h *heat) age(now time.Time) {
	const slots, turn = 1 << 19, 40 * time.Second // so a count covers 40 to 80 seconds
	since := now.Sub(h.turned)
	if since < turn {
		return
	}
	if h.before = h.now; since > 2*turn {
		h.before = make([]uint16, slots)
	}
	h.now, h.turned = make([]uint16, slots), now
	maps.DeleteFunc(h.overruns, func(_ topic, at time.Time) bool { return now.Sub(at) > overrunFor })
	maps.DeleteFunc(h.windows, func(_ topic, w *window) bool { return now.Sub(w.opened) > windowEvery })
}

func (h *heat) touch(t topic) {
	if slot := &h.now[t%uint64(len(h.now))]; *slot < math.MaxUint16 {
		*slot++
	}
}

func (h *heat) count(t topic) int {
	slot := t % uint64(len(h.now))
	return int(h.now[slot]) + int(h.before[slot])
}

func (h *heat) overrun(t topic, now time.Time) {
	if h.overruns == nil {
		h.overruns = map[topic]time.Time{}
	}
	h.overruns[t] = now
}

func (h *heat) hot(t topic) bool {
	_, overrun := h.overruns[t]
	return overrun || h.count(t) >= hotRate
}
