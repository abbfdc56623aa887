package node_test

import (
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// To the first node, that the others are stopped looks just as if it were cut off from them.
func TestANodeThatMayBeCutOffDeclaresNoOtherLost(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "f")
	c.Stop(1)
	c.Stop(2)
	conn, err := grpc.NewClient(c.Addrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	_, err = api.NewAdminClient(conn).DeclareLost(t.Context(), &api.DeclareLostRequest{Node: "n2"})
	if err = api.FromStatus(err); !errors.Is(err, workspace.Unavailable) || !strings.Contains(err.Error(), "has not declared it lost") {
		t.Errorf("it said %v", err)
	}
	c.Restart(1)
	expectSoon(t, c.Client(0, 1), "f")
}

func TestAMovedFounderDoesNotCallItselfDown(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	put(t, c.Client(), "f")
	c.Stop(0)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	config := c.Config(0)
	config.Addr, config.Join, config.World.Listener, config.World.Memory = listener.Addr().String(), nil, listener, vfs.NewMem()
	c.Restart(0)
	untilStatus(t, c.Client(), "it asks to be confirmed", func(s *api.StatusResponse) bool { return saysInAdvice(s, "mews node confirm n1") })
}

// The system shard waits for both nodes of the zone, so it cannot record the first declaration.
func TestNodesAreDeclaredLostWhileTheSystemShardWaitsForThem(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 4})
	put(t, c.Client(), "f")
	awaitStatus(t, c.Client(), "every zone has its replicas", whole)
	for i := range 4 {
		c.Stop(i)
		c.Config(i).World.Memory = vfs.NewMem()
	}
	c.Restart(1)
	c.Restart(2)
	admin := c.Client(1, 2)
	must(t, admin.DeclareLost(t.Context(), "n1"))
	c.Stop(1) // so that only the marks are left, and nobody is still trying to record them
	c.Stop(2)
	c.Restart(1)
	c.Restart(2)
	must(t, admin.DeclareLost(t.Context(), "n4"))
	expectSoon(t, admin, "f")

	c.Config(0).Dir = t.TempDir()
	c.Restart(0) // a new member, under the old name
	untilStatus(t, admin, "n1 has joined again", func(s *api.StatusResponse) bool {
		return slices.ContainsFunc(s.Nodes, func(n *api.NodeStatus) bool { return n.Name == "n1" && n.Up && !n.Lost })
	})
}

// The system shard cannot record the declaration without the second node, whose replica is waiting for the lost one.
func TestANodeThatMissedADeclarationHearsOfItFromAnother(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "f")
	untilStatus(t, c.Client(), "all are ready", allWhole)
	c.Stop(2)
	c.Stop(1)
	c.Config(1).World.Memory = vfs.NewMem()
	must(t, c.Node(0).MarkLost("n3"))
	c.Restart(1)
	expectSoon(t, c.Client(0, 1), "f")
}
