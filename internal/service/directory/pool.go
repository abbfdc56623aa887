package directory

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/mesh"
	"github.com/kestrel-works/mews/workspace"
)

// A Lane is one of the connections to a node. Moving replicas has its own,
// so that no call waits behind a snapshot.
type Lane int

// The lanes.
const (
	Calls Lane = iota
	Moves
	wire // Raft's own connection, which is not gRPC
)

// Window is the flow-control window of streams between nodes.
const Window = 8 << 20

// A Dialer opens a network connection.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// idleTimeout is how long a connection stays open with no call on it.
const idleTimeout = time.Minute

// A Pool keeps connections to other nodes. They reconnect by themselves. It lets go of
// those that are idle, so a node pays for the peers that it works with, and not for all.
type Pool struct {
	Mesh *mesh.Mesh

	mu     sync.RWMutex
	conns  map[endpoint]*pooled
	closed bool
}

type pooled struct {
	*grpc.ClientConn
	wanted atomic.Bool // since the last review
	review *time.Timer
}

type endpoint struct {
	addr string
	lane Lane
}

// NewPool returns an empty pool.
func NewPool(m *mesh.Mesh) *Pool { return &Pool{Mesh: m, conns: map[endpoint]*pooled{}} }

// Conn never waits for the network.
func (p *Pool) Conn(addr string, lane Lane) (*grpc.ClientConn, error) {
	at := endpoint{addr, lane}
	p.mu.RLock()
	c := p.conns[at]
	if c != nil && !c.wanted.Load() {
		c.wanted.Store(true)
	}
	p.mu.RUnlock()
	if c != nil {
		return c.ClientConn, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, workspace.Errorf(workspace.Unavailable, "the node is stopping")
	}
	if c = p.conns[at]; c != nil {
		return c.ClientConn, nil
	}
	conn, err := p.connect(at)
	if err == nil {
		p.conns[at] = &pooled{ClientConn: conn, review: time.AfterFunc(idleTimeout, func() { p.review(at) })}
	}
	return conn, err
}

// connect tells the mesh of each call, since one that goes unanswered is how it learns of a cut link.
func (p *Pool) connect(at endpoint) (*grpc.ClientConn, error) {
	path, slot := p.Mesh.Path(at.addr), int(at.lane)
	if at.lane == Moves {
		slot = mesh.Bulk // gRPC's keepalive ends it if its link is really cut
	}
	dial := func(ctx context.Context, _ string) (net.Conn, error) { return path.Dial(ctx, slot) }
	watch := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		return path.Call(func() error { return invoke(ctx, method, request, reply, conn, options...) })
	}
	return Connect(at.addr, dial, grpc.WithChainUnaryInterceptor(watch))
}

// review drops a connection that gRPC has found idle, which would still hold memory and goroutines.
func (p *Pool) review(at endpoint) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch c := p.conns[at]; {
	case p.closed:
	case c.wanted.Swap(false) || c.GetState() != connectivity.Idle:
		c.review.Reset(idleTimeout)
	default:
		delete(p.conns, at)
		go c.Close()
	}
}

// Connect makes a connection that belongs to no pool.
func Connect(addr string, dial Dialer, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+addr, append(options,
		grpc.WithContextDialer(dial), api.PeerProtocol.Announce(),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(api.Codec{}), grpc.MaxCallRecvMsgSize(2*workspace.MaxRequestBytes)),
		grpc.WithStaticStreamWindowSize(Window), grpc.WithStaticConnWindowSize(2*Window),
		grpc.WithDisableRetry(), grpc.WithDisableServiceConfig(), grpc.WithIdleTimeout(idleTimeout),
		// The timeout also limits how long sent data may go unacknowledged, so a
		// connection that a partition has broken does not wait out TCP's backoff.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 4 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
	)...)
}

// Close ends all connections.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.conns {
		c.review.Stop()
		_ = c.Close()
	}
	p.closed = true
}
