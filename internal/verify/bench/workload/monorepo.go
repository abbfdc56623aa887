package workload

import (
	"cmp"
	"iter"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
)

// Monorepo is the load that mews was built for: a [Fleet] of 4,000 agents, with 500 files for each,
// of whom one in eight also keeps the task board and the journal, as in [Board].
func Monorepo(o Options) (trace.Trace, error) {
	o.Agents = cmp.Or(o.Agents, 4000)
	o.Files, o.Rows = cmp.Or(o.Files, 500*o.Agents), cmp.Or(o.Rows, (o.Agents+teamSize-1)/teamSize)
	f, err := newFleet(o)
	if err != nil {
		return nil, err
	}
	if o.Rows < 0 {
		return nil, errNoRows
	}
	return monorepo{board{fleet: f}}, nil
}

type monorepo struct{ board }

// Tasks gives the board to the first agent of each team.
func (m monorepo) Tasks(agent int) iter.Seq2[trace.Task, error] {
	if agent%teamSize != 0 {
		return m.fleet.Tasks(agent)
	}
	return func(yield func(trace.Task, error) bool) {
		for task, err := range m.fleet.Tasks(agent) {
			if !yield(m.post(task, agent/teamSize), err) {
				return
			}
		}
	}
}
