package node_test

import (
	"errors"
	"strings"
	"testing"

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
