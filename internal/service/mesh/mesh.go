// Package mesh opens every connection from one node to another, and routes it around a cut link.
// Raft and gRPC see only that a connection broke, and that the next one works.
//
// Say the link from A to B is cut. A call from A goes unanswered, or a dial hangs or fails, so A
// searches for a route (search.go): it probes B directly, and then through a few other members. C
// answers first. A closes its connections to B, and opens each new one as a tunnel through C, which
// copies bytes and cannot read them (relay.go). A keeps probing B directly, and goes back once that has
// worked for a while. If no route answers, B is down, and A searches less and less often.
//
// A node that can only dial, or only be dialled, is served by reverse connections (standby.go).
//
// A tunnel delivers bytes in order and at most once, as TCP does, and every handshake is between its
// two ends. So whatever holds for a slow direct connection holds for a tunnel.
package mesh

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Config is what a mesh needs of its node.
type Config struct {
	// Self is the node's address.
	Self string
	// Members is all the members, in the order of their IDs.
	Members func() []*statepb.Member
	// Dial opens a plain, direct connection.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Secure, if set, makes the TLS handshake of a connection to another node. It closes one that fails.
	Secure func(context.Context, net.Conn) (net.Conn, error)
	// Accept serves a reverse connection as if the node's listener had accepted it.
	Accept func(net.Conn)
	// Unroutable, if set, names the addresses to which no detour may be taken at present. It is for fault tests.
	Unroutable func(addr string) bool
	Log        *slog.Logger
}

// A Mesh is safe for concurrent use.
type Mesh struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mu        sync.Mutex
	paths     map[string]*Path
	standbys  map[string]net.Conn      // by the address of the member that keeps it open
	callbacks map[string]chan net.Conn // by token
	sweptAt   time.Time
}

// New returns a mesh that must be closed.
func New(c Config) *Mesh {
	m := &Mesh{config: c, paths: map[string]*Path{}, standbys: map[string]net.Conn{}, callbacks: map[string]chan net.Conn{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m
}

// Close ends the mesh's own work, and the tunnels that it carries for others.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.tasks.Wait()
}

// spawn needs the lock, so that no task starts while Close waits.
func (m *Mesh) spawn(task func()) (started bool) {
	if m.ctx.Err() != nil {
		return false
	}
	m.tasks.Go(task)
	return true
}

// members leaves out those that are lost.
func (m *Mesh) members() []*statepb.Member {
	return slices.DeleteFunc(slices.Clone(m.config.Members()), (*statepb.Member).GetLost)
}

// member is the one at an address, or nil.
func (m *Mesh) member(addr string) *statepb.Member {
	for _, member := range m.config.Members() {
		if member.Addr == addr && !member.Lost {
			return member
		}
	}
	return nil
}

// after is up to n of the members that follow the one at addr, round the ring of IDs.
func (m *Mesh) after(addr string, n int) []*statepb.Member {
	members := m.members()
	at := slices.IndexFunc(members, func(member *statepb.Member) bool { return member.Addr == addr })
	if at < 0 {
		return nil
	}
	return slices.Concat(members[at+1:], members[:at])[:min(n, len(members)-1)]
}

// A Path is how this node reaches one address. It costs no work while its route is direct and nobody waits on it.
type Path struct {
	mesh *Mesh
	addr string
	// answeredAt is when a call or a probe last succeeded, as a time since epoch.
	answeredAt atomic.Int64
	epoch      time.Time

	// The mesh's lock guards the rest.
	route route
	// tenure ends when the route changes.
	tenure    context.Context
	endTenure context.CancelFunc
	conns     map[int]net.Conn // the latest in each slot
	searchState
}

// Path never waits for the network.
func (m *Mesh) Path(addr string) *Path {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.paths[addr]
	if p == nil {
		p = &Path{mesh: m, addr: addr, epoch: time.Now().Add(-time.Hour), conns: map[int]net.Conn{}}
		p.tenure, p.endTenure = context.WithCancel(m.ctx)
		m.paths[addr] = p
	}
	return p
}

// Bulk is the slot of a connection that stays open when the route changes, so its user must notice for itself
// if it has died. A long transfer can make its own link seem cut, and would otherwise never finish.
const Bulk = -1

// Dial opens a connection, which will be closed if the route changes. The caller keeps at most
// one open in each slot, so the path can forget the one before without being told that it has ended.
func (p *Path) Dial(ctx context.Context, slot int) (net.Conn, error) {
	defer p.watch(dialPatience)()
	for {
		p.mesh.mu.Lock()
		r, tenure := p.route, p.tenure
		p.mesh.mu.Unlock()
		conn, err := p.dialBy(ctx, tenure, r, slot)
		if err == nil || ctx.Err() != nil || p.mesh.ctx.Err() != nil {
			return conn, err
		} else if tenure.Err() == nil {
			p.suspect()
			return nil, err
		}
	}
}

func (p *Path) dialBy(ctx, tenure context.Context, r route, slot int) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(tenure, cancel)()
	conn, err := p.mesh.open(ctx, p.addr, r)
	if err != nil {
		return nil, err
	}
	p.mesh.mu.Lock()
	if err = tenure.Err(); err == nil && slot != Bulk {
		p.conns[slot] = conn
	}
	p.mesh.mu.Unlock()
	if err != nil {
		hangUp(conn)
		return nil, err
	}
	return p.mesh.secure(ctx, conn)
}

func (m *Mesh) secure(ctx context.Context, conn net.Conn) (net.Conn, error) {
	if m.config.Secure == nil {
		return conn, nil
	}
	return m.config.Secure(ctx, conn)
}

// Call runs a call that goes over the path. For as long as neither it nor any other is answered, the route is in doubt.
func (p *Path) Call(call func() error) error {
	defer p.watch(callPatience)()
	err := call()
	if err == nil {
		p.answered()
	}
	return err
}

// watch suspects the route at every interval, until it is stopped.
func (p *Path) watch(interval time.Duration) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(interval, func() {
		p.suspect()
		mu.Lock()
		defer mu.Unlock()
		if timer != nil {
			timer.Reset(interval / 2)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}

func (p *Path) answered() { p.answeredAt.Store(int64(time.Since(p.epoch))) }

// silence is the time since the last answer.
func (p *Path) silence() time.Duration {
	return time.Since(p.epoch) - time.Duration(p.answeredAt.Load())
}

// hangUp frees a connection's reader at once, though to close TLS may take seconds.
func hangUp(conn net.Conn) {
	_ = conn.SetDeadline(time.Now())
	go conn.Close()
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
