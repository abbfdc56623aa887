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
	for a := new(attempt); !r.isOver(); {
		a = &attempt{run: r, task: task, tx: a.tx}
		err := a.try(ctx)
		for r.uses(Retry) && !r.isOver() && spoiled(task.Steps, conflictsOf(err)) != nil {
			r.meter.abort(task.Class)
			err = a.retry(ctx)
		}
		if a.tx != nil {
			_ = a.tx.Discard() // only a kept transaction can fail to end
		}
		switch {
		case r.isOver():
			return min(a.owed, a.slept), errOver
		case err == nil:
			return 0, nil
		case errors.Is(err, errSpoiled): // its abort has been counted
		case errors.Is(err, workspace.Conflicted):
			r.meter.abort(task.Class)
		case errors.Is(err, workspace.Invalid), errors.Is(err, workspace.TooLarge):
			return 0, err // it would fail in the same way for ever
		default:
			r.meter.fail(err)
			r.sleep(rand.N(breather), nil)
		}
	}
	return 0, errOver
}

func conflictsOf(err error) []workspace.Conflict {
	if abort, ok := errors.AsType[*workspace.AbortError](err); ok {
		return abort.Conflicts
	}
	return nil
}

// sleep returns early if the run ends, or if woken.
func (r *run) sleep(d time.Duration, woken <-chan struct{}) {
	select {
	case <-time.After(d):
	case <-r.over:
	case <-woken:
	}
}

// An attempt is one go at a task, from its first step. It is a trace.Txn.
type attempt struct {
	*run
	task trace.Task
	step int
	// Until the attempt has begun, tx is the task's last transaction, if it has had one.
	tx          *client.Txn
	record      *ledger.Attempt
	calls       []madeCall
	retried     bool
	owed, slept time.Duration
}

type madeCall struct {
	ledger.Call
	step int
}

func (a *attempt) try(ctx context.Context) (err error) {
	if a.record, err = a.ledger.Open(ctx); err != nil {
		return err
	}
	defer a.record.End()
	if err := a.begin(ctx); err != nil {
		return err
	}
	thinking, stop := a.listen()
	defer stop()

	for a.step = range a.task.Steps {
		if step := a.task.Steps[a.step]; step.Op == trace.Think {
			err = a.think(thinking, step.Think)
		} else {
			err = step.Do(a)
		}
		if a.isOver() {
			return errOver
		} else if err != nil {
			return err
		}
	}
	return a.commit(ctx)
}

func (a *attempt) begin(ctx context.Context) (err error) {
	var tx *client.Txn
	start := time.Now()
	if a.tx == nil {
		tx, err = a.client.Begin(ctx, a.txnOptions()...)
	} else {
		tx, err = a.tx.Restart()
	}
	if a.meter.time(begins, start, err); err == nil {
		a.began(tx)
	}
	return err
}

func (a *attempt) began(tx *client.Txn) {
	a.tx = tx
	a.record.Began(tx.ID(), tx.Snapshot())
}

// listen returns a context that ends when thinking should.
func (a *attempt) listen() (context.Context, context.CancelFunc) {
	if a.listens(a.task) {
		if a.uses(Notice) {
			return a.tx.UntilDoomed()
		}
		a.tx.Doomed() // only for the reservations
	}
	return context.Background(), func() {}
}

// think makes up for a timer that fired late, which is no fault of the cluster's.
func (a *attempt) think(thinking context.Context, d time.Duration) error {
	if a.owed += a.scale(d); a.owed > a.slept {
		start := time.Now()
		a.sleep(a.owed-a.slept, thinking.Done())
		a.slept += time.Since(start)
	}
	err := context.Cause(thinking)
	if conflicts := conflictsOf(err); conflicts != nil {
		a.decided(workspace.Outcome{Reason: workspace.Conflicted}, conflicts)
		return workspace.Errorf(workspace.Conflicted, "it was doomed before it had finished thinking")
	}
	return err
}

// inTrace gives conflicts the paths that the trace uses, in place.
func (a *attempt) inTrace(conflicts []workspace.Conflict) []workspace.Conflict {
	for i, c := range conflicts {
		conflicts[i].Path, conflicts[i].Via = a.path(c.Path), a.path(c.Via)
	}
	return conflicts
}

func (a *attempt) commit(ctx context.Context) error {
	changes := a.tx.Changes()
	if !slices.ContainsFunc(changes, func(c client.Change) bool { return c.Was != workspace.None || c.Kind != workspace.None }) {
		return nil
	}
	var size uint64
	for _, c := range changes {
		size += c.Content.Len()
	}

	start := time.Now()
	outcome, conflicts, err := a.decide(ctx)
	a.decided(outcome, conflicts)
	failure := err
	if outcome.Reason == workspace.Conflicted || outcome.Reason == workspace.Reserved {
		failure = nil // an answer like any other
	}
	a.meter.timeCommit(size, time.Since(start), a.tx.Waited(), failure)
	if outcome.Committed {
		a.meter.commit()
	}
	return err
}

// decide commits, and keeps asking how that ended for as long as it may. The outcome
// is zero if it never learns. The error is nil only if the commit landed.
func (a *attempt) decide(ctx context.Context) (workspace.Outcome, []workspace.Conflict, error) {
	a.record.Committing()
	at, err := a.tx.Commit(a.task.Class)
	for errors.Is(err, workspace.Reserved) && !a.isOver() {
		a.record.Committing()
		at, err = a.tx.Commit(a.task.Class)
	}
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
