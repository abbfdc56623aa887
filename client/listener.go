package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// What the transactions have read is sent in batches, this often.
	sayEvery = 100 * time.Millisecond
	// The stream stays open for this long without a transaction, for the next.
	lingerFor = 5 * time.Second
)

// The listener keeps one stream to one node, for all the client's transactions that listen.
type listener struct {
	mu      sync.Mutex
	txns    map[workspace.TxnID][]*Txn // several, if a kept one has been resumed twice
	ended   []workspace.TxnID
	running bool
	streams int // so far
	// hasty is those that have more to reserve. They are not left for the next batch: until
	// the cluster has heard, any writer can still doom them.
	hasty map[*Txn]bool
	haste chan struct{}
	// released has the IDs of those that may reserve no more, which the nodes forget when they are restarted.
	released sync.Map
}

// listenFor returns the function that stops it.
func (c *Client) listenFor(t *Txn) (stop func()) {
	l := &c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.running {
		l.running, l.txns, l.hasty, l.haste = true, map[workspace.TxnID][]*Txn{}, map[*Txn]bool{}, make(chan struct{}, 1)
		go c.keepListening()
	}
	l.txns[t.id] = append(l.txns[t.id], t)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.hasty, t)
		if l.txns[t.id] = slices.DeleteFunc(l.txns[t.id], func(other *Txn) bool { return other == t }); len(l.txns[t.id]) == 0 {
			delete(l.txns, t.id)
			l.released.Delete(t.id)
			l.ended = append(l.ended, t.id)
		}
	}
}

func (c *Client) keepListening() {
	l := &c.listener
	for broken := false; ; broken = true {
		l.mu.Lock()
		l.streams, l.ended = l.streams+1, nil
		stream, running := l.streams, len(l.txns) > 0 && c.open.Err() == nil
		l.running = running
		l.mu.Unlock()
		if !running {
			return
		}
		if err := c.listenAt(c.nodes[c.anyNode()], stream, broken); err != nil {
			_ = sleep(c.open, jitter(2*sayEvery))
		}
	}
}

// listenAt returns nil once nobody has listened for a while. After a break, all must check for what they missed.
func (c *Client) listenAt(n *node, number int, broken bool) error {
	ctx, cancel := context.WithCancel(c.open)
	defer cancel()
	silence := time.AfterFunc(2*api.ListenBeat, cancel)
	defer silence.Stop()
	stream, err := n.mews.Listen(ctx)
	if err != nil {
		return err
	}
	go func() {
		defer cancel()
		for resp, err := stream.Recv(); err == nil; resp, err = stream.Recv() {
			silence.Reset(2 * api.ListenBeat)
			c.listener.hear(resp, broken)
			broken = false
		}
	}()
	for busy, said := time.Now(), time.Now(); time.Since(busy) < lingerFor && err == nil; {
		req, listening := c.listener.news(number)
		if listening {
			busy = time.Now()
		}
		if len(req.Interests) > 0 || time.Since(said) > api.ListenBeat-sayEvery {
			err, said = stream.Send(req), time.Now()
		}
		if err == nil {
			err = c.listener.pause(ctx, stream, number)
		}
	}
	return err
}

func (l *listener) hurry(t *Txn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.txns[t.id], func(other *Txn) bool { return other.state == t.state }); i >= 0 {
		l.hasty[l.txns[t.id][i]] = true
		select {
		case l.haste <- struct{}{}:
		default:
		}
	}
}

// pause lasts until the next batch, and meanwhile speaks for the hasty.
func (l *listener) pause(ctx context.Context, stream api.Mews_ListenClient, number int) error {
	for over := time.After(sayEvery); ; {
		select {
		case <-over:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-l.haste:
		}
		l.mu.Lock()
		hasty := slices.Collect(maps.Keys(l.hasty))
		clear(l.hasty)
		l.mu.Unlock()
		if err := stream.Send(&api.ListenRequest{Interests: l.interests(hasty, number)}); err != nil {
			return err
		}
	}
}

func (l *listener) interests(txns []*Txn, stream int) (all []*api.Interest) {
	for _, t := range txns {
		if in := t.interest(stream); in != nil {
			if _, released := l.released.Load(t.id); released {
				in.ReserveAge = 0
			}
			all = append(all, in)
		}
	}
	return all
}

func (l *listener) news(stream int) (_ *api.ListenRequest, listening bool) {
	l.mu.Lock()
	txns, ended := slices.Concat(slices.Collect(maps.Values(l.txns))...), l.ended
	ended = slices.DeleteFunc(ended, func(id workspace.TxnID) bool { return l.txns[id] != nil })
	l.ended = nil
	l.mu.Unlock()
	req := &api.ListenRequest{Interests: mapped(ended, func(id workspace.TxnID) *api.Interest { return &api.Interest{Txn: id.String(), Forget: true} })}
	req.Interests = append(req.Interests, l.interests(txns, stream)...)
	return req, len(txns) > 0
}

func (l *listener) hear(resp *api.ListenResponse, missed bool) {
	const spread = 3 * time.Second // a node has just failed, and the others need no stampede
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, text := range resp.Released {
		id, _ := workspace.ParseTxnID(text) // a server wrote it
		if l.txns[id] != nil {
			l.released.Store(id, true)
		}
	}
	for _, text := range resp.Txns {
		id, _ := workspace.ParseTxnID(text) // a server wrote it
		for _, t := range l.txns[id] {
			t.ear.hear()
		}
	}
	if missed {
		for _, t := range slices.Concat(slices.Collect(maps.Values(l.txns))...) {
			time.AfterFunc(rand.N(spread), t.ear.suspect)
		}
	}
}
