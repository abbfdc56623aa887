package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// probeEvery is the most often that a client probes one node, however many calls are waiting.
	probeEvery   = 250 * time.Millisecond
	probeTimeout = 5 * time.Second
)

// health is what the client thinks of a node.
type health struct {
	// A node that fails a call is suspect until it next succeeds. Probes find that
	// out, so that a paused node delays a client once, and not once in a while.
	suspect atomic.Bool
	probing atomic.Bool
	pulse   atomic.Pointer[pulse] // its latest
	// heard is when it last answered a probe, if only to say that it is overloaded.
	heard atomic.Pointer[time.Time]
}

// A pulse is a probe that succeeded.
type pulse struct {
	at   time.Time
	took time.Duration
}

// pick returns the index of the first node from start on that is not suspect,
// or start itself if they all are.
func (c *Client) pick(start int) int {
	for i := range c.nodes {
		if at := (start + i) % len(c.nodes); c.trusts(c.nodes[at]) {
			return at
		}
	}
	return start % len(c.nodes)
}

// anyNode takes the nodes in turn, and so shares a suspect's work among all the others.
func (c *Client) anyNode() (at int) {
	for range c.nodes {
		if at = int(c.turn.Add(1) % uint32(len(c.nodes))); c.trusts(c.nodes[at]) {
			break
		}
	}
	return at
}

// scout says where to go after a node has been silent. Its whole zone may be, and
// may come next in the list, so a few nodes from all round it are probed at once.
func (c *Client) scout(ctx context.Context, silent int, deadline time.Time) int {
	const zones, scouts = 3, 4
	began := time.Now()
	for len(c.nodes) > zones && time.Since(began) < min(2*probeEvery, deadline.Sub(began)) {
		for i := range scouts {
			at := (silent + 1 + i*(len(c.nodes)-1)/scouts) % len(c.nodes)
			if p := c.nodes[at].pulse.Load(); p != nil && began.Sub(p.at) < probeEvery {
				return at
			}
			c.probe(c.nodes[at])
		}
		if sleep(ctx, probeEvery/25) != nil {
			break
		}
	}
	return silent + 1
}

func (c *Client) trusts(n *node) bool {
	if !n.suspect.Load() {
		return true
	}
	c.probe(n)
	return false
}

// probe asks n for a snapshot in the background, unless it has just been asked.
// That costs it little, and shows that it can reach the rest of the cluster.
func (c *Client) probe(n *node) {
	if !n.probing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer n.probing.Store(false)
		ctx, cancel := context.WithTimeout(c.open, probeTimeout)
		defer cancel()
		began := time.Now()
		_, err := n.mews.Begin(ctx, &api.BeginRequest{})
		if err == nil || errors.Is(api.FromStatus(err), workspace.Overloaded) { // a busy node refuses new transactions first
			n.heard.Store(new(time.Now()))
		}
		if err == nil {
			p := &pulse{at: time.Now(), took: time.Since(began)}
			n.pulse.Store(p)
			c.pulse.Store(p)
			n.suspect.Store(false)
		}
		_ = sleep(c.open, probeEvery)
	}()
}

// watch returns a context for a long call to n. It ends if n is paused or cut off,
// or at the call's deadline, and not if n is merely busy.
func (c *Client) watch(ctx context.Context, n *node, p pace, began time.Time) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	asked := time.Now()
	timer := time.AfterFunc(probeEvery, func() {
		defer cancel()
		for time.Now().Before(c.deadline(began, p)) || p.growing && c.hearsFrom(n) {
			if heard := n.heard.Load(); p.growing && heard != nil && heard.After(asked) && n.servedLately() {
				asked = *heard // to start again elsewhere would throw much work away, and make that node as busy
			}
			if c.outrun(n, asked, p.patience) || sleep(ctx, probeEvery/2) != nil {
				return
			}
		}
	})
	return ctx, func() { timer.Stop(); cancel() }
}

// servedLately tells a node that is busy from one that is overloaded because it is cut off, and so grants no probe at all.
func (h *health) servedLately() bool {
	p := h.pulse.Load()
	return p != nil && time.Since(p.at) < probeTimeout
}

// hearsFrom reports whether n is still answering probes, and so will end a call that has stalled.
func (c *Client) hearsFrom(n *node) bool {
	heard := n.heard.Load()
	return heard != nil && time.Since(*heard) < min(max(c.timeout, time.Second), probeTimeout)
}

// outrun reports whether n has been silent for far longer than another node took
// to answer. Silence alone is not enough: if the whole cluster is slow, starting
// the call again elsewhere throws away its progress and adds to the load.
func (c *Client) outrun(n *node, heard time.Time, patience time.Duration) bool {
	c.probe(n)
	if own := n.pulse.Load(); own != nil && own.at.After(heard) {
		heard = own.at
	}
	silence := time.Since(heard)
	if silence < patience/2 {
		return false
	}
	c.probe(c.nodes[c.anyNode()])
	other := c.pulse.Load()
	return other != nil && other.at.Sub(heard) > patience/2 && silence > patience+10*other.took
}
