package nodetest

import (
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/oracle"
)

// StartExpiring starts a cluster with a short retention time, in which a snapshot expires only if it is also from
// before a call of letExpire. So the rest of a test need not be quick. letExpire does not wait for the expiry.
func StartExpiring(t testing.TB, retention time.Duration, o Options) (c *Cluster, letExpire func()) {
	t.Helper()
	var highest oracle.Watermark
	configure := o.Configure
	o.Settings = &api.Settings{RetentionMs: uint64(retention.Milliseconds())}
	o.Configure = func(i int, c *node.Config) {
		if c.World.HighestFloor = highest.Load; configure != nil {
			configure(i, c)
		}
	}
	c = Start(t, o)
	admin := c.Client()
	return c, func() {
		if tx, err := admin.Begin(t.Context()); err != nil {
			t.Error(err)
		} else {
			highest.Raise(tx.Snapshot() + 1)
		}
	}
}
