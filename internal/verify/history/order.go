package history

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kestrel-works/mews/workspace"
)

// A moment is a reply that revealed a point of the serial order to a client.
type moment struct {
	txn   *txn
	reply *Event
	at    workspace.Timestamp
}

// checkOrder checks that the claimed order is total, and that it respects real
// time as far as any one clock can tell.
func (c *checker) checkOrder() {
	c.traceKnowledge()
	for i, t := range c.commits {
		at := t.outcome().At
		if i > 0 && c.commits[i-1].outcome().At == at {
			c.violate(WrongOrder, t, "two commits have the timestamp %d", at).show(c.commits[i-1])
		} else if known := c.knownBefore(t.commits[0]); at <= known.at {
			c.violate(WrongOrder, t, "it committed at %d, though %d was handed out before it was sent", at, known.at).
				show(known.txn, known.reply)
		}
	}
	for _, t := range c.txns {
		c.checkFresh(t, t.begin, t.begin.Snapshot)
		at := t.begin.Snapshot
		for _, e := range t.calls {
			if at = max(at, e.Snapshot); e.moves() || e.Op == Advance && e.Err == "" && len(e.Conflicts) == 0 {
				c.checkFresh(t, e, at)
			}
		}
	}
}

// checkFresh holds a snapshot against the call that asked for the present.
// Snapshots may go back, so long as no commit lies between them.
func (c *checker) checkFresh(t *txn, e *Event, snapshot workspace.Timestamp) {
	known := c.knownBefore(e)
	if missed := c.lastCommit(known.at); missed != nil && missed.outcome().At > snapshot {
		c.violate(StaleSnapshot, t, "its snapshot lacks the commit at %d, which was visible before it was asked for", missed.outcome().At).
			show(t, e).show(missed).show(known.txn, known.reply)
	}
}

// traceKnowledge fills in c.known.
func (c *checker) traceKnowledge() {
	var moments []moment
	for _, t := range c.legs {
		moments = append(moments, moment{t, cmp.Or(t.advanced, t.begin), t.snapshot()})
	}
	for _, t := range c.commits {
		for _, e := range t.told {
			moments = append(moments, moment{t, e, t.outcome().At})
		}
	}
	slices.SortFunc(moments, func(a, b moment) int { return cmp.Compare(a.reply.Done, b.reply.Done) })
	for _, m := range moments {
		if known := c.known[m.reply.Clock]; len(known) == 0 || m.at > known[len(known)-1].at {
			c.known[m.reply.Clock] = append(known, m)
		}
	}
}

// knownBefore is the furthest point that was revealed before e was sent, or zero.
func (c *checker) knownBefore(e *Event) moment {
	known := c.known[e.Clock]
	if n := sort.Search(len(known), func(i int) bool { return !known[i].reply.before(e) }); n > 0 {
		return known[n-1]
	}
	return moment{}
}

// lastCommit is the newest in the snapshot at ts, or nil.
func (c *checker) lastCommit(ts workspace.Timestamp) *txn {
	if n := sort.Search(len(c.commits), func(i int) bool { return c.commits[i].outcome().At > ts }); n > 0 {
		return c.commits[n-1]
	}
	return nil
}
