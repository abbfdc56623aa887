package node

import (
	"bufio"
	"context"
	"errors"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A line is the node's end of what api/line.proto describes.
//
// What is at hand is answered by the goroutine that read the question, which costs less than
// admission would. Any other question becomes an ordinary call, and is answered when that returns.
type line struct {
	*Node
	conn net.Conn
	// Each of these has a place for whoever is doing that.
	writing, calling chan struct{}
}

const (
	longestQuestion = 16 << 10
	mostCalling     = 4096
	// So many bytes of answers are sent without waiting for the last question.
	enoughToSend = 64 << 10
	// What the guard has said lasts this long at most, which is within the margin that a revocation waits.
	recheckAfter = 10 * time.Millisecond
	// A client that takes no answers for this long is cut off, for they pile up.
	longestWrite = 10 * time.Second
)

func (n *Node) serveLines(lane net.Listener) {
	for conn, err := lane.Accept(); err == nil; conn, err = lane.Accept() {
		n.tasks.Go(func() {
			ctx, cancel := context.WithCancel(peer.NewContext(n.ctx, &peer.Peer{Addr: conn.RemoteAddr()}))
			defer cancel()
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			l := &line{n, conn, make(chan struct{}, 1), make(chan struct{}, mostCalling)}
			_ = n.shield(api.Mews_Read_FullMethodName, func() error { // hanging up is the only way to say it
				in := bufio.NewReader(conn)
				if ctx, ok := l.greet(ctx, in); ok {
					l.serve(ctx, in)
				}
				return nil
			})
		})
	}
}

// greet gives no reasons. A client that is turned away makes ordinary calls, which do.
func (l *line) greet(ctx context.Context, in *bufio.Reader) (_ context.Context, ok bool) {
	stranger := time.AfterFunc(10*time.Second, func() { _ = l.conn.Close() })
	defer stranger.Stop()
	_, _ = in.Discard(len(api.LineOpening)) // the port has seen it
	var hello api.Hello
	frame, err := api.ReadFrame(in, nil, longestQuestion)
	if err != nil || hello.UnmarshalVT(frame) != nil || hello.Version != api.ClientProtocol.Version || l.authority != nil && trustIn(l.conn.RemoteAddr()) == exposed {
		return nil, false
	}
	ctx, err = l.guard.Identify(ctx, hello.Authorization)
	if err != nil {
		return nil, false
	}
	return l.charge(ctx), l.write(ctx, api.AppendFrame(nil, receipt))
}

var receipt = new(api.Answer)

// serve allocates next to nothing for what is at hand, so the question points into frame.
func (l *line) serve(ctx context.Context, in *bufio.Reader) {
	var (
		frame  []byte
		out    = outbox{admission: l.admission}
		q      api.Question
		answer api.Answer
		began  time.Time
		sees   func(workspace.Path) bool
		err    error
	)
	defer out.empty()
	for first := true; ; first = q.Last || len(out.frames) == 0 {
		q, answer = api.Question{}, api.Answer{} // an idle line must not keep the last answer alive
		if frame, err = api.ReadFrame(in, frame, longestQuestion); err != nil || q.UnmarshalVTUnsafe(frame) != nil {
			return
		}
		if first || time.Since(began) > recheckAfter {
			l.admission.CPU.Note(account.Of(ctx))
			if began, sees = time.Now(), nil; l.serving.Load() && !l.stopping.Load() {
				sees = l.guard.Sees(ctx)
			}
		}
		l.guard.Believe(q.Issued)
		switch answer.Id = q.Id; {
		case q.Id == 0: // a ping, whose answer would pass for a second receipt
		case sees != nil && l.gateway.AtHand(&q, sees, &answer) && out.add(ctx, &answer):
			l.meter.Call(methodOf(&q), 0, nil, nil, nil)
		default:
			l.call(ctx, &api.Question{Id: q.Id, Snapshot: q.Snapshot, Path: strings.Clone(q.Path), Want: q.Want, TimeoutMs: q.TimeoutMs})
		}
		if q.Last {
			out.frames = api.AppendFrame(out.frames, receipt)
		}
		if q.Last || len(out.frames) >= enoughToSend {
			if !l.write(ctx, out.frames) {
				return
			}
			out.empty()
		}
	}
}

func methodOf(q *api.Question) string {
	if q.Want == api.Question_NAMES {
		return api.Mews_List_FullMethodName
	}
	return api.Mews_Read_FullMethodName
}

func (l *line) call(ctx context.Context, q *api.Question) {
	select {
	case l.calling <- struct{}{}:
	case <-ctx.Done():
		return
	}
	call, cancel := context.WithCancelCause(ctx)
	call, hold, err := l.arrive(call, cancel, methodOf(q))
	if err != nil { // the refusal is written from here, so that a client which reads none is read no further
		cancel(nil)
		l.send(ctx, failed(q, l.refuse(methodOf(q), err)))
		return
	}
	l.workers.Go(func() {
		defer cancel(nil)
		defer hold.Close()
		l.send(ctx, l.answer(call, q))
	})
}

// send ends a call.
func (l *line) send(ctx context.Context, answer *api.Answer) {
	defer func() { <-l.calling }()
	if !l.write(ctx, api.AppendFrame(nil, answer)) {
		_ = l.conn.Close()
	}
}

func failed(q *api.Question, status error) *api.Answer {
	refusal, _ := errors.AsType[*workspace.Error](api.FromStatus(status))
	return &api.Answer{Id: q.Id, Error: api.FromError(refusal)}
}

func (l *line) answer(ctx context.Context, q *api.Question) *api.Answer {
	patience := defaultDeadline
	if q.TimeoutMs > 0 {
		patience = min(time.Duration(q.TimeoutMs)*time.Millisecond, patience)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var hint *api.Hint
	response, err := l.unary(ctx, q.Request(), &grpc.UnaryServerInfo{FullMethod: methodOf(q)}, func(ctx context.Context, request any) (any, error) {
		defer func() { hint = l.gateway.Hint(q) }() // behind the shield, and with what the call has learned of routes
		if list, ok := request.(*api.ListRequest); ok {
			return l.gateway.List(ctx, list)
		}
		return l.gateway.Read(ctx, request.(*api.ReadRequest))
	})
	if err != nil {
		return failed(q, err)
	}
	encoded := statepb.Encode(response.(statepb.Message))
	if err := holdReply(admission.HoldOf(ctx), response, 2*len(encoded)); err != nil { // its frame is a copy
		return failed(q, api.ToStatus(err))
	}
	return &api.Answer{Id: q.Id, Response: encoded, Hint: hint}
}

func (l *line) write(ctx context.Context, frames []byte) bool {
	select {
	case l.writing <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	_ = l.conn.SetWriteDeadline(time.Now().Add(longestWrite))
	_, err := l.conn.Write(frames)
	<-l.writing
	return err == nil
}
