package node

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/gateway"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// mews is api.MewsServer. Reads is served here, because it stands in for many calls and takes each through the node's checks.
type mews struct {
	*gateway.Gateway
	node *Node
}

// A readStream is one call of Reads.
type readStream struct {
	*Node
	stream api.Mews_ReadsServer
	// Each of these has a place for whoever is doing that.
	sending, working chan struct{}
	workers          sync.WaitGroup
}

// Reads answers what is at hand on the stream's own goroutine, a batch at a time. That costs less
// than admission would. Any other question becomes an ordinary call, and is answered when it returns.
func (m mews) Reads(stream api.Mews_ReadsServer) error {
	const mostWorking = 4096
	s := &readStream{Node: m.node, stream: stream, sending: make(chan struct{}, 1), working: make(chan struct{}, mostWorking)}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			s.workers.Wait()
			return nil
		} else if err != nil {
			return err
		} else if len(batch.Questions) > api.MaxQuestions {
			return workspace.Errorf(workspace.TooLarge, "%d questions are over the limit of %d in one message", len(batch.Questions), api.MaxQuestions)
		}
		s.guard.Believe(batch.Issued)
		if err := s.send(ctx, s.triage(ctx, batch.Questions)); err != nil {
			return err
		}
	}
}

func (s *readStream) triage(ctx context.Context, questions []*api.Question) *api.ReadsResponse {
	response := &api.ReadsResponse{Receipt: true, Answers: make([]*api.Answer, 0, len(questions))}
	began, sees := time.Now(), s.guard.Sees(ctx)
	for _, q := range questions {
		if sees != nil && !s.stopping.Load() {
			if answer := s.gateway.AtHand(q, sees); answer != nil {
				response.Answers = append(response.Answers, answer)
				s.meter.Call(methodOf(q), time.Since(began), nil, nil, nil)
				continue
			}
		}
		select {
		case s.working <- struct{}{}:
		case <-ctx.Done():
			return response
		}
		s.workers.Go(func() {
			defer func() { <-s.working }()
			_ = s.send(ctx, &api.ReadsResponse{Answers: []*api.Answer{s.call(ctx, q)}}) // Recv will fail too
		})
	}
	return response
}

func methodOf(q *api.Question) string {
	if q.GetList() != nil {
		return api.Mews_List_FullMethodName
	}
	return api.Mews_Read_FullMethodName
}

func (s *readStream) call(ctx context.Context, q *api.Question) *api.Answer {
	patience := defaultDeadline
	if ms := q.GetTimeoutMs(); ms > 0 {
		patience = min(time.Duration(ms)*time.Millisecond, patience)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var request any = q.GetRead()
	handler := func(ctx context.Context, _ any) (any, error) { return s.gateway.Read(ctx, q.Read) }
	if q.GetList() != nil {
		request, handler = q.List, func(ctx context.Context, _ any) (any, error) { return s.gateway.List(ctx, q.List) }
	} else if q.GetRead() == nil {
		return &api.Answer{Id: q.GetId(), Error: api.FromError(workspace.Errorf(workspace.Invalid, "a question needs a read or a list"))}
	}
	answer := &api.Answer{Id: q.Id}
	switch response, err := s.unary(ctx, request, &grpc.UnaryServerInfo{FullMethod: methodOf(q)}, handler); {
	case err != nil:
		refusal, _ := errors.AsType[*workspace.Error](api.FromStatus(err))
		answer.Error = api.FromError(refusal)
	case q.List != nil:
		answer.List, answer.Hint = statepb.Encode(response.(*api.ListResponse)), s.gateway.Hint(q)
	default:
		answer.Read, answer.Hint = response.(*api.ReadResponse), s.gateway.Hint(q)
	}
	return answer
}

func (s *readStream) send(ctx context.Context, response *api.ReadsResponse) error {
	select {
	case s.sending <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-s.sending }()
	return s.stream.Send(response)
}
