package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	coordinator "github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// renameSlowly renames a directory that takes several parts to prepare, while each part takes a time. It says how often the rename began.
func renameSlowly(t *testing.T, timeout, perPart time.Duration) (c *client.Client, attempts int, err error) {
	var slow atomic.Bool
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: func(_ int, c *node.Config) {
		c.World.Reached = func(step coordinator.Step, _ workspace.TxnID) {
			if step == coordinator.PartPrepared && slow.Load() {
				time.Sleep(perPart)
			}
		}
	}})
	c = dial(t, cluster.Addrs(), client.WithTimeout(5*time.Minute))
	tx := begin(t, c)
	for i := range 130 {
		check(t, tx.WriteFile(fmt.Sprint("old/", i), noise(byte(i), 60_000), 0o644))
	}
	commit(t, tx)
	slow.Store(true)
	err = dial(t, cluster.Addrs(), client.WithTimeout(timeout)).Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		if attempts++; attempts > 1 {
			return nil
		}
		return tx.Rename("old", "new")
	}, client.Plain())
	return c, attempts, err
}

func TestACommitThatMakesProgressOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		c, attempts, err := renameSlowly(t, 8*time.Second, 1500*time.Millisecond)
		if _, missing := begin(t, c).Stat("new/0"); err != nil || attempts != 1 || missing != nil {
			t.Errorf("after %d attempts: %v, %v", attempts, err, missing)
		}
	})
}

func TestACommitThatMakesNoProgressFailsOnceAndSaysWhy(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		c, attempts, err := renameSlowly(t, 5*time.Second, 8*time.Second)
		wantError(t, err, workspace.Unavailable, "no progress within the timeout", "gave up on")
		if _, missing := begin(t, c).Stat("old/0"); attempts != 1 || missing != nil {
			t.Errorf("after %d attempts: %v", attempts, missing)
		}
	})
}

// The pattern has no literal text to look for, so the replica pauses several times on its way to the last file.
func TestAValidationInSeveralStepsMissesNothing(t *testing.T) {
	t.Parallel()
	c := dial(t, nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs(), client.WithTimeout(5*time.Minute))
	land(t, c, "src/000", "")
	tx, other := begin(t, c), begin(t, c)
	check(t, tx.Grep("src", client.Query{Pattern: `\w+\s*\w+\d\d`}, func(client.Match) error { return nil }))
	for i := range 100 {
		text := strings.Repeat("some words on a line\n", 2000)
		if i == 1 || i == 99 {
			text += "a match42\n"
		}
		check(t, other.WriteFile(fmt.Sprintf("src/%03d", i), []byte(text), 0o644))
	}
	commit(t, other)
	wantAbort(t, tx, "src/001 src/099")
}
