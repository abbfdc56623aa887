// Package sim runs a whole cluster of production nodes in one process, on the
// virtual time of testing/synctest, and does its worst to them.
//
//	plan.go, faults.go     a seed becomes a cluster, a load and storms of faults
//	turnover.go            in each storm a node joins, and another leaves
//	links.go               at the end one link is cut, and every node must keep committing
//	damage.go              then two stores may be damaged, or one lose a file
//	oldcopy.go             last, a node may be put back from a copy, beside one that lags
//	network.go, conn.go    connections that lag, stall and break
//	machine.go, trap.go    disks, clocks and crashes, even in mid-commit
//	sim.go                 the run, and what it demands
//
// A seed fixes the plan, but not the order in which Go runs goroutines, nor the
// nodes' own dice. So a run is repeated only roughly: see docs/testing.md.
package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

const (
	root = "verify"
	// recovery is how long a cluster that has no fault left gets for anything asked of it.
	recovery = time.Minute
)

// ErrStalled says that the cluster did not recover, though every fault had healed.
var ErrStalled = errors.New("the cluster stalled")

// A Report is the checker's, with what became of the shards meanwhile.
type Report struct {
	*history.Report
	workload.Reshaping
	// LinkGap is the longest that a client went without a commit while a link was cut, or healed.
	LinkGap time.Duration
}

// Run carries out a plan inside a synctest bubble. It writes the clients' calls to
// record, and what the faults and the nodes did to log. It fails if a promise was
// broken, if the cluster stalled, or if a node failed by itself.
func Run(p *Plan, record, log io.Writer) (*Report, error) {
	var recorded bytes.Buffer
	recorder := history.NewRecorder("virtual", io.MultiWriter(record, &recorded))
	w := newWorld(p, log)
	stall := w.live(p, recorder)
	w.close()
	time.Sleep(recovery) // a goroutine that is left after this has leaked, and the bubble will say so

	flushed := recorder.Flush()
	events, err := history.Load(&recorded)
	if err := errors.Join(flushed, err); err != nil {
		return nil, err
	}
	report := &Report{workload.TermsOf(p.Settings).Check(events), w.reshaping, w.linkGap}
	if stall == nil && report.Unaudited > 0 {
		err = fmt.Errorf("%d commits came after the last full read", report.Unaudited)
	}
	return report, errors.Join(w.alarms.first(), stall, report.Err(), err)
}

// live founds the cluster, takes it through the storms under load, and reads all that it has.
func (w *world) live(p *Plan, recorder *history.Recorder) error {
	if err := demand("founding", func(ctx context.Context) error {
		return errors.Join(w.operator.Init(ctx, w.addrs[:p.Nodes], p.Settings), w.operator.Cut(ctx, p.Cuts...))
	}); err != nil {
		return err
	}
	for _, m := range w.machines {
		m.syncDelay.Store(int64(p.SyncDelay)) // not before: founding holds a mutex while it syncs, which would stop the clock
	}
	load := workload.New(workload.Config{
		Client: w.agents, Nodes: w.probes, Root: root, Recorder: recorder, Seed: p.Seed, Editors: p.Editors, Leisure: p.Leisure,
		Retention: workload.TermsOf(p.Settings).Retention, Settler: w.operator, Contenders: true,
	})
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	watching.Go(func() { w.reshaping.Watch(ctx, w.operator) })
	litter, err := load.Litter(ctx)
	if err != nil {
		return fmt.Errorf("before any fault: %w", err)
	}
	for _, storm := range p.Storms {
		if err := w.weather(storm, load); err != nil {
			return err
		}
		if err := w.recover(load); err != nil {
			return err
		}
	}
	if err := demand("collection", litter.AwaitCollection); err != nil {
		return err
	}
	if err := w.cutLink(p.Seed, load); err != nil {
		return err
	}
	if err := w.damageStores(p.Seed, load); err != nil {
		return err
	}
	if err := w.putBackOldCopy(p, load); err != nil {
		return err
	}
	return demand("the last reading", load.Finish)
}

// weather returns once the turnover is complete. The load stops a little after the last
// fault has healed, so that it sees the first answers of every node that has come back.
func (w *world) weather(storm Storm, load *workload.Workload) error {
	const aftermath = time.Second
	ctx, stop := context.WithCancel(context.Background())
	var agents, faults sync.WaitGroup
	agents.Go(func() { load.Run(ctx) })
	for _, m := range w.machines {
		m.backUp()
	}
	turning, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	turned := make(chan error, 1)
	go func() { turned <- w.turnOver(turning, storm.Turnover) }()
	faults.Go(func() { time.Sleep(storm.Turnover.At + storm.Turnover.Gap + 2*aftermath) })
	for _, f := range storm.Faults {
		faults.Go(func() { w.suffer(f) })
	}
	faults.Wait()
	time.Sleep(aftermath)
	stop()
	agents.Wait()
	if t := storm.Turnover; t.Exit != stays {
		load.Retire(nodeName(t.Leaver))
	}
	return demand("the turnover", func(ctx context.Context) error {
		context.AfterFunc(ctx, giveUp)
		return errors.Join(load.Settle(ctx), <-turned)
	})
}

func (w *world) suffer(f Fault) {
	time.Sleep(f.At)
	w.log.Info("fault", "what", f.What)
	if heal := f.inject(w); heal != nil {
		time.Sleep(f.For)
		w.log.Info("healed", "what", f.What)
		heal()
	}
}

// recover demands that the cluster, unaided, gets all its replicas back and
// commits on every shard of the tree. After that, other disks may be lost.
func (w *world) recover(load *workload.Workload) error {
	if err := demand("full replication", w.awaitHealth); err != nil {
		return err
	}
	time.Sleep(time.Until(w.net.lastDue())) // it gets only one try, so the storm must really be over
	if err := demand("a commit", func(ctx context.Context) error {
		held, err := load.Hold(ctx)
		if err != nil {
			return err
		}
		return held.Land()
	}); err != nil {
		return err
	}
	time.Sleep(5 * time.Second) // a replica that has been lost only looks healthy until it is missed
	return demand("lasting full replication", w.awaitHealth)
}

func demand(what string, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), recovery)
	defer cancel()
	if err := do(ctx); err != nil {
		return fmt.Errorf("%w at %s, short of %s: %w", ErrStalled, time.Now().Format(time.TimeOnly), what, err)
	}
	return nil
}
