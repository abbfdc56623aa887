package notice

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// A listener with more concerns than there is room for is told to check at least this often.
	mostPerListener, mostConcerns = 100_000, 8 << 20
	pollInterval                  = 5 * time.Second
	// From one bulletin to the next, so much effort goes into ruling out landings for the listeners of one identity: some tens of
	// milliseconds, with the relay's lock held. After that, those who mind a topic in the news are told to check for themselves.
	mostEffort, effortPerLanding = 16 << 20, 16
)

// The audience is the transactions that listen on this node. The relay's lock guards it.
type audience struct {
	listeners map[*listener]bool
	total     usage
	shares    map[string]*usage // by identity
	cursor    *peerpb.Cursor
	// recent is for a concern that arrives just after the landing that it minds.
	recent []*news
	// effort is what has been spent since the last bulletin, by identity.
	effort map[string]int
}

// A usage is what some listeners keep on a node.
type usage struct {
	listeners int
	concerns  int // with all else that listeners keep here, counted in concerns of the same size
	reserved  int // as mostPerIdentity counts it
}

type listener struct {
	client   *Client
	share    *usage // its identity's
	charged  usage  // its own
	txn      workspace.TxnID
	tell     func(workspace.TxnID)
	concerns []concern
	// due, if set, is when to tell it to check, because it may have missed something.
	due        time.Time
	overflowed bool

	age       uint64 // zero unless it reserves
	author    string
	tentative bool
	barred    bool
	holds     []topic
	searches  map[topic]*peerpb.HeldSearch // among the holds
	sent      int                          // of holds
	renewed   time.Time
}

// add returns false if the node has no room for the listener.
func (a *audience) add(l *listener) bool {
	l.share = cmp.Or(a.shares[l.client.Identity], new(usage))
	if !fits(1, l.share.listeners, a.total.listeners, mostListeners) {
		return false
	}
	a.listeners[l], a.shares[l.client.Identity] = true, l.share
	a.charge(l, usage{listeners: 1})
	return true
}

func (a *audience) remove(l *listener) {
	delete(a.listeners, l)
	a.charge(l, usage{-l.charged.listeners, -l.charged.concerns, -l.charged.reserved})
	if l.share.listeners == 0 {
		delete(a.shares, l.client.Identity)
	}
}

func (a *audience) charge(l *listener, more usage) {
	for _, u := range []*usage{&l.charged, l.share, &a.total} {
		u.listeners, u.concerns, u.reserved = u.listeners+more.listeners, u.concerns+more.concerns, u.reserved+more.reserved
	}
}

// mind returns false if it had no room for some of the concerns.
func (a *audience) mind(l *listener, concerns []concern) bool {
	if slices.ContainsFunc(a.recent, func(n *news) bool { return a.disturbs(n, l, concerns) }) {
		l.tell(l.txn)
	}
	for _, c := range concerns {
		if len(l.concerns) >= mostPerListener || !fits(c.weight(), l.share.concerns, a.total.concerns, mostConcerns) {
			l.overflowed = true
			return false
		}
		l.concerns = append(l.concerns, c)
		a.charge(l, usage{concerns: c.weight()})
	}
	return true
}

// reserve returns false if a limit left some of the concerns unreserved. The hub applies
// the identity's limit across all nodes; applying it here too spares the hub the excess.
func (a *audience) reserve(l *listener, concerns []concern) bool {
	for _, c := range concerns {
		if c.reservable && l.age != 0 && !l.barred && !a.addHold(l, c.topic, 1) {
			return false
		}
	}
	return true
}

func (a *audience) addHold(l *listener, t topic, weight int) bool {
	more := usage{concerns: weight, reserved: weight}
	if len(l.holds) == 0 {
		more.reserved += holderWeight
	}
	if len(l.holds) >= mostPerHolder || !fits(weight, l.share.concerns, a.total.concerns, mostConcerns) ||
		!l.client.Trusted && l.share.reserved+more.reserved > mostPerIdentity {
		return false
	}
	l.holds = append(l.holds, t)
	a.charge(l, more)
	return true
}

// renew is what the hub has yet to be told of l's reservations. If they are barred it
// goes on saying so, which keeps that in force even when another node becomes the hub.
func (l *listener) renew(now time.Time) *peerpb.Hold {
	hold := &peerpb.Hold{Txn: l.txn[:], Barred: true}
	if !l.barred {
		hold = &peerpb.Hold{
			Txn: l.txn[:], Identity: l.client.Identity, Author: l.author, Trusted: l.client.Trusted,
			Age: l.age, Tentative: l.tentative, From: uint32(l.sent), Topics: l.holds[l.sent:],
		}
	}
	for _, t := range hold.Topics {
		if s := l.searches[t]; s != nil {
			hold.Searches = append(hold.Searches, s)
		}
	}
	l.sent, l.renewed = len(l.holds), now
	return hold
}

// speak adds the audience's part to an exchange.
func (a *audience) speak(e *peerpb.Exchange, now time.Time) {
	if len(a.listeners) == 0 {
		a.cursor, a.recent = nil, nil
		return
	}
	e.Cursor = cmp.Or(a.cursor, new(peerpb.Cursor))
	for l := range a.listeners {
		if l.sent < len(l.holds) || l.sent > 0 && now.Sub(l.renewed) > lease/4 {
			e.Holds = append(e.Holds, l.renew(now))
		}
	}
}

// hear tells each listener that minds anything in b.
func (a *audience) hear(b *peerpb.Bulletin, now time.Time) {
	a.cursor = b.Cursor
	clear(a.effort)
	a.recent = slices.DeleteFunc(a.recent, func(n *news) bool { return now.Sub(n.heard) > keptFor })
	n := digest(b.Landings, now)
	if len(n.byTopic) > 0 {
		a.recent = append(a.recent, n)
	}
	unknown, barred := txnSet(b.Unknown), txnSet(b.Barred)
	for l := range a.listeners {
		if unknown[l.txn] {
			l.sent = 0
		}
		if barred[l.txn] && !l.barred { // its client is told too, since both this node and the hub may be restarted
			l.barred = true
			l.tell(l.txn)
		}
		if l.due.IsZero() && (b.Gap || l.overflowed) {
			l.due = now.Add(rand.N(pollInterval)) // not all at once: a new hub means that a node has just failed
		}
		if !l.due.IsZero() && now.After(l.due) || a.disturbs(n, l, l.concerns) {
			l.due = time.Time{}
			l.tell(l.txn)
		}
	}
}

func txnSet(txns [][]byte) map[workspace.TxnID]bool {
	set := make(map[workspace.TxnID]bool, len(txns))
	for _, txn := range txns {
		set[statepb.TxnID(txn)] = true
	}
	return set
}

// news is some landings, by topic.
type news struct {
	heard   time.Time
	byTopic map[topic][]*peerpb.Landing
	// sieve has a bit for each topic. Nearly all concerns are not in the news, and
	// finding that out for each is cheaper than keeping an index of them up to date.
	sieve [1 << 10]uint64
}

func digest(landings []*peerpb.Landing, now time.Time) *news {
	n := &news{heard: now, byTopic: map[topic][]*peerpb.Landing{}}
	for _, l := range landings {
		for _, t := range l.GetTopics() {
			n.byTopic[t] = append(n.byTopic[t], l)
			n.sieve[t>>6%uint64(len(n.sieve))] |= 1 << (t % 64)
		}
	}
	return n
}

// disturbs reports whether l should check, because of what n may have done to some of its concerns.
func (a *audience) disturbs(n *news, l *listener, concerns []concern) bool {
	if len(n.byTopic) == 0 {
		return false
	}
	disturbed, spent := n.disturbs(concerns, mostEffort-a.effort[l.client.Identity])
	if spent > 0 {
		a.effort[l.client.Identity] += spent
	}
	return disturbed
}

// disturbs errs towards yes, once it has spent the effort that it is allowed.
func (n *news) disturbs(concerns []concern, allowed int) (_ bool, spent int) {
	var comparer api.PatchComparer
	for i := range concerns {
		c := &concerns[i]
		if n.sieve[c.topic>>6%uint64(len(n.sieve))]&(1<<(c.topic%64)) == 0 {
			continue
		}
		for _, l := range n.byTopic[c.topic] {
			theirs := l.Patches[c.topic]
			if spent += effortPerLanding; spent+comparer.Spent() > allowed ||
				workspace.Timestamp(l.At) > c.since && (c.swaps == nil || theirs == nil || !comparer.Independent(theirs, c.swaps)) {
				return true, spent + comparer.Spent()
			}
		}
	}
	return false, spent + comparer.Spent()
}
