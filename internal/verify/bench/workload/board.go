package workload

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// These sort before the fleet's own files.
const boardPath, journalPath = "board.md", "journal.md"

var errNoRows = errors.New("a board needs one row or more")

// Board is a fleet that keeps a task board and a journal. Each agent lands an ordinary
// task about once a minute, which first claims the agent's row and ends by adding a line.
// By default there are 500 agents, each with a row of its own, and they share nothing else but the library.
func Board(o Options) (trace.Trace, error) { return newBoard(o, false) }

// Rewrite is [Board] for agents that know no better than to read the whole
// board and write it back, as the last step of each task.
func Rewrite(o Options) (trace.Trace, error) { return newBoard(o, true) }

func newBoard(o Options, rewrites bool) (trace.Trace, error) {
	o.Agents = cmp.Or(o.Agents, 500)
	if o.Rows = cmp.Or(o.Rows, o.Agents); o.Rows < 0 {
		return nil, errNoRows
	}
	f, err := newFleet(o)
	if err != nil {
		return nil, err
	}
	f.Sharing = o.Sharing // none, unless it was asked for
	return board{f, rewrites}, nil
}

type board struct {
	*fleet
	rewrites bool
}

func (b board) IsBoard(p workspace.Path) bool { return p == boardPath }
func (b board) size() int64                   { return int64(b.Rows) * trace.RowBytes }

func (b board) Files() iter.Seq2[trace.File, error] {
	return func(yield func(trace.File, error) bool) {
		if yield(trace.File{Path: boardPath, Size: b.size()}, nil) && yield(trace.File{Path: journalPath}, nil) {
			b.fleet.Files()(yield)
		}
	}
}

func (b board) Tasks(agent int) iter.Seq2[trace.Task, error] {
	const cycle, spread = time.Minute, 10 * time.Second
	return func(yield func(trace.Task, error) bool) {
		c := &coder{fleet: b.fleet, number: agent, own: b.packages[agent], r: b.random(taskStream, agent)}
		for task := c.remainder(cycle); yield(b.post(task, agent), nil); {
			task = c.task("task", cycle-spread/2+time.Duration(c.r.Int64N(int64(spread))))
		}
	}
}

// post adds the steps that tell the others of a task.
func (b board) post(task trace.Task, agent int) trace.Task {
	if b.rewrites {
		task.Steps = append(task.Steps, trace.Step{Op: trace.Edit, Path: boardPath, Size: b.size()})
		return task
	}
	claim := trace.Step{Op: trace.Claim, Path: boardPath, Row: int64(agent % b.Rows)}
	task.Steps = append(slices.Insert(task.Steps, 0, claim), trace.Step{Op: trace.Append, Path: journalPath, Size: 100})
	return task
}
