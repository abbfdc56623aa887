package txn

import (
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A summary names many paths and many dependencies of one kind, and does not say which broke which:
// see [workspace.More]. So a diff closes only its own path's conflict, and running a search again closes only that
// search's. Once either half is all closed the agent has seen everything, and the other half goes with it.

// A half is the paths of the summary of one kind of dependency, or its dependencies.
type half struct {
	why  workspace.Dependency
	more workspace.More
}

// standsForOthers reports whether c names a dependency of a summary whose paths are still open, so that
// dealing with c's own path is not enough. A page can end before any of those paths, and then there are none.
func (o *openConflicts) standsForOthers(c workspace.Conflict) bool {
	return c.More == workspace.MorePaths && o.halves[half{c.Why, workspace.MoreReasons}] > 0
}

// withSummaries adds to conflicts that are being closed the rest of each summary of which they finish one half.
func (o *openConflicts) withSummaries(closing []workspace.Conflict) []workspace.Conflict {
	closed, counts, finished := map[workspace.Conflict]bool{}, map[half]int{}, map[workspace.Dependency]bool{}
	for _, c := range closing {
		if h := (half{c.Why, c.More}); c.More != "" && !closed[c] {
			closed[c] = true
			if counts[h]++; counts[h] == o.halves[h] {
				finished[c.Why] = true
			}
		}
	}
	if len(finished) == 0 {
		return closing
	}
	return append(closing, slices.DeleteFunc(o.all(), func(c workspace.Conflict) bool { return c.More == "" || !finished[c.Why] || closed[c] })...)
}
