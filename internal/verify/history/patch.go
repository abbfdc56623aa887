package history

import (
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/workspace"
)

// patches are the appends and swaps that wait for whatever their files will hold at the commit.
type patches map[workspace.Path][]*Event

// patched is n after an append or a swap, if that applies.
func patched(n node, e *Event) (_ node, applies bool) {
	text := n.text + e.Text
	if e.Op == Swap {
		at := strings.Index(n.text, e.Old)
		if at < 0 || at != strings.LastIndex(n.text, e.Old) {
			return n, false
		}
		text = n.text[:at] + e.Text + n.text[at+len(e.Old):]
	}
	entry := FileOf(text)
	entry.Executable = n.Executable
	return node{Entry: entry, text: text}, true
}

// fit reports whether the swaps in p would apply, if it held n.
func (ps patches) fit(p workspace.Path, n node) bool {
	applies := true
	for i := 0; applies && i < len(ps[p]); i++ {
		n, applies = patched(n, ps[p][i])
	}
	return applies
}

// swapped is the files in which text is swapped.
func (ps patches) swapped() []workspace.Path {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(ps)), func(p workspace.Path) bool {
		return !slices.ContainsFunc(ps[p], func(e *Event) bool { return e.Op == Swap })
	})
}

func (v *view) patch(e *Event) {
	if !v.owns(e.Path) {
		v.patches[e.Path] = append(slices.Clip(v.patches[e.Path]), e)
	}
	if n, applies := patched(v.get(e.Path), e); applies {
		v.place(e, e.Path, n)
	} else {
		v.misfits[e.Path] = true
	}
}

// replace notes that what is at p and under it no longer depends on other commits.
func (v *view) replace(p workspace.Path) {
	v.replaced[p] = true
	maps.DeleteFunc(v.patches, func(q workspace.Path, _ []*Event) bool { return p.Contains(q) })
	maps.DeleteFunc(v.misfits, func(q workspace.Path, _ bool) bool { return p.Contains(q) })
}

func (v *view) owns(p workspace.Path) bool {
	return p != workspace.Root && (v.replaced[p] || v.owns(p.Parent()))
}

func (v *view) misfitUnder(p workspace.Path) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(v.misfits)), p.Contains)
}

// swapRefusals is for a swap, or a look at a file where one does not apply. A swap
// is checked only at the commit, unless the transaction itself has settled the answer.
func (v *view) swapRefusals(e *Event) []workspace.ErrorKind {
	n := v.get(e.Path)
	if e.Op == Swap {
		if _, applies := patched(n, e); applies || !v.owns(e.Path) && (n.Kind != Dir || v.inherited(e.Txn, e.Path)) {
			return nil
		}
	}
	if n.Kind == Dir {
		return []workspace.ErrorKind{workspace.IsDir}
	}
	return []workspace.ErrorKind{workspace.NoMatch}
}

// during is all that p can have held as the newest commit, while e was under way.
// If e was given a snapshot, it is only what p holds there.
func (c *checker) during(e *Event, p workspace.Path) []node {
	if e.Snapshot != 0 {
		return []node{c.changes.holds(p, e.Snapshot)}
	}
	known := c.knownBefore(e).at
	held := []node{c.changes.holds(p, known)}
	for _, ch := range between(c.changes.at[p], known, endOfTime) {
		if e.before(ch.by.commits[0]) {
			break // and the later ones, too, were stamped after e
		}
		held = append(held, ch.left)
	}
	return held
}

// brokenSwap finds a file in which t's swaps applied at its snapshot, and at no moment of e.
func (c *checker) brokenSwap(t *txn, e *Event, except map[workspace.Path]bool) (_ workspace.Path, found bool) {
	ps := t.patches[e]
	for _, p := range ps.swapped() {
		fits := func(n node) bool { return ps.fit(p, n) }
		if !except[p] && fits(c.changes.holds(p, t.snapshot())) && !slices.ContainsFunc(c.during(e, p), fits) {
			return p, true
		}
	}
	return "", false
}

// flawInSwap says why ch did not break a swap, if it did not. A swap may rest on
// a peek from before the snapshot moved, so any commit since the first one counts.
// A notice is recorded when it is looked at, and may have come at any time since ch was sent
// and t began. What a retry carried over was done before that.
func (t *txn) flawInSwap(e *Event, ch *change) string {
	for _, call := range t.calls {
		if e.Op != Notice || call == e {
			break
		} else if call.Op.onTree() && !call.before(t.begin) && !call.before(ch.by.commits[0]) && t.flawInSwap(call, ch) == "" {
			return ""
		}
	}
	switch ps := t.patches[e]; {
	case !slices.Contains(ps.swapped(), ch.path):
		return "it had done no such thing"
	case ch.at <= t.begin.Snapshot:
		return "that commit is in its snapshot"
	case ps.fit(ch.path, ch.left):
		return "that commit left the text there exactly once"
	}
	return ""
}

// swapWasBroken reports whether a commit that was sent in time to abort t could be blamed for a swap.
func (c *checker) swapWasBroken(t *txn, commit *Event) bool {
	return slices.ContainsFunc(t.patches[commit].swapped(), func(p workspace.Path) bool {
		return slices.ContainsFunc(between(c.changes.at[p], t.begin.Snapshot, endOfTime), func(ch *change) bool {
			return !t.told[0].before(ch.by.commits[0]) && t.flawInSwap(commit, ch) == ""
		})
	})
}

// checkNoMatch allows that refusal only for text that is missing, and that no other commit has taken.
func (c *checker) checkNoMatch(t *txn, e *Event) {
	ps := t.patches[e]
	if !slices.ContainsFunc(ps.swapped(), func(p workspace.Path) bool {
		misfits := func(n node) bool { return !ps.fit(p, n) }
		return misfits(c.changes.holds(p, t.snapshot())) && slices.ContainsFunc(c.during(e, p), misfits)
	}) {
		c.violate(WrongSwap, t, "it was told that its text had never been there").show(t, e)
	}
}

// checkPeeks holds each peek to the newest commit at some moment of the call.
func (c *checker) checkPeeks() {
	for _, t := range c.txns {
		for _, e := range t.calls {
			if e.Op != Peek || !e.Answered() {
				continue
			}
			if held := c.during(e, e.Path); !slices.ContainsFunc(held, e.shows) {
				c.violate(WrongPeek, t, "%s: it saw %s, but the newest commit had left %s", e.Path, e.result(), held[0].Entry).
					show(t, e).showPath(c.changes.last(e.Path, c.knownBefore(e).at).author(), e.Path)
			}
		}
	}
}

// shows reports whether the peek e is a true one of n.
func (e *Event) shows(n node) bool {
	switch n.Kind {
	case "":
		return e.Err == workspace.NotExist || e.Err == workspace.NotDir
	case Dir:
		return e.Err == workspace.IsDir
	}
	return e.Err == "" && e.Entry.Digest == n.Digest
}
