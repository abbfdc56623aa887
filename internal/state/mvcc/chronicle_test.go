package mvcc

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

func TestALimitedChronicleDoesNotDecodeALargeCommit(t *testing.T) {
	const files = 20_000
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer, Logger: silent{}, MemTableSize: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	batch, changes := db.NewBatch(), new(statepb.Changes)
	for i := range files {
		k := keys.Entry(workspace.Path(fmt.Sprint("file", i)))
		statepb.Store(batch, keys.Version(k, 1), &statepb.Version{Kind: api.Kind_FILE, Txn: make([]byte, len(workspace.TxnID{}))})
		changes.Keys, changes.Superseded = append(changes.Keys, []byte(k)), append(changes.Superseded, &statepb.Superseded{Known: true})
	}
	statepb.Store(batch, keys.Local(1, keys.Changes, 1, 1), changes)
	if err := batch.Commit(pebble.NoSync); err != nil {
		t.Fatal(err)
	}
	r, err := Open(db, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	if commits, _, err := r.Chronicle(keys.Tree, 0, 1); err != nil || len(commits) != 1 || len(commits[0].Changes) != files {
		t.Fatalf("without a limit, it gives %d commits: %v", len(commits), err)
	}
	if made := testing.AllocsPerRun(3, func() {
		r.LimitChanges(1 << 10)
		if _, _, err := r.Chronicle(keys.Tree, 0, 1); !errors.Is(err, ErrTooManyChanges) {
			t.Errorf("got %v, want a refusal", err)
		}
	}); made > files/10 {
		t.Errorf("it made %v allocations before it refused", made)
	}
}
