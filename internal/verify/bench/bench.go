// Package bench measures how well a cluster lands agents' tasks, and checks every
// answer that it gives meanwhile. docs/benchmarks.md explains the figures.
//
// [Run] loads a [trace.Trace] and plays it through the public client, with one
// goroutine for each agent. [Ideal] plays the same steps against a store with no
// latency, to show how much of the lost time is the workload's own doing.
//
//	trace      the format, and what each step means
//	workload   the built-in traces
//	content    the bytes that agents write
//	model      the contract, in memory
//	ledger     compares the cluster's answers with the model's
package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/bench/ledger"
	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

const (
	progressEvery = 250 * time.Millisecond
	// grace is how long calls may outlast the run, so that commits under way get an outcome.
	grace = 10 * time.Second
)

// Options say what to play, and how. Only Trace is needed.
type Options struct {
	Trace trace.Trace
	// Speedup divides think times.
	Speedup float64
	// Duration ends the run, by the wall clock. Without it the run lasts as long as the trace.
	Duration time.Duration
	// NotBefore holds the agents back once the tree is loaded, so that several runs can add up to a load that rises in steps.
	NotBefore time.Time
	// Without is the aids that the agents do without.
	Without []Aid

	// Log is told what is being done before and after the run.
	Log io.Writer
	// Progress is called a few times a second, one call at a time, from when the agents start.
	Progress func(Progress)
	// Timeline is given a [Second] each second, as a line of JSON.
	Timeline io.Writer
}

// Progress is how a run stands.
type Progress struct {
	Elapsed                                       time.Duration
	Landed, Aborts, Commits, Reads, Errors, Wrong int
}

// Run plays a trace in a new directory under bench/, which it leaves behind.
//
// If ctx ends while the agents are at work, so does the run, and the report covers
// it up to then. Wrong answers are in the report, and are not an error: see [Report.Err].
func Run(ctx context.Context, c *client.Client, opts Options) (Report, error) {
	opts.Speedup, opts.Log = cmp.Or(opts.Speedup, 1), cmp.Or(opts.Log, io.Discard)
	r := &run{Options: opts, client: c, meter: newMeter()}
	if err := r.load(ctx); err != nil {
		return Report{}, err
	}
	select {
	case <-time.After(time.Until(r.NotBefore)):
	case <-ctx.Done():
		r.ledger.Close()
		return Report{}, ctx.Err()
	}
	before := measureCPU(ctx, c)
	elapsed, err := r.play(ctx)
	if err == nil {
		if err := r.readPatched(ctx); err != nil { // the rest is still worth reporting
			r.meter.fail(err)
		}
	}
	findings := r.ledger.Close()
	if err != nil {
		return Report{}, err
	}
	if ctx.Err() != nil {
		r.Duration, ctx = elapsed, context.WithoutCancel(ctx)
	}
	report := r.report(elapsed, findings, measureCPU(ctx, c).since(before))

	r.ledger = nil // make room for a second copy of the tree
	if r.meter.thought {
		fmt.Fprintln(r.Log, "playing the same trace on the ideal store")
		report.Ideal, err = Ideal(ctx, r.Trace, time.Duration(float64(r.Duration)*r.Speedup))
		report.IdealLostTime = report.Ideal.LostTime
	}
	return report, err
}

type run struct {
	Options
	client *client.Client
	root   workspace.Path // the trace's paths are under this
	ledger *ledger.Ledger
	meter  *meter
	causes causes
	// patched holds each path that has been appended to or claimed in, and lines counts what was put there.
	patched sync.Map
	lines   atomic.Int64
	// refusedBefore is the client's count of refusals when the agents started.
	refusedBefore int

	over  <-chan struct{}  // closed when the agents should stop
	ended func() time.Time // when that was; not to be called before
}

// play returns when every agent has stopped, and says how long they were at work.
func (r *run) play(ctx context.Context) (time.Duration, error) {
	calls, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	defer hangUp()
	start := time.Now()
	r.refusedBefore = r.client.Refusals()
	if r.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, start.Add(r.Duration))
		defer cancel()
	}
	agents, working := errgroup.WithContext(ctx)
	r.over, r.ended = working.Done(), sync.OnceValue(time.Now)
	context.AfterFunc(working, func() {
		r.ended()
		time.AfterFunc(grace, hangUp)
	})

	for number := range r.Trace.Agents() {
		agents.Go(func() error { return r.agent(calls, number, start) })
	}
	var watchers sync.WaitGroup
	defer watchers.Wait()
	if r.Progress != nil {
		watchers.Go(func() { r.watch(start) })
	}
	if r.Timeline != nil {
		watchers.Go(func() { r.chronicle(start) })
	}
	err := agents.Wait()
	return r.ended().Sub(start), err
}

// watch reports progress until the run is over.
func (r *run) watch(start time.Time) {
	for tick := time.Tick(progressEvery); ; {
		p := r.meter.progress()
		p.Elapsed, p.Wrong = time.Since(start), r.ledger.Findings().WrongAnswers
		r.Progress(p)
		select {
		case <-tick:
		case <-r.over:
			return
		}
	}
}

func (r *run) refusals() int { return r.client.Refusals() - r.refusedBefore }

func (r *run) isOver() bool {
	select {
	case <-r.over:
		return true
	default:
		return false
	}
}
