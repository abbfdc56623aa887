package shard

import (
	"encoding/binary"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

func TestAPageOfTheCensusMayEndAmongTheVersionsOfOneFile(t *testing.T) {
	const versions, distinct = 24, 12
	f, want := newFixture(t, keys.Tree), map[string]bool{}
	for version := range uint64(versions) {
		content := new(api.Content)
		for i := range uint64(workspace.MaxFileChunks) {
			hash := binary.BigEndian.AppendUint64(make([]byte, 24), version%distinct<<32|i/2)
			content.Chunks, want[string(hash)] = append(content.Chunks, &api.Chunk{Hash: hash, Size: 1}), true
		}
		f.must(f.db.Set(keys.Manifest(keys.Entry("file"), version), content.Pack(), nil))
	}
	for rest := keys.Tree; rest.Start != ""; {
		hashes, next, err := f.ChunksNamed(rest)
		f.must(err)
		if len(hashes) > censusBound+workspace.MaxFileChunks {
			t.Fatalf("a page has %d hashes", len(hashes))
		} else if next != "" && (next <= rest.Start || !keys.Entry("file").Only().Contains(next)) {
			t.Fatalf("after %q comes %q", rest.Start, next)
		}
		for _, hash := range hashes {
			delete(want, string(hash))
		}
		rest.Start = next
	}
	if len(want) > 0 {
		t.Errorf("%d chunks that are in use were left out", len(want))
	}
}
