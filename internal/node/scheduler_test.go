package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/state/keys"
)

// withTurnsTaken is a store that has one table, and a scheduler all of whose turns are taken until release is called.
// It needs a synctest bubble.
func withTurnsTaken(t *testing.T, concurrency func() (int, int)) (db *pebble.DB, release func()) {
	options := storeOptions(inMemory(), func(err error) { t.Error(err) })
	options.CompactionConcurrencyRange = concurrency
	db, err := pebble.Open(storeDir, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	if err := errors.Join(db.Set(keys.Node("b"), nil, nil), db.Flush()); err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
	granted, turn := options.Experimental.CompactionScheduler.TrySchedule()
	if !granted {
		t.Fatal("an idle store has no turn to give")
	}
	return db, turn.Done
}

func compactAll(ctx context.Context, db *pebble.DB) <-chan error {
	done := make(chan error, 1)
	go func() { done <- db.Compact(ctx, keys.Node("a"), keys.Node("c"), false) }()
	synctest.Wait()
	return done
}

func TestANodeMayStopWhileItsCompactionWaitsForATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, release := withTurnsTaken(t, func() (int, int) { return 1, 1 })
		ctx, stop := context.WithCancel(t.Context())
		done := compactAll(ctx, db)
		stop()
		if err := <-done; !errors.Is(err, context.Canceled) {
			t.Fatalf("the compaction was not waiting: %v", err)
		}
		release()
		if err := <-compactAll(t.Context(), db); err != nil {
			t.Errorf("the next compaction: %v", err)
		}
	})
}

func TestACompactionStopsWaitingOnceTheStoreAllowsMoreAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var more atomic.Int32
		db, release := withTurnsTaken(t, func() (int, int) { return 1, 1 + int(more.Load()) })
		defer release()
		done := compactAll(t.Context(), db)
		if time.Sleep(time.Second); len(done) > 0 {
			t.Fatal("a compaction ran out of turn")
		}
		more.Store(1)
		if time.Sleep(time.Second); len(done) == 0 {
			t.Error("the compaction still waits")
		}
	})
}
