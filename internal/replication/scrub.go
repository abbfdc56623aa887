package replication

import (
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Most of a replica's bytes are seldom read, so it may be damaged and not know it. Before a
// node gives up its store, the others therefore read all that they would refill it from.

// scrubLasts is how long a scrub counts once nobody is asking about it.
const scrubLasts = 5 * time.Minute

type scrubbing struct {
	mu              sync.Mutex
	running, passed bool
	asked           time.Time
}

// Scrubbed reports whether the whole replica has lately been read without error. If not, it begins that, and does not wait.
func (g *Group) Scrubbed() bool {
	s := &g.scrubbing
	s.mu.Lock()
	defer s.mu.Unlock()
	if g.Machine() == nil || g.Damaged() {
		return false
	}
	s.passed, s.asked = s.passed && time.Since(s.asked) < scrubLasts, time.Now()
	if !s.passed && !s.running {
		s.running = true
		g.host.running.Go(func() {
			err := g.scrub()
			g.NoteDamage(err)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.running, s.passed = false, err == nil
		})
	}
	return s.passed
}

// scrub reads what a snapshot would, and shares the pace of snapshots.
func (g *Group) scrub() error {
	h := g.host
	select {
	case h.scrubbing <- struct{}{}:
		defer func() { <-h.scrubbing }()
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
	// A block in memory says nothing of the disk, unless it has only just come from there.
	if h.EmptyCaches != nil && time.Since(h.cachesEmptied) >= time.Minute {
		h.EmptyCaches()
		h.cachesEmptied = time.Now()
	}
	size := 0
	for _, extent := range keys.Extents(g.id, g.Span()) {
		if err := statepb.Each(h.DB, extent, func(key, value []byte) (err error) {
			if size += len(key) + len(value); size >= pieceBytes {
				err, size = h.pace.WaitN(h.ctx, min(size, h.pace.Burst())), 0
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
