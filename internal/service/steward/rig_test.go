package steward

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/oracle"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A rig is a steward and real shards, without Raft or a network. The test moves
// its clock, and can step in before any request of a sweep.
type rig struct {
	*testing.T
	Steward
	db  *pebble.DB
	now atomic.Uint64
	// before, if set, may fail the request instead.
	before func(*peerpb.Request) error

	mu     sync.Mutex
	index  uint64
	shards []*shard.Shard
}

// retention is that of versions and of outcomes alike.
const retention = time.Hour

var (
	left  = keys.Span{Start: keys.Tree.Start, End: keys.Subtree("m").Start}
	right = keys.Span{Start: left.End, End: keys.Tree.End}
)

type silent struct{ pebble.Logger }

func (silent) Infof(string, ...any) {}

func newRig(t *testing.T) *rig {
	r := &rig{T: t}
	r.now.Store(uint64(workspace.Timestamp(0).Add(100 * retention)))
	var err error
	r.db, err = pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer, Logger: silent{}})
	r.must(err)
	t.Cleanup(func() { _ = r.db.Close() })

	ms := uint64(retention.Milliseconds())
	m := &statepb.Map{Version: 1, Members: []*statepb.Member{{Id: 1}}, Settings: &api.Settings{RetentionMs: ms, OutcomeRetentionMs: ms}}
	for i, span := range []keys.Span{keys.System, left, right, keys.Chunks, keys.Outcomes} {
		d := &statepb.Descriptor{Id: uint64(i + 1), Span: statepb.FromSpan(span), Generation: 1, Voters: []uint64{statepb.NewReplicaID(1)}}
		s, err := shard.Load(r.db, shard.NewHeads(1<<20), d.Shard(), span)
		r.must(err)
		m.Shards, r.shards = append(m.Shards, d), append(r.shards, s)
	}
	known, err := directory.Open(r.db, nil)
	r.must(err)
	r.must(known.Become(&peerpb.Identity{Cluster: 1, Node: 1, Map: m}, r.db.NewBatch()))
	r.Router = &router.Router{Directory: known, Local: r}
	r.Clock = oracle.NewClock(t.Context(), r.Router)
	return r
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Error(err)
	}
}

func (r *rig) tick() uint64 { return r.now.Add(1) }

// age makes all that has happened so far old enough to collect.
func (r *rig) age() { r.now.Add(uint64(workspace.Timestamp(0).Add(2 * retention))) }

func (r *rig) sweep() error { return r.Sweep(r.Context()) }

func (r *rig) owner(k keys.Key) *shard.Shard {
	for _, s := range r.shards {
		if s.View().Span.Contains(k) {
			return s
		}
	}
	return nil
}

// Call implements peerpb.ShardsServer.
func (r *rig) Call(_ context.Context, request *peerpb.Request) (*peerpb.Response, error) {
	if r.before != nil {
		if err := r.before(request); err != nil {
			return nil, err
		}
	}
	span := request.Span.Keys()
	switch op := request.Op.(type) {
	case *peerpb.Request_Command:
		result, err := r.apply(span, op.Command)
		return &peerpb.Response{Result: result}, err
	case *peerpb.Request_Census:
		return r.census(span, workspace.Timestamp(op.Census.Below))
	}
	return &peerpb.Response{Timestamp: r.tick()}, nil
}

func (r *rig) apply(span keys.Span, c *statepb.Command) (*statepb.Result, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index++
	c.Span = statepb.FromSpan(span)
	answer, err := r.owner(span.Start).Apply(r.db.NewBatch(), r.index, statepb.Encode(c))
	applied, _ := answer.(shard.Applied)
	return applied.Result, errors.Join(err, applied.Refusal)
}

func (r *rig) census(span keys.Span, below workspace.Timestamp) (_ *peerpb.Response, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.owner(span.Start)
	page := &peerpb.Response{Floor: uint64(s.View().Floor), OldestIntent: uint64(s.View().OldestIntent())}
	if span == keys.Chunks {
		page.Hashes, _, err = s.ChunksUntouched(span, below)
	} else {
		page.Hashes, _, err = s.ChunksNamed(span)
	}
	return page, err
}

// A chunk is its own content.
type chunk string

func (c chunk) hash() []byte {
	hash := workspace.HashOf([]byte(c))
	return hash[:]
}

// upload returns the time of the touch.
func (r *rig) upload(c chunk) uint64 {
	at := r.tick()
	_, err := r.apply(keys.Chunks, &statepb.Command{Op: &statepb.Command_PutChunk{PutChunk: shard.PackChunk([]byte(c), workspace.Timestamp(at))}})
	r.must(err)
	return at
}

// find touches a chunk, and returns when, or zero if it is not there.
func (r *rig) find(c chunk) uint64 {
	at := r.tick()
	result, err := r.apply(keys.Chunks, &statepb.Command{Op: &statepb.Command_Touch{Touch: &statepb.Touch{Hashes: [][]byte{c.hash()}, At: at}}})
	if r.must(err); result.Sizes[0] == 0 {
		return 0
	}
	return at
}

func (r *rig) has(c chunk) bool {
	data, err := r.owner(keys.Chunks.Start).Chunk(workspace.Hash(c.hash()), false)
	r.must(err)
	return data != nil
}

// prepare lays a new transaction's intent to put c at path, or if c is empty, to remove that.
func (r *rig) prepare(path workspace.Path, c chunk, touched uint64) (*statepb.Attempt, error) {
	now, k := r.tick(), keys.Entry(path)
	txn := workspace.NewTxnID(workspace.Timestamp(now))
	w := &statepb.Write{Key: []byte(k), Since: now, Version: new(statepb.Version)}
	if c != "" {
		w.Version = &statepb.Version{Kind: api.Kind_FILE, Chunked: true}
		w.Body = (&api.Content{Chunks: []*api.Chunk{{Hash: c.hash(), Size: uint32(len(c))}}}).Pack()
	}
	p := &statepb.Prepare{Attempt: &statepb.Attempt{Txn: txn[:], Id: now, Bound: now}, Writes: []*statepb.Write{w}, Touched: touched}
	_, err := r.apply(k.Only(), &statepb.Command{Op: &statepb.Command_Prepare{Prepare: p}})
	return p.Attempt, err
}

func (r *rig) resolve(path workspace.Path, a *statepb.Attempt) {
	_, err := r.apply(keys.Entry(path).Only(), &statepb.Command{Op: &statepb.Command_Resolve{Resolve: &statepb.Resolve{Attempt: a.Id, At: r.tick()}}})
	r.must(err)
}

func (r *rig) commit(path workspace.Path, c chunk, touched uint64) error {
	a, err := r.prepare(path, c, touched)
	if err == nil {
		r.resolve(path, a)
	}
	return err
}

// amend decides that the attempt has committed, or else only asks.
func (r *rig) amend(a *statepb.Attempt, decide bool) (committed bool, err error) {
	amend := &statepb.Amend{Txn: a.Txn, Attempt: a.Id}
	if decide {
		amend.Op = &statepb.Amend_Decide{Decide: &statepb.Decide{Attempt: a.Id, At: r.tick()}}
	}
	result, err := r.apply(keys.Outcomes, &statepb.Command{Op: &statepb.Command_Amend{Amend: amend}})
	return result.GetOutcome().GetState() == api.Outcome_COMMITTED, err
}
