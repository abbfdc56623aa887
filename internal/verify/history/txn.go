package history

import (
	"cmp"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A txn is everything that the record says about one transaction.
type txn struct {
	id      workspace.TxnID
	begin   *Event
	calls   []*Event // those on the tree, and Precheck, in order
	commits []*Event
	told    []*Event // every reply that gave an outcome, in the order received

	deps   dependencies // once replayed, if it asked for a verdict on them
	misled bool         // it got a wrong answer, so nothing else that it did is held against the cluster
	// forgotten: it was asked about too late. If nobody had been told, it is held to have left no trace.
	forgotten bool
}

func (t *txn) snapshot() workspace.Timestamp { return t.begin.Snapshot }

// outcome is the first that any client was told, and zero if none was.
func (t *txn) outcome() workspace.Outcome {
	if len(t.told) == 0 {
		return workspace.Outcome{}
	}
	return *t.told[0].Outcome
}

// turnedAway reports whether every commit of t got an error which says that it did not land.
func (t *txn) turnedAway() bool {
	return !slices.ContainsFunc(t.commits, func(e *Event) bool {
		return e.Err != workspace.Expired && e.Err != workspace.MissingChunk && e.Err != workspace.Overloaded
	})
}

// gather sorts events into transactions.
func (c *checker) gather(events []*Event) {
	for _, e := range events {
		if e.Op == Begin && e.Err != "" {
			c.checkFailure(&txn{}, e)
			continue
		}
		t := c.byID[e.Txn]
		if t == nil {
			t = &txn{id: e.Txn}
			c.byID[e.Txn], c.txns = t, append(c.txns, t)
		}
		switch {
		case e.Op == Begin && t.begin != nil:
			c.violate(BadRecord, t, "two transactions have one ID").show(t, e)
		case e.Op == Begin:
			t.begin = e
		case e.Op == Commit:
			t.commits = append(t.commits, e)
		case e.Op.onTree() || e.Op == Precheck:
			t.calls = append(t.calls, e)
		case e.Op != Ask:
			c.violate(BadRecord, t, "the checker does not know the call %q", e.Op).show(t, e)
		}
		if e.Op == Write || e.Op == Link {
			c.writers[e.Entry.Digest] = t
		}
		if e.Outcome != nil {
			t.told = append(t.told, e)
		}
	}
	c.txns = slices.DeleteFunc(c.txns, func(t *txn) bool { return !c.complete(t) })
	for _, e := range events {
		if t := c.byID[e.Txn]; t != nil && e.Err != "" {
			c.checkFailure(t, e)
		}
	}
}

// complete puts t's events in order, and reports whether there is anything to replay.
func (c *checker) complete(t *txn) bool {
	bySent := func(a, b *Event) int { return cmp.Compare(a.Sent, b.Sent) }
	slices.SortFunc(t.calls, bySent)
	slices.SortFunc(t.commits, bySent)
	slices.SortFunc(t.told, func(a, b *Event) int { return cmp.Compare(a.Done, b.Done) })
	if t.begin == nil {
		c.violate(BadRecord, t, "its begin is not in the record")
	}
	return t.begin != nil
}

// checkFailure allows the failures that a fault explains, and the refusals that replay will check.
func (c *checker) checkFailure(t *txn, e *Event) {
	switch {
	case e.Op.onTree() && e.Answered():
	case e.Err == workspace.Unavailable, e.Err == workspace.Overloaded, e.Err == workspace.Unknown && e.Op == Commit:
		c.report.Unanswered++
	case c.expired(t, e):
		c.report.Expired++
	case c.forgotten(t, e):
		c.report.Forgotten++
		t.forgotten = true
	default:
		c.violate(WrongError, t, "no fault excuses the error %q", e.Err).show(t, e)
	}
}

// checkOutcomes checks that each commit has one outcome, and puts those that landed in order.
func (c *checker) checkOutcomes() {
	for _, t := range c.txns {
		outcome := t.outcome()
		if i := slices.IndexFunc(t.told, func(e *Event) bool { return *e.Outcome != outcome }); i >= 0 {
			c.violate(ChangedOutcome, t, "clients were told two outcomes").show(t, t.told[0], t.told[i])
		}
		c.checkExpiry(t)
		switch {
		case len(t.commits) == 0 && outcome.Committed:
			c.violate(ChangedOutcome, t, "it is said to have committed, but no commit was sent")
		case len(t.commits) == 0, len(t.told) == 0 && t.forgotten:
		case len(t.told) == 0:
			c.violate(NoOutcome, t, "a commit was sent, and no outcome was ever learned")
		case outcome.Committed:
			if t.turnedAway() {
				c.violate(ChangedOutcome, t, "it committed, though it was told that its commit had been refused")
			}
			c.commits = append(c.commits, t)
		default:
			c.report.Aborts++
		}
	}
	c.report.Commits = len(c.commits)
	slices.SortStableFunc(c.commits, func(a, b *txn) int { return cmp.Compare(a.outcome().At, b.outcome().At) })
}
