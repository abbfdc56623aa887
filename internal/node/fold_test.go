package node_test

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestStatusSaysWhenFoldsKeepFailing(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	cl := c.Client()
	tx, err := cl.Begin(t.Context())
	must(t, err)
	misfit := &statepb.Version{Kind: api.Kind_FILE, Partial: true, Patches: &api.Patches{List: []*api.Patch{{Old: []byte("absent")}}}}
	store, key := c.Node(0).Store().(*pebble.DB), keys.Version(keys.Entry("log"), tx.Snapshot())
	must(t, store.Set(key, statepb.Encode(misfit), nil))
	must(t, cl.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Append("log", make([]byte, 2<<20)) }))
	awaitStatus(t, cl, "status says so", advises("failing to fold"))
	must(t, store.Delete(key, nil))
	awaitStatus(t, cl, "it no longer does", func(s *api.StatusResponse) bool { return !advises("failing to fold")(s) })
}
