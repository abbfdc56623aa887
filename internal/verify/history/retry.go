package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A transaction that a retry made is checked as if it had itself made all the calls of the old one.
// So what was carried must hold at the new snapshot, must be validated again, and must land.
// There are two exceptions. A change that is in conflict is set aside, so its call is void. A read
// that is in conflict is outdated: its answer need not hold, but the path is still relied on.
//
// The model follows a repair only for plain files, listings and searches.
// Which changes go with a rename or a directory is the client's own business.

// linkRetries gives each transaction that a retry made its prior.
func (c *checker) linkRetries() {
	for _, t := range c.txns {
		if prior := c.byID[t.begin.Txn]; t.begin.Op == Retry && prior.begin != nil && prior.begin.before(t.begin) {
			t.prior = prior
		} else if t.begin.Op == Retry {
			c.violate(BadRecord, t, "the transaction that it retries is not in the record")
		}
	}
}

// carryOver works out the calls that count for each transaction, at each of its snapshots.
func (c *checker) carryOver() {
	bySent := func(a, b *txn) int { return cmp.Compare(a.begin.Sent, b.begin.Sent) }
	for _, t := range slices.SortedStableFunc(slices.Values(c.txns), bySent) {
		if t.prior != nil {
			c.followConflicts(t, c.inherit(t))
		} else if slices.ContainsFunc(t.calls, func(e *Event) bool { return e.Op == Drop }) {
			c.followConflicts(t, nil)
		}
	}
	for _, t := range c.txns {
		c.addLegs(t)
	}
}

// inherit puts the calls of t's prior before its own, and returns the conflicts that it starts with.
func (c *checker) inherit(t *txn) carriedConflicts {
	cs := t.prior.conflicts[t.begin].with(t.begin.Conflicts, t.prior.calls)
	if t.opaque = len(cs) > 0 && (len(t.calls) == 0 || !t.plain()); t.opaque {
		if slices.ContainsFunc(t.calls, func(e *Event) bool { return !cs.probedBy(e) }) {
			c.violate(BadRecord, t, "the checker follows a repair only for plain files and listings")
		}
		for i, e := range t.calls { // the model has none of what was carried, which may be what fills a directory
			if e.Op == Remove && e.Err == workspace.NotEmpty && t.prior.keepsNameIn(e.Path, cs) {
				t.mark(i).outdated = true
			} else if e.Op == Remove && e.Blocked() && t.prior.keepsFileIn(e.Path, cs) {
				c.violate(WrongRead, t, "%s: its removal did not find the file that was carried there", e.Path).show(t, e).showPath(t, e.Path)
			}
		}
		return cs
	}
	var carried []*Event
	for _, e := range t.prior.calls {
		if !e.Op.onTree() && !e.relies {
			continue
		}
		kept := *e
		kept.Txn, kept.Snapshot = t.id, 0
		kept.void = e.void || cs.setsAside(e)
		kept.outdated = e.outdated || cs.outdates(e)
		if carried = append(carried, &kept); e.Op == Write && !kept.void {
			c.writers[e.Entry.Digest] = t
		}
	}
	t.calls, t.carried = append(carried, t.calls...), len(carried)
	return cs
}

// followConflicts goes through t's own calls, and checks that each verdict names the conflicts that are left.
func (c *checker) followConflicts(t *txn, cs carriedConflicts) {
	t.conflicts = map[*Event]carriedConflicts{}
	for i := t.carried; i < len(t.calls); i++ {
		e := t.calls[i]
		t.conflicts[e] = cs
		if e.Op == Renew { // it passes the conflicts, and leaves them open
			if len(cs.certain()) > 0 {
				c.report.Remedies["renewed in conflict"]++
			}
		} else if e.moves() || e.Op.judges() && e.Op != Notice && e.Err == "" {
			c.checkStillNamed(t, e, cs)
		}
		switch {
		case e.Err != "":
		case e.Op == Given:
			var relies bool
			if cs, relies = cs.given(e, t.calls[:i], t.carried); relies {
				marked := *e // the record stays as it is
				marked.relies, t.calls[i] = true, &marked
			}
		case e.Op == Drop:
			c.drop(t, i)
			cs = cs.dropped(e.Path)
		case e.Op.mutates():
			cs = cs.rewritten(t.calls[:i+1])
		}
	}
	for _, e := range t.commits {
		if t.conflicts[e] = cs; len(e.Conflicts) > 0 {
			c.checkStillNamed(t, e, cs)
		}
	}
	if left := cs.certain(); t.outcome().Committed && len(left) > 0 {
		c.violate(Laundered, t, "it committed, and had not dealt with %q", left[0].Conflict).showPath(t, left[0].Via)
	} else if t.outcome().Committed && len(t.begin.Conflicts) > 0 {
		c.report.Remedies["repaired"]++
	}
}

// drop gives up what was read at a path before the retry, and its appends and swaps, which a conflict over a read leaves staged.
// The model voids those from the start, so the calls that showed them are checked in a leg of their own, which ends at the drop, call n.
func (c *checker) drop(t *txn, n int) {
	p := t.calls[n].Path
	staged := func(e *Event) bool { return e.Path == p && !e.void && !e.looks() }
	whole := func(e *Event) bool { return staged(e) && e.Op != Append && e.Op != Swap }
	// Once the file has been written or removed, a patch is part of that change, and stays with it.
	if first := slices.IndexFunc(t.calls[:n], staged); first >= 0 && !slices.ContainsFunc(t.calls[:n], whole) {
		earlier := *t
		earlier.calls, earlier.commits, earlier.told = slices.Clone(t.calls[:n]), nil, nil
		c.addLegs(&earlier)
		for i := first; i < n; i++ {
			if e := t.calls[i]; staged(e) {
				t.mark(i).void = true
			} else if e.Op.onTree() && e.looks() && (e.Path == p || e.Op == List && e.Path == p.Parent() || e.Op.searches() && e.Path.Contains(p)) {
				t.mark(i).outdated = true
			}
		}
	}
	for i, e := range t.calls[:t.carried] {
		if e.Path == p && e.looks() {
			t.mark(i).void = true
		}
	}
}

// mark puts a copy in the place of a call, and returns it. The record stays as it is.
func (t *txn) mark(i int) *Event {
	marked := *t.calls[i]
	if cs, own := t.conflicts[t.calls[i]]; own {
		t.conflicts[&marked] = cs
	}
	t.calls[i] = &marked
	return &marked
}

// keepsNameIn reports whether t made a name in dir which it did not remove again, and which none of the conflicts sets aside.
func (t *txn) keepsNameIn(dir workspace.Path, cs carriedConflicts) bool {
	names := map[workspace.Path]bool{}
	for _, e := range t.calls {
		if e.Op == Rename && !e.void && !e.looks() && e.To != e.Path && !cs.anyOpen(carriedConflict.overChange) {
			delete(names, e.Path)
		}
		switch p := cmp.Or(e.To, e.Path); {
		case e.void || e.looks() || e.Op == Chmod || e.Op == Swap:
		case e.Op == Remove || e.Op == RemoveAll:
			maps.DeleteFunc(names, func(name workspace.Path, _ bool) bool { return p.Contains(name) })
		case p != dir && dir.Contains(p):
			for p.Parent() != dir {
				p = p.Parent()
			}
			if !cs.anyOpen(func(c carriedConflict) bool { return c.overChange() && c.Via.Contains(p) }) {
				names[p] = true
			}
		}
	}
	return len(names) > 0
}

// keepsFileIn reports whether a file that t wrote in dir has surely been carried, so that dir cannot be empty.
func (t *txn) keepsFileIn(dir workspace.Path, cs carriedConflicts) bool {
	files := map[workspace.Path]bool{}
	for _, e := range t.calls {
		inConflict := func(c carriedConflict) bool { return c.overChange() && (c.Via.Contains(e.Path) || c.More != "") }
		switch {
		case e.void || e.looks():
		case e.Op == Rename:
			return false
		case e.Op == Remove || e.Op == RemoveAll:
			maps.DeleteFunc(files, func(p workspace.Path, _ bool) bool { return e.Path.Contains(p) })
		case e.Op == Write && e.Path != dir && dir.Contains(e.Path) && !slices.ContainsFunc(cs, inConflict):
			files[e.Path] = true
		}
	}
	return len(files) > 0
}

// looks reports whether e only learned something.
func (e *Event) looks() bool { return !e.Op.mutates() || e.Err != "" }

func (c *checker) checkStillNamed(t *txn, e *Event, cs carriedConflicts) {
	for _, left := range cs.certain() {
		if !slices.ContainsFunc(e.Conflicts, func(named workspace.Conflict) bool { return named.Path == left.Path }) {
			c.violate(Laundered, t, "its %s let go of %q, which it had not dealt with", e.Op, left.Conflict).show(t, e).showPath(t, left.Via)
			return
		}
	}
}

// checkBlocking checks that the change e, about to be made in v, is refused if and only if an open conflict is in its way.
func (c *checker) checkBlocking(t *txn, e *Event, v *view) {
	inTheWay := func(open carriedConflict) bool {
		reaches := func(p workspace.Path) bool {
			return p.Contains(open.Path) || open.Path.Contains(p) && v.get(open.Path).Kind == "" // as a missing parent
		}
		return !open.given && (reaches(e.Path) || e.Op == Rename && reaches(e.To))
	}
	certain := t.conflicts[e].certain()
	switch i := slices.IndexFunc(certain, inTheWay); {
	case e.Err == "" && i >= 0:
		c.violate(Laundered, t, "its %s was accepted, though it had not been given %q", e.Op, certain[i].Conflict).show(t, e).showPath(t, certain[i].Via)
	case e.Blocked() && !slices.ContainsFunc(t.conflicts[e], inTheWay):
		c.violate(FalseConflict, t, "its %s was refused for a conflict, but none was open there", e.Op).show(t, e).showPath(t, e.Path)
	case e.Blocked():
		c.report.Remedies["blocked"]++
	}
}

// plain reports whether the model can follow a repair of t and of all that it retries.
func (t *txn) plain() bool {
	return !slices.ContainsFunc(t.begin.Conflicts, func(c workspace.Conflict) bool { return c.Why == workspace.MadeIn || c.Why == workspace.TookTree }) &&
		!slices.ContainsFunc(slices.Concat(t.prior.calls, t.calls), func(e *Event) bool { return !e.Op.Plain() })
}

// Plain reports whether the checker can follow the repair of a transaction that has made this call.
// After any other, a retry that is in conflict may only read the conflicted paths, try to change them, and try to commit.
func (op Op) Plain() bool {
	return !op.onTree() || slices.Contains([]Op{Read, Stat, List, Write, Remove, Append, Swap, Grep, Glob}, op)
}
