package notice

import (
	"cmp"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

const (
	mostListeners  = 1 << 17
	longestSilence = 3 // beats, after which a client is taken for dead
)

// A session is one client's stream. The relay's lock guards it.
type session struct {
	*Relay
	listeners map[workspace.TxnID]*listener
	untold    map[workspace.TxnID]bool
	wake      chan struct{}
	silent    atomic.Int32
}

func (r *Relay) newSession() *session {
	return &session{Relay: r, listeners: map[workspace.TxnID]*listener{}, untold: map[workspace.TxnID]bool{}, wake: make(chan struct{}, 1)}
}

// Listen serves a client's stream. When that breaks, its reservations are released.
func (r *Relay) Listen(stream api.Mews_ListenServer) error {
	s := r.newSession()
	defer s.close()
	failed := make(chan error, 1)
	go func() { failed <- s.receive(stream) }()
	for beat := time.NewTicker(api.ListenBeat); ; {
		select {
		case <-s.wake:
		case <-beat.C:
			if s.silent.Add(1) > longestSilence {
				return workspace.Errorf(workspace.Unavailable, "the stream was silent; send an empty request every %v", api.ListenBeat)
			}
		case err := <-failed:
			return err
		}
		if err := stream.Send(s.takeUntold()); err != nil {
			return err
		}
	}
}

func (s *session) receive(stream api.Mews_ListenServer) error {
	for {
		request, err := stream.Recv()
		s.silent.Store(0)
		if errors.Is(err, io.EOF) {
			return nil
		}
		for _, interest := range request.GetInterests() {
			err = cmp.Or(err, s.note(interest))
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) note(in *api.Interest) error {
	txn, err := workspace.ParseTxnID(in.GetTxn())
	if err != nil {
		return err
	}
	var minded []concern
	for _, o := range enough(in.Reads) {
		minded = append(minded, concernsOfRead(o, workspace.Timestamp(cmp.Or(o.GetAt(), in.Snapshot)))...)
	}
	for _, c := range enough(in.Changes) {
		minded = append(minded, concernsOfChange(c, workspace.Timestamp(cmp.Or(c.GetAt(), in.Snapshot)))...)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if in.Forget || s.listeners == nil {
		s.forget(s.listeners[txn])
		return nil
	}
	l, err := s.listener(txn, in.ReserveAge)
	if err != nil {
		return err
	}
	s.audience.mind(l, minded)
	l.tentative = l.tentative || in.Tentative
	s.audience.reserve(l, minded)
	if l.sent < len(l.holds) {
		s.hurry(l)
	}
	return nil
}

// enough is as many as it takes to fill a listener, and show that it is full.
func enough[T any](all []T) []T { return all[:min(len(all), mostPerListener+1)] }

// listener finds or adds one.
func (s *session) listener(txn workspace.TxnID, age uint64) (*listener, error) {
	if s.listeners[txn] == nil {
		if len(s.audience.listeners) >= mostListeners {
			return nil, workspace.Errorf(workspace.Overloaded, "the node has too many listening; try another")
		}
		l := &listener{txn: txn, tell: s.tell, age: age}
		s.listeners[txn], s.audience.listeners[l] = l, true
		s.keepCalling()
	}
	return s.listeners[txn], nil
}

func (s *session) tell(txn workspace.TxnID) {
	s.untold[txn] = true
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *session) takeUntold() *api.ListenResponse {
	s.mu.Lock()
	defer s.mu.Unlock()
	response := new(api.ListenResponse)
	for txn := range s.untold {
		response.Txns = append(response.Txns, txn.String())
	}
	clear(s.untold)
	return response
}

func (s *session) forget(l *listener) {
	if l == nil {
		return
	}
	delete(s.listeners, l.txn)
	delete(s.audience.listeners, l)
	delete(s.hasty, l)
	delete(s.untold, l.txn)
	if s.audience.concerns -= l.charged; len(l.holds) > 0 {
		s.releases = append(s.releases, &peerpb.Hold{Txn: l.txn[:], Release: true})
	}
}

func (s *session) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.listeners {
		s.forget(l)
	}
	s.listeners = nil
}

// Await signals when a commit after a timestamp has changed something at or under p, until it is stopped.
func (r *Relay) Await(p workspace.Path, after workspace.Timestamp) (changed <-chan struct{}, stop func(), err error) {
	s := r.newSession()
	r.mu.Lock()
	defer r.mu.Unlock()
	l, err := s.listener(workspace.TxnID{}, 0)
	if err == nil {
		r.audience.mind(l, []concern{{topic: entry.of(p), since: after}, {topic: allBelow.of(p), since: after}})
	}
	return s.wake, s.close, err
}
