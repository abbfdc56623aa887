// Package workload drives a cluster through the SDK with transactions chosen to
// expose broken promises, and records every call for package history to judge.
// It judges nothing itself, and carries on through any failure.
//
//	w := workload.New(config)
//	w.Run(ctx)         // until ctx ends; meanwhile, inject faults
//	w.Finish(freshCtx) // once they have healed
//
// It keeps no global state and waits only on contexts, channels and timers, so
// it also runs on the virtual time of testing/synctest.
package workload

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// Config describes a workload. Several, in separate processes, may share one Root.
type Config struct {
	// Client reaches the whole cluster.
	Client *client.Client
	// Nodes has, by a node's name, a client that reaches that node alone. A stale
	// node shows there first, and Client might well step around it.
	Nodes map[string]*client.Client
	// Root is a directory that does not exist yet, and that nobody else writes under.
	Root     workspace.Path
	Recorder *history.Recorder
	// Seed fixes each agent's dice. What it rolls for depends on what the cluster answers.
	Seed uint64
	// Editors is how many agents fight over the contended directories. The other roles have fixed numbers.
	Editors int
	// Contenders adds the agents that use the remedies for contention. They about double the load.
	Contenders bool
	// Leisure, if above one, stretches the rests between tasks by that factor, for a lighter load.
	Leisure int
	// Retention, if set, is the cluster's, and is short. It adds the agents that race with collection,
	// and with Contenders, those whose snapshots are renewed.
	Retention time.Duration
	// Settler learns unknown outcomes before they are forgotten, so faults should spare it. It is Client by default.
	Settler *client.Client
}

// A Workload is a fleet of agents. Its methods are safe for concurrent use.
type Workload struct {
	config     Config
	agents     atomic.Uint64 // made so far
	renewers   atomic.Uint64 // the same, for those of [Workload.newRenewer]
	wideFlying atomic.Int32  // wide commits sent and not yet answered
	ledger     ledger

	mu       sync.Mutex
	progress Progress
	changed  chan struct{} // closed and replaced whenever progress moves
}

// Progress counts what the agents have done, so that a test can time its faults
// by work rather than by the clock, and can tell that it proved something.
type Progress struct {
	Commits   int // acknowledged
	Conflicts int // aborts that named paths
	Wide      int // of the commits, those that wrote or removed WideFiles files
	Beside    int // readers of those files that began while such a commit was in flight
	Probes    int // transactions served by one chosen node
	// Contended and Lost are Commits and Conflicts, for the agents that use the remedies for contention.
	Contended, Lost int
	// Disrupted counts the transactions of Config.Client that failed or were
	// aborted other than by a conflict or on purpose.
	Disrupted int
}

// New makes a workload, and does not yet call the cluster.
func New(config Config) *Workload {
	config.Nodes, config.Settler = maps.Clone(config.Nodes), cmp.Or(config.Settler, config.Client)
	return &Workload{config: config, ledger: ledger{unknown: map[workspace.TxnID]bool{}}, changed: make(chan struct{})}
}

// Retire forgets a node that has left for good. Neither Run nor Finish may be under way.
func (w *Workload) Retire(node string) { delete(w.config.Nodes, node) }

// Run works until ctx ends, cutting short whatever calls are then under way.
func (w *Workload) Run(ctx context.Context) {
	var wg sync.WaitGroup
	leisure := time.Duration(max(w.config.Leisure, 1))
	repeat := func(a *agent, rest time.Duration, task func(*agent, context.Context)) {
		wg.Go(func() {
			for a.pause(ctx, rest) {
				task(a, ctx)
			}
		})
	}
	for _, role := range []role{
		{w.config.Editors, 20 * time.Millisecond, (*agent).edit},
		{2, 20 * time.Millisecond, (*agent).linger},
		{2, 400 * time.Millisecond, (*agent).writeWide},
		{4, 10 * time.Millisecond, (*agent).readWide},
		{1, 40 * time.Millisecond, (*agent).askAgain},
	} {
		for range role.count {
			repeat(w.newAgent(""), role.rest*leisure, role.task)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(w.config.Nodes)) {
		repeat(w.newAgent(node), 20*time.Millisecond*leisure, (*agent).probe)
	}
	if w.config.Retention > 0 {
		settler := w.newAgent("")
		settler.client = w.config.Settler
		repeat(settler, time.Millisecond, (*agent).settle)
		repeat(w.newAgent(""), w.horizon()/stockSize, (*agent).recycle)
		for range 3 {
			repeat(w.newAgent(""), w.horizon()/10, (*agent).outstay)
		}
	}
	for _, role := range contenders {
		for i := 0; i < role.count && w.config.Contenders; i++ {
			a := w.newAgent("")
			a.contends = true
			repeat(a, role.rest*leisure, role.task)
		}
	}
	if w.config.Retention > 0 && w.config.Contenders {
		repeat(w.newRenewer(), w.horizon()/3, (*agent).restock)
		for range 4 {
			repeat(w.newRenewer(), w.horizon()/20, (*agent).abide)
		}
	}
	wg.Wait()
}

// A role is some agents that repeat one task.
type role struct {
	count int
	rest  time.Duration
	task  func(*agent, context.Context)
}

// Progress is the count so far.
func (w *Workload) Progress() Progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.progress
}

// Await returns once the progress is enough.
func (w *Workload) Await(ctx context.Context, enough func(Progress) bool) error {
	for {
		w.mu.Lock()
		progress, changed := w.progress, w.changed
		w.mu.Unlock()
		if enough(progress) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("the workload got only as far as %+v: %w", progress, context.Cause(ctx))
		}
	}
}

// count adds one to a field of w.progress.
func (w *Workload) count(field *int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	*field++
	close(w.changed)
	w.changed = make(chan struct{})
}

// An agent does one thing at a time, by dice of its own.
type agent struct {
	*Workload
	rng      *rand.Rand
	client   *client.Client
	node     string // if the client reaches only one
	contends bool   // it is one of the contenders
}

func (w *Workload) newAgent(node string) *agent {
	a := &agent{Workload: w, rng: rand.New(rand.NewPCG(w.config.Seed, w.agents.Add(1))), client: w.config.Client, node: node}
	if node != "" {
		a.client = w.config.Nodes[node]
	}
	return a
}

func (a *agent) oneIn(n int) bool { return a.rng.IntN(n) == 0 }

func pick[T any](a *agent, choices ...T) T { return choices[a.rng.IntN(len(choices))] }

// pause waits for up to limit, and reports whether to go on. It always takes
// some time, or a virtual clock would never move.
func (a *agent) pause(ctx context.Context, limit time.Duration) bool {
	return Sleep(ctx, 1+time.Duration(a.rng.Int64N(int64(limit))))
}

// Sleep reports whether to go on.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
