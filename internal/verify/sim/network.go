package sim

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

// A host is a place on the network. A node's host is its address.
type host string

func (h host) Network() string { return "sim" }
func (h host) String() string  { return string(h) }

// A route is one direction between two hosts.
type route struct{ from, to host }

// The network carries connections as TCP does: in order and whole, or not at all.
// So a blocked route loses nothing. It holds its bytes, to deliver them however
// late, unless either end gives up first.
type network struct {
	// mu guards all of the network: its ports, its connections and their pipes.
	mu      sync.Mutex
	rng     *rand.Rand
	latency time.Duration
	blocked map[route]int // by how many faults
	// firewalled blocks both directions of the connections that were dialled along a route.
	firewalled map[route]int
	// cutOff blocks a route as blocked does, except that nodes may find a way round it.
	cutOff map[route]int
	lag    map[host]time.Duration
	ports  map[host]*port
	conns  []*conn
}

func newNetwork(rng *rand.Rand, latency time.Duration) *network {
	return &network{
		rng: rng, latency: latency, lag: map[host]time.Duration{}, ports: map[host]*port{},
		blocked: map[route]int{}, firewalled: map[route]int{}, cutOff: map[route]int{},
	}
}

// delay has a long tail, so that now and then a message is overtaken by a whole exchange on another connection.
func (n *network) delay(r route) time.Duration {
	mean := n.latency + n.lag[r.from] + n.lag[r.to]
	if n.rng.IntN(200) == 0 {
		mean *= 20
	}
	return mean/2 + time.Duration(n.rng.Int64N(int64(mean)))
}

// block also forbids detours between the ends of each route, so that Raft has to live with the partition.
func (n *network) block(routes []route) (unblock func()) { return n.hold(n.blocked, routes) }

// stalls needs the lock.
func (n *network) stalls(r route) bool { return n.blocked[r]+n.cutOff[r] > 0 }

// hold counts one more fault on each route, until it is released.
func (n *network) hold(faults map[route]int, routes []route) (release func()) {
	add := func(by int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, r := range routes {
			faults[r] += by
		}
		for _, c := range n.conns {
			c.in.wake()
		}
	}
	add(1)
	return func() { add(-1) }
}

func (n *network) slow(h host, lag time.Duration) (restore func()) {
	add := func(d time.Duration) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.lag[h] += d
	}
	add(lag)
	return func() { add(-lag) }
}

// lastDue is when all that is now on its way will have arrived. The long tail of a
// slow link can go on blocking a connection for many seconds after the link has healed.
func (n *network) lastDue() time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	last := time.Now()
	for _, c := range n.conns {
		for _, s := range c.in.segments {
			if s.due.After(last) {
				last = s.due
			}
		}
	}
	return last
}

// reset breaks the connections on these routes at once, and loses what is in them.
func (n *network) reset(routes []route) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.conns {
		if slices.Contains(routes, c.out.route) {
			c.in.fail(syscall.ECONNRESET)
			c.out.fail(syscall.ECONNRESET)
		}
	}
}

// A port is one process's hold on the network. It is that process's net.Listener.
type port struct {
	net      *network
	host     host
	accepted chan net.Conn
	closed   chan struct{}
	// dead: the process has crashed. silent: so has its machine, and nobody is told.
	dead, silent bool
}

func (n *network) attach(h host) *port {
	const backlog = 128
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ports[h] = &port{net: n, host: h, accepted: make(chan net.Conn, backlog), closed: make(chan struct{})}
	return n.ports[h]
}

// sever cuts off a process that has crashed. What it has already sent still arrives.
func (p *port) sever(silent bool) {
	n := p.net
	n.mu.Lock()
	defer n.mu.Unlock()
	p.dead, p.silent = true, silent
	for _, c := range slices.Clone(n.conns) {
		if c.port == p {
			c.close()
		}
	}
}

func (p *port) severed() bool {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	return p.dead
}

func (p *port) unroutable(addr string) bool {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	return p.net.blocked[route{p.host, host(addr)}]+p.net.blocked[route{host(addr), p.host}] > 0
}

func (p *port) dial(ctx context.Context, addr string) (net.Conn, error) {
	const retransmit = 200 * time.Millisecond
	for wait := p.net.latency; workload.Sleep(ctx, wait); wait = retransmit {
		if c, err := p.connect(host(addr)); c != nil || err != nil {
			return c, err
		}
	}
	return nil, ctx.Err()
}

// connect returns neither a connection nor an error if nothing answers.
func (p *port) connect(to host) (net.Conn, error) {
	n := p.net
	n.mu.Lock()
	defer n.mu.Unlock()
	there, back, peer := route{p.host, to}, route{to, p.host}, n.ports[to]
	switch {
	case p.dead:
		return nil, net.ErrClosed
	case n.stalls(there) || n.stalls(back) || n.firewalled[there] > 0 || peer == nil || peer.silent:
		return nil, nil
	case peer.dead || len(peer.accepted) == cap(peer.accepted):
		return nil, syscall.ECONNREFUSED
	}
	near := &conn{port: p, peer: peer, dialled: there, out: newPipe(there), in: newPipe(back)}
	far := &conn{port: peer, peer: p, dialled: there, out: near.in, in: near.out}
	n.conns = append(n.conns, near, far)
	peer.accepted <- far
	return near, nil
}

func (p *port) Accept() (net.Conn, error) {
	select {
	case c := <-p.accepted:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *port) Close() error {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	select {
	case <-p.closed:
	default:
		close(p.closed)
	}
	return nil
}

func (p *port) Addr() net.Addr { return p.host }
