package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/bench/ledger"
	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// breather is the longest pause after an error, which the SDK has already retried.
const breather = 200 * time.Millisecond

var errOver = errors.New("the run is over")

// agent lands one agent's tasks in turn. Each is timed from the end of the one
// before, so that no moment of the agent's goes uncounted.
func (r *run) agent(ctx context.Context, number int, began time.Time) error {
	for task, err := range r.Trace.Tasks(number) {
		if err != nil {
			return err
		}
		think := r.scale(task.Think())
		open, err := r.land(ctx, task)
		if errors.Is(err, errOver) {
			r.meter.cutOff(task.Class, think, max(r.ended().Sub(began), 0), open)
			return nil
		}
		if err != nil {
			return fmt.Errorf("agent %d cannot land a task: %w", number, err)
		}
		now := time.Now()
		r.meter.land(task.Class, think, now.Sub(began))
		began = now
	}
	return nil
}

func (r *run) scale(think time.Duration) time.Duration {
	return time.Duration(float64(think) / r.Speedup)
}

// land redoes a task until it lands. If the run ends first, it says how much thinking was open.
func (r *run) land(ctx context.Context, task trace.Task) (open time.Duration, _ error) {
	for !r.isOver() {
		a := &attempt{run: r}
		err := a.try(ctx, task)
		switch {
		case r.isOver():
			return min(a.owed, a.slept), errOver
		case err == nil:
			return 0, nil
		case errors.Is(err, workspace.Conflicted):
			r.meter.abort(task.Class)
		case errors.Is(err, workspace.Invalid), errors.Is(err, workspace.TooLarge):
			return 0, err // it would fail in the same way for ever
		default:
			r.meter.fail(err)
			r.sleep(rand.N(breather))
		}
	}
	return 0, errOver
}

// sleep returns early if the run ends.
func (r *run) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.over:
	}
}

// An attempt is one transaction on the cluster. It is a trace.Txn.
type attempt struct {
	*run
	tx          *client.Txn
	record      *ledger.Attempt
	owed, slept time.Duration
}

func (a *attempt) try(ctx context.Context, task trace.Task) (err error) {
	if a.record, err = a.ledger.Open(ctx); err != nil {
		return err
	}
	defer a.record.End()

	start := time.Now()
	a.tx, err = a.client.Begin(ctx)
	if a.meter.time(begins, start, err); err != nil {
		return err
	}
	a.record.Began(a.tx.ID(), a.tx.Snapshot())

	for _, step := range task.Steps {
		if step.Op == trace.Think {
			a.think(step.Think)
		} else if err := step.Do(a); err != nil {
			return err
		}
		if a.isOver() {
			return errOver
		}
	}
	return a.commit(ctx, task.Class)
}

// think makes up for a timer that fired late, which is no fault of the cluster's.
func (a *attempt) think(d time.Duration) {
	if a.owed += a.scale(d); a.owed > a.slept {
		start := time.Now()
		a.sleep(a.owed - a.slept)
		a.slept += time.Since(start)
	}
}

func (a *attempt) commit(ctx context.Context, message string) error {
	changes := a.tx.Changes()
	if !slices.ContainsFunc(changes, func(c client.Change) bool { return c.Was != workspace.None || c.Kind != workspace.None }) {
		return nil
	}
	var size uint64
	for _, c := range changes {
		size += c.Content.Len()
	}
	kind := commits
	if size > smallCommitBytes {
		kind = largeCommits
	}

	a.record.Committing()
	start := time.Now()
	outcome, conflicts, err := a.decide(ctx, message)
	for i, c := range conflicts {
		conflicts[i].Path, conflicts[i].Via = a.path(c.Path), a.path(c.Via)
	}
	a.record.Decided(outcome, conflicts)
	if outcome.Reason == workspace.Conflicted {
		a.meter.time(kind, start, nil) // an answer like any other
	} else {
		a.meter.time(kind, start, err)
	}
	if outcome.Committed {
		a.meter.commit()
	}
	return err
}

// decide commits, and keeps asking how that ended for as long as it may. The outcome
// is zero if it never learns. The error is nil only if the commit landed.
func (a *attempt) decide(ctx context.Context, message string) (workspace.Outcome, []workspace.Conflict, error) {
	at, err := a.tx.Commit(message)
	if err == nil {
		return workspace.Outcome{Committed: true, At: at}, nil, nil
	}
	if abort, ok := errors.AsType[*workspace.AbortError](err); ok {
		return workspace.Outcome{Reason: abort.Reason}, abort.Conflicts, err
	}
	if !errors.Is(err, workspace.Unknown) {
		return workspace.Outcome{Reason: workspace.KindOf(err)}, nil, err
	}
	for ctx.Err() == nil {
		switch outcome, unanswered := a.client.Outcome(ctx, a.tx.ID()); {
		case unanswered != nil:
			time.Sleep(rand.N(breather))
		case outcome.Committed:
			return outcome, nil, nil
		default: // if it was for a conflict, the names went with the lost answer
			return workspace.Outcome{Reason: workspace.Fenced}, nil, err
		}
	}
	return workspace.Outcome{}, nil, err
}
