// Package steward runs the cluster, so that nobody has to: it splits, moves and
// repairs shards, and sweeps away the chunks and outcomes that nothing needs.
//
// Every node has a steward, and the one beside the system shard's leader is in
// office. It remembers nothing that matters, and all that it does is safe to do
// twice, so it is no harm if two believe themselves in office for a while.
package steward

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/internal/service/oracle"
	"github.com/kestrel-works/mews/internal/service/placement"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A Steward needs all its fields set.
type Steward struct {
	Router   *router.Router
	Clock    *oracle.Clock
	InOffice func() bool
	Survey   func(context.Context) (*placement.Cluster, error)
	Log      *slog.Logger

	sweepFailure atomic.Pointer[error]
}

const (
	roundInterval = time.Second
	// A cluster that has needed nothing for calmAfter is surveyed less often, and a large one less often still.
	calmAfter, calmInterval, calmPerNode = 10 * time.Second, 3 * time.Second, 10 * time.Millisecond
	// rest is how long a shard's load takes to settle after it has been split or moved.
	rest         = 6 * time.Second
	orderTimeout = 10 * time.Minute
	// stalledAfter is ample time for a repair to have begun its copy.
	stalledAfter = 3 * time.Second
)

// Run works whenever this node is in office, until ctx ends.
func (s *Steward) Run(ctx context.Context) {
	for sleep(ctx, roundInterval) {
		if s.InOffice() {
			s.serveTerm(ctx)
		}
	}
}

// A term is one stretch in office.
type term struct {
	*Steward
	work    sync.WaitGroup
	outages map[statepb.NodeID]*outages
	changed map[uint64]change

	mu       sync.Mutex
	underWay map[uint64]*errand
}

// A change is when a shard was first seen as it now is.
type change struct {
	generation uint64
	at         time.Time
}

type errand struct {
	placement.Order
	began  time.Time
	cancel context.CancelFunc
}

func (s *Steward) newTerm() *term {
	return &term{Steward: s, outages: map[statepb.NodeID]*outages{}, changed: map[uint64]change{}, underWay: map[uint64]*errand{}}
}

func (s *Steward) serveTerm(ctx context.Context) {
	t := s.newTerm()
	ctx, cancel := context.WithCancel(ctx)
	defer t.work.Wait()
	defer cancel()
	t.work.Go(func() { s.sweepForever(ctx) })
	for lastBusy := time.Now(); s.InOffice(); {
		began := time.Now()
		pause := roundInterval
		if busy := t.round(ctx); busy {
			lastBusy = began
		} else if began.Sub(lastBusy) > calmAfter {
			pause = max(calmInterval, time.Duration(len(s.Router.Directory.Members()))*calmPerNode)
		}
		if !sleep(ctx, max(pause, 4*time.Since(began)/3)) {
			return
		}
	}
}

// round reports whether anything is amiss, or under way.
func (t *term) round(ctx context.Context) (busy bool) {
	// A steward that has been cut off would take everyone else for dead. This also keeps cluster time moving.
	soon, cancel := context.WithTimeout(ctx, 2*roundInterval)
	_, err := t.Clock.Now(soon)
	cancel()
	if err != nil {
		return true
	}
	t.mu.Lock()
	var underWay []*errand // taken first, so that one which ends during the survey still counts
	for _, e := range t.underWay {
		underWay = append(underWay, e)
	}
	t.mu.Unlock()
	cluster, err := t.Survey(ctx)
	if err != nil {
		return true
	}
	t.recall(cluster)
	orders := planAround(cluster, underWay)
	for _, order := range orders {
		t.start(ctx, order)
	}
	return len(orders)+len(underWay) > 0 || slices.ContainsFunc(cluster.Nodes, func(n *placement.Node) bool { return t.outages[n.Id] != nil && !n.Lost })
}

// planAround is what to start besides the errands. It cancels those that can no longer succeed.
//
// A repair that is copying nothing may be waiting for another: a node cannot take a shard while it
// has a stuck replica of the shard's parent. So it runs on, but takes up none of a node's few places for copies.
func planAround(c *placement.Cluster, underWay []*errand) []placement.Order {
	assume := func(e *errand) {
		if !c.Assume(e.Order) {
			e.cancel()
		}
	}
	for _, e := range underWay {
		i := slices.IndexFunc(c.Shards, func(s *placement.Shard) bool { return s.Id == e.Shard })
		if i < 0 || c.Shards[i].Busy || e.Why != "repair" || time.Since(e.began) < stalledAfter {
			assume(e)
			continue
		}
		stalled := c.Shards[i]
		stalled.Busy = true
		defer func() { // once the plan is made
			stalled.Busy = false
			assume(e)
		}()
	}
	return c.Plan()
}

// recall adds to the picture what only time can tell.
func (t *term) recall(c *placement.Cluster) {
	now, repairAfter := time.Now(), time.Duration(t.Router.Directory.Settings().RepairAfterMs)*time.Millisecond
	for _, n := range c.Nodes {
		n.Dead = t.givenUp(n, now, repairAfter)
	}
	for _, s := range c.Shards {
		if t.changed[s.Id].generation != s.Generation {
			t.changed[s.Id] = change{s.Generation, now}
		}
		s.Resting = now.Sub(t.changed[s.Id].at) < rest
	}
}

func (t *term) start(ctx context.Context, order placement.Order) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.underWay[order.Shard] = &errand{order, time.Now(), cancel}
	t.work.Go(func() {
		defer cancel()
		began, err := time.Now(), error(nil)
		if order.SplitAt != "" {
			err = t.Router.Split(ctx, order.SplitAt)
		} else {
			err = t.Router.Move(ctx, order.Start, order.Nodes)
		}
		level := slog.LevelDebug
		if order.Why == "repair" {
			level = slog.LevelInfo
		}
		t.Log.Log(ctx, level, "reshaped", "why", order.Why, "shard", order.Start.String(), "nodes", order.Nodes, "took", time.Since(began), "err", err)
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.underWay, order.Shard)
	})
}

// sleep returns false if ctx has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
