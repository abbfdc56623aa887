package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A node is the connection to one server, and what the client thinks of it.
type node struct {
	addr  string
	conn  *grpc.ClientConn
	mews  api.MewsClient
	admin api.AdminClient

	line atomic.Pointer[line]
	// While it has none, wanted counts the reads that could have used one.
	wanted   atomic.Int32
	dialling atomic.Bool

	// cluster is the one that the node is known to be of, if any is. A question on a line does not name one.
	cluster atomic.Pointer[string]

	// mismatch is set while the node is not one that the token is for.
	mismatch atomic.Pointer[workspace.Error]
	health
}

func newNode(addr, token string, dial func(context.Context, string) (net.Conn, error)) (*node, error) {
	n := &node{addr: addr}
	opts, err := n.security(token)
	if err != nil {
		return nil, err
	}
	opts = append(opts,
		api.ClientProtocol.Announce(),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(0),
		grpc.WithStaticStreamWindowSize(8<<20),
		grpc.WithStaticConnWindowSize(32<<20),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 800 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithDefaultCallOptions(
			grpc.ForceCodecV2(api.Codec{}),
			grpc.MaxCallSendMsgSize(workspace.MaxRequestBytes),
			grpc.MaxCallRecvMsgSize(workspace.MaxRequestBytes),
		),
	)
	if dial != nil {
		opts = append(opts, grpc.WithContextDialer(dial))
	} else if _, port, err := net.SplitHostPort(addr); err != nil || port == "" {
		return nil, workspace.Errorf(workspace.Invalid, "%q is not a node's address; write it as HOST:PORT", addr)
	}
	if n.conn, err = grpc.NewClient("passthrough:///"+addr, opts...); err != nil {
		return nil, workspace.Errorf(workspace.Invalid, "%q is not a node's address (%v); write it as HOST:PORT", addr, err)
	}
	n.mews, n.admin = api.NewMewsClient(n.conn), api.NewAdminClient(n.conn)
	return n, nil
}

func (n *node) isConnected() bool { return n.conn.GetState() == connectivity.Ready }

// connect waits for a working connection. While it fails, nothing has been sent.
func (n *node) connect(ctx context.Context, patience time.Duration) error {
	if n.isConnected() {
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

// isOf reports whether the node is known to be of a cluster. Any node will do if none is named.
func (n *node) isOf(cluster string) bool {
	known := n.cluster.Load()
	return cluster == "" || known != nil && *known == cluster
}

// accepted takes in the result of a request that named a cluster, which the nodes of any other refuse.
func (n *node) accepted(cluster string, err error) {
	if err == nil && !n.isOf(cluster) {
		n.cluster.Store(&cluster)
	}
}
