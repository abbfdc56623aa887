package history

import (
	"cmp"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A txn is everything that the record says about one transaction.
type txn struct {
	id      workspace.TxnID
	begin   *Event   // or the Retry that made it
	calls   []*Event // all others but Commit and Ask, in order
	commits []*Event
	told    []*Event // every reply that gave an outcome, in the order received

	leg
	// prior is the transaction that it retries, and conflicts what was left of the carried ones at each call.
	prior     *txn
	conflicts map[*Event]carriedConflicts
	// opaque is set for a retry in conflict whose carried calls the model leaves out. It is
	// held only to showing the new snapshot at conflicted paths, refusing changes there, and not landing.
	opaque bool

	patches map[*Event]patches // once replayed: what it had staged at each call for a verdict
	deps    dependencies       // once replayed, if it asked for a verdict on them
	misled  bool               // it got a wrong answer, so nothing else that it did is held against the cluster
	// forgotten: it was asked about too late. If nobody had been told, it is held to have left no trace.
	forgotten bool
}

func (t *txn) snapshot() workspace.Timestamp { return cmp.Or(t.advanced, t.begin).Snapshot }

// origin is the begin of the first transaction whose work t has.
func (t *txn) origin() *Event {
	for t.prior != nil {
		t = t.prior
	}
	return t.begin
}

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
		return e.Err != workspace.Expired && e.Err != workspace.MissingChunk && e.Err != workspace.Overloaded &&
			e.Err != workspace.NoMatch && e.Err != workspace.Reserved
	})
}

func (c *checker) txnOf(id workspace.TxnID) *txn {
	if c.byID[id] == nil {
		c.byID[id] = &txn{id: id}
		c.txns = append(c.txns, c.byID[id])
	}
	return c.byID[id]
}

func (c *checker) noteBegin(t *txn, e *Event) {
	if t.begin != nil {
		c.violate(BadRecord, t, "two transactions have one ID").show(t, e)
		return
	}
	t.begin = e
}

// gather sorts events into transactions.
func (c *checker) gather(events []*Event) {
	for _, e := range events {
		if e.Op == Begin && e.Err != "" {
			c.checkFailure(&txn{}, e)
			continue
		}
		t := c.txnOf(e.Txn)
		if e.Err == "" && slices.Contains([]Op{Append, Swap, Peek, Advance, Renew, Notice, Retry, Given, Drop, Watch, Grep, Glob}, e.Op) {
			c.report.Remedies[string(e.Op)]++
		}
		if e.Op == Retry && e.Err == "" {
			c.noteBegin(c.txnOf(e.Next), e)
		}
		switch {
		case e.Op == Begin:
			c.noteBegin(t, e)
		case e.Op == Commit:
			t.commits = append(t.commits, e)
		case e.Op.onTree(), e.Op.judges(), e.Op == Peek, e.Op == Given, e.Op == Drop, e.Op == Watch, e.Op == Renew:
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
	c.linkRetries()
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
	case (e.Op.onTree() || e.Op == Peek) && e.Answered(), e.Blocked(), e.Op == Commit && e.Err == workspace.NoMatch:
	case e.Op == Commit && e.Err == workspace.Reserved && slices.ContainsFunc(c.txns, func(u *txn) bool { return u.mayHoldUp(t, e) }):
		c.report.Unanswered++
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

// mayHoldUp reports whether t could have had a reservation against the commit e of another.
func (t *txn) mayHoldUp(other *txn, e *Event) bool {
	return t != other && t.origin().Reserves && !e.before(t.begin)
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
