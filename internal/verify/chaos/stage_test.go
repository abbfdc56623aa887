package chaos

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

var binary string

func TestMain(m *testing.M) { nodetest.MainWithBinary(m, &binary) }

// evidenceDir outlives a test that fails.
func evidenceDir(t testing.TB) string {
	dir, err := os.MkdirTemp("", "mews-chaos-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the evidence is in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

// A stage is three nodes on which a test plays out faults of its own choosing.
type stage struct {
	testing.TB
	*cluster
	ctx   context.Context
	admin *client.Client
}

func newStage(t testing.TB, cuts ...string) *stage {
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Minute) // only so that a stuck test ends
	t.Cleanup(cancel)
	opts := local.Options{Binary: binary, Dir: evidenceDir(t), Nodes: 3, Cuts: cuts}
	c, err := startCluster(ctx, opts, func(err error) { t.Error(err); cancel() })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.close(); c.must(c.checkLogs()) })
	s := &stage{TB: t, cluster: c, ctx: ctx}
	s.admin = s.dial(c.members...)
	return s
}

func (s *stage) ok(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// dial reaches only these nodes, whatever is done to the network.
func (s *stage) dial(members ...*member) *client.Client {
	var addrs []string
	for _, m := range members {
		addrs = append(addrs, m.Addr)
	}
	c, err := client.Dial(addrs, client.WithTimeout(patience))
	s.ok(err)
	s.Cleanup(func() { c.Close() })
	return c
}

func (s *stage) awaitWhole() {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.ok(s.awaitReplication(ctx, s.admin))
}
