package notice

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/shield"
	"github.com/kestrel-works/mews/workspace"
)

const (
	mostListeners  = 1 << 17
	longestSilence = 4 * api.ListenBeat // after which a client is taken for dead
)

// A Client is whoever is at the other end of a stream.
type Client struct {
	Identity string
	// Trusted is true of an admin, and of everyone on an open cluster. Their reservations are not limited by identity.
	Trusted bool
	MayRead func(workspace.Path) bool
}

// A session is one client's stream. The relay's lock guards it.
type session struct {
	*Relay
	client    Client
	limited   func(limit string)
	listeners map[workspace.TxnID]*listener
	untold    map[workspace.TxnID]bool
	wake      chan struct{}
}

func (r *Relay) newSession(ctx context.Context, c Client) *session {
	return &session{
		Relay: r, client: c, limited: func(limit string) { account.Limited(ctx, limit) },
		listeners: map[workspace.TxnID]*listener{}, untold: map[workspace.TxnID]bool{}, wake: make(chan struct{}, 1),
	}
}

// Listen serves a client's stream. When that breaks, falls silent or outlives its token, its reservations
// are released. That does not wait for a Send, which a client can block for ever by not reading.
func (r *Relay) Listen(stream api.Mews_ListenServer, c Client) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	s := r.newSession(ctx, c)
	defer s.close()
	context.AfterFunc(ctx, s.close)
	silence := time.AfterFunc(longestSilence, func() {
		end(workspace.Errorf(workspace.Unavailable, "the stream was silent; send an empty request every %v", api.ListenBeat))
	})
	defer silence.Stop()
	go func() { end(shield.Run(r.router.Log, func() error { return s.receive(stream, silence) })) }()
	for beat := time.NewTicker(api.ListenBeat); ; {
		select {
		case <-s.wake:
		case <-beat.C:
		case <-ctx.Done():
			if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
				return err
			}
			return nil
		}
		if err := stream.Send(s.takeUntold()); err != nil {
			return err
		}
	}
}

func (s *session) receive(stream api.Mews_ListenServer, silence *time.Timer) error {
	for {
		request, err := stream.Recv()
		silence.Reset(longestSilence)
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
	v := view{s.Key, s.client.MayRead}
	for _, o := range enough(in.Reads) {
		minded = append(minded, v.ofRead(o, workspace.Timestamp(cmp.Or(o.GetAt(), in.Snapshot)))...)
	}
	for _, c := range enough(in.Changes) {
		minded = append(minded, v.ofChange(c, workspace.Timestamp(in.Snapshot))...)
	}
	searches := v.searchesIn(enough(in.Reads))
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
	if !s.audience.mind(l, minded) {
		s.limited(limitListening)
	}
	l.tentative = l.tentative || in.Tentative
	if in.Author != "" && len(in.Author) <= workspace.MaxAuthorBytes {
		l.author = strings.Clone(in.Author) // or it would keep the request's buffer alive
	}
	if allSearches := s.audience.reserveSearches(l, searches); !s.audience.reserve(l, minded) || !allSearches {
		s.limited(limitPaths)
	}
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
		l := &listener{client: &s.client, txn: txn, tell: s.tell, age: age}
		if !s.audience.add(l) {
			s.limited(limitListening)
			return nil, workspace.Errorf(workspace.Overloaded,
				"%s is over its share of the %d transactions that can listen on one node; end some, or try another node", s.client.Identity, mostListeners)
		}
		s.listeners[txn] = l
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
		if l := s.listeners[txn]; l != nil && l.barred {
			response.Released = append(response.Released, txn.String())
		}
	}
	clear(s.untold)
	return response
}

func (s *session) forget(l *listener) {
	if l == nil {
		return
	}
	delete(s.listeners, l.txn)
	s.audience.remove(l)
	delete(s.hasty, l)
	delete(s.untold, l.txn)
	if len(l.holds) > 0 {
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
func (r *Relay) Await(ctx context.Context, p workspace.Path, after workspace.Timestamp) (changed <-chan struct{}, stop func(), err error) {
	s := r.newSession(ctx, Client{Identity: account.Of(ctx)})
	r.mu.Lock()
	defer r.mu.Unlock()
	l, err := s.listener(workspace.TxnID{}, 0)
	if err == nil {
		r.audience.mind(l, []concern{{topic: r.Key.topic(entry, p), since: after}, {topic: r.Key.topic(allBelow, p), since: after}})
	}
	return s.wake, s.close, err
}
