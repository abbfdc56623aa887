// Package oracle issues the timestamps that put all snapshots and commits in one order.
//
// Its promise: a request that begins after another has been answered gets a
// higher timestamp, and no two get the same. The Oracle runs beside the system
// shard's leader and rests that promise on two things, neither of them a clock:
//
//   - Before it issues anything, it moves a replicated ceiling with a
//     compare-and-swap, and it issues only between the old ceiling and the new.
//   - For each batch, after the requests have arrived, it has a quorum confirm
//     that the ceiling is still the one that it set. An oracle that has been
//     replaced, however long it was paused, finds that it is not.
//
// Every node reaches the Oracle through a Clock.
package oracle

import (
	"context"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A Ceiling is the oracle's replicated state.
type Ceiling interface {
	// Confirm returns the ceiling as it was at some moment during the call.
	Confirm(context.Context) (workspace.Timestamp, error)
	// Raise sets the ceiling if it is still from, and reports whether it did.
	Raise(ctx context.Context, from, to workspace.Timestamp) (bool, error)
}

const (
	// headroom is how far the ceiling is kept ahead of cluster time. A new oracle's
	// timestamps start at the ceiling, and only count up until cluster time gets there.
	headroom = time.Second
	// elbowRoom is what it allows itself meanwhile. It is all that a change of oracle adds for good.
	elbowRoom = 10 * time.Millisecond
	// Cluster time follows the wall clock by running at most this much fast or
	// slow, so a clock that jumps cannot expire the open snapshots.
	slewDivisor = 20
)

// An Oracle issues timestamps.
type Oracle struct {
	ceiling Ceiling
	wall    func() time.Time
	batcher batcher

	// Only the batch in flight uses these.
	limit workspace.Timestamp // the ceiling that this oracle set
	last  workspace.Timestamp // the highest timestamp issued
	now   workspace.Timestamp // cluster time...
	nowAt time.Time           // ...as of this moment on the monotonic clock
}

// New returns an oracle that works until ctx ends.
func New(ctx context.Context, ceiling Ceiling, wall func() time.Time) *Oracle {
	o := &Oracle{ceiling: ceiling, wall: wall}
	o.batcher = batcher{ctx: ctx, most: 1, fetch: o.issue}
	return o
}

// Issue returns the first of n consecutive timestamps.
func (o *Oracle) Issue(ctx context.Context, n int) (workspace.Timestamp, error) {
	return o.batcher.get(ctx, n)
}

func (o *Oracle) issue(ctx context.Context, n int) (workspace.Timestamp, error) {
	for {
		ceiling, err := o.ceiling.Confirm(ctx)
		if err != nil {
			return 0, err
		}
		if ceiling != o.limit { // another oracle may have issued anything up to it
			o.takeOver(ceiling)
		}
		o.advance()
		first := max(o.last+1, o.now)
		last := first + workspace.Timestamp(n) - 1
		if last > ceiling {
			limit := max(o.now.Add(headroom), last.Add(elbowRoom))
			if raised, err := o.ceiling.Raise(ctx, ceiling, limit); err != nil {
				return 0, err
			} else if !raised {
				continue
			}
			o.limit = limit
		}
		o.last = last
		return first, nil
	}
}

// takeOver resumes cluster time, which the last oracle left within headroom of the ceiling.
// It takes the earliest, unless a wall clock that is about right says later. So time is
// not gained at each change, and a run of elections cannot expire the open snapshots.
func (o *Oracle) takeOver(ceiling workspace.Timestamp) {
	o.last, o.now, o.nowAt = ceiling, ceiling.Add(-headroom), time.Now()
	if ahead := o.wall().Sub(o.now.Time()); ahead > 0 && ahead < headroom+headroom/2 {
		o.now = o.now.Add(min(ahead, headroom))
	}
}

func (o *Oracle) advance() {
	elapsed := time.Since(o.nowAt).Truncate(time.Microsecond)
	behind := o.wall().Sub(o.now.Add(elapsed).Time())
	o.now = o.now.Add(elapsed + max(-elapsed/slewDivisor, min(behind, elapsed/slewDivisor)))
	o.nowAt = o.nowAt.Add(elapsed)
}
