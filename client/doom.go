package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// Doomed returns a channel that is closed soon after another commit has made it certain that
// this transaction cannot land as it stands. [Txn.Check] then says why. It still can if it gives up the change that has
// lost, as [Txn.Drop] allows, or withdraws a [Proxy.Lookup]; or if the text of a swap comes back.
// Conflicts that are [Txn.Clearable] do not count. A notice can be lost, so an open channel proves nothing: only Commit is sure.
//
// The first call starts listening, until the transaction or its context ends. Meanwhile a task
// that keeps losing holds its reservations: see [Reserving].
func (t *Txn) Doomed() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ear == nil {
		t.ear = &ear{doomed: make(chan struct{}), suspicion: make(chan struct{}, 1), answered: make(chan struct{})}
		t.ear.open, t.ear.cancel = context.WithCancel(t.ctx)
		if t.draft.Ended || t.aborted {
			t.ear.close()
		} else if !t.draft.IsEmpty() {
			t.ear.suspect()
		}
		go t.listen(t.ear, t.draft.Task.Reserves() && !t.draft.Task.Tentative() && !t.draft.IsEmpty())
	}
	return t.ear.doomed
}

// UntilDoomed returns the transaction's context, cancelled once it is [Txn.Doomed].
// The cause is then a [*workspace.AbortError] with the conflicts.
func (t *Txn) UntilDoomed() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(t.ctx)
	doomed := t.Doomed()
	go func() {
		select {
		case <-doomed:
			cancel(&workspace.AbortError{Txn: t.id, Reason: workspace.Conflicted, Conflicts: t.ear.conflicts})
		case <-ctx.Done():
		}
	}()
	return ctx, func() { cancel(nil) }
}

// An ear is a transaction's part in listening. The transaction's lock guards unsaid and said.
// Its methods do nothing on nil.
type ear struct {
	open      context.Context
	cancel    context.CancelFunc
	suspicion chan struct{}
	answered  chan struct{} // closed, under the listener's lock, once a node has named the transaction

	doomed    chan struct{}
	conflicts []workspace.Conflict // set before doomed is closed

	// unsaid is what the stream numbered said has yet to be told.
	unsaid interest
	said   int
}

// An interest is some of what a transaction relies on.
type interest struct {
	reads []txn.Subject
	set   []*Change
}

// mostSaid is how many reads and changes a node is told of at once. It has room for fewer, and then has us poll.
const mostSaid = 1 << 17

// note is told each edit, before the draft is.
func (e *ear) note(next txn.Edit, d *txn.Draft) {
	switch {
	case e == nil || e.open.Err() != nil:
	case next.End:
		e.close()
	case len(e.unsaid.reads)+len(e.unsaid.set) < mostSaid:
		for _, o := range next.Reads {
			if !d.ReliesOn(o.Subject) {
				e.unsaid.reads = append(e.unsaid.reads, o.Subject)
			}
		}
		e.unsaid.set = append(e.unsaid.set, next.Stage...)
	}
}

func (e *ear) suspect() {
	if e != nil {
		select {
		case e.suspicion <- struct{}{}:
		default:
		}
	}
}

func (e *ear) hear() {
	select {
	case <-e.answered:
	default:
		close(e.answered)
	}
	e.suspect()
}

func (e *ear) close() {
	if e != nil {
		e.cancel()
	}
}

// listen turns suspicions into checks. A task that is owed a turn at a hot file may have lost before it listens.
// Its next attempt gets that turn only if the cluster hears of this one's reservations, so it then waits for a node's notice.
func (t *Txn) listen(e *ear, owedTurn bool) {
	// A false alarm is rare, but a wide search raises many, and is dear to check.
	const between, longest, journalPoll = 250 * time.Millisecond, 10 * time.Second, 200 * time.Millisecond
	defer t.client.listenFor(t)()
	defer e.close()
	var poll <-chan time.Time
	if t.journal != nil {
		poll = time.Tick(journalPoll)
	}
	for {
		select {
		case <-e.open.Done():
			return
		case <-poll:
			t.catchUp()
			continue
		case <-e.suspicion:
		}
		began := time.Now()
		conflicts, err := t.newConflicts(e.open)
		if len(conflicts) > 0 && owedTurn {
			select {
			case <-e.answered:
			case <-e.open.Done():
			case <-time.After(min(t.client.timeout/10, longest)):
			}
		}
		if owedTurn = false; len(conflicts) > 0 {
			e.conflicts = conflicts
			close(e.doomed)
			return
		}
		if workspace.KindOf(err) == workspace.Unavailable || workspace.KindOf(err) == workspace.Overloaded {
			e.suspect()
		}
		_ = sleep(e.open, max(between, min(20*time.Since(began), longest))+rand.N(between))
	}
}

// newConflicts finds none while a commit is under way, which might be what has changed things.
func (t *Txn) newConflicts(ctx context.Context) ([]workspace.Conflict, error) {
	var req *api.CommitRequest
	var retractions int
	if err := t.locked(func() (err error) {
		if retractions = t.draft.Retractions; t.draft.Sends == 0 {
			req, err = t.request("")
		}
		return err
	}); err != nil || req == nil {
		return nil, err
	}
	found, err := t.check(ctx, req)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.draft.Retractions != retractions { // what conflicts may be what has just been taken back
		t.ear.suspect()
		return nil, err
	}
	return slices.DeleteFunc(found, func(c workspace.Conflict) bool {
		return c.By == t.id || t.draft.Clearable(c, workspace.Timestamp(req.Snapshot))
	}), err
}

// Clearable reports whether a conflict from [Txn.Check] may yet go without another retry: the
// last one carried it over, or it is with a path that is still in conflict since, and can be dropped.
func (t *Txn) Clearable(c workspace.Conflict) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.Clearable(c, t.draft.Snapshot)
}

// interest is what a stream has yet to be told of the transaction, or nil.
func (t *Txn) interest(stream int) *api.Interest {
	t.mu.Lock()
	defer t.mu.Unlock()
	in := &api.Interest{Txn: t.id.String(), Snapshot: uint64(t.draft.Snapshot)}
	unsaid, first := t.ear.unsaid, t.ear.said != stream
	if first {
		unsaid = interest{reads: slices.Collect(t.draft.Subjects()), set: slices.Collect(t.draft.Under(workspace.Root))}
	} else if len(unsaid.reads)+len(unsaid.set) == 0 {
		return nil
	}
	if first && t.draft.Task.Reserves() {
		in.ReserveAge, in.FirstTxn, in.Tentative = uint64(t.draft.Task.Age), t.firstTxn(), t.draft.Task.Tentative()
		in.Author = t.client.author
	}
	t.ear.unsaid, t.ear.said = interest{}, stream
	in.Reads = mapped(unsaid.reads[:min(len(unsaid.reads), mostSaid)], txn.Subject.Encode)
	in.Changes = mapped(unsaid.set[:min(len(unsaid.set), mostSaid)], func(c *Change) *api.Change { return outline(txn.EncodeChange(c)) })
	return in
}
