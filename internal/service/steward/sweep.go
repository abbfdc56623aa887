package steward

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

func (s *Steward) sweepForever(ctx context.Context) {
	retention := s.Router.Directory.Retention()
	// The first comes early, or stewards who each served a short term would never sweep.
	interval := max(retention/4, time.Second)
	defer s.sweepFailure.Store(nil)
	for pause, failures := min(interval, time.Minute), 0; sleep(ctx, pause); pause = interval {
		soon, cancel := context.WithTimeout(ctx, max(retention, 10*time.Second))
		switch err := s.Sweep(soon); {
		case err == nil || ctx.Err() != nil:
			failures = 0
			s.sweepFailure.Store(nil)
		case failures < usualFailures:
			failures++
			s.Log.Info("the sweep will be tried again", "err", err)
		default:
			s.sweepFailure.Store(&err)
			s.Log.Warn("the sweep keeps failing, so old chunks and outcomes are not being deleted", "err", err)
		}
		cancel()
	}
}

// usualFailures is how many sweeps in a row a fault may spoil before that needs a person.
const usualFailures = 3

// SweepFailure says why this node's sweeps keep failing, or is empty.
func (s *Steward) SweepFailure() string {
	if err := s.sweepFailure.Load(); err != nil {
		return strings.ToValidUTF8((*err).Error(), "?")
	}
	return ""
}

// Sweep deletes the chunks and outcomes that are old and that nothing refers to.
// Each shard collects its own versions, but these two need a look at all of them.
// Commits go on meanwhile, so each step first shuts a door:
//
//  1. Raise every tree shard's floor, so that no commit can come to name a chunk
//     touched before it. Close the outcomes, so that no old transaction can commit.
//  2. Note the chunks that versions and intents name, and the oldest intent, on two replicas of each shard.
//  3. Drop the other chunks, each unless it has been touched since the floor.
//     Forget the outcomes that are closed, and older than every intent.
//
// Stopping at any point leaves only garbage behind.
func (s *Steward) Sweep(ctx context.Context) error {
	began, err := s.Clock.Now(ctx)
	if err != nil {
		return err
	}
	floor := s.Clock.Floor(s.Router.Directory.Retention())
	closed := s.Clock.Floor(time.Duration(s.Router.Directory.Settings().OutcomeRetentionMs) * time.Millisecond)
	if err := s.collect(ctx, keys.Tree, &statepb.Collect{Floor: uint64(floor)}); err != nil {
		return err
	}
	if err := s.collect(ctx, keys.Outcomes, &statepb.Collect{Closed: uint64(closed), LogFloor: uint64(floor)}); err != nil {
		return err
	}
	inUse := &marks{began: began, chunks: map[mark]bool{}, forgettable: closed}
	if err := s.census(ctx, keys.Tree, 0, inUse.add); err != nil {
		return err
	}
	if err := s.census(ctx, keys.Chunks, floor, func(ctx context.Context, span keys.Span, page *peerpb.Response) error {
		return s.drop(ctx, span, slices.DeleteFunc(page.Hashes, inUse.has), floor)
	}); err != nil {
		return err
	}
	return s.collect(ctx, keys.Outcomes, &statepb.Collect{Floor: uint64(inUse.forgettable), LogFloor: uint64(floor)})
}

// each takes the shards at a walk. All at once, they would hold up the oracle on this node, and reads on every other.
func (s *Steward) each(ctx context.Context, section keys.Span, fn func(context.Context, keys.Span) error) error {
	const gap, passesPerRetention = 20 * time.Millisecond, 40
	d := s.Router.Directory
	pace := rate.NewLimiter(rate.Every(min(gap, d.Retention()/time.Duration(passesPerRetention*max(len(d.Routes()), 1)))), 1)
	return s.Router.Each(ctx, section, func(ctx context.Context, span keys.Span) error {
		if err := pace.Wait(ctx); err != nil {
			return err
		}
		return fn(ctx, span)
	})
}

func (s *Steward) collect(ctx context.Context, section keys.Span, c *statepb.Collect) error {
	return s.each(ctx, section, func(ctx context.Context, span keys.Span) error {
		for {
			if result, err := s.Router.Command(ctx, span, &statepb.Command{Op: &statepb.Command_Collect{Collect: c}}); !result.GetMore() {
				return err
			}
		}
	})
}

func (s *Steward) census(ctx context.Context, section keys.Span, below workspace.Timestamp, fn func(context.Context, keys.Span, *peerpb.Response) error) error {
	return s.each(ctx, section, func(ctx context.Context, span keys.Span) error {
		return s.Router.Census(ctx, span, &peerpb.Census{Below: uint64(below)}, func(part keys.Span, page *peerpb.Response) error { return fn(ctx, part, page) })
	})
}

func (s *Steward) drop(ctx context.Context, span keys.Span, hashes [][]byte, below workspace.Timestamp) error {
	for some := range slices.Chunk(hashes, 1000) {
		drop := &statepb.DropChunks{Hashes: some, Below: uint64(below)}
		if _, err := s.Router.Command(ctx, span, &statepb.Command{Op: &statepb.Command_DropChunks{DropChunks: drop}}); err != nil {
			return err
		}
	}
	return nil
}

// A mark is the start of a hash. Two that are alike can only keep a chunk for longer.
type mark [8]byte

func markOf(hash []byte) (m mark) {
	copy(m[:], hash)
	return m
}

type marks struct {
	began workspace.Timestamp

	mu          sync.Mutex
	chunks      map[mark]bool
	forgettable workspace.Timestamp
}

// add refuses a shard that has collected anything since the sweep began. A rename
// touches no chunk, and could have taken a file from there to a shard already seen.
func (m *marks) add(_ context.Context, _ keys.Span, page *peerpb.Response) error {
	if workspace.Timestamp(page.Floor) > m.began {
		return errors.New("it took longer than versions are kept")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, hash := range page.Hashes {
		m.chunks[markOf(hash)] = true
	}
	if page.OldestIntent != 0 {
		m.forgettable = min(m.forgettable, workspace.Timestamp(page.OldestIntent))
	}
	return nil
}

func (m *marks) has(hash []byte) bool { return m.chunks[markOf(hash)] }
