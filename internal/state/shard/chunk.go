package shard

import (
	"bytes"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// pieceBytes keeps Pebble's blocks small. Before it reports a bad checksum it hunts
// for the flipped bit, which in a block as large as a chunk takes it a minute.
const pieceBytes = 32 << 10

// PackChunk is the command that stores data.
func PackChunk(data []byte, at workspace.Timestamp) *statepb.PutChunk {
	hash := workspace.HashOf(data)
	p := &statepb.PutChunk{Hash: hash[:], Size: uint32(len(data)), At: uint64(at)}
	for piece := range slices.Chunk(data, pieceBytes) {
		p.Pieces = append(p.Pieces, api.Pack(piece))
	}
	return p
}

func (s *step) putChunk(p *statepb.PutChunk) (*statepb.Result, error) {
	if p.Size == 0 || p.Size > workspace.MaxChunkBytes || len(p.Pieces) != int(p.Size+pieceBytes-1)/pieceBytes {
		return nil, malformed("chunk")
	}
	result, err := s.touch(&statepb.Touch{Hashes: [][]byte{p.Hash}, At: p.At})
	if err == nil && result.Sizes[0] == 0 {
		k := keys.Chunk(p.Hash)
		for i, piece := range p.Pieces {
			_ = s.batch.Set(keys.ChunkPiece(k, i), piece, nil)
		}
		statepb.Store(s.batch, keys.Record(k), &statepb.ChunkRecord{Size: p.Size, Touched: p.At})
		s.Written.Add(int64(p.Size))
		s.cost.Stored = int64(p.SizeVT() + 2*len(k))
	}
	return result, err
}

// touch records that someone is about to name these chunks in a commit.
func (s *step) touch(t *statepb.Touch) (*statepb.Result, error) {
	if err := s.admitHashes(t.Hashes); err != nil {
		return nil, err
	}
	result := new(statepb.Result)
	for _, hash := range t.Hashes {
		stored, record := keys.Record(keys.Chunk(hash)), new(statepb.ChunkRecord)
		found, err := statepb.Load(s.db, stored, record)
		if err != nil {
			return nil, err
		}
		if found && record.Touched < t.At {
			kept := workspace.Timestamp(t.At).Time().Sub(workspace.Timestamp(record.Touched).Time()).Seconds()
			if s.LongestKept != nil { // an older chunk is here because a file names it, and not because of this touch
				kept = min(kept, s.LongestKept())
			}
			s.cost.Kept += float64(record.Size) * kept
			record.Touched = t.At
			statepb.Store(s.batch, stored, record)
		}
		result.Sizes = append(result.Sizes, record.Size)
	}
	return result, nil
}

func (s *step) admitHashes(hashes [][]byte) error {
	for _, hash := range hashes {
		if len(hash) != len(workspace.Hash{}) || !s.span.Contains(keys.Chunk(hash)) {
			return malformed("hash")
		}
	}
	return nil
}

// Chunk returns what has this hash, or nil if this replica has none. The hash checks the
// answer, here or if it is packed at the client, so it does not matter how far the replica lags.
func (s *Shard) Chunk(hash workspace.Hash, packed bool) (*api.GetChunkResponse, error) {
	stored := new(api.GetChunkResponse)
	if err := statepb.Each(s.db, keys.Bodies(keys.Chunk(hash[:]).Only()), func(_, piece []byte) error {
		stored.Pieces = append(stored.Pieces, bytes.Clone(piece))
		return nil
	}); err != nil || len(stored.Pieces) == 0 {
		return nil, err
	} else if packed {
		return stored, nil
	}
	data, err := stored.Unpacked()
	if err != nil || workspace.HashOf(data) != hash {
		return nil, workspace.Errorf(workspace.Corrupt, "the stored copy of chunk %s does not match its hash", hash)
	}
	return &api.GetChunkResponse{Data: data}, nil
}
