package transfer_test

import (
	"errors"
	"testing"

	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// A restart stands for the time in which the charge fades.
func TestALoadOfMoreThanTheQuotaGetsFurtherEachTime(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: func(_ int, c *node.Config) { c.DiskQuota = 60 << 20 }})
	d := newDisk(t)
	d.sh("for i in $(seq 100); do head -c 2000000 /dev/urandom > $i; done")
	for landed := int64(0); ; cluster.Restart(0) {
		c := cluster.Client()
		_, err := transfer.Import(t.Context(), c, d.dir, "tree", transfer.Options{})
		if !errors.Is(err, workspace.NoSpace) {
			must(t, err)
			return
		}
		tx, err := c.Begin(t.Context())
		must(t, err)
		files, _ := tx.ReadDir("tree")
		if int64(len(files)) == landed {
			t.Fatalf("it is stuck at %d files", landed)
		}
		landed = int64(len(files))
	}
}
