package oracle

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

// A Clock is one node's way to the oracle, and its memory of what has been issued.
type Clock struct {
	// HighestFloor, which only a test sets, bounds what [Clock.Floor] returns.
	HighestFloor func() workspace.Timestamp

	batcher batcher
	known   Watermark
	asked   atomic.Pointer[time.Time] // when the call began that last brought a timestamp
}

// NewClock returns a clock that works until ctx ends.
func NewClock(ctx context.Context, r *router.Router) *Clock {
	return newClock(ctx, func(ctx context.Context, n int) (workspace.Timestamp, error) {
		response, err := r.Send(ctx, keys.System, &peerpb.Request{Op: &peerpb.Request_Timestamps{Timestamps: uint32(n)}})
		return workspace.Timestamp(response.GetTimestamp()), err
	})
}

func newClock(ctx context.Context, fetch func(context.Context, int) (workspace.Timestamp, error)) *Clock {
	const inFlight = 2 // with one, a slow answer would be waited for twice
	return &Clock{batcher: batcher{ctx: ctx, fetch: fetch, most: inFlight}}
}

// Now returns a new timestamp, above all that were issued before the call.
func (c *Clock) Now(ctx context.Context) (workspace.Timestamp, error) {
	for began := time.Now(); ; {
		ts, err := c.batcher.get(ctx, 1)
		switch {
		case err == nil:
			c.known.Raise(ts)
			c.asked.Store(&began)
			return ts, nil
		case ctx.Err() != nil || c.batcher.ctx.Err() != nil:
			return 0, workspace.Errorf(workspace.Unavailable, "no timestamp: a majority of the system shard cannot be reached; see mews status")
		}
		_ = router.Pause(ctx, 0)
	}
}

// Lately returns a timestamp that is at most a moment old, which spares the oracle a call.
// It orders nothing. It is for telling ages, and [Clock.Floor] allows for that moment.
func (c *Clock) Lately(ctx context.Context) (workspace.Timestamp, error) {
	if asked := c.asked.Load(); asked != nil && time.Since(*asked) < headroom/4 {
		return c.Known(), nil
	}
	return c.Now(ctx)
}

// Known is the highest timestamp that this node knows to have been issued.
func (c *Clock) Known() workspace.Timestamp { return c.known.Load() }

// Floor is below every timestamp issued within the last d. It allows for cluster
// time running fast, and for new oracles: together they gain at most 2.5 times the
// headroom, and each its elbowRoom, so after what [Clock.Lately] takes there is room for 25.
func (c *Clock) Floor(d time.Duration) workspace.Timestamp {
	floor := c.Known().Add(-(d + d/slewDivisor + max(3*headroom, d/50)))
	if c.HighestFloor != nil {
		return min(floor, c.HighestFloor())
	}
	return floor
}

// Observe notes a timestamp that another node has vouched for.
func (c *Clock) Observe(ts workspace.Timestamp) { c.known.Raise(ts) }

// Vouch checks that a timestamp from a client is not from the future. If one were
// let in, replicas would take themselves to be complete up to a time at which
// commits can still land.
func (c *Clock) Vouch(ctx context.Context, ts workspace.Timestamp) error {
	if ts == 0 {
		return workspace.Errorf(workspace.Invalid, "the snapshot is missing; use the one that begin returned")
	}
	if ts <= c.Known() {
		return nil
	}
	now, err := c.Now(ctx)
	if err == nil && ts > now {
		return workspace.Errorf(workspace.Invalid, "timestamp %d is in this cluster's future; use what begin returned", ts)
	}
	return err
}

// A Watermark is a timestamp that only rises.
type Watermark struct{ v atomic.Uint64 }

// Load is its level.
func (w *Watermark) Load() workspace.Timestamp { return workspace.Timestamp(w.v.Load()) }

// Raise lifts it to ts, if it is lower.
func (w *Watermark) Raise(ts workspace.Timestamp) {
	for old := w.v.Load(); old < uint64(ts) && !w.v.CompareAndSwap(old, uint64(ts)); {
		old = w.v.Load()
	}
}
