package history

import (
	"cmp"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// disputes are the conflicts that a retry has carried over, and that are yet to be dealt with.
//
// The new transaction is checked as if it had itself made all the calls of the old one,
// but for those in dispute, which are void. So what was carried must hold at the new snapshot,
// must be validated again, and must land. The model follows a repair only for plain
// files, listings and searches: how a rename is taken apart is the client's own business.
type disputes []dispute

// A dispute is owed once its path has been read again, and has yet to be written again.
type dispute struct {
	workspace.Conflict
	owed bool
}

func (d dispute) overChange() bool {
	return !d.owed && d.Why != workspace.Read && d.Why != workspace.Absent && d.Why != workspace.Listed && d.Why != workspace.Walked && d.Why != workspace.Searched
}

// cover reports whether a conflict is over something that is in dispute anyway.
func (ds disputes) cover(c workspace.Conflict) bool {
	return slices.ContainsFunc(ds, func(d dispute) bool { return d.Via == c.Via })
}

// unseen reports whether p is in dispute, and has yet to be read again.
func (ds disputes) unseen(p workspace.Path) bool {
	return slices.ContainsFunc(ds, func(d dispute) bool { return d.Via == p && !d.owed })
}

// void reports whether the call e is on a path whose change is in dispute, or lists such a one.
func (ds disputes) void(e *Event) bool {
	return slices.ContainsFunc(ds, func(d dispute) bool {
		return d.overChange() && (d.Via == e.Path || e.Op == List && d.Via.Parent() == e.Path)
	})
}

// overwritten reports whether e reads a path again that, while in dispute, the calls before it have written blindly.
func (ds disputes) overwritten(e *Event, before []*Event) bool {
	return e.Op.observes() && ds.unseen(e.Path) &&
		slices.ContainsFunc(before, func(f *Event) bool {
			return f.Path == e.Path && !f.void && f.Err == "" && (f.Op == Write || f.Op == Remove)
		})
}

// after is what is left once the call e has been made. With undone, e has taken back a blind write.
func (ds disputes) after(e *Event, undone bool) (left disputes) {
	reads := e.Op.observes()
	if e.Op == Peek { // a swap is made on the strength of a peek, and is made good by one
		reads = !slices.ContainsFunc(ds, func(d dispute) bool { return d.Via == e.Path && !d.owed && d.Why != workspace.Swapped })
	}
	for _, d := range ds {
		switch {
		case !e.Answered():
		case e.Op == Drop && e.Err == "" && (d.Via == e.Path || d.Path == e.Path):
			continue
		case d.Via != e.Path, d.Search != e.Query.Words: // only the same search answers a search, and it answers nothing else
		case d.owed && e.Op.mutates() && e.Err == "":
			continue
		case d.owed || !reads || d.Why == workspace.Listed && d.Path != d.Via && e.Op != List:
		case d.overChange() || undone:
			d.owed = true
		default:
			continue
		}
		left = append(left, d)
	}
	return left
}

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
			c.followDisputes(t, c.inherit(t))
		}
	}
	for _, t := range c.txns {
		c.addLegs(t)
	}
}

// inherit puts the calls of t's prior before its own, and returns the disputes that it starts with.
func (c *checker) inherit(t *txn) disputes {
	old := t.prior.disputes[t.begin]
	ds := slices.Clone(old)
	for _, conflict := range t.begin.Conflicts {
		if !slices.ContainsFunc(old, func(d dispute) bool { return d.Compare(conflict) == 0 && d.By == conflict.By }) {
			ds = append(ds, dispute{Conflict: conflict})
		}
	}
	var carried []*Event
	for _, e := range t.prior.calls {
		if !e.Op.onTree() {
			continue
		}
		kept := *e
		kept.Txn, kept.Snapshot = t.id, 0
		kept.void = e.void || ds.void(e) || e.looks() && ds.unseen(e.Path)
		if carried = append(carried, &kept); e.Op == Write && !kept.void {
			c.writers[e.Entry.Digest] = t
		}
	}
	t.calls, t.carried = append(carried, t.calls...), len(carried)
	return ds
}

// followDisputes goes through t's own calls, and checks that each verdict keeps up the disputes that are left.
func (c *checker) followDisputes(t *txn, ds disputes) {
	if len(ds) > 0 && !t.untouched() && !t.plain() {
		c.violate(BadRecord, t, "the checker follows a repair only for plain files and listings")
	}
	t.disputes = map[*Event]disputes{}
	for i := t.carried; i < len(t.calls); i++ {
		e := t.calls[i]
		t.disputes[e] = ds
		if len(ds) > 0 && (e.moves() || e.Op.judges() && e.Op != Notice && e.Err == "") {
			c.checkKeptUp(t, e, ds)
		}
		undone := ds.overwritten(e, t.calls[:i])
		if undone {
			strike(t.calls[:i], func(f *Event) bool { return f.Path == e.Path || f.Op == List && f.Path == e.Path.Parent() })
		} else if e.Op == Drop && e.Err == "" && ds.unseen(e.Path) {
			strike(t.calls[:i], func(f *Event) bool { return f.Path == e.Path && f.looks() })
		}
		ds = ds.after(e, undone)
		strike(t.calls[i:i+1], ds.void)
	}
	for _, e := range t.commits {
		if t.disputes[e] = ds; len(e.Conflicts) > 0 {
			c.checkKeptUp(t, e, ds)
		}
	}
	if committed := t.outcome().Committed; committed && len(ds) > 0 {
		c.violate(Laundered, t, "it committed, and had not dealt with %q", ds[0].Conflict).showPath(t, ds[0].Via)
	} else if committed && len(t.begin.Conflicts) > 0 {
		c.report.Remedies["repaired"]++
	}
}

// looks reports whether e only learned something.
func (e *Event) looks() bool { return e.Op.observes() || e.Err != "" }

// strike makes some calls void, and leaves the record as it is.
func strike(calls []*Event, which func(*Event) bool) {
	for i, e := range calls {
		if e.Op.onTree() && which(e) {
			void := *e
			void.void, calls[i] = true, &void
		}
	}
}

func (c *checker) checkKeptUp(t *txn, e *Event, ds disputes) {
	for _, d := range ds {
		if !slices.ContainsFunc(e.Conflicts, func(named workspace.Conflict) bool { return named.Path == d.Path }) {
			c.violate(Laundered, t, "its %s let go of %q, which it had not dealt with", e.Op, d.Conflict).show(t, e).showPath(t, d.Via)
			return
		}
	}
}

// untouched reports whether t was born in dispute, and did nothing but ask to commit. All that can be asked of it is that it did not.
func (t *txn) untouched() bool {
	return t.prior != nil && len(t.begin.Conflicts) > 0 && len(t.calls) == t.carried && t.advanced == nil && t.left == nil
}

func (t *txn) plain() bool {
	return !slices.ContainsFunc(t.begin.Conflicts, func(c workspace.Conflict) bool { return c.Why == workspace.MadeIn || c.Why == workspace.TookTree }) &&
		!slices.ContainsFunc(t.calls, func(e *Event) bool {
			return e.Op.onTree() && !slices.Contains([]Op{Read, Stat, List, Write, Remove, Append, Swap, Grep, Glob}, e.Op)
		})
}
