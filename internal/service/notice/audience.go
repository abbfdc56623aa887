package notice

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// A listener with more concerns than there is room for is told to check at least this often.
	mostPerListener, mostConcerns = 100_000, 8 << 20
	pollInterval                  = 5 * time.Second
)

// The audience is the transactions that listen on this node. The relay's lock guards it.
type audience struct {
	listeners map[*listener]bool
	concerns  int // with all else that listeners keep here, counted in concerns of the same size
	cursor    *peerpb.Cursor
	// recent is for a concern that arrives just after the landing that it minds.
	recent []*news
}

type listener struct {
	txn      workspace.TxnID
	tell     func(workspace.TxnID)
	concerns []concern
	charged  int // its part of the audience's concerns
	// due, if set, is when to tell it to check, because it may have missed something.
	due        time.Time
	overflowed bool

	age       uint64 // zero unless it reserves
	tentative bool
	holds     []topic
	sent      int // of holds
	renewed   time.Time
}

func (a *audience) mind(l *listener, concerns []concern) {
	if slices.ContainsFunc(a.recent, func(n *news) bool { return n.disturbs(concerns) }) {
		l.tell(l.txn)
	}
	for _, c := range concerns {
		if len(l.concerns) >= mostPerListener || a.concerns+c.weight() > mostConcerns {
			l.overflowed = true
			return
		}
		l.concerns = append(l.concerns, c)
		a.charge(l, c.weight())
	}
}

func (a *audience) charge(l *listener, n int) { l.charged, a.concerns = l.charged+n, a.concerns+n }

func (a *audience) reserve(l *listener, concerns []concern) {
	for _, c := range concerns {
		if c.reservable && l.age != 0 && len(l.holds) < mostPerHolder && a.concerns < mostConcerns {
			l.holds = append(l.holds, c.topic)
			a.charge(l, 1)
		}
	}
}

// renew is what the hub has yet to be told of l's reservations.
func (l *listener) renew(now time.Time) *peerpb.Hold {
	hold := &peerpb.Hold{Txn: l.txn[:], Age: l.age, Tentative: l.tentative, From: uint32(l.sent), Topics: l.holds[l.sent:]}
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
	a.recent = slices.DeleteFunc(a.recent, func(n *news) bool { return now.Sub(n.heard) > keptFor })
	n := digest(b.Landings, now)
	if len(n.byTopic) > 0 {
		a.recent = append(a.recent, n)
	}
	for l := range a.listeners {
		if l.sent > 0 && slices.ContainsFunc(b.Unknown, func(txn []byte) bool { return bytes.Equal(txn, l.txn[:]) }) {
			l.sent = 0
		}
		if l.due.IsZero() && (b.Gap || l.overflowed) {
			l.due = now.Add(rand.N(pollInterval)) // not all at once: a new hub means that a node has just failed
		}
		if !l.due.IsZero() && now.After(l.due) || n.disturbs(l.concerns) {
			l.due = time.Time{}
			l.tell(l.txn)
		}
	}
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

func (n *news) disturbs(concerns []concern) bool {
	if len(n.byTopic) == 0 {
		return false
	}
	for i := range concerns {
		c := &concerns[i]
		if n.sieve[c.topic>>6%uint64(len(n.sieve))]&(1<<(c.topic%64)) == 0 {
			continue
		}
		for _, l := range n.byTopic[c.topic] {
			theirs := l.Patches[c.topic]
			if workspace.Timestamp(l.At) > c.since && (c.swaps == nil || theirs == nil || !theirs.Independent(c.swaps)) {
				return true
			}
		}
	}
	return false
}
