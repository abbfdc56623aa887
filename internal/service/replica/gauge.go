package replica

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Load is counted in reads of one small file. These are what other things cost, roughly.
const (
	writeLoad = 2
	dutyLoad  = 4 // a call to the oracle or the hub
	entryLoad = 8 // a small command, through the log
	chunkLoad = 16
)

// A gauge keeps what placement needs to know about one replica: how large, how busy, and where.
type gauge struct {
	count atomic.Int64 // since the last tick

	mu      sync.Mutex
	load    float64
	weight  float64    // of the seconds that load averages, each less as it ages
	samples []keys.Key // a ring of recently used keys
	oldest  int

	measured    keys.Span // what the shard owned when these were taken
	bytes       int64
	bytesMiddle keys.Key

	ticked time.Time
	// The shard's counts of bytes when it was last measured, compacted, and compacted for want of space.
	written, freed, compacted, reclaimed int64
}

func (g *gauge) size() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.bytes
}

func (g *gauge) note(k keys.Key, load int) {
	const oneIn, kept = 16, 256
	g.count.Add(int64(load))
	if rand.IntN(oneIn) >= load {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.samples) < kept {
		g.samples = append(g.samples, k)
	} else {
		g.samples[g.oldest], g.oldest = k, (g.oldest+1)%kept
	}
}

func (g *gauge) command(c *statepb.Command) {
	switch op := c.GetOp().(type) {
	case *statepb.Command_Prepare:
		if bulky(c) {
			return // a passing burst, which a split would only interrupt; what it leaves counts as size
		}
		for _, w := range op.Prepare.GetWrites() {
			g.note(keys.Key(w.GetKey()), writeLoad)
		}
	case *statepb.Command_PutChunk:
		g.note(c.Span.Keys().Start, chunkLoad)
	case *statepb.Command_Amend:
		g.note(c.Span.Keys().Start, entryLoad)
	}
}

// tick folds the latest count into an average over the last ten seconds or so.
// A new replica averages only over its own life, and so need not climb from zero.
func (g *gauge) tick() {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	count, elapsed, first := float64(g.count.Swap(0)), max(now.Sub(g.ticked), time.Second).Seconds(), g.ticked.IsZero()
	if g.ticked = now; first {
		return // nobody knows how long that count took
	}
	past := g.weight * math.Exp(-elapsed/10)
	g.weight = past + elapsed
	g.load = (past*g.load + count) / g.weight
}

// resized takes a new measurement. After a split it keeps only this half's share of the load.
func (g *gauge) resized(span keys.Span, bytes int64, middle keys.Key) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if before := len(g.samples); before > 0 && span != g.measured {
		g.samples, g.oldest = slices.DeleteFunc(g.samples, func(k keys.Key) bool { return !span.Contains(k) }), 0
		g.load *= float64(len(g.samples)) / float64(before)
	}
	g.measured, g.bytes, g.bytesMiddle = span, bytes, middle
}

func (g *gauge) describe(r *peerpb.ReplicaStatus) {
	const enoughSamples, worthSplitting = 64, 50
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.measured != r.Shard.Span.Keys() {
		return
	}
	r.Measured, r.Load, r.Bytes, r.BytesMiddle = true, float32(g.load), uint64(g.bytes), []byte(g.bytesMiddle)
	if len(g.samples) >= enoughSamples && g.load >= worthSplitting {
		r.LoadMiddle = []byte(keys.Middle(slices.Sorted(slices.Values(g.samples))))
	}
}

// Describe reports on every replica here.
func (s *Server) Describe() (all []*peerpb.ReplicaStatus) {
	for _, g := range s.host.Groups() {
		status := &peerpb.ReplicaStatus{Shard: g.Descriptor(), Leads: g.Leads(), Awaits: g.Awaits(), VotesAs: g.VotesAs(), Damaged: g.Damaged()}
		status.Stranded = g.Stranded()
		if status.Leads {
			health := g.Health()
			status.Healthy = uint32(health.Healthy)
			for _, lag := range health.Lagging {
				status.Lagging = append(status.Lagging, lag.Node)
			}
		}
		if r, ok := replicaOf(g); ok {
			r.gauge.describe(status)
		}
		all = append(all, status)
	}
	return all
}

// OutcomeBytes is the size of the outcome records here, when they were last measured.
func (s *Server) OutcomeBytes() (bytes int64) {
	for _, g := range s.host.Overlapping(keys.Outcomes) {
		if r, ok := replicaOf(g); ok {
			bytes += r.gauge.size()
		}
	}
	return bytes
}

// watchDuty keeps Duty up to date, until ctx ends.
func (s *Server) watchDuty(ctx context.Context) {
	for ticker := time.NewTicker(time.Second); ; s.duty.tick() {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// Duty is this node's load as the oracle or the hub.
func (s *Server) Duty() float64 {
	s.duty.mu.Lock()
	defer s.duty.mu.Unlock()
	return s.duty.load
}

// LeadsSystem reports whether this node thinks that it leads the system shard.
func (s *Server) LeadsSystem() bool {
	r, err := s.owner(keys.System)
	return err == nil && r.group.Leads()
}
