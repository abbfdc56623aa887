package directory

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Lane is one of the connections to a node. Replication has its own, so that
// no amount of reading can make a live node look dead.
type Lane int

// The lanes.
const (
	Calls Lane = iota
	Replication
)

// Window is the flow-control window of streams between nodes.
const Window = 8 << 20

// A Dialer opens a network connection.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// A Pool keeps connections to other nodes. They reconnect by themselves.
type Pool struct {
	dial Dialer

	mu     sync.RWMutex
	conns  map[endpoint]*grpc.ClientConn
	closed bool
}

type endpoint struct {
	addr string
	lane Lane
}

// NewPool returns an empty pool.
func NewPool(dial Dialer) *Pool { return &Pool{dial: dial, conns: map[endpoint]*grpc.ClientConn{}} }

// Conn never waits for the network.
func (p *Pool) Conn(addr string, lane Lane) (*grpc.ClientConn, error) {
	at := endpoint{addr, lane}
	p.mu.RLock()
	conn := p.conns[at]
	p.mu.RUnlock()
	if conn != nil {
		return conn, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil, workspace.Errorf(workspace.Unavailable, "the node is stopping")
	}
	if conn = p.conns[at]; conn != nil {
		return conn, nil
	}
	conn, err := Connect(addr, p.dial)
	if err == nil {
		p.conns[at] = conn
	}
	return conn, err
}

// Connect makes a connection that belongs to no pool.
func Connect(addr string, dial Dialer) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+addr,
		grpc.WithContextDialer(dial), api.PeerProtocol.Announce(),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(api.Codec{}), grpc.MaxCallRecvMsgSize(2*workspace.MaxRequestBytes)),
		grpc.WithStaticStreamWindowSize(Window), grpc.WithStaticConnWindowSize(2*Window),
		grpc.WithDisableRetry(), grpc.WithDisableServiceConfig(),
		// The timeout also limits how long sent data may go unacknowledged, so a
		// connection that a partition has broken does not wait out TCP's backoff.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 4 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
	)
}

// Close ends all connections.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.conns {
		_ = conn.Close()
	}
	p.closed = true
}
