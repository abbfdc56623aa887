package history

// A leg is the stretch of a transaction that it spent at one snapshot. Each is checked as
// if it were a transaction of its own, which had made all the calls so far at that snapshot:
//
//	begin 10, read f, advance to 20, read g, commit
//
// is "read f" at 10, and "read f, read g, commit" at 20. The move is judged as a commit would be.
type leg struct {
	advanced *Event // the call that brought it here, unless that was its begin
	left     *Event // the call that took it on
	carried  int    // how many of its calls it made at earlier snapshots
}

// moves reports whether the snapshot of e's own transaction moved during the call.
func (e *Event) moves() bool { return e.Snapshot != 0 && e.Op != Begin && e.Op != Retry }

// addLegs adds t to c.legs, after a copy of it for each snapshot that it has left.
func (c *checker) addLegs(t *txn) {
	for i, e := range t.calls {
		if !e.moves() {
			continue
		}
		if e.Snapshot < t.snapshot() || len(e.Conflicts) > 0 || e.Op != Advance && !t.origin().Follows || e.Op == Renew && !t.origin().Renews {
			c.violate(TornSnapshot, t, "its snapshot moved from %d, when it should have stayed", t.snapshot()).show(t, e)
		}
		earlier := *t
		earlier.calls, earlier.commits, earlier.told, earlier.left = t.calls[:i], nil, nil, e
		c.legs = append(c.legs, &earlier)
		t.advanced, t.carried = e, i
		c.report.Remedies["moved"]++
	}
	c.legs = append(c.legs, t)
}

// checkMove checks that t did not leave its snapshot for one on the other side of a conflict.
func (c *checker) checkMove(t *txn) {
	if b := c.firstBreak(t, t.left, must, t.left.Snapshot, func(*change) bool { return true }); b != nil {
		c.violateOver(MissedConflict, t, b, "its snapshot moved, though %s").show(t, t.left)
	} else if p, found := c.brokenSwap(t, t.left, nil); found {
		c.violate(MissedConflict, t, "its snapshot moved, though the text to swap in %s had gone", p).show(t, t.left).showPath(t, p)
	}
}
