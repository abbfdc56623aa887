package node_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func isReady(t *testing.T, addr string) bool {
	code, _ := fetch(t, http.MethodGet, addr, "/readyz")
	return code == http.StatusOK
}

func TestShutdownFinishesACommitAndTakesNoMore(t *testing.T) {
	validated, proceed := make(chan struct{}, 100), make(chan struct{})
	c := nodetest.Start(t, nodetest.Options{Configure: func(_ int, c *node.Config) {
		c.World.Reached = func(step commit.Step, _ workspace.TxnID) {
			if step == commit.Validated {
				validated <- struct{}{}
				<-proceed
			}
		}
	}})
	addr := c.Addrs()[0]
	eventually(t, "ready", func() bool { return isReady(t, addr) })
	tx, err := c.Client(0).Begin(t.Context()) // it has no other node to turn to
	must(t, err)
	must(t, tx.WriteFile("f", []byte(content("f")), 0o644))
	committed, stopped := make(chan error), make(chan error)
	go func() { _, err := tx.Commit(""); committed <- err }()
	<-validated

	go func() { stopped <- c.Node(0).Shutdown() }()
	eventually(t, "unready", func() bool { return !isReady(t, addr) })
	if _, body := fetch(t, http.MethodPost, addr, "/v1/begin"); !strings.Contains(body, "is stopping") {
		t.Errorf("begin: %s", body)
	}
	close(proceed)
	must(t, <-committed)
	must(t, <-stopped)
	expect(t, c.Client(1), "f")
}

func TestARebootedNodeIsNotReadyUntilItsPeersHaveVouched(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{})
	addr := c.Addrs()[0]
	c.Stop(2)
	c.Config(0).World.Memory = vfs.NewMem()
	c.Restart(0)
	eventually(t, "it waits for n3", func() bool {
		_, metrics := fetch(t, http.MethodGet, addr, "/metrics")
		return !strings.Contains(metrics, "\nmews_replicas_awaiting_peers 0\n")
	})
	if alive, _ := fetch(t, http.MethodGet, addr, "/healthz"); alive != http.StatusOK || isReady(t, addr) {
		t.Errorf("it should be alive, and not ready")
	}
	c.Restart(2)
	eventually(t, "ready", func() bool { return isReady(t, addr) })
}

// A call that is cut short is answered with its context's cause. After any other kind of error, a client may take it that its commit has not landed.
func TestACallIsToldUnavailableWhateverStopsTheNode(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	contexts := []context.Context{c.Node(0).CallContext(), c.Node(1).CallContext()}
	c.Stop(0)
	c.Node(1).Fail(node.ErrRemoved)
	if err := c.Node(1).Wait(); !errors.Is(err, node.ErrRemoved) {
		t.Errorf("the node says that it stopped for %v", err)
	}
	for _, ctx := range contexts {
		if err := api.FromStatus(api.ToStatus(context.Cause(ctx))); !errors.Is(err, workspace.Unavailable) {
			t.Errorf("a call would be told %v", err)
		}
	}
}
