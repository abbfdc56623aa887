package shard

import (
	"crypto/rand"
	"testing"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

func TestAChunkCostsItsBytesOnceAndThenTheTimeThatItIsKept(t *testing.T) {
	const size, second = 10_000, 1_000_000
	f, data := newFixture(t, keys.Chunks), make([]byte, size)
	_, _ = rand.Read(data) // it never fails
	put := &statepb.Command{Payer: "ann", Op: &statepb.Command_PutChunk{PutChunk: PackChunk(data, second)}}
	if cost := f.apply(keys.Chunks, put).Cost; cost.Payer != "ann" || cost.Stored < size {
		t.Errorf("the upload cost %+v", cost)
	}
	if cost := f.apply(keys.Chunks, put).Cost; cost != (Cost{Payer: "ann"}) {
		t.Errorf("its repeat cost %+v", cost)
	}
	touch := &statepb.Touch{Hashes: [][]byte{put.GetPutChunk().Hash}, At: 61 * second}
	if cost := f.apply(keys.Chunks, &statepb.Command{Payer: "bob", Op: &statepb.Command_Touch{Touch: touch}}).Cost; cost != (Cost{Payer: "bob", Kept: 60 * size}) {
		t.Errorf("keeping it for a minute cost %+v", cost)
	}
}

func TestAPrepareCostsOnlyIfItLaysIntents(t *testing.T) {
	f := newFixture(t, keys.Tree)
	if laid, blocked := f.prepare(1, 10, "file").Cost, f.prepare(2, 10, "file").Cost; laid.Stored == 0 || blocked.Stored != 0 {
		t.Errorf("a prepare cost %+v, and one that was blocked %+v", laid, blocked)
	}
}
