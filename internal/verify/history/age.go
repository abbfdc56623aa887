package history

import (
	"slices"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// Terms are how long a cluster has promised to keep things.
type Terms struct {
	Retention, OutcomeRetention time.Duration
}

// DefaultTerms are those of a cluster that was founded with no settings.
var DefaultTerms = Terms{Retention: 30 * time.Minute, OutcomeRetention: 30 * 24 * time.Hour}

// outlived reports whether t may have been so old when e returned. The promises are
// in real time, so nothing is allowed for cluster time running fast: that is for mews to do.
func (t *txn) outlived(life time.Duration, e *Event) bool {
	return lasted(life, t.begin, e)
}

func lasted(life time.Duration, from, to *Event) bool {
	return from != nil && from.Clock == to.Clock && to.Done-from.Sent >= life
}

// stale reports whether the oldest snapshot that e rests on need no longer have been kept.
func (c *checker) stale(t *txn, e *Event) bool {
	from := t.begin
	for _, f := range t.calls {
		if f.moves() && f.before(e) {
			from = f
		}
	}
	switch {
	case e.Op == Peek:
		from = e
	case e.Op == Watch:
		if last := c.byID[e.lastSeen(t).By]; last != nil && len(last.commits) > 0 {
			from = last.commits[0]
		}
	case t.prior != nil && len(t.begin.Conflicts) > 0 && from == t.begin && !e.Op.onTree():
		from = t.origin() // a dispute is as old as the work that it is over
	}
	return lasted(c.Retention, from, e)
}

// forgotten reports whether t's outcome was asked for too late.
func (c *checker) forgotten(t *txn, e *Event) bool {
	return e.Err == workspace.Forgotten && (e.Op == Ask || e.Op == Commit) && t.outlived(c.OutcomeRetention, e)
}

// expired reports whether e was refused for a snapshot that need no longer be kept.
// Nor need the chunks that only such a snapshot names, or that were uploaded for it.
func (c *checker) expired(t *txn, e *Event) bool {
	if e.Err == workspace.MissingChunk && (e.Op == Commit || t.opens(e)) {
		return lasted(c.Retention, t.origin(), e)
	}
	return (e.Err == workspace.Expired && e.Op != Ask || e.Err == workspace.MissingChunk && e.Op == Peek) && c.stale(t, e)
}

// opens reports whether e needs the content of a file: to read it, or to work out the transaction's own patches.
func (t *txn) opens(e *Event) bool {
	patches := func(f *Event) bool {
		return (f.Op == Append || f.Op == Swap) && e.Path.Contains(f.Path) && !e.before(f)
	}
	needs := slices.Contains([]Op{Stat, Chmod, Rename, Append, Swap}, e.Op)
	return e.Op == Read || e.Op == Grep || needs && (slices.ContainsFunc(t.calls, patches) || t.prior != nil && t.prior.opens(e))
}

// checkExpiry holds an abort for age to the same terms as a refusal.
func (c *checker) checkExpiry(t *txn) {
	if t.outcome().Reason != workspace.Expired {
		return
	}
	if c.report.Expired++; !c.stale(t, t.told[0]) {
		c.violate(WrongError, t, "it was aborted as expired, though younger than %v", c.Retention)
	}
}

// checkChunks allows age to excuse a missing chunk only if no live file need have named it.
func (c *checker) checkChunks() {
	for _, t := range c.txns {
		for _, e := range slices.Concat(t.calls, t.commits) {
			if e.Err == workspace.MissingChunk && c.expired(t, e) && !t.staged(e) && !c.superseded(t, e) {
				c.violate(WrongError, t, "a chunk is missing, though its file is still in the tree").show(t, e)
			}
		}
	}
}

// staged reports whether the content that e reads or commits may be t's own doing.
func (t *txn) staged(e *Event) bool {
	return slices.ContainsFunc(t.calls, func(f *Event) bool {
		if e.Op == Commit {
			return f.Op == Write || f.Op == Chmod
		}
		return f.before(e) && (f.Op == Write && f.Path == e.Path || f.Op == Rename && f.To.Contains(e.Path) ||
			e.Op == Grep && (f.Op == Write && e.Path.Contains(f.Path) || f.Op == Rename && e.Path.Contains(f.To)))
	})
}

// superseded reports whether another commit may by then have changed the file that e reads.
func (c *checker) superseded(t *txn, e *Event) bool {
	later := between(c.changes.at[e.Path], t.begin.Snapshot, endOfTime)
	if e.Op == Rename || e.Op == Grep {
		later = slices.Concat(later, between(c.changes.under[e.Path], t.begin.Snapshot, endOfTime))
	}
	return e.Op != Commit && slices.ContainsFunc(later, func(ch *change) bool { return !e.before(ch.by.commits[0]) })
}
