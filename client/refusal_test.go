package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A busyNode refuses the first few transactions.
type busyNode struct {
	api.MewsServer
	refusals atomic.Int32
}

func (n *busyNode) Begin(context.Context, *api.BeginRequest) (*api.BeginResponse, error) {
	if n.refusals.Add(-1) >= 0 {
		return nil, api.ToStatus(&workspace.Error{Kind: workspace.Overloaded, RetryAfter: time.Millisecond})
	}
	return &api.BeginResponse{Txn: workspace.NewTxnID(1).String(), Snapshot: 1}, nil
}

func TestRefusalsAreRetriedAndCounted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server, busy := grpc.NewServer(grpc.ForceServerCodecV2(api.Codec{})), new(busyNode)
	busy.refusals.Store(3)
	api.RegisterMewsServer(server, busy)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	c := dial(t, []string{listener.Addr().String()})
	begin(t, c)
	if c.Refusals() != 3 {
		t.Errorf("%d refusals were counted, want 3", c.Refusals())
	}
}
