package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// forgetful is the cluster as seen by a replica that is cut off from its own leader, but not from the outcomes.
type forgetful struct{}

func (forgetful) Call(_ context.Context, r *peerpb.Request) (*peerpb.Response, error) {
	if r.GetCommand().GetAmend() != nil {
		return nil, workspace.Errorf(workspace.Forgotten, "too old")
	}
	return nil, workspace.Errorf(workspace.Unavailable, "cut off")
}

// The leader may have landed the intent, after which the commit was free to be forgotten.
func TestALaggingReplicaDoesNotTakeAForgottenCommitForAnAbort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer})
		must(err)
		defer db.Close()
		known, err := directory.Open(db, nil)
		must(err)
		everything := &statepb.Descriptor{Id: 1, Span: statepb.FromSpan(keys.Span{End: "\xff"}), Voters: []statepb.ReplicaID{1}}
		must(known.Become(&peerpb.Identity{Cluster: 1, Node: 1, Map: &statepb.Map{Shards: []*statepb.Descriptor{everything}}}, db.NewBatch()))

		lagging, err := shard.Load(db, shard.NewHeads(1<<20), 1, keys.Tree)
		must(err)
		txn := workspace.NewTxnID(5)
		_, err = lagging.Apply(db.NewBatch(), 1, statepb.Encode(&statepb.Command{
			Span: statepb.FromSpan(keys.Tree),
			Op: &statepb.Command_Prepare{Prepare: &statepb.Prepare{
				Attempt: &statepb.Attempt{Txn: txn[:], Id: 1, Bound: 5},
				Writes:  []*statepb.Write{{Key: []byte(keys.Entry("f")), Since: 5, Version: &statepb.Version{Kind: api.Kind_FILE}}},
			}},
		}))
		must(err)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		s := newSettler(ctx, &router.Router{Directory: known, Local: forgetful{}})
		if s.settle(ctx, replica{machine: &machine{Shard: lagging}}, lagging.View().Unresolved(), claim{at: 20}) == nil {
			t.Error("a reader was let past the intent")
		}
	})
}
