package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestNamingAnOldChunkCostsNoMoreThanStoringIt(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: func(_ int, c *node.Config) { c.DiskQuota = 4 << 20 }})
	cl, data := c.Client(), make([]byte, workspace.MaxChunkBytes)
	_, _ = rand.Read(data) // it never fails
	now, err := c.Node(0).Clock().Now(t.Context())
	must(t, err)
	_, err = c.Node(0).Router().PutChunk(t.Context(), data, now.Add(-30*24*time.Hour))
	must(t, err)
	content, err := cl.Upload(t.Context(), bytes.NewReader(data))
	must(t, err)
	must(t, cl.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.WriteContent("copy", content, 0o644) }))
	must(t, writeFile(t, cl, "next"))
}
