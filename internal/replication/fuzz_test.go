package replication

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// These targets stop at decoding. Raft trusts a well-formed message from a member.

func FuzzEntry(f *testing.F) {
	split := append(make([]byte, headerSize), statepb.Encode(&replpb.Split{At: []byte("a5"), Child: 2})...)
	header{splitEntry, 7, 9}.put(split)
	f.Add(split)
	f.Add(split[:headerSize-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		h, body := parseEntry(data)
		again := append(make([]byte, headerSize), body...)
		if h.put(again); len(data) >= headerSize && !bytes.Equal(again, data) {
			t.Fatalf("%x comes back as %x", data, again)
		}
		_ = new(replpb.Split).UnmarshalVT(body)
	})
}

func FuzzFrame(f *testing.F) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgReadIndex, raftpb.MsgHup} {
		f.Add(statepb.Encode(&replpb.Frame{Messages: []*replpb.Message{
			{Shard: 1, From: 2, To: 1, Raft: encode(&raftpb.Message{Type: &kind, To: new(uint64(1)), Entries: []*raftpb.Entry{{Data: []byte("x")}}})},
			{Shard: 1, From: 2, To: 1, Question: &replpb.Testimony{Round: 1, Shard: &statepb.Descriptor{Id: 1}}},
		}}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame := new(replpb.Frame)
		if frame.UnmarshalVT(data) != nil {
			return
		}
		for _, m := range frame.Messages {
			if rm := decodeRaft(m); rm != nil && (raft.IsLocalMsg(rm.GetType()) || rm.GetTo() != m.To) {
				t.Fatalf("let through %v", rm)
			}
		}
	})
}

// Whatever pieces arrive, they may become only keys of the shard that they are for.
func FuzzSnapshotPieces(f *testing.F) {
	extents := keys.Extents(1, keys.Span{Start: "a", End: "b"})
	values := [][]byte{[]byte("one"), []byte("two")}
	for _, last := range [][]byte{keys.Record("a2"), keys.Record("b"), keys.Local(1, keys.Changes)} {
		f.Add(statepb.Encode(&replpb.Piece{Keys: [][]byte{keys.ChunkPiece("a1", 0), keys.Local(1, keys.Floor)}, Values: values}),
			statepb.Encode(&replpb.Piece{Keys: [][]byte{keys.Record("a1"), last}, Values: values, Last: true}))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		options := &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer, FormatMajorVersion: pebble.FormatNewest, Logger: quiet{}, MemTableSize: 256 << 10}
		options.EnsureDefaults()
		db, err := pebble.Open("", options)
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		stream := [][]byte{first, second}
		receive := func() (*replpb.Piece, error) {
			if len(stream) == 0 {
				return nil, io.EOF
			}
			piece, data := new(replpb.Piece), stream[0]
			stream = stream[1:]
			return piece, piece.UnmarshalVT(data)
		}
		tables := NewHost(Config{DB: db, DBOptions: options}).newTables()
		defer tables.discard()
		if tables.fill(extents, extents, new(replpb.Piece), receive) != nil {
			return
		}
		if err := db.Ingest(t.Context(), tables.paths); err != nil {
			t.Fatalf("accepted tables that would stop the node: %v", err)
		}
		for _, e := range extents {
			_ = db.DeleteRange(e.Start, e.End, pebble.NoSync)
		}
		_ = statepb.Each(db, keys.Extent{}, func(key, _ []byte) error {
			t.Errorf("%q is not the shard's", key)
			return nil
		})
	})
}
