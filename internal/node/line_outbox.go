package node

import (
	"context"
	"sync"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/workspace"
)

// An outbox gathers a line's answers until they are written.
//
// A node may have thousands of lines, so each owns only a small buffer. For more it borrows
// a large one, and its identity is charged for that until the answers have been written.
type outbox struct {
	admission *admission.Control
	frames    []byte // in own, or else in borrowed
	own       []byte
	borrowed  *largeBuffer
	hold      *admission.Hold
}

const ownBytes = 4 << 10

// A largeBuffer has room for the largest file that is at hand, after almost enough to send.
type largeBuffer [enoughToSend + workspace.MaxInlineBytes + ownBytes]byte

var largeBuffers = sync.Pool{New: func() any { return new(largeBuffer) }}

// add reports false if there is no room for the answer. The question must then become an ordinary call.
func (o *outbox) add(ctx context.Context, answer *api.Answer) bool {
	const framing = 8 // the answer's length, and a receipt that may follow
	size := len(o.frames) + answer.SizeVT() + framing
	if size > len(largeBuffer{}) || size > ownBytes && o.borrowed == nil && !o.borrow(ctx) {
		return false
	}
	o.frames = api.AppendFrame(o.frames, answer)
	return true
}

func (o *outbox) borrow(ctx context.Context) bool {
	_, hold, err := o.admission.Arrive(ctx, nil, false)
	if err != nil {
		return false
	}
	hold.Keep(len(largeBuffer{}))
	o.hold, o.borrowed = hold, largeBuffers.Get().(*largeBuffer)
	o.own, o.frames = o.frames, append(o.borrowed[:0], o.frames...)
	return true
}

// empty drops the answers, and gives back what was borrowed for them.
func (o *outbox) empty() {
	if o.borrowed != nil {
		largeBuffers.Put(o.borrowed)
		o.hold.Close()
		o.frames, o.borrowed, o.hold = o.own, nil, nil
	}
	o.frames = o.frames[:0]
}
