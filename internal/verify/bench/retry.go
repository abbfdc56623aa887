package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/bench/ledger"
	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// A redo thinks again from the start, because the thinking may have rested on what has changed.
// It cannot have if the task first touched each conflicting path after its last thought. Then
// the agent retries: it keeps its work, and takes again only the steps on those paths.

// spoiled is the steps that these conflicts call for taking again, or nil if the task must start over.
func spoiled(steps []trace.Step, conflicts []workspace.Conflict) (again []int) {
	via := map[workspace.Path]bool{}
	for _, c := range conflicts {
		via[c.Via] = false
	}
	for i, s := range steps {
		if _, conflicting := via[s.Path]; conflicting && covers(s, steps) {
			return nil
		}
		switch s.Op {
		case trace.Think:
			if again != nil {
				return nil
			}
		case trace.Claim:
			// A swap that has not itself lost is kept, so taking its step again would make two.
			if slices.ContainsFunc(conflicts, func(c workspace.Conflict) bool { return c.Via == s.Path && c.Why != workspace.Swapped }) {
				return nil
			}
			fallthrough
		case trace.Read, trace.Stat, trace.List, trace.Walk, trace.Edit:
			if _, conflicting := via[s.Path]; conflicting {
				again, via[s.Path] = append(again, i), true
			}
		default: // it shapes the tree, so other steps may hang on it
			if slices.ContainsFunc(conflicts, func(c workspace.Conflict) bool { return overlaps(s, c.Via) }) {
				return nil
			}
		}
	}
	for _, touched := range via {
		if !touched {
			return nil
		}
	}
	return listingsFirst(steps, again)
}

// covers reports whether s may change a file that another step takes for a directory.
// What that step found, or can do, then hangs on the change.
func covers(s trace.Step, steps []trace.Step) bool {
	return changes(s) && slices.ContainsFunc(steps, func(t trace.Step) bool { return t.Path != s.Path && s.Path.Contains(t.Path) })
}

// listingsFirst puts the listings before the changes, since a file cannot be changed while a listing is in conflict over it.
func listingsFirst(steps []trace.Step, again []int) []int {
	var listings, others []int
	for _, i := range again {
		if op := steps[i].Op; op == trace.List || op == trace.Walk {
			listings = append(listings, i)
		} else {
			others = append(others, i)
		}
	}
	return append(listings, others...)
}

func overlaps(s trace.Step, p workspace.Path) bool {
	return s.Path.Contains(p) || p.Contains(s.Path) || s.Op == trace.Rename && (s.To.Contains(p) || p.Contains(s.To))
}

// retry follows an abort that spoiled only the last steps. To the ledger, it is a transaction
// that makes all the calls that were kept at its own snapshot, and must get the old answers.
// It also keeps the parents that it had made.
func (a *attempt) retry(ctx context.Context) (err error) {
	prior := a.record
	if a.record, err = a.ledger.Open(ctx); err != nil {
		return err
	}
	defer a.record.End()
	a.record.Retries(prior)

	start := time.Now()
	next, conflicts, err := a.tx.Retry()
	if a.meter.time(begins, start, err); err != nil {
		return err
	}
	a.began(next)
	a.retried = true
	again := spoiled(a.task.Steps, a.inTrace(conflicts))
	if again == nil {
		return errSpoiled
	}
	a.calls = slices.DeleteFunc(a.calls, func(c madeCall) bool { return slices.Contains(again, c.step) })
	for _, c := range a.calls {
		a.record.Called(c.Call)
	}
	for _, a.step = range again {
		if err := a.task.Steps[a.step].Do(a); err != nil {
			return err
		}
	}
	// A step that now finds its path gone has not written it again, so nothing sound is left to commit.
	if slices.ContainsFunc(a.tx.Changes(), func(c client.Change) bool { return c.SetAside }) {
		return errSpoiled
	}
	a.meter.retry(a.task.Class)
	return a.commit(ctx)
}

// give tells a retry that the agent has the answer to a step which it has taken again.
func (a *attempt) give(kind client.ViewKind, p workspace.Path) error {
	if !a.retried {
		return nil
	}
	return a.tx.Given(client.View{Kind: kind, Path: a.root.Join(string(p))})
}

// viewOf is what a call has shown, if anything. A stat that finds no file has shown all that there is.
func viewOf(c ledger.Call) (_ client.ViewKind, shown bool) {
	switch {
	case c.Op == ledger.Stat && c.Answer.Kind == workspace.File:
		return client.Attributes, true
	case c.Op == ledger.List:
		return client.Listing, true
	case c.Op == ledger.Walk:
		return client.Subtree, true
	}
	return client.Content, c.Op == ledger.Read || c.Op == ledger.Stat
}

var errSpoiled = errors.New("more has changed since the abort")
