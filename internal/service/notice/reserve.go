package notice

import (
	"iter"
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
	// searches are by their paths, those of the oldest tasks first.
	searches map[workspace.Path][]heldSearch
	held     int // the sum of the holders' weights
	barred   *simplelru.LRU[workspace.TxnID, struct{}]
	waiters  map[workspace.TxnID]*waiter
	queues   map[topic]map[workspace.TxnID]bool
	swept    time.Time
}

// A waiter is a commit that has been told to wait.
type waiter struct {
	since, asked time.Time
	// going is how long its task had been going when it first asked.
	going time.Duration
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
	weight         int
	searched       []workspace.Path
	began, renewed time.Time
	waited         time.Duration // by others, for it
}

func newReservations() reservations {
	barred, _ := simplelru.NewLRU[workspace.TxnID, struct{}](remembered, nil) // it fails only for a size below one
	return reservations{
		byTxn: map[workspace.TxnID]*holder{}, byTopic: map[topic][]*holder{}, searches: map[workspace.Path][]heldSearch{}, barred: barred,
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
		weight, i := 1, slices.IndexFunc(hold.Searches, func(s *peerpb.HeldSearch) bool { return s.GetTopic() == t })
		if i >= 0 {
			weight = searchWeight(hold.Searches[i])
		}
		if !h.limits.mayHold(known, weight, r.held) {
			return
		} else if !mayJoin(known, r.byTopic[t]) {
			continue
		}
		known.topics, r.byTopic[t] = append(known.topics, t), append(r.byTopic[t], known)
		if r.charge(known, weight); i >= 0 {
			r.addSearch(known, hold.Searches[i])
		}
		h.offerTurn(known, t, now)
	}
}

func (r *reservations) charge(h *holder, weight int) {
	r.held, h.quota.held, h.weight = r.held+weight, h.quota.held+weight, h.weight+weight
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
	r.releaseSearches(h)
	h.topics, h.searched = nil, nil // a turn may keep the holder itself
	r.charge(h, -h.weight)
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

// wait notes that txn is waiting for t. It returns for how long txn has since it last asked.
func (r *reservations) wait(t topic, txn workspace.TxnID, w *waiter, now time.Time) (waited time.Duration) {
	if r.queues[t] == nil {
		r.queues[t] = map[workspace.TxnID]bool{}
	}
	waited, w.asked = now.Sub(w.asked), now
	r.waiters[txn], r.queues[t][txn] = w, true
	return waited
}

// arrivals counts the commits that are waiting for t, and began to wait after a time.
func (r *reservations) arrivals(t topic, after time.Time) (n int) {
	for txn := range r.queues[t] {
		if w := r.waiters[txn]; w != nil && w.since.After(after) {
			n++
		}
	}
	return n
}

// A writer is a commit that asks if it should wait.
type writer struct {
	*waiter
	txn      workspace.TxnID
	identity string
	age      uint64
}

// yield names the first reservation that a commit would break. If there is none, it gives the searches that the commit might.
func (h *Hub) yield(y *peerpb.Yield, now time.Time) *peerpb.Response {
	txn := statepb.TxnID(y.GetTxn())
	w := writer{h.reservations.waiters[txn], txn, y.GetIdentity(), h.tasks.age(y.GetAge(), txn)}
	if w.waiter == nil {
		clusterNow := now // for a node that is too old to say
		if y.GetNow() != 0 {
			clusterNow = workspace.Timestamp(y.Now).Time()
		}
		w.waiter = &waiter{since: now, asked: now, going: clusterNow.Sub(workspace.Timestamp(w.age).Time())}
		if !y.GetContinues() {
			h.limits.countCommit(w, clusterNow.Sub(txn.Birth().Time()))
		}
	}
	response := new(peerpb.Response)
	if len(h.reservations.byTopic) == 0 && len(h.heat.windows) == 0 {
		return response
	}
	var paths []workspace.Path
	for t, p := range h.touchedBy(y, &paths) {
		if elder := h.waitAt(t, p, w, now); elder != nil {
			response.Holder, response.HolderIdentity, response.Held = elder.txn[:], elder.quota.identity, []byte(p)
			response.HolderAuthor = elder.author
			return response
		}
	}
	response.Searches = h.searchesAt(paths, w, now)
	return response
}

// touchedBy yields each topic that a commit would touch and somebody could hold, with its path.
// It adds to paths those of the commit, and the directories above them.
func (h *Hub) touchedBy(y *peerpb.Yield, paths *[]workspace.Path) iter.Seq2[topic, workspace.Path] {
	const mostDirs = 4 * mostYielded // the hub's lock is held
	return func(yield func(topic, workspace.Path) bool) {
		for _, s := range y.GetAlters() {
			if !yield(s.GetTopic(), workspace.Path(s.GetPath())) {
				return
			}
		}
		// Those that rename come first, so a directory that has been visited has had all its topics.
		visited := map[workspace.Path]bool{}
		for i, changed := range slices.Concat(y.GetRenamed(), y.GetEdited()) {
			p, renames := workspace.Path(changed), i < len(y.Renamed)
			if *paths = append(*paths, p); !yield(h.Key.topic(entry, p), p) || renames && !yield(h.Key.topic(children, p.Parent()), p.Parent()) {
				return
			}
			for p != workspace.Root && !visited[p.Parent()] && len(visited) < mostDirs {
				p = p.Parent()
				visited[p], *paths = true, append(*paths, p)
				if !yield(h.Key.topic(allBelow, p), p) || renames && !yield(h.Key.topic(namesBelow, p), p) {
					return
				}
			}
		}
	}
}

// waitAt returns the holder that w must wait for at one topic, if any, and counts the wait.
// The policy must want it to wait, and the limits must allow that.
func (h *Hub) waitAt(t topic, p workspace.Path, w writer, now time.Time) *holder {
	holders := h.holdersAt(t, now)
	var refused *allowance // an identity's holders often come in a run, and one refusal does for all
	i := slices.IndexFunc(holders, func(elder *holder) bool {
		if elder.allowance() == refused && !elder.trusted || !h.holdsAgainst(elder, t, w, now) {
			return false
		}
		refused = elder.allowance()
		return h.limits.mayDelay(elder, w, now)
	})
	if i < 0 {
		return nil
	}
	elder := holders[i]
	waited := h.reservations.wait(t, w.txn, w.waiter, now)
	h.limits.chargeDelay(elder, w, waited)
	cost := h.tolls.of(culprit{path: p})
	elder.waited, cost.waited = elder.waited+waited, cost.waited+waited
	cost.holder, cost.holderTxn = elder.quota.identity, elder.txn.String()
	if !h.heat.hot(t) && h.reservations.arrivals(t, now.Add(-crowdWithin)) > longestQueue {
		h.heat.overrun(t, now)
		if h.offerTurn(elder, t, now); !h.holdsAgainst(elder, t, w, now) { // it could not know that the path was hot
			return nil
		}
	}
	return elder
}
