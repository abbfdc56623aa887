package admission

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// A request is read, and charged for, a piece at a time. So it never holds much more than its sender has sent.
	pieceBytes   = 1 << 20
	longestPiece = time.Minute
	// An identity sends a node one request at a time that is larger than uploadFrom. All of those share uploadBytes.
	uploadFrom, uploadBytes = 8 << 20, workspace.MaxRequestBytes
	// An upload that has been arriving for this long is cut off when another needs its room.
	slowUpload = 5 * time.Second

	// elementBytes is about what a nested message, or an item of a list, takes once decoded and put to use.
	elementBytes = 256
	// A request that takes more than largeFrom once decoded waits for its turn at largeBytes. The largest run alone.
	largeFrom, largeBytes = 48 << 20, 256 << 20
	longestTurn           = 5 * time.Minute
	// Once it has had its turn for this long, and for so much more for each element and MiB, it is cut off if another identity needs the room.
	fairTurn, fairTurnPerElement, fairTurnPerMiB = 15 * time.Second, 100 * time.Microsecond, 500 * time.Millisecond

	// From this size, a request waits for its identity's share of CPU before it is read, and the time to decode it is measured.
	heavyFrom = 64 << 10
	// So long does a heavy call wait for that share, and one that is an upload.
	usualPatience, uploadPatience = 2 * time.Second, 20 * time.Second
	// refusalTime is charged for a request that is over a limit, so that sending many slows the sender.
	refusalTime = 20 * time.Millisecond
)

// A Request is one that has not been read yet.
type Request struct {
	// Size is what the sender has announced, or negative if it has not. Limit is the most that its method takes.
	Size, Limit int
	// Read returns the next n bytes, or else those that are left and io.EOF.
	Read func(n int) ([]byte, error)
	// Count returns the number of nested messages and items of lists, without decoding any.
	Count  func([]byte) int
	Decode func([]byte) error
	// Split, if set, cuts a large request into parts that can be counted and decoded one after another.
	Split func([]byte) iter.Seq[[]byte]
}

// inParts calls fn with each part of a body, and keeps to the identity's share of CPU in between.
func (h *Hold) inParts(r Request, body []byte, fn func([]byte) error) error {
	if len(body) <= heavyFrom {
		return fn(body)
	}
	ctx, done := h.control.CPU.Pace(h.ctx)
	defer done()
	if r.Split == nil {
		return fn(body)
	}
	for part := range r.Split(body) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err := fn(part); err != nil {
			return err
		}
	}
	return nil
}

// An upload is a request larger than uploadFrom. The memory's lock guards it.
type upload struct {
	hold    *Hold
	began   time.Time
	bytes   int
	arrived bool
	done    chan struct{}
}

// Receive reads and decodes a request, and charges for each step before it takes it.
func (h *Hold) Receive(r Request) error {
	if r.Size > heavyFrom || r.Size < 0 {
		patience := usualPatience
		if r.Size > uploadFrom && r.Size <= r.Limit {
			patience = uploadPatience
		}
		if err := h.Take(heavyFrom); err != nil { // so much may be sent, and buffered, while it waits
			return err
		} else if err := h.pace(h.ctx, patience); err != nil {
			return err
		}
	}
	pieces, size, err := h.read(r)
	if err != nil {
		return err
	}
	if size > uploadFrom { // there is room to join the pieces only in a turn
		if err := h.makeRoom(largeBytes); err != nil {
			return err
		}
	}
	body, elements := pieces[0], 0
	if len(pieces) > 1 {
		body = slices.Concat(pieces...)
		clear(pieces)
	}
	if err := h.inParts(r, body, func(part []byte) error { elements += r.Count(part); return nil }); err != nil {
		return err
	}
	if elements > workspace.MaxRequestElements {
		account.Limited(h.ctx, "request-size")
		return workspace.Errorf(workspace.TooLarge, "the request has over %d reads, changes, chunks and other elements, which is the limit; "+
			"a commit holds up to %d reads and %d changes", workspace.MaxRequestElements, workspace.MaxReads, workspace.MaxChanges)
	}
	if size <= uploadFrom {
		if err := h.makeRoom(2*size + elements*elementBytes); err != nil {
			return err
		}
	}
	if size > uploadFrom || 2*size+elements*elementBytes > largeFrom {
		h.limitTurn(fairTurn + time.Duration(elements)*fairTurnPerElement + time.Duration(size>>20)*fairTurnPerMiB)
	}
	return h.inParts(r, body, r.Decode)
}

// limitTurn has a large request make way for another identity's, once it has run for d.
func (h *Hold) limitTurn(d time.Duration) {
	turn, end := context.WithCancel(h.ctx)
	timer := time.AfterFunc(d, func() {
		h.overdue.Store(true)
		for tick := time.Tick(time.Second); !h.control.large.othersWait(h.identity); {
			select {
			case <-tick:
			case <-turn.Done():
				return
			}
		}
		h.makeWay()
	})
	h.keepTurn(func() {
		timer.Stop()
		end()
		h.overdue.Store(false)
	})
}

func (h *Hold) makeWay() {
	h.cancel(overLimit(h.ctx, "long-turn", time.Second, "the large request of %s ran for too long while others needed its room; send it again, or split the work", h.identity))
}

// makeRoom charges for a decoded request. A large one pays its debt of CPU first, so as not to do that in its turn.
func (h *Hold) makeRoom(cost int) error {
	if cost <= largeFrom {
		return h.Take(cost)
	} else if err := h.control.CPU.await(h.ctx); err != nil {
		return err
	}
	leave, err := h.control.large.enter(h.ctx, ticket{identity: h.identity, weight: cost / unitBytes, patience: longestTurn, retryAfter: time.Second})
	if err == nil {
		h.keepTurn(leave)
		h.keepTurn(h.control.CPU.allowLarge(h.identity))
	}
	return err
}

func (h *Hold) read(r Request) (pieces [][]byte, size int, err error) {
	if r.Size > r.Limit {
		return nil, 0, h.tooLarge(r.Limit)
	}
	var up *upload
	for want := r.Size; ; {
		n := min(want-size, pieceBytes)
		if want < 0 {
			n = min(max(size, 4<<10), pieceBytes, r.Limit+1-size)
		}
		if up == nil && size >= uploadFrom {
			if up, err = h.startUpload(); err != nil {
				return nil, 0, err
			}
			defer h.arrived(up)
		}
		if up != nil {
			err = h.takeForUpload(up, n)
		} else {
			err = h.Take(n)
		}
		if err != nil {
			return nil, 0, err
		}
		piece, err := h.readPiece(r, n)
		if took := time.Duration(len(piece)) * timePerByte; took > freeTime {
			h.control.CPU.spend(h.ctx, took)
		}
		switch pieces, size = append(pieces, piece), size+len(piece); {
		case size > r.Limit:
			return nil, 0, h.tooLarge(r.Limit)
		case h.ctx.Err() != nil:
			return nil, 0, context.Cause(h.ctx)
		case size == want, want < 0 && errors.Is(err, io.EOF):
			return pieces, size, nil
		case err != nil:
			return nil, 0, workspace.Errorf(workspace.Invalid, "the request was cut short after %d bytes (%v)", size, err)
		}
	}
}

func (h *Hold) readPiece(r Request, n int) ([]byte, error) {
	defer time.AfterFunc(longestPiece, h.cutOff).Stop()
	return r.Read(n)
}

func (h *Hold) cutOff() {
	h.cancel(overLimit(h.ctx, "slow-client", time.Second, "the request of %s arrived too slowly for the room that it held; send it again, or in smaller commits", h.identity))
}

func (h *Hold) tooLarge(limit int) error {
	account.Limited(h.ctx, "request-size")
	h.control.CPU.charge(h.identity, refusalTime)
	if h.powerless {
		return workspace.Errorf(workspace.Denied, "the token of %s grants no path, so its requests are limited to %d bytes; ask for one that does", h.identity, limit)
	}
	return workspace.Errorf(workspace.TooLarge, "the request is over the limit of %d bytes for this call; send less at a time", limit)
}

// startUpload waits until the identity's previous large request is over.
func (h *Hold) startUpload() (*upload, error) {
	m := h.memory
	for {
		m.mu.Lock()
		ahead := m.uploads[h.identity]
		if ahead == nil {
			up := &upload{hold: h, began: time.Now(), done: make(chan struct{})}
			m.uploads[h.identity] = up
			m.mu.Unlock()
			h.keepTurn(func() { m.endUpload(up) })
			return up, nil
		}
		m.mu.Unlock()
		select {
		case <-ahead.done:
		case <-h.ctx.Done():
			return nil, context.Cause(h.ctx)
		}
	}
}

func (h *Hold) arrived(up *upload) {
	h.memory.mu.Lock()
	defer h.memory.mu.Unlock()
	up.arrived = true
}

func (m *memory) endUpload(up *upload) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.uploaded -= up.bytes
	delete(m.uploads, up.hold.identity)
	close(up.done)
}

// takeForUpload never waits, since two half-read uploads could wait for each other.
// When it must refuse, it cuts off the slow senders, so that there is room at the next try.
func (h *Hold) takeForUpload(up *upload, bytes int) error {
	m := h.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.uploaded+bytes <= uploadBytes && !h.closed {
		m.uploaded, up.bytes = m.uploaded+bytes, up.bytes+bytes
		return nil
	}
	for _, other := range m.uploads {
		if other != up && !other.arrived && time.Since(other.began) > slowUpload {
			other.hold.cutOff()
		} else if other != up && other.hold.overdue.Load() {
			other.hold.makeWay()
		}
	}
	return overLimit(h.ctx, "memory", time.Second, "this node is receiving %d MiB of large requests, which is its limit; try again shortly", uploadBytes>>20)
}
