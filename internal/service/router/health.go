package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// shunned is the nodes that have lately failed, or been outrun, and are asked last.
// One slow answer costs a node a moment; each that follows soon after doubles it.
type shunned struct{ nodes sync.Map }

type sentence struct {
	until  time.Time
	length time.Duration
}

func (s *shunned) has(node statepb.NodeID) bool {
	last, ok := s.nodes.Load(node)
	return ok && time.Now().Before(last.(sentence).until)
}

func (s *shunned) add(node statepb.NodeID) {
	const shortest, longest = 100 * time.Millisecond, 4 * time.Second
	now, length := time.Now(), shortest
	if last, ok := s.nodes.Load(node); ok {
		if last := last.(sentence); now.Before(last.until) {
			return // this is the same offence
		} else if now.Sub(last.until) < last.length {
			length = min(2*last.length, longest)
		}
	}
	s.nodes.Store(node, sentence{now.Add(length), length})
}

const shortestHedge, longestHedge = 10 * time.Millisecond, 100 * time.Millisecond

// latency is a moving average of reads. When all are slow, as under overload,
// asking twice would only make it worse, so the wait for a hedge rises with it.
type latency struct{ mean atomic.Int64 }

func (l *latency) observe(began time.Time) {
	mean := l.mean.Load()
	l.mean.Store(mean + (int64(min(time.Since(began), longestHedge))-mean)/128) // a lost update does not matter
}

func (l *latency) hedgeAfter() time.Duration {
	return min(max(8*time.Duration(l.mean.Load()), shortestHedge), longestHedge)
}
