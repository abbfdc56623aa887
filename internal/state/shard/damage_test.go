package shard

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// openWithBadContents opens a store whose long values cannot be read while failing is set.
func openWithBadContents(t *testing.T, failing *atomic.Bool) *pebble.DB {
	options := &pebble.Options{Comparer: keys.Comparer, Logger: silent{}, FormatMajorVersion: pebble.FormatValueSeparation}
	options.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".blob") {
			return syscall.EIO
		}
		return nil
	}))
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 10, RewriteMinimumAge: time.Hour, TargetGarbageRatio: 1}
	}
	db, err := pebble.Open("", options)
	if err != nil {
		t.Fatal(err)
	}
	return db
}

// Pebble keeps a long value in a file of its own. If it cannot read that, Get gives an empty value and no error.
func TestARecordThatCannotBeReadIsNotTakenForAnEmptyOne(t *testing.T) {
	var failing atomic.Bool
	db := openWithBadContents(t, &failing)
	defer db.Close()
	f, txn := (&fixture{T: t, Shard: &Shard{db: db}}).open(1, keys.Outcomes), workspace.NewTxnID(1)
	decision := decide(1, 10)
	decision.Txn, decision.GetDecide().Author = txn[:], strings.Repeat("a long author ", 100) // a long message would be stored apart
	f.apply(keys.Outcomes, &statepb.Command{Op: &statepb.Command_Amend{Amend: decision}})
	f.must(db.Flush())

	failing.Store(true)
	if record, err := f.Recall(txn); !errors.Is(err, syscall.EIO) {
		t.Errorf("recalling gave {%v}, %v", record, err)
	}
	ask := &statepb.Command{Span: statepb.FromSpan(keys.Outcomes), Op: &statepb.Command_Amend{Amend: &statepb.Amend{
		Txn: txn[:], Op: &statepb.Amend_Abort{Abort: string(workspace.Fenced)},
	}}}
	if answer, err := f.Apply(db.NewBatch(), f.index+1, statepb.Encode(ask)); !errors.Is(err, syscall.EIO) {
		t.Errorf("asking gave %v, %v", answer, err)
	}
	failing.Store(false)
	if state := f.apply(keys.Outcomes, ask).Result.Outcome.State; state != api.Outcome_COMMITTED {
		t.Errorf("once the disk reads again, the outcome is %v", state)
	}
}

// The replica tries again, or goes on without its state (see package replication).
func TestASplitThatMeetsADamagedChangeIndexChangesNothing(t *testing.T) {
	var failing atomic.Bool
	db := openWithBadContents(t, &failing)
	defer db.Close()
	f := (&fixture{T: t, Shard: &Shard{db: db}}).open(1, keys.Tree)
	long := workspace.Path(strings.Repeat("n", 250))
	f.prepare(1, 5, "a/"+long, "b/"+long, "z/"+long)
	f.resolve(1, 10)
	f.must(db.Flush())

	failing.Store(true)
	if err := f.Split(db.NewBatch(), rightHalf.Start, 2); !errors.Is(err, syscall.EIO) || f.View().Span != keys.Tree {
		t.Fatalf("splitting gave %v, and left %v", err, f.View().Span)
	}
	failing.Store(false)
	f.must(f.Split(db.NewBatch(), rightHalf.Start, 2))
}
