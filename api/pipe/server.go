package pipe

import (
	"cmp"
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// maxCalls bounds one stream's calls, from their arrival until their answers have been sent.
	maxCalls = 4096
	// maxIdle goroutines wait for more calls, because a new one would have to grow its stack again.
	maxIdle = 32
)

// A Server implements PipeServer, for the services that are registered with it.
type Server struct {
	// Interceptor stands around every call.
	Interceptor grpc.UnaryServerInterceptor
	// Timeout is for a call that has none.
	Timeout time.Duration

	methods map[string]method
}

type method struct {
	service any
	handler grpc.MethodHandler
}

// RegisterService implements grpc.ServiceRegistrar. It must not be called once the server is serving.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	if s.methods == nil {
		s.methods = map[string]method{}
	}
	for _, m := range desc.Methods {
		s.methods["/"+desc.ServiceName+"/"+m.MethodName] = method{service, m.Handler}
	}
}

// A session is the server's end of one stream.
type session struct {
	*Server
	wire   Pipe_OpenServer
	slots  chan struct{}
	idle   chan func()
	idlers atomic.Int32
	work   sync.WaitGroup

	mu      sync.Mutex
	running map[uint64]context.CancelFunc
	unsent  []*Packet
	sending bool
}

// Open implements PipeServer.
func (s *Server) Open(wire Pipe_OpenServer) error {
	ss := &session{Server: s, wire: wire, slots: make(chan struct{}, maxCalls), idle: make(chan func()), running: map[uint64]context.CancelFunc{}}
	ctx, cancel := context.WithCancel(wire.Context())
	defer ss.work.Wait()
	defer close(ss.idle)
	defer cancel()
	for {
		frame, err := wire.Recv()
		if err != nil {
			return err
		}
		for _, p := range frame.Packets {
			if p.Method == "" {
				ss.cancel(p.Id)
				continue
			}
			select {
			case ss.slots <- struct{}{}:
				ss.start(ctx, p)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func (s *session) cancel(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cancel := s.running[id]; cancel != nil {
		cancel()
	}
}

func (s *session) start(ctx context.Context, call *Packet) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(time.Duration(call.TimeoutMs)*time.Millisecond, s.Timeout))
	s.mu.Lock()
	s.running[call.Id] = cancel
	s.mu.Unlock()
	job := func() {
		answer := s.invoke(ctx, call)
		cancel()
		s.reply(answer)
	}
	select {
	case s.idle <- job:
	default:
		s.work.Go(func() {
			for ; job != nil; job = s.nextJob() {
				job()
			}
		})
	}
}

// nextJob returns nil if enough goroutines are idle already, or the stream has ended.
func (s *session) nextJob() func() {
	defer s.idlers.Add(-1)
	if s.idlers.Add(1) > maxIdle {
		return nil
	}
	return <-s.idle
}

func (s *session) invoke(ctx context.Context, call *Packet) *Packet {
	answer := &Packet{Id: call.Id}
	m, ok := s.methods[call.Method]
	if !ok {
		answer.Status, _ = proto.Marshal(status.Newf(codes.Unimplemented, "no method %.100q", call.Method).Proto())
		return answer
	}
	response, err := m.handler(m.service, ctx, func(request any) error {
		if request.(message).UnmarshalVT(call.Message) != nil {
			return status.Error(codes.InvalidArgument, "the request is malformed")
		}
		return nil
	}, s.Interceptor)
	if err == nil {
		answer.Message, err = response.(message).MarshalVT()
	}
	if err != nil {
		st := status.Convert(err).Proto()
		st.Message = strings.ToValidUTF8(st.Message, "?")
		answer.Status, _ = proto.Marshal(st) // only bad UTF-8 could make it fail
	}
	return answer
}

// reply queues an answer. Whoever finds nobody sending sends for all, until the queue is empty.
func (s *session) reply(answer *Packet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.running, answer.Id)
	if s.unsent = append(s.unsent, answer); s.sending {
		return
	}
	s.sending = true
	if len(s.running) > 0 {
		s.mu.Unlock()
		runtime.Gosched() // calls that are about to finish may as well join this frame
		s.mu.Lock()
	}
	for len(s.unsent) > 0 {
		packets := s.unsent
		s.unsent = nil
		s.mu.Unlock()
		_ = sendAll(s.wire.Send, packets) // if it failed, the stream is ending
		for range packets {
			<-s.slots
		}
		s.mu.Lock()
	}
	s.sending = false
}
