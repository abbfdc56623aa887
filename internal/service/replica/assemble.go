package replica

import (
	"bytes"
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/workspace"
)

// The assembler works out what patched files hold.
//
// Patches land out of order, and readers ask at different timestamps, so one result is
// seldom the start of the next. For each of a few files it keeps a checkpoint some way
// short of the end, where all readers agree. And it remembers where each swap found its
// text, so that going on from there takes no searching.
type assembler struct {
	router      *router.Router
	checkpoints *lru.Cache[keys.Key, assembly]
	offsets     *lru.Cache[swap, int]
}

// A checkpoint is short of the end by this many patches, or up to twice that.
const checkpointLag = 16

// An assembly is a base with its first so many patches applied. Once kept, it never changes.
type assembly struct {
	base, last workspace.Timestamp
	// A patch that lands late, among earlier ones, shows in the count.
	patches int
	// swapped says that all its chunks have been opened, which could give a chain of appends another hash.
	swapped bool
	content *api.Content
}

// A swap is named by the version that holds it, and its place there.
type swap struct {
	key   keys.Key
	at    workspace.Timestamp
	index int
}

func newAssembler(r *router.Router) *assembler {
	const files, swaps = 16, 1 << 15
	checkpoints, _ := lru.New[keys.Key, assembly](files) // these fail only for a size below one
	offsets, _ := lru.New[swap, int](swaps)
	return &assembler{r, checkpoints, offsets}
}

func (a assembly) starts(c mvcc.Chain) bool {
	return a.content != nil && a.base == c.Base.At && (!a.swapped || c.Swaps()) &&
		a.patches <= len(c.Patches) && (a.patches == 0 || c.Patches[a.patches-1].At == a.last)
}

// content is what the file at k holds in the snapshot at ts.
func (a *assembler) content(ctx context.Context, reader *mvcc.Reader, k keys.Key, ts workspace.Timestamp) (*api.Content, error) {
	chain, err := reader.Chain(k, ts)
	if err != nil || len(chain.Patches) == 0 {
		return chain.Content, err
	}
	return a.assemble(ctx, k, chain)
}

func (a *assembler) assemble(ctx context.Context, k keys.Key, chain mvcc.Chain) (_ *api.Content, err error) {
	known, _ := a.checkpoints.Get(k)
	from, due := known, max(len(chain.Patches)/checkpointLag-1, 0)*checkpointLag
	if !known.starts(chain) {
		from = assembly{base: chain.Base.At, last: chain.Base.At, content: chain.Content}
	}
	// A reader of an old snapshot leaves the checkpoint alone.
	keep := known.starts(chain) && due > known.patches || !known.starts(chain) && chain.Patches[len(chain.Patches)-1].At >= known.last
	content, err := a.open(ctx, from.content, chain.Swaps())
	if err != nil {
		return nil, err
	}
	for i, last := from.patches, from.last; i < len(chain.Patches); i, last = i+1, chain.Patches[i].At {
		if keep && i == due && len(content.Data) <= workspace.MaxSwapFileBytes {
			a.checkpoints.Add(k, assembly{chain.Base.At, last, i, chain.Swaps(), &api.Content{Chunks: content.Chunks, Data: bytes.Clone(content.Data)}})
		}
		if content.Data, err = a.replay(ctx, content.Data, k, chain.Patches[i]); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			return nil, workspace.Errorf(workspace.Internal, "a bug in mews: the patch that landed at %d does not apply: %v", chain.Patches[i].At, err).At(k.Path())
		}
	}
	return content, nil
}

// replay applies patches that have landed. The text of such a swap is in the
// file exactly once, so if it is at the remembered offset, that is the place.
func (a *assembler) replay(ctx context.Context, data []byte, k keys.Key, v mvcc.Version) (_ []byte, err error) {
	for i, p := range v.Patches.GetList() {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		offset := len(data)
		if p.IsSwap() {
			name := swap{k, v.At, i}
			offset, _ = a.offsets.Get(name)
			if offset > len(data) || !bytes.HasPrefix(data[offset:], p.Old) {
				if offset, err = p.Find(data); err != nil {
					return nil, err
				}
				a.offsets.Add(name, offset)
			}
		}
		data = p.ApplyAt(data, offset)
	}
	return data, nil
}

func (a *assembler) open(ctx context.Context, c *api.Content, forSwap bool) (*api.Content, error) {
	return c.Open(forSwap, func(chunk *api.Chunk) ([]byte, error) { return a.router.GetChunk(ctx, chunk.Hash) })
}
