package node_test

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// One replica has lost its record of a large file, and does not know it. Its node sweeps.
func TestNoChunkIsDroppedOnOneReplicasWord(t *testing.T) {
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		const retention = 2 * time.Second
		c := nodetest.Start(t, nodetest.Options{Settings: &api.Settings{RetentionMs: uint64(retention.Milliseconds())}})
		large := make([]byte, 200<<10)
		rand.Read(large)
		landed := commitFile(t, c.Client(), "large", large)
		for poll := time.Tick(50 * time.Millisecond); ; <-poll {
			_, err := c.Node(0).Clock().Now(t.Context())
			if must(t, err); c.Node(0).Clock().Floor(retention) > landed {
				break
			}
		}
		lost := keys.Manifests(keys.Tree)
		must(t, c.Node(0).Store().(*pebble.DB).DeleteRange(lost.Start, lost.End, pebble.Sync))
		for swept := 0; swept < 3; { // one that is slow gives up
			if c.Node(0).Sweep(t.Context()) == nil {
				swept++
			}
		}
		c.Stop(0)
		if got, err := readFile(t, c.Client(1, 2), "large"); err != nil || !bytes.Equal(got, large) {
			t.Errorf("the sound replicas have %d bytes of the file: %v", len(got), err)
		}
	})
}
