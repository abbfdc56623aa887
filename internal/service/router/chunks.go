package router

import (
	"context"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// PutChunk makes data durable, as touched at a time.
func (r *Router) PutChunk(ctx context.Context, data []byte, at workspace.Timestamp) (*api.Chunk, error) {
	put := shard.PackChunk(data, at)
	_, err := r.Command(ctx, keys.Chunk(put.Hash).Only(), &statepb.Command{Op: &statepb.Command_PutChunk{PutChunk: put}})
	return &api.Chunk{Hash: put.Hash, Size: put.Size}, err
}

// GetChunk fetches the bytes that have a hash.
func (r *Router) GetChunk(ctx context.Context, hash []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil { // a file may have thousands
		return nil, err
	}
	chunk, err := r.FetchChunk(ctx, &api.GetChunkRequest{Hash: hash})
	return chunk.GetData(), err
}

// FetchChunk is GetChunk for a client, which may take them packed.
func (r *Router) FetchChunk(ctx context.Context, get *api.GetChunkRequest) (*api.GetChunkResponse, error) {
	response, err := r.Send(ctx, keys.Chunk(get.Hash).Only(), &peerpb.Request{Op: &peerpb.Request_GetChunk{GetChunk: get}})
	return response.GetChunk(), err
}

// Spill makes content fit to be stored, with chunks that are touched at a time.
func (r *Router) Spill(ctx context.Context, c *api.Content, at workspace.Timestamp) (*api.Content, error) {
	return c.Spill(func(data []byte) (*api.Chunk, error) { return r.PutChunk(ctx, data, at) })
}

// Touch records that chunks were wanted at a time, which keeps them from being
// collected. It returns the size of each, or zero for one that is not there.
func (r *Router) Touch(ctx context.Context, hashes [][]byte, at workspace.Timestamp) ([]uint32, error) {
	const perCommand = 4096
	sizes, positions := make([]uint32, len(hashes)), indexes(len(hashes))
	spanOf := func(i int) keys.Span { return keys.Chunk(hashes[i]).Only() }
	return sizes, Scatter(ctx, r, positions, spanOf, func(ctx context.Context, span keys.Span, positions []int) error {
		for some := range slices.Chunk(positions, perCommand) {
			touch := &statepb.Touch{At: uint64(at)}
			for _, i := range some {
				touch.Hashes = append(touch.Hashes, hashes[i])
			}
			result, err := r.Command(ctx, span, &statepb.Command{Op: &statepb.Command_Touch{Touch: touch}})
			if err != nil {
				return err
			}
			for n, size := range result.Sizes {
				sizes[some[n]] = size
			}
		}
		return nil
	})
}

func indexes(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}
