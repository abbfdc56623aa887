package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/internal/service/account"
)

// Turns bounds how many large results are being made at once. Nobody knows the size of
// a result beforehand, so work starts without a turn, and takes one once it has grown large.
type Turns struct {
	gate  *gate
	given *atomic.Uint64
}

// NewTurns returns n turns, of which one identity gets half at most.
func NewTurns(n int) Turns { return Turns{newGate(n, n, 16<<10, nil), new(atomic.Uint64)} }

// Take waits for a turn, and returns the function that ends it.
func (t Turns) Take(ctx context.Context) (leave func(), err error) {
	leave, err = t.gate.enter(ctx, ticket{identity: account.Of(ctx), weight: 1, shared: true, patience: longestTurn, retryAfter: time.Second})
	if err == nil {
		t.given.Add(1)
	}
	return leave, err
}

// ErrQueueMoves says that a call's turn has not come yet, but those of others have.
var ErrQueueMoves = errors.New("other calls are ahead")

// takeSoon is Take, but gives up after patience once the queue has been seen to move. One that is stuck is waited for, until ctx ends.
func (t Turns) takeSoon(ctx context.Context, patience time.Duration) (leave func(), err error) {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	given := t.given.Load()
	go func() {
		for waiting.Err() == nil {
			select {
			case <-time.After(patience):
				if t.given.Load() != given {
					stop()
				}
			case <-waiting.Done():
			}
		}
	}()
	if leave, err = t.Take(waiting); err != nil && waiting.Err() != nil && ctx.Err() == nil {
		err = ErrQueueMoves
	}
	return leave, err
}

// LeaveQueueAfter has [Hold.TakeTurn] return [ErrQueueMoves] after so long, for a call whose client can be told to ask again.
// It must be called before the call has started any goroutine.
func (h *Hold) LeaveQueueAfter(patience time.Duration) { h.patience = patience }

// TakeTurn waits until the call may make a large reply. The turn lasts until [Hold.Keep].
func (h *Hold) TakeTurn(ctx context.Context) error {
	take := h.control.largeReplies.Take
	if h.patience > 0 {
		take = func(ctx context.Context) (func(), error) { return h.control.largeReplies.takeSoon(ctx, h.patience) }
	}
	leave, err := take(ctx)
	if err == nil {
		h.hasTurn.Store(true)
		h.keepTurn(func() { h.hasTurn.Store(false); leave() })
	}
	return err
}

// HasTurn reports whether the call may make a large reply.
func (h *Hold) HasTurn() bool { return h.hasTurn.Load() }

// TakeForReply gives back all that the call holds, and charges for its reply if there is room. A call that has waited
// for a turn waits a while for room too, with the turn in hand, so that its identity makes no more replies than it reads.
func (h *Hold) TakeForReply(bytes int) error {
	const patience, interval = 10 * time.Second, 10 * time.Millisecond
	if h.HasTurn() {
		for began := time.Now(); time.Since(began) < patience && h.ctx.Err() == nil; time.Sleep(interval) {
			if h.tryTake(bytes, 2*replyHeadroom) {
				h.Keep(bytes)
				return nil
			}
		}
	}
	h.Keep(0)
	return h.Take(bytes)
}
