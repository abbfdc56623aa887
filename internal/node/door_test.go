package node

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/workspace"
)

func TestAFloodOfConnectionsDisplacesOnlyItsOwn(t *testing.T) {
	var named []string
	all := newConnections(8, func(identity, _ string) { named = append(named, identity) })
	connect := func() *countedConn {
		ours, theirs := net.Pipe()
		t.Cleanup(func() { _ = theirs.Close() })
		return all.admit(ours)
	}
	open := func(c *countedConn) bool { return !errors.Is(c.SetDeadline(time.Time{}), io.ErrClosedPipe) }

	alice, node := connect(), connect()
	alice.identify("alice")
	node.identify("")
	for _, flooder := range []string{"mallory", alice.RemoteAddr().String()} { // with a token, and then with none
		var flood []*countedConn
		for range 100 {
			if flood = append(flood, connect()); flooder == "mallory" {
				flood[len(flood)-1].identify(flooder)
			}
		}
		if left := slices.DeleteFunc(flood, func(c *countedConn) bool { return !open(c) }); len(left) > 7 || !slices.Contains(named, flooder) {
			t.Errorf("%s keeps %d connections, or is not named", flooder, len(left))
		}
	}
	if !open(alice) || !open(node) {
		t.Errorf("open: alice's %v, another node's %v", open(alice), open(node))
	}
	if _ = alice.Close(); all.count != 7 {
		t.Errorf("%d are counted after one of eight has closed", all.count)
	}
}

// An unreadStream blocks a send until its call is cancelled, as gRPC's does when the client has stopped reading.
type unreadStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s unreadStream) SendMsg(any) error {
	<-s.ctx.Done()
	return context.Cause(s.ctx)
}

func TestAStreamThatIsNotReadIsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		ctx = context.WithValue(ctx, cancelKey{}, cancel)
		if err := (chargedStream{ServerStream: unreadStream{ctx: ctx}, ctx: ctx}).SendMsg(nil); !errors.Is(err, workspace.Overloaded) {
			t.Errorf("got %v", err)
		}
	})
}

// A resetStream is cancelled by its client just as the reply is queued. gRPC then drops the reply, and says nothing.
type resetStream struct {
	grpc.ServerStream
	cancel context.CancelCauseFunc
}

func (s resetStream) SendMsg(any) error { s.cancel(nil); return nil }

func TestCancellingACallDoesNotCostTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer theirs.Close()
		conn := &grpcConn{Conn: ours, unsent: map[*unsentReply]struct{}{}}
		ctx, cancel := context.WithCancelCause(peer.NewContext(t.Context(), &peer.Peer{Addr: origin{conn: conn}}))
		defer cancel(nil)
		ctx, _, err := admission.New().Arrive(ctx, cancel, false)
		if err != nil || sendReply(ctx, resetStream{cancel: cancel}, new(api.BeginResponse)) != nil {
			t.Fatal("the reply was not sent")
		}
		time.Sleep(2 * timeToSend(0))
		synctest.Wait()
		if conn.unsent == nil || len(conn.unsent) > 0 {
			t.Errorf("hung up: %v; replies still charged: %d", conn.unsent == nil, len(conn.unsent))
		}
	})
}
