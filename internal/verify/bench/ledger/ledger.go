// Package ledger checks everything that a cluster tells a benchmark.
//
// Each attempt at a task keeps a record of its calls and their answers. The
// ledger makes the same calls on a [model.Tree] that holds the acknowledged
// commits, at the same snapshot, and compares.
//
// It cannot do so at once. A snapshot may hold a commit whose acknowledgement is
// still on its way, or lost. But a commit is stamped above every timestamp that
// was known when it was sent, so history is settled up to the lowest such bound
// among the commits in doubt. Records wait until history is settled past them,
// and are then audited in timestamp order, off the agents' own time.
//
// The ledger must know of every commit to its tree.
package ledger

import (
	"container/heap"
	"container/list"
	"context"
	"math"
	"sync"

	"github.com/kestrel-works/mews/internal/verify/bench/model"
	"github.com/kestrel-works/mews/workspace"
)

// maxBacklog bounds the records that wait behind a commit in doubt. Past it, agents wait too.
const maxBacklog = 20_000

// A Ledger is safe for concurrent use.
type Ledger struct {
	tree      *model.Tree // the auditor's alone
	unmatched []peek      // likewise
	loaded    workspace.Timestamp
	room      chan struct{} // holds a token for each attempt not yet audited
	wake      chan struct{}
	stopped   chan struct{}

	mu           sync.Mutex
	acknowledged workspace.Timestamp // the newest commit
	known        workspace.Timestamp // the newest commit or snapshot
	unaudited    list.List           // of *Attempt, by rising mustSee
	inDoubt      list.List           // of *Attempt, by rising mustFollow
	waiting      byDue
	findings     Findings
}

// New starts a ledger for some agents, on a tree that was complete at loaded. It takes the tree over.
func New(tree *model.Tree, loaded workspace.Timestamp, agents int) *Ledger {
	l := &Ledger{
		tree: tree, loaded: loaded, acknowledged: loaded, known: loaded,
		room: make(chan struct{}, agents+maxBacklog), wake: make(chan struct{}, 1), stopped: make(chan struct{}),
	}
	go func() {
		defer close(l.stopped)
		for range l.wake {
			l.auditSettled(false)
		}
	}()
	return l
}

// Findings is what the audits have found so far.
func (l *Ledger) Findings() Findings {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.findings
}

// Close audits all that can be, once every attempt has ended.
func (l *Ledger) Close() Findings {
	close(l.wake)
	<-l.stopped
	l.auditSettled(true)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.findings.Unchecked = l.unaudited.Len(); l.inDoubt.Len() == 0 {
		l.findings.add(l.matchPeeks(nil, 0))
	}
	return l.findings
}

// An Attempt is the record of one transaction. Its methods are called in the order
// given here; any before End may be left out, along with those that follow it.
type Attempt struct {
	ledger     *Ledger
	mustSee    workspace.Timestamp // acknowledged before it began
	mustFollow workspace.Timestamp // known before its commit was sent
	due        workspace.Timestamp // how far history must be settled to audit it

	id        workspace.TxnID
	snapshot  workspace.Timestamp
	calls     []Call
	advances  []advance
	peeks     []peek
	outcome   workspace.Outcome
	conflicts []workspace.Conflict

	prior   *Attempt         // the one that it retries, which is audited first
	retries int              // how many such came before it
	parents []workspace.Path // that it made; known once it has been audited

	unaudited, inDoubt *list.Element
}

// Open must be called before the cluster is asked for a snapshot.
func (l *Ledger) Open(ctx context.Context) (*Attempt, error) {
	select {
	case l.room <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	a := &Attempt{ledger: l, mustSee: l.acknowledged}
	a.unaudited = l.unaudited.PushBack(a)
	return a, nil
}

// Retries says that the transaction carries on the work of an attempt that has ended.
func (a *Attempt) Retries(prior *Attempt) { a.prior, a.retries = prior, prior.retries+1 }

// Began records the snapshot.
func (a *Attempt) Began(id workspace.TxnID, snapshot workspace.Timestamp) {
	a.id, a.snapshot, a.due = id, snapshot, snapshot
	l := a.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	l.known = max(l.known, snapshot)
}

// An advance is a move of the snapshot, which took effect after so many calls.
type advance struct {
	calls int
	to    workspace.Timestamp
}

// Advanced records where the snapshot was when the next call was answered, which may be where it was before.
func (a *Attempt) Advanced(snapshot workspace.Timestamp) {
	if snapshot == a.due {
		return
	}
	a.advances, a.due = append(a.advances, advance{len(a.calls), snapshot}), max(a.due, snapshot)
	l := a.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	l.known = max(l.known, snapshot)
}

// Called records a call and its answer.
func (a *Attempt) Called(c Call) { a.calls = append(a.calls, c) }

// Committing must be called before the commit is sent. Calling it again
// says that it was refused, so that a long wait does not hold up the audit.
func (a *Attempt) Committing() {
	l := a.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	if a.inDoubt != nil {
		l.inDoubt.Remove(a.inDoubt)
	}
	a.mustFollow, a.inDoubt = l.known, l.inDoubt.PushBack(a)
}

// Decided records the commit's outcome, and the conflicts that the cluster named.
func (a *Attempt) Decided(outcome workspace.Outcome, conflicts []workspace.Conflict) {
	a.outcome, a.conflicts, a.due = outcome, conflicts, max(a.due, outcome.At)
	for _, c := range conflicts {
		a.due = max(a.due, c.At)
	}
	l := a.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acknowledged, l.known = max(l.acknowledged, outcome.At), max(l.known, outcome.At)
}

// End hands the record over. A commit that was never decided stays in doubt, and
// nothing after it can be checked.
func (a *Attempt) End() {
	l := a.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	if a.inDoubt != nil && a.outcome != (workspace.Outcome{}) {
		l.inDoubt.Remove(a.inDoubt)
	}
	for _, p := range a.peeks {
		a.due = max(a.due, p.from)
	}
	heap.Push(&l.waiting, a)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *Ledger) auditSettled(closing bool) {
	for a := l.nextSettled(closing); a != nil; a = l.nextSettled(closing) {
		found := l.audit(a)
		found.add(l.matchPeeks(a.peeks, mostUnmatched))

		l.mu.Lock()
		l.findings.add(found)
		floor := l.unaudited.Front().Value.(*Attempt).mustSee
		l.unaudited.Remove(a.unaudited)
		l.mu.Unlock()

		l.tree.Forget(floor)
		<-l.room
	}
}

func (l *Ledger) nextSettled(closing bool) *Attempt {
	l.mu.Lock()
	defer l.mu.Unlock()
	settled := l.known
	if oldest := l.inDoubt.Front(); oldest != nil {
		settled = oldest.Value.(*Attempt).mustFollow
	} else if closing {
		settled = math.MaxUint64
	}
	if len(l.waiting) == 0 || l.waiting[0].due > settled {
		return nil
	}
	return heap.Pop(&l.waiting).(*Attempt)
}

// byDue is a heap. A commit comes before whatever else is due at its timestamp, which may have seen it,
// and an attempt before its retry.
type byDue []*Attempt

func (h byDue) Less(i, j int) bool {
	switch a, b := h[i], h[j]; {
	case a.due != b.due:
		return a.due < b.due
	case a.outcome.Committed != b.outcome.Committed:
		return a.outcome.Committed
	default:
		return a.retries < b.retries
	}
}
func (h byDue) Len() int      { return len(h) }
func (h byDue) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *byDue) Push(a any)   { *h = append(*h, a.(*Attempt)) }
func (h *byDue) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return a
}
