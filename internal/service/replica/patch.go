package replica

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// mostSearchedFreely is how many bytes the swaps to one file may search without waiting for a turn.
const mostSearchedFreely = 2 * workspace.MaxSwapFileBytes

// misfit says why the patches do not apply to k, or is nil if they do.
func (s *Server) misfit(ctx context.Context, reader *mvcc.Reader, k keys.Key, at workspace.Timestamp, patches *api.Patches) (*workspace.Error, error) {
	var content *api.Content
	v, err := reader.Get(k, at)
	switch {
	case err != nil:
	case v.GetKind() == api.Kind_FILE:
		// Those who wait for a turn have not yet opened the file, so they hold no memory either.
		if min(v.Size, workspace.MaxSwapFileBytes)*uint64(len(patches.List)) > mostSearchedFreely {
			if err := s.swapping.of(ctx).take(ctx); err != nil {
				return nil, err
			}
			defer s.swapping.of(ctx).release()
		}
		content, err = s.assembler.content(ctx, reader, k, at)
	case v.Exists():
		return workspace.Errorf(workspace.NoMatch, "it is a %s, so it has no text to swap", workspace.Kind(v.Kind)), nil
	}
	if tooLarge := content.CheckSwappable(); err != nil || tooLarge != nil {
		return tooLarge, err
	}
	if len(content.GetChunks()) > 0 { // otherwise its data is all there, and ours to change
		if content, err = s.assembler.open(ctx, content, true); err != nil {
			return nil, err
		}
	}
	_, err = patches.ApplyContext(ctx, content.GetData())
	if misfit, ok := errors.AsType[*workspace.Error](err); ok {
		return misfit, nil
	}
	return nil, err
}

// A chain is folded once it has so many patches, or bytes of them, that they
// weigh a fair part of what folding would write again.
const (
	leastFolded, mostFolded = 64, 2048
	bytesPerPatch           = 1 << 10
	mostPatchBytes          = 1 << 20
	checkOneInEvery         = 16
)

// tendChains looks, now and then, at the files that p has patched.
func (s *Server) tendChains(r replica, p *statepb.Prepare) {
	for _, w := range p.GetWrites() {
		patches := w.GetVersion().GetPatches()
		if patches == nil || len(patches.List) < leastFolded && rand.IntN(checkOneInEvery) > patches.SizeVT()*checkOneInEvery/mostPatchBytes {
			continue
		}
		k := keys.Key(w.Key)
		if _, busy := s.folding.LoadOrStore(k, true); busy {
			continue
		}
		go func() {
			defer s.folding.Delete(k)
			if !s.open.TryRLock() {
				return
			}
			defer s.open.RUnlock()
			if err := s.fold(r, k); err != nil {
				s.log.Debug("not folded this time", "path", k.Path(), "err", err)
			}
		}()
	}
}

func (s *Server) fold(r replica, k keys.Key) error {
	ctx, cancel := context.WithTimeout(s.settler.ctx, settleTimeout)
	defer cancel()
	now := s.clock.Known()
	// Just below all that is on its way, there is nobody to wait for or to push.
	at := r.View().Settled(k.Only(), now)
	reader, err := s.read(ctx, r, reading{k.Only(), at, claim{at: at}, func(v *shard.View, found *shard.Obstacles) {
		v.Hiding(found, k.Only(), at, anyWrite)
	}})
	if err != nil {
		return err
	}
	defer reader.Close()
	chain, err := reader.Chain(k, at)
	if err != nil || !worthFolding(chain) {
		return err
	}
	content, err := s.assembler.content(ctx, reader, k, at)
	if err == nil {
		content, err = s.router.Spill(ctx, content, now)
	}
	if err == nil {
		_, err = s.router.Command(ctx, k.Only(), &statepb.Command{Op: &statepb.Command_Fold{Fold: &statepb.Fold{
			Key: []byte(k), At: uint64(chain.Patches[len(chain.Patches)-1].At), Body: rand.Uint64() | 1, Content: content, Touched: uint64(now),
		}}})
	}
	return err
}

func worthFolding(c mvcc.Chain) bool {
	rewritten, patches, patchBytes := c.Content.Len(), 0, 0
	if !c.Swaps() {
		rewritten %= workspace.MaxChunkBytes
	}
	for _, v := range c.Patches {
		patches, patchBytes = patches+len(v.Patches.GetList()), patchBytes+v.Patches.SizeVT()
	}
	return patches >= min(max(leastFolded, int(rewritten/bytesPerPatch)), mostFolded) || patchBytes >= mostPatchBytes
}
