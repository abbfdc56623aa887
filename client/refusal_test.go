package client_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net"
	"regexp"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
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

// A slowNode takes 20 s over a chunk. One that starts with a zero must also wait until so many others are stored.
type slowNode struct {
	busyNode
	refuses bool // rather than keeping it waiting
	others  atomic.Int32
}

func (n *slowNode) KeepChunks(_ context.Context, r *api.KeepChunksRequest) (*api.KeepChunksResponse, error) {
	return &api.KeepChunksResponse{Missing: r.Hashes}, nil
}

func (n *slowNode) PutChunk(ctx context.Context, r *api.PutChunkRequest) (*api.PutChunkResponse, error) {
	for waits := true; waits && ctx.Err() == nil; waits = r.Data[0] == 0 && n.others.Load() > 0 {
		if n.refuses && r.Data[0] == 0 && n.others.Load() > 0 {
			return nil, api.ToStatus(&workspace.Error{Kind: workspace.Overloaded, RetryAfter: time.Second})
		}
		<-time.After(20 * time.Second)
	}
	if err := ctx.Err(); err != nil {
		return nil, api.ToStatus(err) // the client, whose deadline is the same instant, may still be listening
	}
	n.others.Add(-1)
	hash := workspace.HashOf(r.Data)
	return &api.PutChunkResponse{Chunk: &api.Chunk{Hash: hash[:]}}, nil
}

func TestAChunkWaitsWhileOthersAreStored(t *testing.T) {
	const never = 1000
	for name, tt := range map[string]struct {
		refuses       bool
		others, after int // five others are stored every 20 s
		want          string
	}{
		"refused for two timeouts":      {true, 15, 15, "<nil>"},
		"kept waiting for two timeouts": {false, 15, 15, "<nil>"},
		"refused for good":              {true, 15, never, "after 1m(29|30)"},
		"kept waiting for good":         {false, 15, never, "after 1m30"},
		"alone":                         {false, 0, never, "after 30"},
		"passed by others for too long": {false, 80, never, "after 5m0s"},
	} {
		synctest.Test(t, func(t *testing.T) {
			listener, server, slow := bufconn.Listen(1<<20), grpc.NewServer(grpc.ForceServerCodecV2(api.Codec{})), &slowNode{refuses: tt.refuses}
			slow.others.Store(int32(tt.after))
			api.RegisterMewsServer(server, slow)
			go func() { _ = server.Serve(listener) }()
			defer server.GracefulStop()
			c := dial(t, []string{"slow"}, client.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))

			file := bytes.Repeat([]byte{1}, (1+tt.others)*workspace.MaxChunkBytes)
			file[0] = 0
			if _, err := c.Upload(t.Context(), bytes.NewReader(file)); !regexp.MustCompile(tt.want).MatchString(fmt.Sprint(err)) {
				t.Errorf("%s: got %v, want %s", name, err, tt.want)
			}
		})
	}
}

func TestATimeoutMayStandForNever(t *testing.T) {
	addrs := nodetest.Start(t, nodetest.Options{}).Addrs()
	for _, never := range []time.Duration{999_999 * time.Hour, math.MaxInt64} {
		c := dial(t, addrs, client.WithTimeout(never))
		if _, err := c.Upload(t.Context(), bytes.NewReader(make([]byte, workspace.MaxChunkBytes))); err != nil {
			t.Errorf("with a timeout of %v: %v", never, err)
		}
	}
}
