package history

import (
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
