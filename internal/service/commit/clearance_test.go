package commit

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/notice"
	"github.com/kestrel-works/mews/internal/service/oracle"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// slowChunks is an empty tree that counts intents, and whose chunks do not answer until they are up.
type slowChunks struct {
	up         chan struct{}
	laid, held atomic.Int32
}

func (s *slowChunks) Call(_ context.Context, r *peerpb.Request) (*peerpb.Response, error) {
	result := &statepb.Result{Outcome: new(statepb.Outcome)}
	switch c := r.GetCommand(); {
	case c.GetTouch() != nil:
		<-s.up
		result.Sizes = []uint32{1}
	case c.GetPrepare() != nil:
		s.laid.Add(1)
		s.held.Add(1)
	case c.GetResolve() != nil:
		s.held.Add(-1)
	case c.GetAmend().GetDecide() != nil:
		return nil, errDecided
	}
	return &peerpb.Response{Result: result, Timestamp: 2, Items: []*router.Item{{}}}, nil
}

var errDecided = workspace.Errorf(workspace.Invalid, "it got as far as deciding")

// oneShard is the directory of a node that has everything in one shard.
func oneShard(t *testing.T) *directory.Directory {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	everything := &statepb.Descriptor{Id: 1, Span: statepb.FromSpan(keys.Span{Start: "c", End: "u"}), Generation: 1, Voters: []uint64{statepb.NewReplicaID(1)}}
	identity := &peerpb.Identity{Cluster: 1, Node: 1, Map: &statepb.Map{Version: 1, Members: []*statepb.Member{{Id: 1}}, Shards: []*statepb.Descriptor{everything}}}
	known, opening := directory.Open(db, nil)
	if err := errors.Join(opening, known.Become(identity, db.NewBatch())); err != nil {
		t.Fatal(err)
	}
	return known
}

func TestACommitHoldsNothingWhileItsChunksAreDown(t *testing.T) {
	known := oneShard(t)
	txn, err := Parse(t.Context(), &api.CommitRequest{Txn: workspace.NewTxnID(1).String(), Snapshot: 1, Changes: []*api.Change{{
		Path: "f", Op: &api.Change_Put_{Put: &api.Change_Put{Content: &api.Content{Chunks: []*api.Chunk{{Hash: make([]byte, 32), Size: 1}}}}},
	}}}, "")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		shards := &slowChunks{up: make(chan struct{})}
		r := &router.Router{Directory: known, Local: shards}
		c := &Coordinator{Background: t.Context(), Router: r, Clock: oracle.NewClock(t.Context(), r), Relay: notice.NewRelay(t.Context(), r)}
		time.AfterFunc(10*time.Second, func() {
			if laid, held := shards.laid.Load(), shards.held.Load(); laid != 1 || held != 0 {
				t.Errorf("it has laid its intent %d times, and holds %d", laid, held)
			}
			close(shards.up)
		})
		if _, _, err := c.Commit(t.Context(), txn); !errors.Is(err, errDecided) || shards.laid.Load() != 2 {
			t.Errorf("once they were up: %v, after laying it %d times", err, shards.laid.Load())
		}
		time.Sleep(time.Minute) // for the hedges
	})
}
