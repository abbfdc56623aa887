package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kestrel-works/mews/api"
)

// A readStream carries all of a client's reads and listings to one node.
//
// A lone question leaves at once. One that finds a message already on its way waits for that
// one's receipt, and leaves with any others, so the busier the client, the less each read costs.
// So that nobody waits long for a receipt, a distant node may have more messages on their way.
type readStream struct {
	node  *node
	wake  chan struct{}
	ended context.Context // with the reason
	end   context.CancelCauseFunc

	mu      sync.Mutex
	last    uint32
	waiting map[uint32]chan<- *api.Answer
	unsent  []*api.Question
	sent    []time.Time // of the messages that have no receipt yet
	// sounding asks for a message to be sent even with no question, to see how far away the node is.
	sounding bool
	heard    int // messages
}

// longestHold is about how long a question waits for company, on a node that is not busy.
const longestHold = 250 * time.Microsecond

// ask fails as a call of its own would have.
func (n *node) ask(ctx context.Context, q *api.Question) (*api.Answer, error) {
	if deadline, ok := ctx.Deadline(); ok {
		q.TimeoutMs = uint32(max(time.Until(deadline).Milliseconds(), 0)) + 1
	}
	s, answered := n.readStream(), make(chan *api.Answer, 1)
	heard := s.put(q, answered)
	select {
	case answer := <-answered:
		if answer.Error != nil {
			return nil, api.ToStatus(api.ToError(answer.Error))
		}
		return answer, nil
	case <-s.ended.Done():
		return nil, context.Cause(s.ended)
	case <-ctx.Done():
		s.withdraw(q, heard, errors.Is(ctx.Err(), context.DeadlineExceeded))
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

// readStream returns one that has not ended.
func (n *node) readStream() *readStream {
	for {
		old := n.reads.Load()
		if old != nil && old.ended.Err() == nil {
			return old
		}
		s := &readStream{node: n, wake: make(chan struct{}, 1), waiting: map[uint32]chan<- *api.Answer{}}
		s.ended, s.end = context.WithCancelCause(context.Background()) // closing the connection ends it
		if n.reads.CompareAndSwap(old, s) {
			go func() { s.end(s.run()) }()
			return s
		}
	}
}

func (s *readStream) put(q *api.Question, answered chan<- *api.Answer) (heard int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last++
	q.Id, s.waiting[s.last], s.unsent = s.last, answered, append(s.unsent, q)
	s.prod()
	return s.heard
}

func (s *readStream) sound() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sounding = true
	s.prod()
}

// withdraw also ends a stream that has been silent for all of a question's time, so that none fills up behind a paused node.
func (s *readStream) withdraw(q *api.Question, heard int, timedOut bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.waiting, q.Id)
	s.unsent = slices.DeleteFunc(s.unsent, func(other *api.Question) bool { return other == q })
	if timedOut && s.heard == heard && q.TimeoutMs > 500 {
		s.end(status.Error(codes.DeadlineExceeded, "the node is silent"))
	}
}

// due needs the lock, as does prod.
func (s *readStream) due() bool {
	return (len(s.unsent) > 0 || s.sounding) && len(s.sent) <= int(time.Duration(s.node.distance.Load())/longestHold)
}

func (s *readStream) prod() {
	if s.due() {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

func (s *readStream) run() error {
	stream, err := s.node.mews.Reads(s.ended)
	if err != nil {
		return err
	}
	go s.speak(stream)
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return status.Error(codes.Unavailable, "the node hung up")
		} else if err != nil {
			return err
		}
		s.hear(response)
	}
}

func (s *readStream) speak(stream api.Mews_ReadsClient) {
	for shown := (*api.Issued)(nil); ; {
		select {
		case <-s.wake:
		case <-s.ended.Done():
			return
		}
		request := s.take()
		if request == nil {
			continue
		}
		if issued := s.node.issued.Load(); issued != shown {
			request.Issued, shown = issued, issued
		}
		if stream.Send(request) != nil {
			return // Recv will say why
		}
	}
}

func (s *readStream) take() *api.ReadsRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.due() {
		return nil
	}
	n := min(len(s.unsent), api.MaxQuestions)
	request := &api.ReadsRequest{Questions: s.unsent[:n:n]}
	s.unsent, s.sent, s.sounding = s.unsent[n:], append(s.sent, time.Now()), false
	s.prod()
	return request
}

func (s *readStream) hear(response *api.ReadsResponse) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard++
	for _, answer := range response.Answers {
		if answered := s.waiting[answer.GetId()]; answered != nil {
			answered <- answer
			delete(s.waiting, answer.Id)
		}
	}
	if response.Receipt && len(s.sent) > 0 {
		if took, least := int64(max(time.Since(s.sent[0]), 1)), s.node.distance.Load(); least == 0 || took < least {
			s.node.distance.Store(took)
		}
		s.sent = slices.Delete(s.sent, 0, 1)
		s.prod()
	}
}
