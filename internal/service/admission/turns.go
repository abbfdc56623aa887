package admission

import (
	"context"
	"time"

	"github.com/kestrel-works/mews/internal/service/account"
)

// Turns bounds how many large results are being made at once. Nobody knows the size of
// a result beforehand, so work starts without a turn, and takes one once it has grown large.
type Turns struct{ gate *gate }

// NewTurns returns n turns, of which one identity gets half at most.
func NewTurns(n int) Turns { return Turns{newGate(n, n, 16<<10, nil)} }

// Take waits for a turn, and returns the function that ends it.
func (t Turns) Take(ctx context.Context) (leave func(), err error) {
	return t.gate.enter(ctx, ticket{identity: account.Of(ctx), weight: 1, shared: true, patience: longestTurn, retryAfter: time.Second})
}

// TakeTurn waits until the call may make a large reply. The turn lasts until [Hold.Keep].
func (h *Hold) TakeTurn(ctx context.Context) error {
	leave, err := h.control.largeReplies.Take(ctx)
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
