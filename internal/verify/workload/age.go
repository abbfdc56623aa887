package workload

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// TermsOf is what a cluster with these settings promises.
func TermsOf(s *api.Settings) history.Terms {
	return history.Terms{
		Retention:        time.Duration(s.GetRetentionMs()) * time.Millisecond,
		OutcomeRetention: time.Duration(s.GetOutcomeRetentionMs()) * time.Millisecond,
	}
}

// horizon is roughly the age at which things are really collected: mews keeps them a little longer than it must.
func (w *Workload) horizon() time.Duration { return w.config.Retention + 3*time.Second }

// outstay keeps a snapshot in use until about when it expires, and then commits
// what it staged at the start. Up to the last, any answer that it gets must be right.
func (a *agent) outstay(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	if a.oneIn(2) {
		s.put(a.bigFile(), a.stock())
	}
	s.observe()
	end, quiet := time.Now().Add(a.horizon()*time.Duration(80+a.rng.IntN(60))/100), a.oneIn(3)
	for s.err == nil && time.Now().Before(end) && a.pause(ctx, a.horizon()/10) {
		switch {
		case quiet: // so that its commit is the first to meet the floor
		case a.oneIn(10):
			s.check()
		case a.oneIn(3):
			s.read(a.bigFile())
		case a.oneIn(2):
			s.read(a.wideFile(a.rng.IntN(WideFiles)))
		default:
			s.observe()
		}
	}
	s.commit()
}

// recycle moves chunked files between shards, and writes content that has been
// written before, at a pace that has it wanted again about when it is swept.
func (a *agent) recycle(ctx context.Context) {
	s := a.begin(ctx)
	defer s.end()
	p := a.bigFile()
	s.read(p)
	switch roll := a.rng.IntN(4); {
	case roll < 2:
		s.put(p, a.stock())
	case roll < 3:
		s.rename(p, a.bigFile())
	default:
		s.change(history.Remove, p)
	}
	s.commit()
}

const stockSize = 8

// stock is one of a few chunks, which no other workload has.
func (a *agent) stock() []byte { return a.chunk(a.rng.Uint64N(stockSize)) }

func (w *Workload) chunk(n uint64) []byte {
	content, dice := []byte(w.config.Root), rand.NewPCG(w.config.Seed, n)
	for len(content) <= workspace.MaxInlineBytes {
		content = binary.LittleEndian.AppendUint64(content, dice.Uint64())
	}
	return content
}

// settle asks for unknown outcomes before they can be forgotten, since the record
// is a guess without them. Asking fences, so first it leaves them to others for a while.
func (a *agent) settle(ctx context.Context) {
	const patience = 4 * time.Second
	ids := a.ledger.unsettled()
	if !Sleep(ctx, patience) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var asking errgroup.Group
	for _, id := range ids {
		asking.Go(func() error { return a.ask(ctx, id) })
	}
	_ = asking.Wait() // the record has it
}
