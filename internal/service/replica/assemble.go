package replica

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/workspace"
)

// The assembler works out what patched files hold. It remembers its last result
// for each of a few, since the next reader most likely wants that and a little more.
type assembler struct {
	router *router.Router
	recent *lru.Cache[keys.Key, assembly]
}

// An assembly is a base with its first so many patches applied. It never changes.
type assembly struct {
	base, last workspace.Timestamp
	// A patch that lands late, among earlier ones, shows in the count.
	patches int
	content *api.Content
}

func newAssembler(r *router.Router) *assembler {
	const files = 16
	recent, _ := lru.New[keys.Key, assembly](files) // it fails only for a size below one
	return &assembler{r, recent}
}

func (a assembly) starts(c mvcc.Chain) bool {
	return a.content != nil && a.base == c.Base.At && a.patches <= len(c.Patches) && c.Patches[a.patches-1].At == a.last
}

// content is what the file at k holds in the snapshot at ts. It must not be changed.
func (a *assembler) content(ctx context.Context, reader *mvcc.Reader, k keys.Key, ts workspace.Timestamp) (*api.Content, error) {
	chain, err := reader.Chain(k, ts)
	if err != nil || len(chain.Patches) == 0 {
		return chain.Content, err
	}
	from, todo := chain.Content, chain.Patches
	known, _ := a.recent.Get(k)
	if known.starts(chain) {
		if from, todo = known.content, todo[known.patches:]; len(todo) == 0 {
			return from, nil
		}
	}
	content, err := a.open(ctx, from, chain.Swaps())
	if err != nil {
		return nil, err
	}
	for _, v := range todo {
		if content.Data, err = v.Patches.Apply(content.Data); err != nil {
			return nil, workspace.Errorf(workspace.Internal, "a bug in mews: the patch that landed at %d does not apply: %v", v.At, err).At(k.Path())
		}
	}
	if last := todo[len(todo)-1].At; last >= known.last {
		a.recent.Add(k, assembly{chain.Base.At, last, len(chain.Patches), content})
	}
	return content, nil
}

func (a *assembler) open(ctx context.Context, c *api.Content, forSwap bool) (*api.Content, error) {
	return c.Open(forSwap, func(chunk *api.Chunk) ([]byte, error) { return a.router.GetChunk(ctx, chunk.Hash) })
}
