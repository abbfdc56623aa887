package workload

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// A snapshot that is renewed moves at any time, even during a call. The record puts such a move before the
// call, which is true of either order so long as the call only adds to what the transaction relies on.
// So these agents never remove, swap or drop.

// newRenewer has dice from a series of its own, so that a seed gives the other agents the same with or without it.
func (w *Workload) newRenewer() *agent {
	return &agent{Workload: w, rng: rand.New(rand.NewPCG(w.config.Seed, ^w.renewers.Add(1))), client: w.config.Client, contends: true}
}

// noteRenewal records a move of the snapshot since it was last called.
func (s *session) noteRenewal() {
	if !s.how.Renews {
		return
	}
	since := s.steady
	s.steady = s.config.Recorder.Now()
	s.tx.Ended() // this waits for a renewal that is under way, so the next one begins after s.steady
	if now := s.tx.Snapshot(); now != s.snapshot {
		s.snapshot = now
		s.config.Recorder.RecordSince(since, &history.Event{Op: history.Renew, Txn: s.tx.ID(), Snapshot: now})
	}
}

// abide follows as a real agent does, often for longer than a snapshot is kept, and is mostly idle.
// If it loses, it retries, and leaves the conflicts open for long enough to be renewed past them.
func (a *agent) abide(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	born, retention := time.Now(), a.config.Retention
	s := a.open(ctx, history.Event{Op: history.Begin, Follows: true, Renews: true}, func() (*client.Txn, error) {
		return a.client.Begin(ctx, client.Follow(), client.Reserving(0))
	})
	defer s.end()
	for lasts := pick(a, retention/4, retention, a.horizon()*3/2); s.err == nil && time.Since(born) < lasts; {
		s.shelfWork()
		if !a.pause(ctx, lasts/3) {
			return
		}
	}
	for range 3 {
		// An outcome is forgotten by the age of its ID, and the record is a guess without it.
		// So no ID is sent at a greater age than one that is not renewed could be.
		if s.conflicted() || time.Since(born) > retention/2 {
			born = time.Now()
			conflicts := s.retry()
			a.pause(ctx, retention*2/3)
			s.mend(conflicts)
		}
		tooOld := time.AfterFunc(retention-time.Since(born), cancel)
		s.commit()
		if tooOld.Stop(); !s.conflicted() {
			return
		}
	}
}

func (s *session) shelfWork() {
	switch p := s.book(); s.rng.IntN(16) {
	case 0, 1, 2, 3:
		s.read(p)
	case 4, 5:
		s.stat(p)
	case 6, 7:
		s.list(s.shelf())
	case 8, 9:
		s.putText(p, s.line())
	case 10, 11:
		s.append(p, s.line())
	case 12: // an upload, which each renewal must keep
		s.write(s.shelf().Join("tome"), workspace.MaxInlineBytes+1)
	case 13: // which will soon change, and must then hold the snapshot back
		s.read(s.note())
	case 14:
		s.check()
	default:
		s.advance()
	}
}

// mend is repairAll with no drop. It too cuts a corner now and then.
func (s *session) mend(conflicts []workspace.Conflict) {
	changed := map[workspace.Path]bool{}
	for _, c := range conflicts {
		if s.review(c); c.Why == workspace.Wrote || c.Why == workspace.Appended {
			changed[c.Path] = true
		}
	}
	for _, p := range slices.Sorted(maps.Keys(changed)) {
		if !s.oneIn(10) {
			s.putText(p, s.line())
		}
	}
}

// restock changes one file on the shelves, beside or under the tasks that abide there.
func (a *agent) restock(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	if a.oneIn(4) {
		s.change(history.Remove, a.book())
	} else {
		s.putText(a.book(), s.line())
	}
	s.commit()
}
