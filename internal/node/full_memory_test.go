package node_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestANodeDoesWithoutAWitnessThatItCannotWrite(t *testing.T) {
	var full atomic.Bool
	memory := vfs.NewMem()
	c := nodetest.Start(t, nodetest.Options{Configure: func(i int, config *node.Config) {
		if i == 0 {
			config.World.Memory = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && (op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpMkdirAll) {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
	}})
	c.Stop(1) // so that the first node is needed
	full.Store(true)
	put(t, c.Client(0), "one")
	if counts, _ := memory.List("witness"); len(counts) > 0 {
		t.Errorf("%v is out of date, and would vouch for an old disk", counts)
	}
	c.Restart(1)
	c.Restart(0)
	put(t, c.Client(0), "two")
	expect(t, c.Client(0), "one", "two")
}
