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
	return t.begin != nil && t.begin.Clock == e.Clock && e.Done-t.begin.Sent >= life
}

// forgotten reports whether t's outcome was asked for too late.
func (c *checker) forgotten(t *txn, e *Event) bool {
	return e.Err == workspace.Forgotten && (e.Op == Ask || e.Op == Commit) && t.outlived(c.OutcomeRetention, e)
}

// expired reports whether e was refused for a snapshot that need no longer be kept.
// Nor need the chunks that only such a snapshot names, or that were uploaded for it.
func (c *checker) expired(t *txn, e *Event) bool {
	refused := e.Err == workspace.Expired && e.Op != Ask || e.Err == workspace.MissingChunk && (e.Op == Commit || e.Op == Read)
	return refused && t.outlived(c.Retention, e)
}

// checkExpiry holds an abort for age to the same terms as a refusal.
func (c *checker) checkExpiry(t *txn) {
	if t.outcome().Reason != workspace.Expired {
		return
	}
	if c.report.Expired++; !t.outlived(c.Retention, t.told[0]) {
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
		return f.before(e) && (f.Op == Write && f.Path == e.Path || f.Op == Rename && f.To.Contains(e.Path))
	})
}

// superseded reports whether another commit may by then have changed the file that e reads.
func (c *checker) superseded(t *txn, e *Event) bool {
	later := between(c.changes.at[e.Path], t.snapshot(), endOfTime)
	return e.Op == Read && slices.ContainsFunc(later, func(ch *change) bool { return !e.before(ch.by.commits[0]) })
}
