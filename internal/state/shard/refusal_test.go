package shard

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Below the floor, "nothing has changed" could mean that the change is no longer kept.
func TestNothingRestsOnASnapshotBelowTheFloor(t *testing.T) {
	const floor = 50
	left := newFixture(t, keys.Tree)
	batch := left.db.NewBatch()
	Found(batch, &statepb.Descriptor{Id: 1}, nil, floor)
	left.must(batch.Commit(pebble.NoSync))
	left = left.open(1, keys.Tree)
	left.must(left.Split(left.db.NewBatch(), rightHalf.Start, 2))

	for path, half := range map[workspace.Path]*fixture{"a/f": left, "z/f": left.open(2, rightHalf)} {
		for _, since := range []uint64{floor - 1, floor} {
			_, read := half.changes(half.View().Span, since)
			prepared := half.prepare(since, since, path).Refusal
			if want := since < floor; errors.Is(read, workspace.Expired) != want || errors.Is(prepared, workspace.Expired) != want {
				t.Errorf("%s at %d: a read got %v, and a prepare %v", path, since, read, prepared)
			}
		}
	}
}

func TestAChunkThatFailsItsHashIsNotServed(t *testing.T) {
	f, hash := newFixture(t, keys.Chunks), workspace.HashOf([]byte("right"))
	f.must(f.db.Set(keys.ChunkPiece(keys.Chunk(hash[:]), 0), api.Pack([]byte("wrong")), pebble.NoSync))
	if data, err := f.Chunk(hash, false); data != nil || !errors.Is(err, workspace.Corrupt) {
		t.Errorf("got %q, %v", data, err)
	}
}
