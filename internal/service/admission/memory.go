package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// sharedBytes is the room for all calls but the largest, from their arrival until their replies have been sent.
	sharedBytes = 320 << 20
	// adminBytes is kept apart for the Admin service, so that an operator can always see the status and revoke a token.
	adminBytes = 32 << 20
	// callBytes is what any call is charged, for its goroutine and its stream.
	callBytes = 16 << 10
	// A new call needs this much of its identity's room to be free, so that little work is done for a reply that cannot be held.
	replyHeadroom = 4 << 20
	// powerlessBytes is all the room of a token that grants no path.
	powerlessBytes = 1 << 20

	// An item of a listing is also checked, encoded and collected as garbage, on one node or two.
	timePerByte, timePerItem = 4 * time.Nanosecond, 2 * time.Microsecond
)

// memory is shared as a network switch shares its buffers: an identity may hold twice
// as much as is still free. One alone gets two thirds, and some room is always left for a newcomer.
type memory struct {
	mu   sync.Mutex
	free int
	held map[string]int

	// The requests that are larger than uploadFrom have room of their own. See receive.go.
	uploads  map[string]*upload
	uploaded int
}

// A Hold is the memory that one call is charged for. It is safe for concurrent use.
type Hold struct {
	// OnClose, if set, is called when the hold is closed.
	OnClose func() bool

	control   *Control
	memory    *memory
	ctx       context.Context
	cancel    context.CancelCauseFunc
	identity  string
	powerless bool
	// paced says that the request has waited for its identity's share of CPU, which it need do only once.
	paced atomic.Bool
	// overdue says that the request is a large one, and has had its fair turn.
	overdue atomic.Bool
	hasTurn atomic.Bool
	// patience is set by LeaveQueueAfter.
	patience time.Duration

	// The memory's lock guards these.
	bytes  int
	turns  []func() // each gives back a place that only heavy requests need
	closed bool
}

type holdKey struct{}

// Arrive begins to charge for a call. The caller must close the hold once the reply has been sent.
// If the call has to make way for another, cancel is called, and must interrupt the reading of its request.
func (c *Control) Arrive(ctx context.Context, cancel context.CancelCauseFunc, powerless bool) (context.Context, *Hold, error) {
	return c.arrive(ctx, &Hold{memory: &c.memory, cancel: cancel, powerless: powerless})
}

// ArriveAsAdmin is [Control.Arrive] for an admin's call of the Admin service.
func (c *Control) ArriveAsAdmin(ctx context.Context, cancel context.CancelCauseFunc) (context.Context, *Hold, error) {
	return c.arrive(ctx, &Hold{memory: &c.adminMemory, cancel: cancel})
}

func (c *Control) arrive(ctx context.Context, h *Hold) (context.Context, *Hold, error) {
	h.control, h.ctx, h.identity = c, ctx, account.Of(ctx)
	if err := h.take(callBytes, replyHeadroom); err != nil {
		return nil, nil, err
	}
	c.CPU.Note(h.identity)
	return context.WithValue(ctx, holdKey{}, h), h, nil
}

// HoldOf returns the hold of the call that ctx is for.
func HoldOf(ctx context.Context) *Hold {
	h, _ := ctx.Value(holdKey{}).(*Hold)
	return h
}

// Take charges for more bytes, if the identity has room for them.
func (h *Hold) Take(bytes int) error { return h.take(bytes, 0) }

// LargestHold is the most that a call can take, even on an idle node.
const LargestHold = sharedBytes*2/3 - replyHeadroom

func (h *Hold) tryTake(bytes, headroom int) bool {
	m := h.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	held := m.held[h.identity]
	fits := held+bytes+headroom <= 2*(m.free-bytes) && (!h.powerless || held+bytes <= powerlessBytes)
	if fits {
		h.add(bytes)
	}
	return fits
}

func (h *Hold) take(bytes, headroom int) error {
	if h.tryTake(bytes, headroom) {
		return nil
	}
	h.memory.mu.Lock()
	held := h.memory.held[h.identity]
	h.memory.mu.Unlock()
	return overLimit(h.ctx, "memory", 200*time.Millisecond,
		"the requests and unread replies of %s hold %d MiB, which is its share of this node's memory; read the replies, or make fewer calls at once", h.identity, held>>20)
}

// add needs the memory's lock.
func (h *Hold) add(bytes int) {
	if h.closed {
		return
	}
	m := h.memory
	h.bytes, m.free = h.bytes+bytes, m.free-bytes
	if m.held[h.identity] += bytes; m.held[h.identity] == 0 {
		delete(m.held, h.identity)
	}
}

// Keep gives back all that the call holds, except for so many bytes of its reply. It never refuses, and so it
// charges nothing beyond the identity's share: that would be taken from the room of the others.
func (h *Hold) Keep(bytes int) { h.resize(callBytes+bytes, false) }

// Carried charges for the CPU that a reply of so many bytes and items takes on its way through gRPC and TLS, where it cannot be measured.
func (h *Hold) Carried(bytes, items int) {
	h.control.CPU.charge(h.identity, time.Duration(bytes)*timePerByte+time.Duration(items)*timePerItem)
}

// Close ends the charge. It may be called again.
func (h *Hold) Close() {
	if h.resize(0, true); h.OnClose != nil {
		h.OnClose()
	}
}

func (h *Hold) resize(bytes int, closing bool) {
	m := h.memory
	m.mu.Lock()
	room := max(2*m.free-m.held[h.identity], 0) / 3
	h.add(min(bytes-h.bytes, room))
	turns := h.turns
	h.turns, h.closed = nil, h.closed || closing
	m.mu.Unlock()
	h.paced.Store(false)
	for _, leave := range turns {
		leave()
	}
}

// pace waits until the call's identity is within its share of CPU.
func (h *Hold) pace(ctx context.Context, patience time.Duration) error {
	if h.paced.Swap(true) {
		return nil
	}
	leave, err := h.control.CPU.admit(ctx, patience)
	if err == nil {
		h.keepTurn(leave)
	}
	return err
}

// keepTurn has leave called when the call is done with its request.
func (h *Hold) keepTurn(leave func()) {
	m := h.memory
	m.mu.Lock()
	closed := h.closed
	if !closed {
		h.turns = append(h.turns, leave)
	}
	m.mu.Unlock()
	if closed {
		leave()
	}
}

// overLimit records a refusal, and returns it.
func overLimit(ctx context.Context, limit string, retryAfter time.Duration, format string, args ...any) error {
	account.Limited(ctx, limit)
	err := workspace.Errorf(workspace.Overloaded, format, args...)
	err.RetryAfter = retryAfter
	return err
}
