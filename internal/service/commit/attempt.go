package commit

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// An attempt is one pass through the protocol. Its intents are its own: even
// another attempt at the same transaction must wait for them, or have it fenced.
type attempt struct {
	*job
	name *statepb.Attempt
	// risked says that a Decide has been sent, and may land even if no answer came.
	risked bool
	// hurry tells the lease that readers are waiting on it.
	hurry chan struct{}
	// prepared is closed once all its intents are laid.
	prepared chan struct{}
}

// attempt returns an undecided record if it found conflicts, was fenced, or had to wait for its clearance.
func (j *job) attempt(ctx context.Context) (*statepb.Outcome, error) {
	j.latest = &statepb.Attempt{Txn: j.id[:], Id: rand.Uint64() | 1, Bound: uint64(j.Clock.Known())}
	a := &attempt{job: j, name: j.latest, hurry: make(chan struct{}, 1), prepared: make(chan struct{})}

	live, stop := context.WithCancel(ctx)
	overtaken := make(chan *statepb.Outcome, 1)
	go func() {
		overtaken <- a.renewLease(live)
		stop()
	}()
	record, err := a.run(live)
	stop()
	if err != nil && ctx.Err() == nil {
		if final := <-overtaken; final != nil {
			record, err = final, nil
		}
	}
	go a.resolve(record)
	return record, err
}

func (a *attempt) run(ctx context.Context) (*statepb.Outcome, error) {
	conflicts, err := a.prepare(ctx)
	if err != nil || len(conflicts) > 0 {
		a.conflicts = conflicts
		return nil, err
	}
	if granted, err := a.clearance.await(); !granted {
		return nil, err
	}
	close(a.prepared)
	a.reached(Prepared)
	for {
		stamp, err := a.Clock.Now(ctx)
		if err != nil {
			return nil, err
		}
		a.reached(Stamped)
		found, err := a.validate(ctx, validation{dependencies: a.guards, held: a.held, until: stamp, by: a.name})
		if a.conflicts = found.Conflicts; err != nil || len(a.conflicts) > 0 {
			return nil, err
		} else if found.misfit != nil {
			return nil, found.misfit
		}
		a.reached(Validated)

		a.risked = true
		record, err := a.amend(ctx, &statepb.Amend{Op: &statepb.Amend_Decide{Decide: &statepb.Decide{
			Attempt: a.name.Id, At: uint64(stamp), Digest: a.digest, Message: a.message, Author: a.author, Identity: a.identity,
		}}})
		if err != nil {
			return nil, err
		}
		if _, over := record.Fate(a.name.Id); over {
			a.reached(Decided)
			return record, nil
		}
		// A reader has been promised that the commit lands higher than this stamp.
		a.held = stamp
		if record.Standing(a.name.Id).Protected() && len(a.hurry) == 0 {
			a.hurry <- struct{}{}
		}
	}
}

func (a *attempt) amend(ctx context.Context, amend *statepb.Amend) (*statepb.Outcome, error) {
	amend.Txn, amend.Attempt = a.name.Txn, a.name.Id
	return a.Router.Amend(ctx, amend)
}

// renewLease shows those who wait on the attempt that it is alive, and whether it may be waiting
// for them. Most attempts are over before the first renewal. It returns the record if that says so too.
func (a *attempt) renewLease(ctx context.Context) *statepb.Outcome {
	const usual, hurried, slowPrepare = 250 * time.Millisecond, 30 * time.Millisecond, 80 * time.Millisecond
	preparing, said := a.prepared, false
	for interval := slowPrepare; ; {
		select {
		case <-time.After(interval):
			if interval == slowPrepare {
				interval = usual
			}
		case <-preparing:
			if preparing, interval = nil, usual; !said {
				continue
			}
		case <-a.hurry:
			interval = hurried
		case <-ctx.Done():
			return nil
		}
		said = true
		record, _ := a.amend(ctx, &statepb.Amend{Op: &statepb.Amend_Renew{Renew: true}, Preparing: preparing != nil}) // at worst, the lease lapses
		if _, over := record.Fate(a.name.Id); over {
			return record
		}
	}
}

func (a *attempt) prepare(ctx context.Context) ([]workspace.Conflict, error) {
	const manyWrites = 1000
	var found conflictSet
	err := router.Scatter(ctx, a.Router, a.writes, (*write).span, func(ctx context.Context, span keys.Span, writes []*write) error {
		// After a split, carry on from where it came: starting over, a large commit might never get through.
		writes = slices.DeleteFunc(slices.Clone(writes), func(w *write) bool { return w.laidBy == a.name.Id })
		for len(writes) > 0 {
			var part []*write
			part, writes = nextPart(writes)
			prepare, err := a.encode(ctx, part)
			if err != nil {
				return err
			}
			result, err := a.Router.Command(ctx, span, &statepb.Command{Op: &statepb.Command_Prepare{Prepare: prepare}})
			if err != nil || len(result.Conflicts) > 0 {
				found.add(result.GetConflicts(), "")
				return err
			}
			for _, w := range part {
				w.laidBy = a.name.Id
			}
			if len(writes) > 0 || len(a.writes) > manyWrites { // a small commit that starts over is getting nowhere
				admission.Progressed(ctx)
			}
			a.reached(PartPrepared)
		}
		return nil
	})
	return found.page().Conflicts, err
}

// nextPart cuts off as many writes as make a log entry of a decent size.
func nextPart(writes []*write) (part, rest []*write) {
	const partBytes, overhead = 1 << 20, 64
	n := 0
	for size := 0; n < len(writes) && size < partBytes; n++ {
		v := writes[n].version
		size += overhead + len(writes[n].key) + v.Patches.SizeVT() + int(min(v.Size, workspace.MaxInlineBytes)+v.Size/workspace.MaxChunkBytes*overhead)
	}
	return writes[:n], writes[n:]
}

// encode fetches the content of moved files only now, a part at a time, so that
// moving a large directory needs little memory.
func (a *attempt) encode(ctx context.Context, part []*write) (*statepb.Prepare, error) {
	moved, spilled := map[workspace.Path]*api.Content{}, false
	for rest := part; len(rest) > 0; {
		var sources []workspace.Path
		var large bool
		sources, large, rest = nextSources(rest)
		some, err := a.fetchMoved(ctx, sources, large, moved)
		if spilled = spilled || some; err != nil {
			return nil, err
		}
	}
	prepare := &statepb.Prepare{Attempt: a.name, Touched: uint64(a.touched), Writes: make([]*statepb.Write, len(part))}
	if spilled {
		prepare.Touched = cmp.Or(prepare.Touched, a.name.Bound)
	}
	for i, w := range part {
		content, v := cmp.Or(moved[w.source], w.content), w.version
		prepare.Writes[i] = &statepb.Write{
			Key: []byte(w.key), Since: uint64(a.snapshot), Edit: w.edits(), Body: content.Pack(),
			Version: &statepb.Version{
				Kind: v.Kind, Executable: v.Executable, Size: v.Size, Hash: v.Hash,
				Shared: v.Shared, Moved: v.Moved, Chunked: len(content.GetChunks()) > 0,
				Patches: v.Patches, Partial: v.Partial,
			},
		}
	}
	return prepare, nil
}

// nextSources cuts off as many moved files as may be fetched at once. A large file is usually
// a short list of chunks, but if it has been patched it comes whole, so it counts at its size.
func nextSources(writes []*write) (sources []workspace.Path, large bool, rest []*write) {
	size := uint64(0)
	for i, w := range writes {
		if w.source == workspace.Root || w.version.Size == 0 {
			continue
		}
		if size += w.version.Size; size > workspace.MaxSwapFileBytes && len(sources) > 0 {
			return sources, large, writes[i:]
		}
		sources, large = append(sources, w.source), large || w.version.Size > workspace.MaxInlineBytes
	}
	return sources, large, nil
}

// fetchMoved adds the content of sources to moved, fit to be stored, and reports whether it has made chunks for that.
func (a *attempt) fetchMoved(ctx context.Context, sources []workspace.Path, large bool, moved map[workspace.Path]*api.Content) (spilled bool, err error) {
	if large {
		leave, err := a.LargeMoves.Take(ctx)
		if err != nil {
			return false, err
		}
		defer leave()
	}
	items, err := fetch(ctx, a.Router, a.snapshot, sources, api.ListRequest_CONTENT)
	if err != nil {
		return false, err
	}
	for source, item := range items {
		spilled = spilled || len(item.Content.GetData()) > workspace.MaxInlineBytes // it has been patched
		if moved[source], err = a.Router.Spill(ctx, item.Content, a.Clock.Known()); err != nil {
			return false, err
		}
	}
	if large {
		admission.Progressed(ctx)
	}
	return spilled, nil
}

// resolve tidies up after the attempt. Whatever it misses, the sweeper will find.
func (a *attempt) resolve(record *statepb.Outcome) {
	ctx, cancel := context.WithTimeout(a.Background, 10*time.Second)
	defer cancel()
	at, over := record.Fate(a.name.Id)
	if !over && a.risked {
		// The intents may be dropped only once the Decide can no longer land.
		fenced, err := a.amend(ctx, &statepb.Amend{Op: &statepb.Amend_Fence{Fence: &statepb.Fence{Senior: true}}})
		if at, over = fenced.Fate(a.name.Id); err != nil || !over {
			return
		}
	}
	if at != 0 {
		a.Relay.Announce(at, a.first, a.edits())
	}
	_ = router.Scatter(ctx, a.Router, a.writes, (*write).span, func(ctx context.Context, span keys.Span, _ []*write) error {
		_, err := a.Router.Command(ctx, span, &statepb.Command{Op: &statepb.Command_Resolve{
			Resolve: &statepb.Resolve{Attempt: a.name.Id, At: uint64(at)},
		}})
		if err == nil && at != 0 {
			a.reached(PartResolved)
		}
		return err
	})
}
