package pipe_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/api/pipe"
	"github.com/kestrel-works/mews/workspace"
)

// echo answers a read with its path, after as many milliseconds as its snapshot.
type echo struct {
	api.UnimplementedMewsServer
	ended chan error
}

func (e echo) Read(ctx context.Context, r *api.ReadRequest) (*api.ReadResponse, error) {
	if r.Path == "" {
		return nil, api.ToStatus(workspace.Errorf(workspace.Expired, "too old"))
	}
	select {
	case <-time.After(time.Duration(r.Snapshot) * time.Millisecond):
		return &api.ReadResponse{Content: &api.Content{Data: []byte(r.Path)}}, nil
	case <-ctx.Done():
		e.ended <- ctx.Err()
		return nil, ctx.Err()
	}
}

type rig struct {
	api.MewsClient
	ended   chan error
	restart func()
}

func withRig(t *testing.T, test func(*testing.T, rig)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // with several threads in one bubble, the race detector itself can crash
	synctest.Test(t, func(t *testing.T) {
		r := rig{ended: make(chan error, 1)}
		var server *grpc.Server
		listeners := make(chan *bufconn.Listener, 1)
		start := func() {
			pipes, listener := &pipe.Server{Timeout: time.Hour}, bufconn.Listen(1<<20)
			api.RegisterMewsServer(pipes, echo{ended: r.ended})
			server = grpc.NewServer(grpc.WaitForHandlers(true))
			pipe.RegisterPipeServer(server, pipes)
			go func(s *grpc.Server) { _ = s.Serve(listener) }(server)
			listeners <- listener
		}
		start()
		defer func() { server.Stop() }()
		conn, err := grpc.NewClient("passthrough:///echo", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return (<-listeners).DialContext(ctx) }))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		r.MewsClient, r.restart = api.NewMewsClient(pipe.Over(conn)), func() { server.Stop(); start() }
		test(t, r)
	})
}

func TestEachCallGetsItsOwnAnswerAndWaitsForNoOther(t *testing.T) {
	withRig(t, func(t *testing.T, r rig) {
		var calls sync.WaitGroup
		for i := range 5000 { // more than the server takes at once
			calls.Go(func() {
				path, began := fmt.Sprint(i), time.Now()
				response, err := r.Read(t.Context(), &api.ReadRequest{Path: path, Snapshot: uint64(i % 100 / 99 * 1000)})
				if got := string(response.GetContent().GetData()); got != path || i%100 != 99 && time.Since(began) > 0 {
					t.Errorf("call %d got %q, %v after %v", i, got, err, time.Since(began))
				}
			})
		}
		calls.Wait()
	})
}

func TestErrorsDeadlinesAndCancellationCrossIt(t *testing.T) {
	withRig(t, func(t *testing.T, r rig) {
		if _, err := r.Read(t.Context(), &api.ReadRequest{}); !errors.Is(api.FromStatus(err), workspace.Expired) {
			t.Errorf("got %v, want expired", err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		if _, err := r.Read(ctx, &api.ReadRequest{Path: "slow", Snapshot: 60_000}); err == nil || !errors.Is(<-r.ended, context.Canceled) {
			t.Errorf("a cancelled call returned %v", err)
		}
	})
}

func TestABrokenPipeFailsItsCallsAndOpensAgain(t *testing.T) {
	withRig(t, func(t *testing.T, r rig) {
		restarted := make(chan struct{})
		time.AfterFunc(time.Second, func() { r.restart(); close(restarted) })
		if _, err := r.Read(t.Context(), &api.ReadRequest{Path: "slow", Snapshot: 60_000}); !errors.Is(api.FromStatus(err), workspace.Unavailable) {
			t.Errorf("got %v, want unavailable", err)
		}
		<-restarted
		if _, err := r.Read(t.Context(), &api.ReadRequest{Path: "quick"}); err != nil {
			t.Error(err)
		}
	})
}
