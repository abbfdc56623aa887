package workload

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

const (
	sweepReads  = 2000
	sweepPauses = 100
	// sweptPackages is how many agents' files one sweep reads: their exported files, and the rest in the library.
	sweptPackages = 16
)

// Sweep is a fleet whose tasks are all short, but for those of one more agent. That one
// reads 2,000 files over 15 minutes, and then writes a report. They include all the exported
// files of 16 agents, so one of them changes about every 3 seconds, and the ideal store
// never lands it. By default there are 200 short agents.
func Sweep(o Options) (trace.Trace, error) {
	o.Agents = cmp.Or(o.Agents, 200)
	f, err := newFleet(o)
	if err != nil {
		return nil, err
	}
	if len(f.library) < sweepReads {
		return nil, fmt.Errorf("sweep needs at least %d files", 10*sweepReads)
	}
	return sweep{f}, nil
}

type sweep struct{ *fleet }

func (s sweep) Agents() int { return s.fleet.Agents() + 1 }

func (s sweep) Tasks(agent int) iter.Seq2[trace.Task, error] {
	return func(yield func(trace.Task, error) bool) {
		r := s.random(taskStream, agent)
		if agent == s.fleet.Agents() {
			for n := 0; yield(s.longTask(n, r.Shuffle), nil); n++ {
			}
			return
		}
		c := &coder{fleet: s.fleet, number: agent, own: s.packages[agent], r: r}
		short := classes[len(classes)-1]
		for task := c.remainder(short.least); yield(task, nil); {
			task = c.task(short.name, short.least+time.Duration(r.Int64N(int64(short.most-short.least))))
		}
	}
}

// longTask is the nth sweep. Each takes the packages that follow those of the last.
func (s sweep) longTask(n int, shuffle func(int, func(i, j int))) trace.Task {
	var files []trace.File
	swept := min(sweptPackages, len(s.packages))
	for i := range swept {
		files = append(files, s.packages[(n*swept+i)%len(s.packages)][:exported]...)
	}
	files = append(files, s.library[:sweepReads-len(files)]...)
	shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })

	task := trace.Task{Class: "long"}
	for some := range slices.Chunk(files, sweepReads/sweepPauses) {
		for _, f := range some {
			task.Steps = append(task.Steps, trace.Step{Op: trace.Read, Path: f.Path})
		}
		task.Steps = append(task.Steps, trace.Step{Op: trace.Think, Think: longestThink / sweepPauses})
	}
	report := workspace.Path(fmt.Sprintf("reports/sweep%d.md", n))
	task.Steps = append(task.Steps, trace.Step{Op: trace.Create, Path: report, Size: 4 << 10})
	return task
}
