// Package shard is the state machine that each Raft group replicates.
//
// It is deterministic: no network, clock or randomness. A command that cannot
// take effect gets the same refusal on every replica, and changes nothing. Any
// other error is this replica's own failure, and must stop it.
//
// One goroutine applies commands, while any number read. Readers take no lock.
// They use a View, which shows nothing before the store has it, and gives
// everything up before the store does.
package shard

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// ErrNotOwned refuses keys that are not, or are no longer, this replica's.
var ErrNotOwned = errors.New("the shard does not own those keys")

// A Shard is one replica's copy of a shard's state.
type Shard struct {
	db   *pebble.DB
	id   keys.ShardID
	view atomic.Pointer[View]

	heads    *Heads
	landings atomic.Uint64

	// LongestKept, if set, is the most seconds for which one touch puts off the collection of a chunk. Only costs depend on it.
	LongestKept func() float64

	// Written and Freed count bytes before compression, roughly, for whoever looks after the replica.
	Written, Freed atomic.Int64
}

// A View is the part of a shard's state that is kept in memory. It never changes.
type View struct {
	Span keys.Span
	// Floor is the lowest snapshot that can still be read, or in a shard of
	// outcomes, the birth of the oldest transaction that is still remembered.
	Floor workspace.Timestamp
	// Closed: no transaction born before this may commit any more.
	Closed workspace.Timestamp
	// Landed is at or above every change that the shard has above its floor.
	Landed workspace.Timestamp
	// Stale is closed when a newer view is published.
	Stale chan struct{}

	intents intents

	// In the system shard.
	Map     *statepb.Map
	Ceiling workspace.Timestamp
	Revoked *statepb.Revocations
}

// Load opens the state that db holds for a shard.
func Load(db *pebble.DB, heads *Heads, id keys.ShardID, span keys.Span) (*Shard, error) {
	s := &Shard{db: db, id: id, heads: heads}
	v := &View{Span: span, Stale: make(chan struct{})}
	floor := new(statepb.Mark)
	_, err := statepb.Load(db, keys.Local(id, keys.Floor), floor)
	v.Floor, v.Closed = workspace.Timestamp(floor.At), workspace.Timestamp(floor.Closed)
	if err == nil {
		err = s.loadIntents(v)
	}
	if err == nil {
		v.Landed, err = s.lastChange()
	}
	if err == nil && span == keys.System {
		err = s.loadSystem(v)
	}
	s.view.Store(v)
	return s, err
}

func (s *Shard) lastChange() (at workspace.Timestamp, _ error) {
	index := s.changesUpTo(mvcc.Latest)
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: index.Start, UpperBound: index.End})
	if err != nil {
		return 0, err
	}
	if it.Last() {
		at = workspace.Timestamp(keys.Number(it.Key(), 0))
	}
	return at, it.Close()
}

// View is the state as of the last command applied.
func (s *Shard) View() *View { return s.view.Load() }

// Read opens the versions of span for reading at snapshots from oldest up.
func (s *Shard) Read(span keys.Span, oldest workspace.Timestamp) (*mvcc.Reader, error) {
	r, err := mvcc.Open(s.db, s.id)
	if err != nil {
		return nil, err
	}
	// Data goes only after a view has given it up. So a view that still has it,
	// taken after the reader was opened, proves that the reader has it too.
	if err := s.View().Admits(span, oldest); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Admits fails unless the shard has span at snapshots from oldest up.
func (v *View) Admits(span keys.Span, oldest workspace.Timestamp) error {
	if !v.Span.Covers(span) {
		return ErrNotOwned
	}
	if oldest < v.Floor {
		return workspace.Errorf(workspace.Expired, "snapshot %d is older than the cluster keeps; retry the transaction, or begin a new one", oldest)
	}
	return nil
}

// An Applied is the answer to a command.
type Applied struct {
	Result  *statepb.Result
	Refusal error
	Cost    Cost
}

// A step is one command being applied. It writes to the batch and to next.
type step struct {
	*Shard
	batch  *pebble.Batch
	index  uint64
	span   keys.Span // the command's
	next   View
	dirty  bool // next differs from the published view
	landed []landing
	cost   Cost
	// restored is the bytes of patches that it has stored again, less those that it has landed.
	restored int
}

// Apply carries out the command at a log index, and commits batch with its
// writes added, so that they and the caller's record of progress are one write.
func (s *Shard) Apply(batch *pebble.Batch, index uint64, command []byte) (any, error) {
	st := step{Shard: s, batch: batch, index: index, next: *s.View()}
	result, err := st.run(command)
	if _, refused := errors.AsType[*workspace.Error](err); err != nil && !refused && !errors.Is(err, ErrNotOwned) {
		return nil, fmt.Errorf("shard %d, entry %d: %w", s.id, index, err)
	}
	return Applied{result, err, st.cost}, st.commit()
}

// run must write nothing if it refuses.
func (s *step) run(encoded []byte) (*statepb.Result, error) {
	var command statepb.Command
	if err := command.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, malformed("command")
	}
	if s.span = command.Span.Keys(); s.span.Empty() || !s.next.Span.Covers(s.span) {
		return nil, ErrNotOwned
	}
	s.cost.Payer = strings.Clone(command.Payer) // it outlives the entry
	switch op := command.Op.(type) {
	case *statepb.Command_Prepare:
		onlyDeletes := !AddsContent(&command) // asked first, since prepare drops the writes that are repeats
		result, err := s.prepare(op.Prepare)
		if onlyDeletes {
			s.cost.Deleting = int64(len(encoded))
		} else if err == nil && !result.GetBlocked() && len(result.GetConflicts()) == 0 && AddsContent(&command) {
			s.cost.Stored = int64(len(encoded))
		}
		return result, err
	case *statepb.Command_Resolve:
		return s.resolve(op.Resolve)
	case *statepb.Command_Fold:
		return s.fold(op.Fold)
	case *statepb.Command_Amend:
		return s.amend(op.Amend)
	case *statepb.Command_PutChunk:
		return s.putChunk(op.PutChunk)
	case *statepb.Command_Touch:
		return s.touch(op.Touch)
	case *statepb.Command_Collect:
		return s.collect(op.Collect)
	case *statepb.Command_DropChunks:
		return s.dropChunks(op.DropChunks)
	case *statepb.Command_RaiseCeiling:
		return s.raiseCeiling(op.RaiseCeiling)
	case *statepb.Command_Enrol:
		return s.enrol(op.Enrol)
	case *statepb.Command_Publish:
		return s.publish(op.Publish)
	case *statepb.Command_Revoke:
		return s.revoke(op.Revoke)
	}
	return nil, malformed("command")
}

func malformed(what string) error { return workspace.Errorf(workspace.Invalid, "malformed %s", what) }

// commit needs no sync: the log has the command, and would apply it again.
func (s *step) commit() error {
	if err := s.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	if len(s.landed) > 0 {
		s.advanceHeads(s.landed)
	}
	if s.dirty {
		s.replaceView(s.next)
	}
	return nil
}

func (s *Shard) replaceView(v View) {
	v.Stale = make(chan struct{})
	close(s.view.Swap(&v).Stale)
}

// Close gives up all keys, before the replica's data is removed or replaced.
func (s *Shard) Close() { s.replaceView(View{intents: newIntents()}) }
