package api

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// LineOpening tells a line from the other protocols on a node's port.
const LineOpening = "MEWS"

// AppendFrame adds a message to what is to be sent on a line, or between nodes.
func AppendFrame(out []byte, m generated) []byte {
	size := m.SizeVT()
	out = slices.Grow(binary.BigEndian.AppendUint32(out, uint32(size)), size)
	_, _ = m.MarshalToSizedBufferVT(out[len(out) : len(out)+size]) // it has the room that it asked for
	return out[:len(out)+size]
}

// ReadFrame returns the next message on a line, in room if it fits there.
func ReadFrame(r *bufio.Reader, room []byte, limit int) ([]byte, error) {
	header, err := r.Peek(4)
	if err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header))
	if size > limit {
		return nil, workspace.Errorf(workspace.TooLarge, "a message of %d bytes is over the limit of %d", size, limit)
	}
	_, _ = r.Discard(4) // they are there
	room = slices.Grow(room[:0], size)[:size]
	_, err = io.ReadFull(r, room)
	return room, err
}

// Request is the call that q stands for: a *ReadRequest or a *ListRequest.
func (q *Question) Request() any {
	if q.Want == Question_NAMES {
		return &ListRequest{Snapshot: q.Snapshot, Path: q.Path}
	}
	return &ReadRequest{Snapshot: q.Snapshot, Path: q.Path, StatOnly: q.Want == Question_ENTRY, KindOnly: q.Want == Question_KIND}
}

// HintBits is the most of a hash that a [Hint] goes by. Shards start at the hashes of real chunks, which finer hints would give away.
const HintBits = 16
