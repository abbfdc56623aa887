package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// Litter is a snapshot, a chunk and an outcome that nobody needs. When they have
// gone, a run knows that what it checked was a cluster that was collecting.
type Litter struct {
	session *session
	content *api.Content
}

// Litter leaves some. ctx governs its transaction for as long as that is watched.
func (w *Workload) Litter(ctx context.Context) (*Litter, error) {
	s, data := w.newAgent("").begin(ctx), w.chunk(stockSize)
	hash := workspace.HashOf(data)
	l := &Litter{s, &api.Content{Chunks: []*api.Chunk{{Hash: hash[:], Size: uint32(len(data))}}}}
	if s.put(w.config.Root.Join("litter"), data); s.err != nil {
		return nil, s.err
	}
	return l, errors.Join(s.client.Download(ctx, l.content, io.Discard), s.ask(ctx, s.tx.ID()))
}

// AwaitCollection returns once all of it has gone.
func (l *Litter) AwaitCollection(ctx context.Context) error {
	s := l.session
	defer s.end()
	for _, piece := range []struct {
		what string
		gone workspace.ErrorKind
		look func() error
	}{
		{"snapshot", workspace.Expired, func() error {
			s.err = nil
			s.stat(s.config.Root.Join(fmt.Sprint("litter", s.rng.Uint64())))
			return s.err
		}},
		{"chunk", workspace.MissingChunk, func() error { return s.client.Download(ctx, l.content, io.Discard) }},
		{"outcome", workspace.Forgotten, func() error { return s.ask(ctx, s.tx.ID()) }},
	} {
		for err := piece.look(); !errors.Is(err, piece.gone); err = piece.look() {
			if !Sleep(ctx, time.Second) {
				return fmt.Errorf("an old %s has not been collected: %w", piece.what, errors.Join(err, ctx.Err()))
			}
		}
	}
	return nil
}
