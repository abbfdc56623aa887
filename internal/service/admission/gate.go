package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A gate bounds the weight of the requests that are running, and of those that wait.
// The next to go in is always from the identity that has the least running, and among its
// connections from the one that has least. So whoever floods it waits mostly behind itself.
type gate struct {
	least, most, maxWaiting int
	// crowded, if set, says that the capacity should shrink. Otherwise it grows while anyone waits.
	crowded func() bool
	// lends says that what one identity holds beyond half of the gate does not keep the others out. It
	// may have come in while the node was quiet, and the requests at such a gate can take many minutes.
	lends bool

	mu                         sync.Mutex
	capacity, running, waiting int
	clients                    map[clientKey]*client
	identities                 map[string]*identity
	queued                     []*client // those with waiters, in turn
	adjusting                  bool
	// The first and the last of the latest run of refusals.
	refusingSince, refused time.Time
}

type ticket struct {
	identity             string
	client               any
	weight               int
	patience, retryAfter time.Duration
	// heavy says that the request waits while its identity is over its share of CPU.
	heavy bool
	// shared says that others want the node, so the identity gets only half of the gate.
	shared bool
}

type identity struct{ running, waiting, clients int }

type clientKey struct {
	identity string
	client   any
}

// A client is one connection of one identity.
type client struct {
	identity *identity
	running  int
	queue    []*waiter
}

type waiter struct {
	ticket
	since   time.Time
	entered chan struct{}
}

func newGate(least, most, maxWaiting int, crowded func() bool) *gate {
	return &gate{
		least: least, most: most, maxWaiting: maxWaiting, crowded: crowded, capacity: least,
		clients: map[clientKey]*client{}, identities: map[string]*identity{},
	}
}

func (g *gate) enter(ctx context.Context, t ticket) (leave func(), err error) {
	if t.weight = min(t.weight, g.least); t.shared { // the largest runs alone
		t.weight = min(t.weight, max(g.least/2, 1))
	}
	key := clientKey{t.identity, t.client}
	g.mu.Lock()
	c := g.client(key)
	leave = func() { g.update(key, c, func() { g.run(c, -t.weight) }) }
	if len(g.queued) == 0 && g.fits(c, t) && g.withinShare(c, t) {
		g.run(c, t.weight)
		if g.running > g.least {
			g.keepAdjusting()
		}
		g.mu.Unlock()
		return leave, nil
	}
	w := g.enqueue(c, t)
	if g.crowded == nil { // those ahead may only be waiting for their own identity's share
		g.admit()
	}
	g.mu.Unlock()
	if w != nil {
		select {
		case <-w.entered:
			return leave, nil
		case <-time.After(t.patience):
		case <-ctx.Done():
		}
	}
	entered, toBlame := false, false
	g.update(key, c, func() {
		entered = w != nil && !g.dequeue(c, w)
		toBlame = 2*(c.identity.running+c.identity.waiting) > g.running+g.waiting
	})
	if entered {
		return leave, nil
	} else if toBlame && ctx.Err() == nil {
		return nil, overLimit(ctx, "calls", g.retryAfter(t), "the node is overloaded, mostly by %s; make fewer calls at once, or try again shortly", t.identity)
	}
	return nil, &workspace.Error{Kind: workspace.Overloaded, Message: "the node is overloaded; try again shortly", RetryAfter: g.retryAfter(t)}
}

func (g *gate) client(key clientKey) *client {
	c := g.clients[key]
	if c == nil {
		if g.identities[key.identity] == nil {
			g.identities[key.identity] = new(identity)
		}
		c = &client{identity: g.identities[key.identity]}
		c.identity.clients++
		g.clients[key] = c
	}
	return c
}

func (g *gate) fits(c *client, t ticket) bool {
	over := g.running + t.weight - g.capacity
	if over > 0 && g.lends {
		for _, other := range g.identities {
			if other != c.identity && other.running-g.capacity/2 >= over {
				return true
			}
		}
	}
	return over <= 0
}

// othersWait reports whether any identity but one is waiting.
func (g *gate) othersWait(but string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := g.identities[but]
	return own != nil && g.waiting > own.waiting
}

func (g *gate) withinShare(c *client, t ticket) bool {
	return !t.shared || c.identity.running == 0 || c.identity.running+t.weight <= g.capacity/2
}

// retryAfter is as long as the gate has been refusing, within the ticket's bounds.
// Most queues are one burst, which is over long before a client that was sent away for a second is back.
func (g *gate) retryAfter(t ticket) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if now.Sub(g.refused) > time.Second {
		g.refusingSince = now
	}
	g.refused = now
	return min(max(now.Sub(g.refusingSince), t.patience), t.retryAfter)
}

// enqueue returns nil for a request that would wait too long, or has no room to.
// Half the room is kept for clients that have no other request waiting, and an eighth for such identities.
func (g *gate) enqueue(c *client, t ticket) *waiter {
	now := time.Now()
	if g.waiting+t.weight > g.maxWaiting || c.identity.waiting > g.maxWaiting-g.maxWaiting/8 ||
		len(c.queue) > 0 && (g.waiting > g.maxWaiting/2 || now.Sub(c.queue[0].since) > t.patience) {
		return nil
	}
	w := &waiter{t, now, make(chan struct{})}
	c.identity.waiting += w.weight
	if c.queue, g.waiting = append(c.queue, w), g.waiting+w.weight; len(c.queue) == 1 {
		g.queued = append(g.queued, c)
	}
	g.keepAdjusting()
	return w
}

func (g *gate) keepAdjusting() {
	if g.crowded != nil && !g.adjusting {
		g.adjusting = true
		go g.adjust()
	}
}

// dequeue reports whether w was still waiting.
func (g *gate) dequeue(c *client, w *waiter) bool {
	i := slices.Index(c.queue, w)
	if i < 0 {
		return false
	} else if i == 0 {
		c.queue = c.queue[1:]
	} else {
		c.queue = slices.Delete(c.queue, i, i+1)
	}
	g.waiting, c.identity.waiting = g.waiting-w.weight, c.identity.waiting-w.weight
	if g.queued = slices.DeleteFunc(g.queued, func(other *client) bool { return other == c }); len(c.queue) > 0 {
		g.queued = append(g.queued, c)
	}
	return true
}

func (g *gate) run(c *client, weight int) {
	g.running, c.running, c.identity.running = g.running+weight, c.running+weight, c.identity.running+weight
}

// update makes a change, and then lets in whoever now fits, unless that is left to adjust.
func (g *gate) update(key clientKey, c *client, change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if change(); g.crowded == nil {
		g.admit()
	}
	if c.running == 0 && len(c.queue) == 0 && g.clients[key] == c {
		delete(g.clients, key)
		if c.identity.clients--; c.identity.clients == 0 {
			delete(g.identities, key.identity)
		}
	}
}

func (g *gate) admit() {
	for len(g.queued) > 0 {
		c := slices.MinFunc(g.queued, func(a, b *client) int {
			return cmp.Or(a.identity.running-b.identity.running, a.running-b.running)
		})
		w := c.queue[0]
		if !g.fits(c, w.ticket) || !g.withinShare(c, w.ticket) {
			return
		}
		g.dequeue(c, w)
		g.run(c, w.weight)
		close(w.entered)
	}
}

// adjust runs while the gate is busy. Requests that are only waiting for another node
// use no CPU, so then the gate opens wider, up to what memory allows.
//
// It lets waiters in only once the CPU has caught up. If each request made way for
// the next at once, Go's scheduler would never run out of work, and then it looks at
// the network only every 10 ms: Raft and every other client would wait outside.
func (g *gate) adjust() {
	const tick, longestHold = 500 * time.Microsecond, 10 // ticks
	for more, held := true, 0; more; {
		crowded := g.crowded()
		g.mu.Lock()
		if step := max(g.capacity/8, 1); crowded {
			g.capacity = max(g.capacity-step, g.least)
		} else if len(g.queued) > 0 {
			g.capacity = min(g.capacity+step, g.most)
		}
		if held++; !crowded || held > longestHold {
			g.admit()
			held = 0
		}
		more = len(g.queued) > 0 || g.running > g.least
		g.adjusting = more
		g.mu.Unlock()
		if more {
			time.Sleep(tick)
		}
	}
}
