package history

import (
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A dependency is one row of the conflict table, applied to one path.
type dependency struct {
	why    workspace.Dependency
	via    workspace.Path
	search *search // if why is Searched
}

// A verdict is what the promises say about a change that meets a dependency.
// Where they are silent either answer passes, if the result is serializable.
type verdict int

const (
	mustNot verdict = iota // conflict
	may
	must
)

// judge is the conflict table, but for swaps, which go by content: see patch.go.
func (d dependency) judge(ch *change) verdict {
	self, below := ch.path == d.via, ch.path != d.via && d.via.Contains(ch.path)
	result := mustNot
	switch d.why {
	case workspace.Read, workspace.Absent, workspace.Wrote:
		if self {
			result = must
		}
	case workspace.Appended:
		if self && (ch.after != File || ch.moved && ch.before == File) { // even if the same commit put another in its place
			result = must
		} else if self && ch.moved {
			result = may
		}
	case workspace.TookTree:
		if self || below {
			result = must
		}
	case workspace.Listed, workspace.Walked:
		shown := below && (d.why == workspace.Walked || ch.path.Parent() == d.via)
		if self && ch.before != "" || shown && ch.before != ch.after {
			result = must
		} else if self || shown && ch.after == Dir {
			result = may // both sides made the directory, or a name went and came back
		}
	case workspace.Searched:
		if d.search.alters(d.via, ch) {
			result = must
		}
	case workspace.MadeIn:
		if self && (ch.before != "" || ch.after != Dir) {
			result = must
		} else if self && !ch.shared {
			result = may // a parent that one side merely needed, and the other made on purpose
		}
	}
	if ch.idle {
		return min(result, may)
	}
	return result
}

// candidates is every change in (from, to] that d might not be indifferent to.
func (d dependency) candidates(l changeLog, from, to workspace.Timestamp) []*change {
	own := between(l.at[d.via], from, to)
	switch d.why {
	case workspace.Listed:
		return slices.Concat(own, between(l.in[d.via], from, to))
	case workspace.Walked, workspace.TookTree, workspace.Searched:
		return slices.Concat(own, between(l.under[d.via], from, to))
	}
	return own
}
