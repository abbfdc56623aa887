// Package pipe sends small gRPC calls down one long-lived stream.
//
// A unary call opens a stream of its own, and its headers and trailers cost more
// than reading a small file does. In a pipe, the calls that are waiting when the
// sender next runs travel as one message, and so do their answers. Both ends still
// use the generated code and the usual interceptor, so a call behaves as it would
// alone. Large messages should not use a pipe, because all behind them would wait.
package pipe

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	rpcstatus "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// message is any of the generated messages.
type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// A Conn is a connection whose unary calls share a stream. It ends with the connection that it wraps.
type Conn struct {
	grpc.ClientConnInterface

	mu      sync.Mutex
	current *stream // nil until the next call opens one
	lastID  uint64
}

// Over wraps a connection.
func Over(conn grpc.ClientConnInterface) *Conn { return &Conn{ClientConnInterface: conn} }

// A stream is one life of the pipe. Its Conn's lock guards it.
type stream struct {
	// unsent holds only calls that someone waits for, so a stuck stream gathers no more than that.
	unsent  []*Packet
	waiting map[uint64]chan answer
	wake    chan struct{}
}

type answer struct {
	*Packet
	err error
}

// Invoke implements grpc.ClientConnInterface.
func (c *Conn) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) (err error) {
	call := &Packet{Method: method}
	if call.Message, err = request.(message).MarshalVT(); err != nil {
		return err
	}
	if deadline, ok := ctx.Deadline(); ok {
		call.TimeoutMs = uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	answered := make(chan answer, 1)
	s := c.enqueue(call, answered)
	select {
	case a := <-answered:
		return a.decode(response.(message))
	case <-ctx.Done():
		c.abandon(s, call)
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (a answer) decode(response message) error {
	if a.err != nil {
		return a.err
	}
	if len(a.Status) == 0 {
		return response.UnmarshalVT(a.Message)
	}
	st := new(rpcstatus.Status)
	if err := proto.Unmarshal(a.Status, st); err != nil || st.Code == 0 {
		return status.Error(codes.Internal, "an answer has a malformed status")
	}
	return status.ErrorProto(st)
}

func (c *Conn) enqueue(call *Packet, answered chan answer) *stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil {
		c.current = &stream{waiting: map[uint64]chan answer{}, wake: make(chan struct{}, 1)}
		go c.run(c.current)
	}
	c.lastID++
	call.Id = c.lastID
	c.current.waiting[call.Id] = answered
	c.current.push(call)
	return c.current
}

func (s *stream) push(p *Packet) {
	s.unsent = append(s.unsent, p)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (c *Conn) abandon(s *stream, call *Packet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.waiting[call.Id] == nil {
		return
	}
	delete(s.waiting, call.Id)
	if i := slices.Index(s.unsent, call); i >= 0 {
		s.unsent = slices.Delete(s.unsent, i, i+1)
	} else {
		s.push(&Packet{Id: call.Id})
	}
}

// run fails all the stream's calls when it breaks. Any of them may have been carried out.
func (c *Conn) run(s *stream) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	wire, err := NewPipeClient(c.ClientConnInterface).Open(ctx)
	if err == nil {
		go c.send(ctx, s, wire)
		err = c.receive(s, wire)
	}
	if status.Code(err) != codes.Unavailable {
		err = status.Errorf(codes.Unavailable, "the pipe has broken: %v", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, answered := range s.waiting {
		answered <- answer{err: err}
	}
	c.current, s.waiting = nil, nil
}

func (c *Conn) send(ctx context.Context, s *stream, wire Pipe_OpenClient) {
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		runtime.Gosched() // callers that are ready to run may as well join this frame
		c.mu.Lock()
		packets := s.unsent
		s.unsent = nil
		c.mu.Unlock()
		if sendAll(wire.Send, packets) != nil {
			return // receive gets the reason
		}
	}
}

func (c *Conn) receive(s *stream, wire Pipe_OpenClient) error {
	for {
		frame, err := wire.Recv()
		if err != nil {
			return err
		}
		c.mu.Lock()
		for _, p := range frame.Packets {
			if answered := s.waiting[p.Id]; answered != nil {
				answered <- answer{Packet: p}
				delete(s.waiting, p.Id)
			}
		}
		c.mu.Unlock()
	}
}

// sendAll cuts packets into frames of a bounded size.
func sendAll(send func(*Frame) error, packets []*Packet) error {
	const frameBytes = 256 << 10
	for len(packets) > 0 {
		n := 0
		for size := 0; n < len(packets) && size < frameBytes; n++ {
			size += len(packets[n].Message)
		}
		if err := send(&Frame{Packets: packets[:n]}); err != nil {
			return err
		}
		packets = packets[n:]
	}
	return nil
}
