package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// probeEvery is how often a node that is in doubt is asked for a sign of life.
const probeEvery = time.Second

// A node is the connection to one server, and what the client thinks of it.
type node struct {
	addr  string
	conn  *grpc.ClientConn
	mews  api.MewsClient
	admin api.AdminClient

	// A node that fails a call is suspect until it next succeeds. Probes find
	// that out, so that a paused node delays each client once, not once in a while.
	suspect  atomic.Bool
	probedAt atomic.Int64 // Unix nanoseconds
}

func newNode(addr string, dial func(context.Context, string) (net.Conn, error)) (*node, error) {
	opts := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(8 << 20),
		grpc.WithStaticConnWindowSize(32 << 20),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 800 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithDefaultCallOptions(
			grpc.ForceCodecV2(api.Codec{}),
			grpc.MaxCallSendMsgSize(workspace.MaxRequestBytes),
			grpc.MaxCallRecvMsgSize(workspace.MaxRequestBytes),
		),
	}
	if dial != nil {
		opts = append(opts, grpc.WithContextDialer(dial))
	} else if _, port, err := net.SplitHostPort(addr); err != nil || port == "" {
		return nil, workspace.Errorf(workspace.Invalid, "%q is not a node's address; write it as HOST:PORT", addr)
	}
	conn, err := grpc.NewClient("passthrough:///"+addr, opts...)
	if err != nil {
		return nil, workspace.Errorf(workspace.Invalid, "%q is not a node's address (%v); write it as HOST:PORT", addr, err)
	}
	return &node{addr: addr, conn: conn, mews: api.NewMewsClient(conn), admin: api.NewAdminClient(conn)}, nil
}

// pick returns the index of the first node from start on that is not suspect,
// or start itself if they all are.
func (c *Client) pick(start int) int {
	for i := range c.nodes {
		at := (start + i) % len(c.nodes)
		n := c.nodes[at]
		if !n.suspect.Load() {
			return at
		}
		n.probeIfDue()
	}
	return start % len(c.nodes)
}

// anyNode takes the healthy nodes in turn.
func (c *Client) anyNode() int {
	at := 0
	for range c.nodes {
		at = int(c.turn.Add(1) % uint32(len(c.nodes)))
		if !c.nodes[at].suspect.Load() {
			break
		}
		c.nodes[at].probeIfDue()
	}
	return at
}

func (n *node) probeIfDue() {
	last, now := n.probedAt.Load(), time.Now().UnixNano()
	if time.Duration(now-last).Abs() < probeEvery || !n.probedAt.CompareAndSwap(last, now) {
		return
	}
	go func() {
		if n.probe(context.Background(), probeEvery) == nil {
			n.suspect.Store(false)
		}
	}()
}

// probe asks for a snapshot, which costs a node little and shows that it can reach the cluster.
func (n *node) probe(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := n.mews.Begin(ctx, &api.BeginRequest{})
	return err
}

// watch returns a context that ends once the node leaves a probe unanswered. It
// tells a node that is busy with a long call from one that is paused or cut off.
func (n *node) watch(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(probeEvery/2, func() {
		defer cancel()
		for isAnswer(n.probe(ctx, patience)) && sleep(ctx, probeEvery/2) == nil {
		}
	})
	return ctx, func() { timer.Stop(); cancel() }
}

// connect waits for a working connection. While it fails, nothing has been sent.
func (n *node) connect(ctx context.Context, patience time.Duration) error {
	if n.conn.GetState() == connectivity.Ready {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		n.conn.Connect()
		switch state := n.conn.GetState(); {
		case state == connectivity.Ready:
			return nil
		case state == connectivity.TransientFailure || state == connectivity.Shutdown:
			return workspace.Errorf(workspace.Unavailable, "cannot connect")
		case !n.conn.WaitForStateChange(ctx, state):
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// isAnswer reports whether the result of a call came from a mews node, and not from gRPC itself.
func isAnswer(err error) bool { return err == nil || len(status.Convert(err).Details()) > 0 }
