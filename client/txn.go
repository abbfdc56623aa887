package client

import (
	"cmp"
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/journal"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A Txn is one snapshot of the tree with the caller's own changes on top. Nobody
// else sees those before [Txn.Commit]. It is safe for concurrent use.
//
// Names are written as for io/fs, "a/b.go" or "." for the root, but need not be
// UTF-8. They are literal: a symbolic link is followed only as the last element,
// and only by Open, ReadFile, ReadDir and Stat. Errors are [*workspace.Error].
//
// An open Txn holds nothing on the servers, so one that only reads needs no ending,
// unless it has been asked for [Txn.Doomed].
type Txn struct {
	*state
	command  string // to which its reads are credited
	unrelied bool
	pinned   workspace.Timestamp // see [Proxy.UnreliedAt]
	hold     *Hold               // that its searches go to, if any
	inTurn   bool                // see withMount
	listener Listener            // see [Proxy.Telling]
}

// state is what the handles of [Txn.As] share.
type state struct {
	client  *Client
	ctx     context.Context
	id      workspace.TxnID
	began   time.Time // if it did in this process
	cluster string    // as in its task, to be read without the lock
	// These are as in api.Issued.
	recoveries, confirmations uint64
	home                      atomic.Int32 // the node that last answered, and so has caught up with the snapshot
	attached                  atomic.Bool  // a mount works through this handle
	waited                    atomic.Int64 // for reservations, as a time.Duration

	mu       sync.Mutex // never held across a request
	draft    *txn.Draft
	facts    txn.Facts
	previews map[workspace.Path]*preview // by directory
	journal  *journal.Journal            // nil unless the transaction is kept on disk
	// validating, while set, holds off all other use of the draft. It is closed when done.
	validating chan struct{}
	// stuck says that the snapshot cannot advance, and aborted that the cluster has said so.
	stuck, aborted bool
	ear            *ear     // nil until someone asks for Doomed
	foreign        []Change // nil until someone asks for Foreign
	foreignTaint   error
	shownFrom      map[workspace.Path]int     // see Showed: the first of its mount's transactions, by number, to show each path as it is
	renewal        *time.Timer                // nil unless it is renewing
	refused        refusal                    // the last renewal that was
	uploading      map[*uploader][]*api.Chunk // not yet staged
	holders        map[txn.Subject]int        // how many holds have each search
}

// Begin starts a transaction that sees every commit acknowledged so far.
// The context governs all of its later calls.
func (c *Client) Begin(ctx context.Context, opts ...TxnOption) (*Txn, error) {
	t, err := c.begin(ctx, newTask(opts))
	if err == nil {
		t.keepRenewing()
	}
	return t, err
}

// At is the tree as it was at a past snapshot or commit, for as long as the cluster keeps that. It cannot commit.
func (c *Client) At(ctx context.Context, snapshot workspace.Timestamp) *Txn {
	return c.newTxn(ctx, workspace.TxnID{}, snapshot, c.anyNode())
}

func (c *Client) begin(ctx context.Context, task txn.Task) (*Txn, error) {
	var resp *api.BeginResponse
	home, err := c.call(ctx, c.anyNode(), quick, func(ctx context.Context, n *node) (err error) {
		resp, err = n.mews.Begin(ctx, &api.BeginRequest{})
		return err
	})
	if err != nil {
		return nil, failed("begin", workspace.Root, err)
	}
	id, err := workspace.ParseTxnID(resp.Txn)
	if err != nil {
		return nil, failed("begin", workspace.Root, err)
	}
	c.witness(resp.Issued)
	t := c.newTxn(ctx, id, workspace.Timestamp(resp.Snapshot), home)
	task.Age, task.Attempt = cmp.Or(task.Age, id.Birth()), task.Attempt+1
	task.First, task.Cluster = cmp.Or(task.First, id), resp.Cluster
	task.Retention = time.Duration(resp.Issued.GetRetentionMs()) * time.Millisecond
	task.OutcomeRetention = time.Duration(resp.Issued.GetOutcomeRetentionMs()) * time.Millisecond
	t.began, t.cluster = time.Now(), resp.Cluster
	t.recoveries, t.confirmations = resp.Issued.GetRecoveries(), resp.Issued.GetConfirmations()
	t.draft.Apply(txn.Edit{Task: &task, Renewed: t.began})
	return t, nil
}

func (c *Client) newTxn(ctx context.Context, id workspace.TxnID, snapshot workspace.Timestamp, home int) *Txn {
	t := &Txn{state: &state{client: c, ctx: ctx, id: id, draft: txn.New(snapshot), facts: txn.NewFacts()}}
	t.home.Store(int32(home))
	return t
}

// ID names the transaction, for [Client.Outcome] and in other transactions' conflicts.
func (t *Txn) ID() workspace.TxnID { return t.id }

// Snapshot is the point in the order of commits that the transaction reads at.
func (t *Txn) Snapshot() workspace.Timestamp {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.Snapshot
}

// Ended reports whether the transaction has been committed, discarded or retried, by any process.
func (t *Txn) Ended() bool {
	t.catchUp()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.Ended
}

// Changes returns what is staged, and what a retry has set aside, sorted by path. An abort leaves it as it was.
func (t *Txn) Changes() []Change {
	_ = t.syncMount() // the commit will hear of any failure
	t.catchUp()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.Changes()
}

// Discard ends the transaction, and drops its changes and its state on disk. It
// does not stop a commit whose outcome is unknown: [Client.Outcome] does that.
// On a transaction that has ended it does nothing, so it can be deferred.
func (t *Txn) Discard() error {
	err := t.locked(func() error {
		if err := t.end(0); err != nil {
			return err
		}
		t.draft.Forget()
		return nil
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.draft.Ended {
		return nil
	}
	return failed("discard", workspace.Root, err)
}

// locked runs fn alone on the draft of a transaction that has not ended. For a kept
// one it first applies what other processes have done, and holds them off meanwhile.
func (t *Txn) locked(fn func() error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for done := t.validating; done != nil; done = t.validating {
		t.mu.Unlock()
		<-done
		t.mu.Lock()
	}
	return t.synced(fn)
}

// catchUp takes in what other processes have done to a kept transaction.
// If its journal is gone, what we last knew of it stands.
func (t *Txn) catchUp() { _ = t.locked(func() error { return nil }) }

// synced is locked, for a caller that has t.mu and need not wait for a validation.
func (t *Txn) synced(fn func() error) error {
	if t.journal != nil && !t.draft.Ended {
		if err := t.journal.Lock(t.applyForeign); err != nil {
			return err
		}
		defer t.journal.Unlock()
		if !t.draft.Ended && exists(successorPath(t.journal.Dir(), t.id)) { // a retry has died after it handed the work over
			t.retire()
		}
	}
	if t.draft.Ended {
		return workspace.Errorf(workspace.Invalid, "transaction %s has ended; begin a new one", t.id)
	}
	return fn()
}

// record applies e, once it is on disk if the transaction is kept. It needs the lock.
func (t *Txn) record(e txn.Edit) error {
	if t.journal != nil {
		t.facts.Describe(e.Reads)
		if err := t.journal.Append(e); err != nil {
			return err
		}
	}
	t.apply(e)
	return nil
}

func (t *Txn) apply(e txn.Edit) {
	t.ear.note(e, t.draft)
	if t.draft.Apply(e); len(e.Close) > 0 {
		t.ear.suspect() // a conflict there may have been passed over, while it could still be dropped
	}
	if t.ear != nil && len(e.Reads) > 0 && t.draft.Task.Reserves() {
		t.client.listener.hurry(t)
	}
	if e.Advance != 0 {
		t.facts = t.facts.Validated(t.draft)
	}
	if e.End {
		t.stopRenewing()
	}
}

// observe adds to the reads. It needs the lock, and comes before the caller is shown anything.
func (t *Txn) observe(reads ...txn.Read) error {
	for i := 0; t.hold != nil && i < len(reads); i++ {
		t.hold.take(&reads[i])
	}
	if e, isNew := t.draft.Observe(t.command, reads...); isNew && !t.unrelied {
		return t.record(e)
	}
	return nil
}

// end is for a transaction that has landed, or with zero, is discarded. It needs the lock.
func (t *Txn) end(landed workspace.Timestamp) error {
	if err := t.record(txn.Edit{End: true, Landed: landed}); err != nil || t.journal == nil {
		return err
	}
	if landed != 0 {
		t.noteLanded()
	}
	for _, id := range t.draft.Task.Earlier {
		if !exists(journalPath(t.journal.Dir(), id)) { // or the link may be all that says that it has ended
			_ = os.Remove(successorPath(t.journal.Dir(), id)) // it would only point at nothing
		}
	}
	_ = os.RemoveAll(t.spareDir()) // nothing needs them now
	return t.journal.Remove()
}

// call asks the transaction's home node, and moves home if another has to answer.
func (t *Txn) call(p pace, do request) error {
	at, err := t.client.call(t.ctx, int(t.home.Load()), p, do)
	t.home.Store(int32(at))
	return err
}

// parseName is stricter than ParsePath, because io/fs allows a file only one name.
func parseName(op, name string) (workspace.Path, error) {
	p, err := workspace.ParsePath(name)
	if err == nil && string(p) != name && name != "." {
		err = workspace.Errorf(workspace.Invalid, "write the name as %q", p).At(workspace.Path(name))
	}
	return p, failed(op, workspace.Root, err)
}
