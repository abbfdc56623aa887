package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// An inventory counts what one node stores.
type inventory struct{ versions, bodies, manifests, chunks, pieces, outcomes int }

func inventoryOf(t *testing.T, db pebble.Reader) inventory {
	count := func(e keys.Extent) (n int) {
		must(t, statepb.Each(db, e, func(_, _ []byte) error { n++; return nil }))
		return n
	}
	return inventory{
		versions: count(keys.Records(keys.Tree)), bodies: count(keys.Bodies(keys.Tree)), manifests: count(keys.Manifests(keys.Tree)),
		chunks: count(keys.Records(keys.Chunks)), pieces: count(keys.Bodies(keys.Chunks)), outcomes: count(keys.Records(keys.Outcomes)),
	}
}

func TestWhatIsOldGoesFromEveryReplica(t *testing.T) {
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		cluster := nodetest.Start(t, nodetest.Options{Settings: &api.Settings{RetentionMs: 3000, OutcomeRetentionMs: 3000}})
		c := cluster.Client()
		random := func(size int) []byte {
			data := make([]byte, size)
			rand.Read(data)
			return data
		}
		const twoChunks = workspace.MaxChunkBytes + 100<<10
		small, large := random(100), random(twoChunks)
		var first *client.Txn
		must(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
			first = tx
			return errors.Join(
				tx.WriteFile("small", random(100), 0o644), tx.WriteFile("large", random(twoChunks), 0o644),
				tx.WriteFile("gone/small", small, 0o644), tx.WriteFile("gone/shares-its-chunks", large, 0o644),
			)
		}))
		old, err := c.Begin(t.Context())
		must(t, err)
		_, err = c.Upload(t.Context(), bytes.NewReader(random(twoChunks))) // and never committed
		must(t, err)
		must(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
			return errors.Join(tx.WriteFile("small", small, 0o644), tx.WriteFile("large", large, 0o644), tx.RemoveAll("gone"))
		}))

		want := inventory{versions: 2, bodies: 1, manifests: 1, chunks: 2, pieces: twoChunks/(32<<10) + 1}
		for i := range cluster.Addrs() {
			for round := 0; inventoryOf(t, cluster.Node(i).Store()) != want; round++ {
				if _ = router.Pause(t.Context(), round); round > 1000 {
					t.Fatalf("node %d has %+v, and should have %+v", i, inventoryOf(t, cluster.Node(i).Store()), want)
				}
			}
		}

		if _, err := old.ReadFile("small"); !errors.Is(err, workspace.Expired) {
			t.Errorf("an old snapshot got %v", err)
		}
		if outcome, err := c.Outcome(t.Context(), first.ID()); !errors.Is(err, workspace.Forgotten) {
			t.Errorf("an old ID got %v, %v", outcome, err)
		}
		now, err := c.Begin(t.Context())
		must(t, err)
		for name, want := range map[string][]byte{"small": small, "large": large} {
			if got, err := now.ReadFile(name); !bytes.Equal(got, want) {
				t.Errorf("%s has not survived: %v", name, err)
			}
		}
	})
}
