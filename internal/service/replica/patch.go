package replica

import (
	"context"
	"errors"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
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
