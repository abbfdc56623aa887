package bench

import (
	"cmp"
	"container/heap"
	"context"
	"iter"
	"math"
	"time"

	"github.com/kestrel-works/mews/internal/verify/bench/model"
	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// Ideal scores the ideal store on a trace. That store answers at once, and aborts
// only what the conflict table says it must. Its snapshots are fixed, and an agent
// learns that it has lost only when it commits.
//
// Time is simulated, and runs to the horizon; if that is zero, to the end of the
// trace. An endless trace needs a horizon, and must think.
func Ideal(ctx context.Context, t trace.Trace, horizon time.Duration) (Score, error) {
	s := &simulation{tree: model.NewTree()}
	for file, err := range t.Files() {
		if err == nil {
			err = s.tree.Plant(file.Path, file.Size, 0, nil)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return Score{}, err
		}
	}
	for number := range t.Agents() {
		next, stop := iter.Pull2(t.Tasks(number))
		defer stop()
		s.sleepers = append(s.sleepers, &simulated{number: number, next: next})
	}

	horizon = cmp.Or(horizon, math.MaxInt64)
	for len(s.sleepers) > 0 && s.sleepers[0].wakes <= horizon {
		if err := cmp.Or(s.wakeFirst(), ctx.Err()); err != nil {
			return Score{}, err
		}
	}
	for _, a := range s.sleepers {
		if a.taskBegan < horizon {
			s.cutOff(a.task.Class, a.task.Think(), horizon-a.taskBegan, horizon-a.attemptBegan)
		}
	}
	return s.score(), nil
}

type simulation struct {
	scorer
	tree     *model.Tree
	sleepers byWaking // every agent that has a task
}

// A simulated agent acts only at the instants when it wakes from thinking.
type simulated struct {
	number int
	wakes  time.Duration
	next   func() (trace.Task, error, bool)

	task                    trace.Task
	taskBegan, attemptBegan time.Duration
	tx                      *model.Txn // nil between tasks
	snapshot                workspace.Timestamp
	left                    []trace.Step
}

// wakeFirst lets the agent that wakes first take one turn: up to its next thought, or to its commit.
func (s *simulation) wakeFirst() error {
	a := s.sleepers[0]
	if a.tx == nil {
		task, err, more := a.next()
		if err != nil || !more {
			heap.Pop(&s.sleepers)
			return err
		}
		a.task, a.taskBegan = task, a.wakes
		s.begin(a)
	}
	for len(a.left) > 0 {
		step := a.left[0]
		a.left = a.left[1:]
		if step.Op == trace.Think {
			a.wakes += step.Think
			heap.Fix(&s.sleepers, 0)
			return nil
		}
		if step.Op == trace.Read { // most steps are, and nothing hangs on their answers
			a.tx.Glance(step.Path)
		} else if err := step.Do(idealTxn{a.tx}); err != nil {
			return err
		}
	}
	s.finish(a)
	return nil
}

func (s *simulation) begin(a *simulated) {
	a.snapshot, a.attemptBegan, a.left = s.tree.Now(), a.wakes, a.task.Steps
	a.tx = s.tree.Begin(a.snapshot)
}

func (s *simulation) finish(a *simulated) {
	if a.tx.Changed() {
		if len(a.tx.Conflicts()) > 0 {
			s.abort(a.task.Class)
			s.begin(a)
			return
		}
		a.tx.Commit(workspace.TxnID{}, s.tree.Now()+1)
		s.tidy()
	}
	s.land(a.task.Class, a.task.Think(), a.wakes-a.taskBegan)
	a.tx = nil
}

// tidy now and then drops the versions that no agent can see.
func (s *simulation) tidy() {
	const every = 1024
	floor := s.tree.Now()
	if floor%every != 0 {
		return
	}
	for _, a := range s.sleepers {
		floor = min(floor, a.snapshot)
	}
	s.tree.Forget(floor)
}

// byWaking is a heap. Agents that wake together go in the order of their numbers.
type byWaking []*simulated

func (h byWaking) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].wakes, h[j].wakes), h[i].number-h[j].number) < 0
}
func (h byWaking) Len() int      { return len(h) }
func (h byWaking) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *byWaking) Push(a any)   { *h = append(*h, a.(*simulated)) }
func (h *byWaking) Pop() any {
	a := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return a
}

// An idealTxn is a trace.Txn on the model, where nothing fails.
type idealTxn struct{ tx *model.Txn }

func (t idealTxn) Read(p workspace.Path) (workspace.Kind, error) {
	e, _ := t.tx.Read(p)
	return e.Kind, nil
}
func (t idealTxn) Stat(p workspace.Path) (workspace.Kind, error) { return t.Read(p) }
func (t idealTxn) List(p workspace.Path, deep bool) error        { t.tx.List(p, deep); return nil }
func (t idealTxn) Write(p workspace.Path, size int64) error      { t.tx.Write(p, size, 0, nil); return nil }
func (t idealTxn) Rename(from, to workspace.Path) error          { t.tx.Rename(from, to); return nil }
func (t idealTxn) Remove(p workspace.Path) error                 { t.tx.Remove(p); return nil }
func (t idealTxn) Append(p workspace.Path, size int64) error     { t.tx.Append(p, size, nil); return nil }
func (t idealTxn) Claim(p workspace.Path, row int64) error {
	t.tx.Claim(p, row, trace.RowBytes)
	return nil
}
