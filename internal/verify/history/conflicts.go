package history

import (
	"cmp"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// checkConflicts holds every verdict on conflicts against the changes that really committed.
func (c *checker) checkConflicts() {
	for _, t := range c.legs {
		if t.deps == nil || t.misled {
			continue
		}
		for _, e := range t.calls[t.carried:] {
			if e.Op.judges() && e.Err == "" && !e.moves() {
				c.checkNamed(t, e)
			}
		}
		if t.left != nil {
			c.checkMove(t)
		}
		if len(t.commits) > 0 {
			c.checkVerdict(t)
		}
	}
}

func (c *checker) checkVerdict(t *txn) {
	first, outcome := t.commits[0], t.outcome()
	for _, e := range t.commits {
		if e.Err == workspace.NoMatch {
			c.checkNoMatch(t, e)
		}
	}
	if outcome.Committed {
		if b := c.firstBreak(t, first, must, outcome.At-1, func(*change) bool { return true }); b != nil {
			c.violateOver(MissedConflict, t, b, "it committed, though %s")
		}
		return
	}
	if outcome.Reason != workspace.Conflicted {
		return
	}
	for _, e := range t.commits {
		if e.Outcome != nil {
			if len(e.Conflicts) == 0 && (c.stale(t, e) || c.swapWasBroken(t, e)) {
				break
			}
			c.checkNamed(t, e)
			if len(e.Conflicts) == 0 {
				c.violate(OmittedConflict, t, "it aborted for a conflict, and named no path")
			}
			return
		}
	}
	// The reply was lost, or the snapshot expired before the paths could be named, or a swap's text
	// has come back since. So only the reason can be checked.
	if len(t.conflicts[first]) == 0 && !c.swapWasBroken(t, first) && c.firstBreak(t, first, may, endOfTime, func(ch *change) bool { return !t.told[0].before(ch.by.commits[0]) }) == nil {
		c.violate(FalseConflict, t, "it aborted for a conflict, but nothing that it relied on had changed")
	}
}

// checkNamed checks that each conflict in e's reply is real, and that they cover every commit
// acknowledged before e was sent, or for a retry, in its snapshot. Commits beside e may go either way.
func (c *checker) checkNamed(t *txn, e *Event) {
	named, wrong := map[workspace.Path]bool{}, false
	for _, conflict := range e.Conflicts {
		named[conflict.Path] = true
		flaw := c.flawIn(t, e, conflict)
		if flaw == "" {
			c.report.Conflicts[conflict.Why]++
		} else if !wrong {
			wrong = true
			c.violate(FalseConflict, t, "it was told %q, but %s", conflict, flaw).
				show(t, e).showPath(t, conflict.Via).showPath(c.byID[conflict.By], conflict.Path)
		}
	}
	if e.Op == Notice {
		if len(named) == 0 {
			c.violate(FalseConflict, t, "it was told that it is doomed, and of no conflict").show(t, e)
		}
		return // it need not be whole
	}
	omitted := func(ch *change) bool {
		return !named[ch.path] && (e.Op == Retry || slices.ContainsFunc(ch.by.told, func(ack *Event) bool { return ack.before(e) }))
	}
	if b := c.firstBreak(t, e, must, cmp.Or(e.Snapshot, c.knownBefore(e).at), omitted); b != nil {
		c.violateOver(OmittedConflict, t, b, "its "+string(e.Op)+" did not say that %s").show(t, e)
	}
	if p, found := c.brokenSwap(t, e, named); found {
		c.violate(OmittedConflict, t, "its %s did not say that the text to swap in %s had gone", e.Op, p).show(t, e).showPath(t, p)
	}
}

// flawIn says what is untrue about a conflict, if anything is.
func (c *checker) flawIn(t *txn, e *Event, conflict workspace.Conflict) string {
	by, ch := c.byID[conflict.By], c.changes.find(conflict.Path, conflict.At)
	d := dependency{why: conflict.Why, via: conflict.Via}
	switch {
	case by == nil || !by.outcome().Committed:
		return "that transaction did not commit"
	case by.outcome().At != conflict.At:
		return "that transaction has another timestamp"
	case ch == nil:
		return "that commit did not change the path"
	case e.before(ch.by.commits[0]):
		return "that commit had not yet been sent"
	case conflict.Effect != ch.effect() && (conflict.Effect != workspace.Moved || !ch.moved):
		return "the path was " + string(ch.effect())
	case t.conflicts[e].cover(conflict):
	case conflict.Why == workspace.Swapped:
		return t.flawInSwap(e, ch)
	case ch.at <= t.snapshot():
		return "that commit is in its snapshot"
	case conflict.Why == workspace.Searched:
		return c.flawInSearch(t, e, conflict, ch)
	case t.deps[d].strength(e) == mustNot:
		return "it had done no such thing"
	case d.judge(ch) == mustNot:
		return "that change does not count against what it did"
	}
	return ""
}

// A breakage is a change that conflicts with a dependency.
type breakage struct {
	dependency
	*change
}

// firstBreak finds a wanted change, stamped after t's snapshot and up to the
// given time, that conflicts at least so strongly with what t had done before e.
func (c *checker) firstBreak(t *txn, e *Event, strength verdict, upTo workspace.Timestamp, wanted func(*change) bool) *breakage {
	var found []breakage
	for d, r := range t.deps {
		if r.strength(e) < strength {
			continue
		}
		for _, ch := range d.candidates(c.changes, t.snapshot(), upTo) {
			if d.judge(ch) >= strength && wanted(ch) {
				found = append(found, breakage{d, ch})
				break
			}
		}
	}
	if len(found) == 0 {
		return nil
	}
	first := slices.MinFunc(found, func(a, b breakage) int {
		return cmp.Or(cmp.Compare(a.at, b.at), a.conflict().Compare(b.conflict()))
	})
	return &first
}

func (b breakage) conflict() workspace.Conflict {
	c := workspace.Conflict{Path: b.path, Effect: b.effect(), By: b.by.id, At: b.at, Why: b.why, Via: b.via}
	if b.search != nil {
		c.Search = b.search.Words
	}
	return c
}

func (c *checker) violateOver(breach Breach, t *txn, b *breakage, format string) *Violation {
	return c.violate(breach, t, format, b.conflict()).show(t, t.deps[b.dependency].must).showPath(b.by, b.path)
}
