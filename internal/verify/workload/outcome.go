package workload

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/workspace"
)

// commit reports whether the transaction is known to have landed.
func (s *session) commit() bool { return s.send(false) }

// commitWhileAsked races the commit with a query that aborts it if it gets there first.
func (s *session) commitWhileAsked() {
	if s.err != nil {
		return
	}
	// Commits take from a millisecond to a second, so spread the query over each scale.
	delay := time.Duration(s.rng.Int64N(int64(time.Millisecond << s.rng.IntN(9))))
	var wg sync.WaitGroup
	wg.Go(func() {
		if Sleep(s.ctx, delay) {
			_ = s.ask(s.ctx, s.tx.ID()) // the record has it
		}
	})
	if s.oneIn(8) {
		wg.Wait() // a commit that arrives late
	}
	s.send(true)
	wg.Wait()
}

func (s *session) send(asked bool) bool {
	if s.err != nil {
		return false
	}
	e := &history.Event{Op: history.Commit, Txn: s.tx.ID()}
	var abort *workspace.AbortError
	s.noteRenewal()
	defer s.noteRenewal()
	s.err = s.record(s.ctx, e, func() error {
		at, err := s.tx.Commit("")
		if errors.As(err, &abort) {
			e.Outcome, e.Conflicts = &workspace.Outcome{Reason: abort.Reason}, abort.Conflicts
			return nil
		} else if err == nil {
			e.Outcome = &workspace.Outcome{Committed: true, At: at}
		}
		return err
	})
	s.ledger.add(e.Txn, e.Outcome != nil)
	landed, lost := &s.progress.Commits, &s.progress.Conflicts
	if s.contends {
		landed, lost = &s.progress.Contended, &s.progress.Lost
	}
	switch s.abort = abort; {
	case s.err != nil:
	case abort == nil:
		s.count(landed)
		return true
	case abort.Reason == workspace.Conflicted:
		s.count(lost)
	case !asked:
		s.err = abort
	}
	return false
}

func (a *agent) ask(ctx context.Context, id workspace.TxnID) error {
	e := &history.Event{Op: history.Ask, Txn: id}
	return a.record(ctx, e, func() error {
		outcome, err := a.client.Outcome(ctx, id)
		if err == nil {
			e.Outcome = &outcome
		}
		if err == nil || errors.Is(err, workspace.Forgotten) {
			a.ledger.settle(id)
		}
		return err
	})
}

// askAgain asks how some past commit ended, whether or not anybody has been told.
func (a *agent) askAgain(ctx context.Context) {
	if id, ok := a.ledger.pick(a.rng.Uint64()); ok {
		_ = a.ask(ctx, id) // the record has it
	}
}

// A ledger remembers the commits that are worth asking about.
type ledger struct {
	mu      sync.Mutex
	recent  []workspace.TxnID
	added   int
	sample  []workspace.TxnID // of those however old, so that some are asked about as they are forgotten
	unknown map[workspace.TxnID]bool
}

const ledgerLength, sampleGap = 1000, 50

func (l *ledger) add(id workspace.TxnID, known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recent = append(l.recent[max(0, len(l.recent)-ledgerLength+1):], id)
	if l.added++; l.added%sampleGap == 1 {
		l.sample = append(l.sample[max(0, len(l.sample)-ledgerLength+1):], id)
	}
	if !known {
		l.unknown[id] = true
	}
}

func (l *ledger) settle(id workspace.TxnID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.unknown, id)
}

func (l *ledger) pick(roll uint64) (workspace.TxnID, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.recent) == 0 {
		return workspace.TxnID{}, false
	}
	from := l.recent
	if roll>>61 == 0 {
		from = l.sample
	}
	return from[roll%uint64(len(from))], true
}

func (l *ledger) unsettled() []workspace.TxnID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.SortedFunc(maps.Keys(l.unknown), workspace.TxnID.Compare)
}

// all lists the recent commits, and those of unknown fate however old.
func (l *ledger) all() []workspace.TxnID {
	l.mu.Lock()
	defer l.mu.Unlock()
	ids := slices.AppendSeq(slices.Clone(l.recent), maps.Keys(l.unknown))
	slices.SortFunc(ids, workspace.TxnID.Compare)
	return slices.Compact(ids)
}
