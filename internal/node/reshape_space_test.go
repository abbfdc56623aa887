package node_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestALowDiskGetsBackTheSpaceOfReplicasThatHaveLeft(t *testing.T) {
	t.Parallel()
	const stored = 3 << 20 // too little for the store to compact of its own accord, or for a shard to be split
	disk := &smallDisk{FS: vfs.Default}
	disk.storeOnly.Store(true)
	disk.free.Store(plenty)
	c := nodetest.Start(t, nodetest.Options{Configure: func(i int, c *node.Config) {
		if i == 0 {
			c.World.Disk = disk
		}
	}})
	admin, store := c.Client(), c.Node(0).Store().(*pebble.DB)
	awaitStatus(t, admin, "n1 has every shard", whole)
	_, err := admin.Upload(t.Context(), io.LimitReader(rand.Reader, stored))
	must(t, err)
	eventually(t, "the contents are in n1's files", func() bool {
		must(t, store.Flush())
		return store.Metrics().BlobFiles.LiveSize >= stored
	})
	disk.free.Store(160 << 20)
	c.Grow()
	eventually(t, "n4 has joined, so that n1 may be drained", func() bool { return admin.Drain(t.Context(), "n1", true) == nil })
	eventually(t, "n1 has given the space back", func() bool { return store.Metrics().BlobFiles.LiveSize < stored/2 })
}

func TestASplitWaitsUntilWhatItWritesFitsOnTheDisk(t *testing.T) {
	t.Parallel()
	disk := &smallDisk{FS: vfs.Default}
	disk.free.Store(10 << 20)
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}, Configure: func(_ int, c *node.Config) {
		c.World.Disk, c.DiskReserve, c.DiskQuota = disk, 1<<20, 1<<30
	}})
	admin, deep := c.Client(), strings.Repeat(strings.Repeat("d", 250)+"/", 14)
	must(t, admin.Cut(t.Context(), "z")) // a small one goes ahead
	must(t, admin.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		for i := range 1000 { // 3.5 MB of paths
			must(t, tx.WriteFile(fmt.Sprint("b/", deep, i), nil, 0o644))
		}
		return nil
	}))
	eventually(t, "the commit is in the change index", func() bool { return c.Node(0).Intents() == 0 })
	if err := admin.Cut(t.Context(), "b"); !errors.Is(err, workspace.NoSpace) {
		t.Fatalf("got %v, want a refusal", err)
	}
	disk.free.Store(plenty)
	eventually(t, "the shard is split", func() bool { return admin.Cut(t.Context(), "b") == nil })
}
