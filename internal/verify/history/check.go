package history

import (
	"cmp"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A checker holds what the passes of [Check] learn, each for the later ones.
type checker struct {
	Terms
	txns    []*txn // in the order of their first events
	legs    []*txn // the transactions, and each as it was at its earlier snapshots
	byID    map[workspace.TxnID]*txn
	commits []*txn              // in the order that the cluster claims
	writers map[string]*txn     // by the digest of what they wrote
	known   map[string][]moment // on each clock, the replies that revealed a new highest timestamp
	changes changeLog
	report  Report
}

// Check is [Terms.Check] on the default terms.
func Check(events []*Event) *Report { return DefaultTerms.Check(events) }

// Check holds a record against every promise. The events may come in any order.
func (terms Terms) Check(events []*Event) *Report {
	c := &checker{
		Terms:   terms,
		byID:    map[workspace.TxnID]*txn{},
		writers: map[string]*txn{},
		known:   map[string][]moment{},
		changes: newChangeLog(),
		report:  Report{Events: len(events), Conflicts: map[workspace.Dependency]int{}, Remedies: Remedies{}},
	}
	c.gather(events)
	c.carryOver()
	c.checkOutcomes()
	c.checkOrder()
	c.replay()
	c.checkConflicts()
	c.checkPeeks()
	c.checkWatches()
	c.checkChunks()

	// One wrong commit makes many later reads look wrong, so the cause comes first.
	slices.SortStableFunc(c.report.Violations, func(a, b Violation) int { return cmp.Compare(a.at, b.at) })
	return &c.report
}
