package replica

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// A busyScheduler keeps every compaction waiting, as Pebble's own does while others run, and calls refused.
type busyScheduler struct{ refused func() }

func (busyScheduler) Register(int, pebble.DBForCompaction) {}
func (busyScheduler) Unregister()                          {}
func (busyScheduler) UpdateGetAllowedWithoutPermission()   {}

func (s busyScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.refused()
	return false, nil
}

func TestANodeMayStopWhileItsCompactionWaitsForATurn(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	options := &pebble.Options{FS: vfs.NewMem(), DisableAutomaticCompactions: true, DisableTableStats: true}
	options.Experimental.CompactionScheduler = busyScheduler{stop}
	db, err := pebble.Open("", options)
	if err != nil {
		t.Fatal(err)
	} else if err := errors.Join(db.Set([]byte("b"), nil, nil), db.Flush(), db.Close()); err != nil {
		t.Fatal(err)
	} else if db, err = pebble.Open("", options); err != nil { // so that nothing of the flush is still running
		t.Fatal(err)
	}
	defer db.Close()
	s := &Server{host: replication.NewHost(replication.Config{DB: db})}
	_ = s.compactAll(ctx, []keys.Extent{{Start: []byte("a"), End: []byte("c")}}) // it is stopped
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v", p)
		}
		knownbug.Expect(t, "a-node-that-stops-while-a-compaction-waits-can-crash", err, "did not find manual compaction")
	}()
	db.Schedule(nil) // and now the turn comes
}
