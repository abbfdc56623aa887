package notice

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// These bound what one task can do to the others.
const (
	// A reservation ends this long after its relay last spoke for it, and this long after it began.
	lease, longestHold = 3 * time.Second, 20 * time.Minute
	mostPerHolder      = 20_000 // topics
	mostHeld           = 4 << 20
	// A path with more commits than this waiting for it is hot, and nobody can hold it.
	longestQueue = 16
	// A commit that has not asked again for this long is no longer waiting.
	waiterSilence = 5 * time.Second
)

type reservations struct {
	byTxn   map[workspace.TxnID]*holder
	byTopic map[topic][]*holder
	held    int
	waiters map[workspace.TxnID]*waiter
	queues  map[topic]map[workspace.TxnID]bool
	swept   time.Time
}

// A waiter is a commit that has been told to wait.
type waiter struct{ since, asked time.Time }

type holder struct {
	txn            workspace.TxnID
	age            uint64
	tentative      bool
	topics         []topic
	began, renewed time.Time
}

func newReservations() reservations {
	return reservations{
		byTxn: map[workspace.TxnID]*holder{}, byTopic: map[topic][]*holder{},
		waiters: map[workspace.TxnID]*waiter{}, queues: map[topic]map[workspace.TxnID]bool{},
	}
}

// hold returns false if it lacks the topics that h follows on from.
func (r *reservations) hold(h *peerpb.Hold, now time.Time) bool {
	txn := statepb.TxnID(h.Txn)
	known := r.byTxn[txn]
	switch {
	case h.Release:
		r.release(known)
		return true
	case r.held > mostHeld && known == nil:
		return true
	case known == nil:
		known = &holder{txn: txn, age: h.Age, tentative: h.Tentative, began: now}
		r.byTxn[txn] = known
	}
	known.renewed = now
	repeated := len(known.topics) - int(h.From)
	if repeated < 0 {
		return false
	}
	for _, t := range h.Topics[min(repeated, len(h.Topics)):] {
		known.topics, r.byTopic[t] = append(known.topics, t), append(r.byTopic[t], known)
		r.held++
	}
	return true
}

func (r *reservations) release(h *holder) {
	if h == nil {
		return
	}
	for _, t := range h.topics {
		if r.byTopic[t] = slices.DeleteFunc(r.byTopic[t], func(other *holder) bool { return other == h }); len(r.byTopic[t]) == 0 {
			delete(r.byTopic, t)
		}
	}
	r.held -= len(h.topics)
	delete(r.byTxn, h.txn)
}

func (r *reservations) expire(now time.Time) {
	if now.Sub(r.swept) < lease/10 {
		return
	}
	r.swept = now
	for _, h := range r.byTxn {
		if now.Sub(h.renewed) > lease {
			r.release(h)
		}
	}
	maps.DeleteFunc(r.waiters, func(_ workspace.TxnID, w *waiter) bool { return now.Sub(w.asked) > waiterSilence })
	for t, queue := range r.queues {
		if maps.DeleteFunc(queue, func(txn workspace.TxnID, _ bool) bool { return r.waiters[txn] == nil }); len(queue) == 0 {
			delete(r.queues, t)
		}
	}
}

// elder finds a holder of t that a commit must wait for. The oldest task waits for nobody, so no two wait for each other.
func (r *reservations) elder(t topic, y *peerpb.Yield, now time.Time) *holder {
	for _, h := range r.byTopic[t] {
		if h.age < y.GetAge() && now.Sub(h.began) < longestHold && (!h.tentative || r.patient(y, now)) {
			return h
		}
	}
	return nil
}

// patient reports whether a commit has so far waited for less than half as long as its task had been going.
func (r *reservations) patient(y *peerpb.Yield, now time.Time) bool {
	w := r.waiters[statepb.TxnID(y.GetTxn())]
	return w == nil || now.Sub(w.since) < w.since.Sub(workspace.Timestamp(y.GetAge()).Time())/2
}

// wait notes that txn is waiting for t. It returns how many are, and for how long txn has since it last asked.
func (r *reservations) wait(t topic, txn workspace.TxnID, now time.Time) (waiting int, waited time.Duration) {
	if r.queues[t] == nil {
		r.queues[t] = map[workspace.TxnID]bool{}
	}
	w := cmp.Or(r.waiters[txn], &waiter{since: now, asked: now})
	waited, w.asked = now.Sub(w.asked), now
	r.waiters[txn], r.queues[t][txn] = w, true
	return len(r.queues[t]), waited
}

// yield names the first reservation that a commit would break, if any.
func (h *Hub) yield(y *peerpb.Yield, now time.Time) *peerpb.Response {
	response := new(peerpb.Response)
	inTheWay := func(a aspect, p workspace.Path) bool {
		t := a.of(p)
		elder := h.reservations.elder(t, y, now)
		if elder == nil || h.heat.hot(t) {
			return false
		}
		waiting, waited := h.reservations.wait(t, statepb.TxnID(y.Txn), now)
		if h.tolls.of(p).waited += waited; waiting > longestQueue {
			h.heat.overrun(t, now)
			return false
		}
		response.Holder, response.Held = elder.txn[:], []byte(p)
		return true
	}
	_ = slices.ContainsFunc(y.GetEdited(), func(p []byte) bool { return inTheWay(entry, workspace.Path(p)) }) ||
		slices.ContainsFunc(y.GetRenamed(), func(p []byte) bool {
			return inTheWay(entry, workspace.Path(p)) || inTheWay(children, workspace.Path(p).Parent())
		})
	return response
}
