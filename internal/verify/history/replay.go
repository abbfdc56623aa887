package history

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

const endOfTime = workspace.Timestamp(math.MaxUint64)

// replay grows one tree commit by commit, and runs each transaction on a copy
// of it taken as its snapshot goes by.
func (c *checker) replay() {
	present, pending := newTree(), c.commits
	audited := map[workspace.Path]bool{} // since the last commit
	advance := func(to workspace.Timestamp) {
		for ; len(pending) > 0 && pending[0].outcome().At <= to; pending = pending[1:] {
			c.replayCommit(pending[0], present)
			clear(audited)
		}
	}
	bySnapshot := func(a, b *txn) int { return cmp.Compare(a.snapshot(), b.snapshot()) }
	c.report.Unaudited = len(pending)
	for _, t := range slices.SortedStableFunc(slices.Values(c.legs), bySnapshot) {
		advance(t.snapshot())
		c.replaySnapshot(t, present)
		if t.completesAudit(audited) {
			c.report.Unaudited = len(pending)
		}
	}
	advance(endOfTime)
}

// replaySnapshot checks t's answers, and works out what it depends on.
func (c *checker) replaySnapshot(t *txn, snapshot tree) {
	v := newView(snapshot.clone())
	if !t.opaque && (len(t.commits) > 0 || t.left != nil || slices.ContainsFunc(t.calls, func(e *Event) bool { return e.Op.judges() })) {
		t.deps, t.patches = dependencies{}, map[*Event]patches{}
		for _, e := range append(slices.Clip(t.commits), t.left) {
			t.patches[e] = v.patches // as they will end up
		}
	}
	for i, e := range t.calls {
		switch {
		case t.deps != nil && e.Op.judges():
			t.patches[e] = maps.Clone(v.patches)
		case t.deps != nil && e.relies && e.void:
			t.deps.noteVoid(e)
		case t.deps != nil && e.relies:
			t.deps.look(e, must, snapshot, e.Path)
		case e.Op.mutates() && i >= t.carried:
			c.checkBlocking(t, e, v)
		}
		if !e.Op.onTree() {
			continue
		}
		if t.deps != nil {
			t.deps.note(e, snapshot, v)
			if !e.Op.observes() && len(v.patches) > 0 {
				t.patches[e] = maps.Clone(v.patches) // as they were until then
			}
		}
		m := v.run(e)
		if m == nil {
			m = c.compareVersion(t, e, v)
		}
		switch {
		case m == nil || t.misled:
		case i < t.carried:
			c.violate(TornSnapshot, t, "%s: it had seen %s, and went on to a snapshot with %s", m.path, m.got, m.want).
				show(t, e, t.advanced).showPath(c.changes.last(m.path, t.snapshot()).author(), m.path)
		default:
			c.explainRead(t, e, m)
		}
		t.misled = t.misled || m != nil
	}
}

// replayCommit runs t alone on the present. If the commits are serializable in
// the order claimed, it gets the answers that it got at its snapshot.
func (c *checker) replayCommit(t *txn, present tree) {
	v, failed := newView(present), t.misled
	for _, e := range t.calls {
		if !e.Op.onTree() {
			continue
		}
		if m := v.run(e); m != nil && !failed {
			failed = true
			by := c.changes.last(m.path, endOfTime).author()
			c.violate(NotSerializable, t, "%s: it saw %s, but alone at its commit it would have seen %s", m.path, m.got, m.want).
				show(t, e).showPath(t, m.path).showPath(by, m.path)
		}
	}
	for _, p := range slices.Sorted(maps.Keys(v.misfits)) {
		c.violate(WrongSwap, t, "%s: it committed, though its old text was not there exactly once", p).
			showPath(t, p).showPath(c.changes.last(p, endOfTime).author(), p)
	}
	c.changes.add(t, v)
}

// compareVersion checks that a stat names the commit that wrote the file.
func (c *checker) compareVersion(t *txn, e *Event, v *view) *mismatch {
	if _, touched := v.was[e.Path]; touched || e.void || e.outdated || e.Op != Stat || e.Err != "" || e.Entry.Kind == Dir {
		return nil
	}
	last, named := c.changes.last(e.Path, t.snapshot()), c.changes.find(e.Path, e.Version.At)
	if named != nil && named.at >= last.at && named.by.id == e.Version.By {
		return nil
	}
	return &mismatch{e.Path, e.Version.String(), Version{last.by.id, last.at}.String()}
}

// explainRead names the kind of wrong answer, and the commits on either side of it.
func (c *checker) explainRead(t *txn, e *Event, m *mismatch) {
	missed, seen := c.changes.last(m.path, t.snapshot()).author(), c.writerOf(e)
	sawRest := func(f *Event) bool { return f.Path != m.path && c.writerOf(f) == missed }
	breach := WrongRead
	switch {
	case seen != nil && seen != t && !seen.outcome().Committed:
		breach = AbortedWrite
	case slices.ContainsFunc(t.calls, func(e *Event) bool { return e.Op == Audit }):
		breach = LostCommit
	case e.Op.observes() && missed != nil && (seen == nil || seen.outcome().At < missed.outcome().At) && slices.ContainsFunc(t.calls, sawRest):
		breach = PartialCommit
	}
	c.violate(breach, t, "%s: it saw %s, but at its snapshot should have seen %s", m.path, m.got, m.want).
		show(t, e).showPath(t, m.path).showPath(missed, m.path).showPath(seen, m.path)
}

// writerOf is the transaction that wrote the content which e read, or nil.
func (c *checker) writerOf(e *Event) *txn {
	if e.Op != Read {
		return nil
	}
	return c.writers[e.Entry.Digest]
}

// completesAudit reports whether t walked the whole tree, and every file in it has now been read.
// An audit may outlast a snapshot, and go on in another that has the same commits.
func (t *txn) completesAudit(read map[workspace.Path]bool) bool {
	i := slices.IndexFunc(t.calls, func(e *Event) bool { return e.Op == Audit && e.Answered() })
	if i < 0 {
		return false
	}
	for _, e := range t.calls {
		if e.Op == Read && e.Answered() {
			read[e.Path] = true
		}
	}
	return !slices.ContainsFunc(t.calls[i].Items, func(item Item) bool { return item.Kind != Dir && !read[item.Path] })
}
