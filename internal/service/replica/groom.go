package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Groom keeps the data of this node's replicas in shape, until ctx ends: it
// measures them, collects their old versions, and gives the space back.
func (s *Server) Groom(ctx context.Context) {
	var chores sync.WaitGroup
	defer chores.Wait()
	retention := s.router.Directory.Retention()
	chores.Go(func() { s.every(ctx, time.Second, s.measure) })
	pause := min(max(retention/32, 250*time.Millisecond), 10*time.Second)
	chores.Go(func() { s.every(ctx, pause, s.collectAndNote) })
	chores.Go(func() { s.every(ctx, pause, s.shortenRecords) })
	chores.Go(func() { s.every(ctx, 2*time.Second, s.compact) })
	chores.Go(func() { s.reclaim(ctx) })
	chores.Go(func() { s.reclaimRemoved(ctx) })
	chores.Go(func() { s.watchBacklog(ctx) })
	chores.Go(func() { s.watchDuty(ctx) })
}

// every does a chore for each replica in turn, and again after a pause.
func (s *Server) every(ctx context.Context, pause time.Duration, chore func(context.Context, replica) error) {
	for ticker := time.NewTicker(pause); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		for _, g := range s.host.Groups() {
			if r, ok := replicaOf(g); ok && ctx.Err() == nil {
				if err := chore(ctx, r); errors.Is(err, errNoneNeedIt) {
					break
				} else if err != nil && !g.NoteDamage(err) {
					s.log.Debug("left for the next round", "shard", g.Descriptor().Id, "err", err)
				}
			}
		}
	}
}

// errNoneNeedIt is how a chore ends its round early.
var errNoneNeedIt = errors.New("no replica needs this for now")

// measure scans a shard only once its size has changed by a tenth, or it has been rewritten
// a few times over, so that it costs a small and fixed share of the writes.
func (s *Server) measure(_ context.Context, r replica) error {
	g, span := &r.gauge, r.View().Span
	g.tick()
	written, freed := r.Written.Load(), r.Freed.Load()
	grown, enough := written-g.written-(freed-g.freed), g.bytes/10+4<<10 // only this goroutine writes these
	if span == g.measured && max(grown, -grown) <= enough && written-g.written <= 40*enough {
		return nil
	}
	bytes, middle, err := r.Measure()
	if err == nil {
		g.written, g.freed = written, freed
		g.resized(span, bytes, middle)
	}
	return err
}

func (s *Server) collectAndNote(ctx context.Context, r replica) error {
	r.collected.CompareAndSwap(nil, new(time.Now()))
	err := s.collect(ctx, r)
	if err == nil {
		r.collected.Store(new(time.Now()))
	}
	return err
}

// CollectionLag is the longest that any replica here has gone without a collection that finished.
func (s *Server) CollectionLag() (lag time.Duration) {
	for _, g := range s.host.Groups() {
		if r, ok := replicaOf(g); ok && r.collected.Load() != nil {
			lag = max(lag, time.Since(*r.collected.Load()))
		}
	}
	return lag
}

// collect is the leader's to start. A shard that has no garbage logs nothing, and stays quiet.
func (s *Server) collect(ctx context.Context, r replica) error {
	span := r.View().Span
	if !r.group.Leads() || span.Empty() || !keys.Tree.Covers(span) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	floor := s.clock.Floor(s.router.Directory.Retention())
	for more, err := r.HasGarbage(floor); ; {
		if !more || err != nil {
			return err
		}
		var result *statepb.Result
		result, err = r.propose(ctx, &statepb.Command{Span: statepb.FromSpan(span), Op: &statepb.Command_Collect{Collect: &statepb.Collect{Floor: uint64(floor)}}})
		more = result.GetMore()
	}
}

// A recordScan is how far a replica has got in looking for long outcome records. One chore alone uses it.
type recordScan struct {
	next        keys.Key
	again, done bool
}

// shortenRecords drops the long messages that earlier versions kept in outcome records, and so for weeks, once the log
// no longer shows them. No new ones come, so one pass that leaves none is enough. It takes a page that has none at a time.
func (s *Server) shortenRecords(ctx context.Context, r replica) error {
	span, scan := r.View().Span, &r.recordScan
	if !r.group.Leads() || span.Empty() || !keys.Outcomes.Covers(span) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for !scan.done {
		if !span.Contains(scan.next) {
			*scan = recordScan{next: span.Start}
		}
		found, next, newer, err := r.LongRecords(keys.Span{Start: scan.next, End: span.End}, s.clock.Floor(s.space.Window()))
		if err == nil && len(found) > 0 {
			_, err = r.propose(ctx, &statepb.Command{Span: statepb.FromSpan(span), Op: &statepb.Command_Collect{Collect: &statepb.Collect{Shorten: found}}})
		}
		if err != nil {
			return err
		}
		scan.next, scan.again = next, scan.again || newer
		if scan.done = next == "" && !scan.again; len(found) == 0 {
			break
		}
	}
	return nil
}

// compact does not leave deleted data for Pebble to come across, which on a
// quiet store it never would. It waits until there is half as much as is live.
func (s *Server) compact(ctx context.Context, r replica) error {
	const least = 4 << 20
	freed, span := r.Freed.Load(), r.View().Span
	if span.Empty() || freed-r.gauge.compacted < max(least, r.gauge.size()/2) {
		return nil
	}
	// A store that takes less room than its data would uncompressed is in no hurry, and a busy one gets there by itself.
	var live int64
	for _, g := range s.host.Groups() {
		if other, ok := replicaOf(g); ok {
			live += other.gauge.size()
		}
	}
	if int64(shard.DiskBytes(s.host.DB.Metrics())) < live {
		return errNoneNeedIt
	}
	r.gauge.compacted = freed
	return s.compactAll(ctx, keys.Extents(r.group.Descriptor().Shard(), span))
}

func (s *Server) compactAll(ctx context.Context, extents []keys.Extent) error {
	for _, e := range extents {
		if err := s.host.DB.Compact(ctx, e.Start, e.End, false); err != nil {
			return err
		}
	}
	return nil
}

// reclaim gives back all the space that it can while the disk is low, including that of truncated logs.
// Writes may be refused by then, and so would never set off the compactions that do this at other times.
func (s *Server) reclaim(ctx context.Context) {
	const worthwhile = 256 << 10
	s.every(ctx, time.Second, func(ctx context.Context, r replica) error {
		if !s.space.Low() {
			return errNoneNeedIt
		}
		changed := r.Freed.Load() + worthwhile // what was freed before a restart is unknown, so the first time always counts
		if s.space.Full() {
			changed += r.Written.Load()
		}
		if changed-r.gauge.reclaimed < worthwhile || r.View().Span.Empty() {
			return nil
		}
		r.gauge.reclaimed = changed
		return s.compactAll(ctx, extentsWithLog(r.group.Descriptor().Shard(), r.View().Span))
	})
}

// reclaimRemoved does the same for the replicas that have moved away. It begins sooner, since it has little to write.
func (s *Server) reclaimRemoved(ctx context.Context) {
	for ticker := time.NewTicker(time.Second); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if !s.space.Low() && !s.space.NearlyOut() {
			continue
		}
		for id, span := range s.host.TakeRemoved() {
			if err := s.compactAll(ctx, extentsWithLog(id, span)); err != nil {
				s.log.Debug("a removed replica was not compacted", "shard", id, "err", err)
			}
		}
	}
}

func extentsWithLog(id keys.ShardID, span keys.Span) []keys.Extent {
	return append(keys.Extents(id, span), keys.Extent{Start: keys.Group(id, 0), End: keys.Group(id, 0xff)})
}

func (s *Server) watchBacklog(ctx context.Context) {
	const deepest = 12 // files that a read may have to look in, above the sorted levels
	for ticker := time.NewTicker(time.Second); ; {
		select {
		case <-ticker.C:
			s.backlogged.Store(s.host.DB.Metrics().Levels[0].Sublevels > deepest)
		case <-ctx.Done():
			return
		}
	}
}

// census catches up first, and takes the floor last: see the steward's sweep.
func (s *Server) census(ctx context.Context, r replica, span keys.Span, c *peerpb.Census) (_ *peerpb.Response, err error) {
	if err := r.group.CatchUp(ctx); err != nil {
		return nil, err
	}
	response := &peerpb.Response{OldestIntent: uint64(r.View().OldestIntent())}
	var next keys.Key
	switch {
	case keys.Tree.Covers(span):
		response.Hashes, next, err = r.ChunksNamed(span)
	case keys.Chunks.Covers(span):
		response.Hashes, next, err = r.ChunksUntouched(span, workspace.Timestamp(c.GetBelow()))
	default:
		return nil, errMalformed
	}
	view := r.View()
	if !view.Span.Covers(span) {
		return nil, shard.ErrNotOwned
	}
	response.Next, response.Floor = []byte(next), uint64(view.Floor)
	return response, err
}
