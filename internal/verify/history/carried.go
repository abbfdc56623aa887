package history

import (
	"slices"
	"strings"

	"github.com/kestrel-works/mews/workspace"
)

// A View is what a caller says, in a [Given], that the agent has been handed.
type View string

// The views. [carriedConflict.closedBy] has the conflicts that each closes.
const (
	Attributes View = "attributes"
	Content    View = "content"
	Listing    View = "listing"
	Subtree    View = "subtree"
	Matches    View = "matches"
	Newest     View = "newest"
	Diff       View = "diff"
)

// A carriedConflict is one that a retry has named, and that is yet to be dealt with. It is open
// until it has been given. One over a change then stays until its path has been changed again.
type carriedConflict struct {
	workspace.Conflict
	given bool
	// optional is set where the rules leave it to the client whether a view has closed it.
	optional bool
	// aside is the patches that were set aside at Via, if its change was nothing else.
	aside patchTally
}

// A patchTally sums up the swaps and appends to a file.
type patchTally struct {
	swaps    int
	appended string
}

// tallyPatches is false, and empty, if the calls have changed p in some other way too.
func tallyPatches(calls []*Event, p workspace.Path) (sum patchTally, only bool) {
	for _, e := range calls {
		switch {
		case e.Path != p || e.void || e.looks():
		case e.Op == Swap:
			sum.swaps++
		case e.Op == Append:
			sum.appended += e.Text
		default:
			return patchTally{}, false
		}
	}
	return sum, true
}

// with is what is owed once a later try at some patches has been set aside too.
func (now patchTally) with(later patchTally) patchTally {
	if now.swaps = max(now.swaps, later.swaps); !strings.Contains(now.appended, later.appended) {
		now.appended += later.appended
	}
	return now
}

// fallsShortOf reports whether some of the patches that were set aside have not been made again.
func (now patchTally) fallsShortOf(aside patchTally) bool {
	return aside != patchTally{swaps: 1} &&
		(now.swaps < aside.swaps || now.appended != aside.appended && strings.Contains("\n"+aside.appended, "\n"+now.appended))
}

// carriedConflicts are never changed in place, since each call keeps those that it met.
type carriedConflicts []carriedConflict

func (c carriedConflict) overRead() bool { return c.Why == workspace.Read || c.Why == workspace.Absent }

func (c carriedConflict) overPatch() bool {
	return c.Why == workspace.Appended || c.Why == workspace.Swapped
}

func (c carriedConflict) overWrite() bool {
	return c.Why == workspace.Wrote || c.Why == workspace.MadeIn || c.Why == workspace.TookTree
}

func (c carriedConflict) overChange() bool { return c.overWrite() || c.overPatch() }

// closedBy reports whether the Given e shows what c changed. Attributes have a further condition: see [carriedConflicts.given].
func (c carriedConflict) closedBy(e *Event) bool {
	here := c.Path == e.Path
	content := here && (c.overRead() || c.overChange())
	listing := content || c.Why == workspace.Listed && c.Via == e.Path
	return map[View]bool{
		Attributes: here && c.overRead(),
		Content:    content,
		Listing:    listing,
		Subtree:    listing || c.Why == workspace.Walked && c.Via == e.Path,
		Matches:    c.Why == workspace.Searched && c.Search == e.Query.Words && e.Path.Contains(c.Via),
		Newest:     here && c.overPatch(),
		Diff:       here,
	}[e.View]
}

// with adds those that a retry has named. It also settles the optional ones, since a retry names all that are left.
// The calls are those of the transaction that was retried.
func (cs carriedConflicts) with(named []workspace.Conflict, calls []*Event) carriedConflicts {
	old := cs.certain()
	all := slices.Clone(old)
	for _, n := range named {
		if !slices.ContainsFunc(old, func(c carriedConflict) bool { return c.Compare(n) == 0 && c.By == n.By }) {
			aside, _ := tallyPatches(calls, n.Via)
			for _, c := range slices.Backward(old) {
				if c.overChange() && c.Via == n.Via {
					aside = c.aside.with(aside)
					break
				}
			}
			all = append(all, carriedConflict{Conflict: n, aside: aside})
		}
	}
	return all
}

// given is what is left after the Given e, and whether the transaction now relies on e.Path.
// Of the earlier calls, the first so many were made before the retry.
func (cs carriedConflicts) given(e *Event, earlier []*Event, carried int) (left carriedConflicts, relies bool) {
	read := func(f *Event) bool { return f.Path == e.Path && !f.void && (f.Op == Read || f.relies) }
	beyondStat := func(f *Event) bool { return f.Path == e.Path && f.Op != Stat && (f.Op.onTree() || f.relies) }
	for _, c := range cs {
		switch {
		case c.given || !c.closedBy(e):
		case e.View == Attributes && slices.ContainsFunc(earlier[:carried], read):
		case e.View == Attributes && slices.ContainsFunc(earlier, beyondStat):
			c.optional = true // a client may or may not have had to read the file for that call
		case c.overChange():
			c.given, relies = true, relies || c.overWrite()
		default:
			continue
		}
		left = append(left, c)
	}
	return left, relies
}

// rewritten is what is left after the change that is the last of the calls. To append nothing is not to write again, nor to make only some patches again.
func (cs carriedConflicts) rewritten(calls []*Event) carriedConflicts {
	e := calls[len(calls)-1]
	patches, only := tallyPatches(calls, e.Path)
	return cs.without(func(c carriedConflict) bool {
		return c.given && c.Via == e.Path && (e.Op != Append || e.Text != "") && (!only || !patches.fallsShortOf(c.aside))
	})
}

func (cs carriedConflicts) dropped(p workspace.Path) carriedConflicts {
	return cs.without(func(c carriedConflict) bool { return c.Via == p || c.Path == p })
}

func (cs carriedConflicts) certain() carriedConflicts {
	return cs.without(func(c carriedConflict) bool { return c.optional })
}

func (cs carriedConflicts) without(gone func(carriedConflict) bool) carriedConflicts {
	return slices.DeleteFunc(slices.Clone(cs), gone)
}

// cover reports whether a conflict is over something that is in conflict anyway.
func (cs carriedConflicts) cover(named workspace.Conflict) bool {
	return slices.ContainsFunc(cs, func(c carriedConflict) bool { return c.Via == named.Via })
}

func (cs carriedConflicts) anyOpen(match func(carriedConflict) bool) bool {
	return slices.ContainsFunc(cs, func(c carriedConflict) bool { return !c.given && match(c) })
}

// setsAside reports whether e, from before the retry, is a change that is in conflict.
func (cs carriedConflicts) setsAside(e *Event) bool {
	return !e.looks() && cs.anyOpen(func(c carriedConflict) bool { return c.overChange() && c.Via == e.Path })
}

// outdates reports whether e, from before the retry, saw what has changed since, or listed a change that is now set aside.
func (cs carriedConflicts) outdates(e *Event) bool {
	return e.looks() && cs.anyOpen(func(c carriedConflict) bool {
		return c.Via == e.Path || e.Op == List && c.overChange() && c.Via.Parent() == e.Path
	})
}

// probedBy reports whether e is a call whose answer follows from the conflicts, whatever was carried with them.
func (cs carriedConflicts) probedBy(e *Event) bool {
	return (e.Op == Read || e.Op == Stat || e.Op.mutates()) &&
		cs.anyOpen(func(c carriedConflict) bool { return c.Path == e.Path || e.Op == Rename && c.Path == e.To })
}
