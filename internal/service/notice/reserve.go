package notice

import (
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// A reservation ends this long after its relay last spoke for it.
	lease = 3 * time.Second
	// A commit that has not asked again for this long is no longer waiting.
	waiterSilence = 5 * time.Second
	// The hub remembers this many barred transactions, and as many tasks. It forgets those not mentioned for longest.
	remembered = 1 << 16
)

// reservations records who holds what, and who is waiting.
type reservations struct {
	byTxn   map[workspace.TxnID]*holder
	byTopic map[topic][]*holder
	held    int // the sum of the holders' weights
	barred  *simplelru.LRU[workspace.TxnID, struct{}]
	waiters map[workspace.TxnID]*waiter
	queues  map[topic]map[workspace.TxnID]bool
	swept   time.Time
}

// A waiter is a commit that has been told to wait.
type waiter struct {
	since, asked time.Time
	// charged is the allowances that have paid for making it wait.
	charged []*allowance
}

type holder struct {
	txn       workspace.TxnID
	quota     *quota // its identity's
	author    string // in the client's own words
	trusted   bool
	age       uint64
	tentative bool
	// unproven says that the hub has not seen its task lose as often as a firm reservation implies.
	unproven bool
	// topics is those that it holds, and heard counts all that it has asked for.
	topics         []topic
	heard          int
	began, renewed time.Time
	waited         time.Duration // by others, for it
}

func newReservations() reservations {
	barred, _ := simplelru.NewLRU[workspace.TxnID, struct{}](remembered, nil) // it fails only for a size below one
	return reservations{
		byTxn: map[workspace.TxnID]*holder{}, byTopic: map[topic][]*holder{}, barred: barred,
		waiters: map[workspace.TxnID]*waiter{}, queues: map[topic]map[workspace.TxnID]bool{},
	}
}

// hold takes in what a relay says of one transaction, and adds to b what the relay must know.
func (h *Hub) hold(hold *peerpb.Hold, b *peerpb.Bulletin, now time.Time) {
	r, txn := &h.reservations, statepb.TxnID(hold.Txn)
	switch {
	case hold.Release:
		r.release(r.byTxn[txn])
		return
	case hold.Barred:
		r.bar(txn)
		return
	}
	q := h.limits.quota(hold.Identity, now)
	if _, barred := r.barred.Get(txn); barred || now.Before(q.barredUntil) {
		b.Barred = append(b.Barred, hold.Txn)
		return
	}
	known := r.byTxn[txn]
	if known == nil {
		known = &holder{txn: txn, quota: q, author: hold.Author, trusted: hold.Trusted, tentative: hold.Tentative, began: now}
		if !h.limits.mayHold(known, holderWeight, r.held) {
			return
		}
		r.byTxn[txn] = known
		r.charge(known, holderWeight)
	}
	known.renewed, known.age, known.unproven = now, h.tasks.age(hold.Age, txn), !h.tasks.keepsLosing(hold.Age)
	repeated := known.heard - int(hold.From)
	if repeated < 0 {
		b.Unknown = append(b.Unknown, hold.Txn)
		return
	}
	topics := hold.Topics[min(repeated, len(hold.Topics)):]
	known.heard += len(topics)
	for _, t := range topics {
		if !h.limits.mayHold(known, 1, r.held) {
			return
		}
		if mayJoin(known, r.byTopic[t]) {
			known.topics, r.byTopic[t] = append(known.topics, t), append(r.byTopic[t], known)
			r.charge(known, 1)
		}
	}
}

func (r *reservations) charge(h *holder, weight int) {
	r.held, h.quota.held = r.held+weight, h.quota.held+weight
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
	r.charge(h, -holderWeight-len(h.topics))
	delete(r.byTxn, h.txn)
}

// bar releases a transaction's reservations, and refuses it any more.
func (r *reservations) bar(txn workspace.TxnID) {
	r.release(r.byTxn[txn])
	r.barred.Add(txn, struct{}{})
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
	for txn, w := range r.waiters {
		if now.Sub(w.asked) > waiterSilence {
			delete(r.waiters, txn)
			for _, a := range w.charged {
				a.waiting--
			}
		}
	}
	for t, queue := range r.queues {
		if maps.DeleteFunc(queue, func(txn workspace.TxnID, _ bool) bool { return r.waiters[txn] == nil }); len(queue) == 0 {
			delete(r.queues, t)
		}
	}
}

// wait notes that txn is waiting for t. It returns how many are, and for how long txn has since it last asked.
func (r *reservations) wait(t topic, txn workspace.TxnID, w *waiter, now time.Time) (waiting int, waited time.Duration) {
	if r.queues[t] == nil {
		r.queues[t] = map[workspace.TxnID]bool{}
	}
	waited, w.asked = now.Sub(w.asked), now
	r.waiters[txn], r.queues[t][txn] = w, true
	return len(r.queues[t]), waited
}

// A writer is a commit that asks if it should wait.
type writer struct {
	*waiter
	txn      workspace.TxnID
	identity string
	age      uint64
}

// yield names the first reservation that a commit would break, if any.
func (h *Hub) yield(y *peerpb.Yield, now time.Time) *peerpb.Response {
	txn := statepb.TxnID(y.GetTxn())
	w := writer{h.reservations.waiters[txn], txn, y.GetIdentity(), h.tasks.age(y.GetAge(), txn)}
	if w.waiter == nil {
		w.waiter = &waiter{since: now, asked: now}
		h.limits.countCommit(w, now)
	}
	response := new(peerpb.Response)
	inTheWay := func(a aspect, p workspace.Path) bool {
		elder := h.waitAt(a, p, w, now)
		if elder != nil {
			response.Holder, response.HolderIdentity, response.Held = elder.txn[:], elder.quota.identity, []byte(p)
			response.HolderAuthor = elder.author
		}
		return elder != nil
	}
	_ = slices.ContainsFunc(y.GetEdited(), func(p []byte) bool { return inTheWay(entry, workspace.Path(p)) }) ||
		slices.ContainsFunc(y.GetRenamed(), func(p []byte) bool {
			return inTheWay(entry, workspace.Path(p)) || inTheWay(children, workspace.Path(p).Parent())
		})
	return response
}

// waitAt returns the holder that w must wait for at one path, if any, and counts the wait.
// The policy must want it to wait, and the limits must allow that.
func (h *Hub) waitAt(a aspect, p workspace.Path, w writer, now time.Time) *holder {
	t := h.Key.topic(a, p)
	holders := h.reservations.byTopic[t]
	if len(holders) == 0 || h.heat.hot(t) {
		return nil
	}
	var refused *allowance // an identity's holders often come in a run, and one refusal does for all
	i := slices.IndexFunc(holders, func(elder *holder) bool {
		if elder.allowance() == refused && !elder.trusted || !goesFirst(elder, w, now) {
			return false
		}
		refused = elder.allowance()
		return h.limits.mayDelay(elder, w, now)
	})
	if i < 0 {
		return nil
	}
	elder := holders[i]
	waiting, waited := h.reservations.wait(t, w.txn, w.waiter, now)
	h.limits.chargeDelay(elder, w, waited)
	cost := h.tolls.of(culprit{path: p})
	elder.waited, cost.waited = elder.waited+waited, cost.waited+waited
	cost.holder, cost.holderTxn = elder.quota.identity, elder.txn.String()
	if waiting > longestQueue {
		h.heat.overrun(t, now)
		return nil
	}
	return elder
}
