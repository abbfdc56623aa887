package oracle

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A batcher keeps at most so many fetches in flight. Callers who arrive meanwhile share the
// next, never one of those: it might have been confirmed before they arrived.
type batcher struct {
	ctx   context.Context
	fetch func(ctx context.Context, n int) (workspace.Timestamp, error)
	most  int

	mu       sync.Mutex
	next     *batch
	fetching int
}

type batch struct {
	size  int
	done  chan struct{}
	first workspace.Timestamp
	err   error
}

func (b *batcher) get(ctx context.Context, n int) (workspace.Timestamp, error) {
	b.mu.Lock()
	if b.next == nil {
		b.next = &batch{done: make(chan struct{})}
	}
	mine, offset := b.next, b.next.size
	mine.size += n
	if b.fetching < b.most {
		b.fetching++
		go b.run()
	}
	b.mu.Unlock()

	select {
	case <-mine.done:
		return mine.first + workspace.Timestamp(offset), mine.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (b *batcher) run() {
	const patience = 3 * time.Second
	for {
		b.mu.Lock()
		current := b.next
		if b.next = nil; current == nil {
			b.fetching--
		}
		b.mu.Unlock()
		if current == nil {
			return
		}
		ctx, cancel := context.WithTimeout(b.ctx, patience)
		current.first, current.err = b.fetch(ctx, current.size)
		cancel()
		close(current.done)
	}
}
