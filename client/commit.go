package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/attach"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// lastWord is how long Commit may outlast its context, to learn how it ended.
const lastWord = 2 * time.Second

// Check returns the conflicts that [Txn.Commit] would meet now. It changes nothing,
// except that a transaction which follows advances if that is due.
//
// Once a commit has been sent, and until it is known to have aborted, what looks like a conflict may
// be that commit itself, or come after it. The error is then of the kind Unknown: call Commit again.
func (t *Txn) Check() (conflicts []workspace.Conflict, err error) {
	var req *api.CommitRequest
	var carried []workspace.Conflict
	t.renewIfDue()
	err = t.inStep(func() (err error) {
		req, err = t.request("")
		carried = t.draft.Conflicts()
		return err
	})
	if err == nil {
		conflicts, err = t.check(t.ctx, req)
	}
	if (len(conflicts) > 0 || errors.Is(err, workspace.Invalid)) && t.mayHaveLanded() {
		conflicts, err = nil, workspace.Errorf(workspace.Unknown, "transaction %s has been sent to commit, and may have landed; commit again, or ask for its outcome", t.id)
	}
	return txn.Merge(conflicts, carried), failed("check", workspace.Root, err)
}

func (t *Txn) mayHaveLanded() bool {
	t.catchUp()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.Sends > 0 && !t.aborted && !t.draft.Aborted
}

// request needs the lock.
func (t *Txn) request(message string) (_ *api.CommitRequest, err error) {
	req := &api.CommitRequest{Txn: t.id.String(), Snapshot: uint64(t.draft.Snapshot), Message: message, Author: t.client.author, Age: uint64(t.draft.Task.Age)}
	req.FirstTxn, req.Repairs, req.Cluster = t.firstTxn(), t.draft.Task.Repairs, t.cluster
	req.Reads, req.Changes, err = t.draft.Request()
	req.Crawls = t.draft.Crawls(req.Reads)
	return req, err
}

func (t *Txn) check(ctx context.Context, commit *api.CommitRequest) ([]workspace.Conflict, error) {
	resp, err := t.ask(ctx, commit, new(api.CheckRequest))
	return txn.Merge(api.ToConflicts(resp.GetConflicts())), err
}

// ask sends a Check of what commit holds, with the options that req has. The response has the conflicts of all the pages.
func (t *Txn) ask(ctx context.Context, commit *api.CommitRequest, req *api.CheckRequest) (*api.CheckResponse, error) {
	req.Txn, req.Snapshot, req.Reads, req.Changes = commit.Txn, commit.Snapshot, commit.Reads, mapped(commit.Changes, outline)
	resp, err := t.askPage(ctx, commit, req)
	for page := resp; err == nil && len(page.Next) > 0; {
		req.Until, req.After = page.At, page.Next
		page, err = t.askPage(ctx, commit, req)
		resp.Conflicts = append(resp.Conflicts, page.GetConflicts()...)
	}
	if err != nil {
		return nil, err
	}
	return resp, nil
}

func (t *Txn) askPage(ctx context.Context, commit *api.CommitRequest, req *api.CheckRequest) (resp *api.CheckResponse, err error) {
	req.FirstTxn, req.Crawls, req.Repairs, req.Cluster = commit.FirstTxn, commit.Crawls, commit.Repairs, t.cluster
	_, err = t.client.call(ctx, int(t.home.Load()), paceOf(commit), func(ctx context.Context, n *node) (err error) {
		resp, err = n.mews.Check(ctx, req)
		t.client.witness(resp.GetIssued())
		return err
	})
	return resp, err
}

// Commit lands all the staged changes or none, and returns their place in the order
// of commits. It validates the reads even if nothing is staged. The error is one of:
//
//   - a [*workspace.AbortError]: it did not land and never will. The changes stay staged.
//   - of the kind Unknown: it may have landed. Call Commit again, or [Client.Outcome].
//   - of the kind Reserved: it has waited for an older task for the client's timeout. Call Commit again.
//   - any other: it did not land, and the transaction is still open.
func (t *Txn) Commit(message string) (workspace.Timestamp, error) {
	for began, restorable := time.Now(), t.journal != nil; ; {
		t.renewIfDue()
		at, err := t.commit(message, began)
		if errors.Is(err, workspace.MissingChunk) && restorable {
			t.keepChunks(t.Changes())
			restorable = false
		} else if !errors.Is(err, workspace.Reserved) || time.Since(began) >= t.client.timeout || t.ctx.Err() != nil {
			return at, err
		}
	}
}

// commit breaks off a wait for a reservation when it is time to renew the snapshot.
func (t *Txn) commit(message string, began time.Time) (workspace.Timestamp, error) {
	req, again, err := t.freeze(message)
	if err != nil {
		return t.turnedAway(err)
	}
	resp, inDoubt, err := t.send(req, again, began)
	if err != nil && !inDoubt && !again {
		// If this fails the transaction stays frozen, which is safe.
		_ = t.locked(func() error { return t.record(txn.Edit{Sends: -1}) })
		return t.turnedAway(err)
	}
	if err == nil {
		return t.conclude(req, resp)
	}
	// An earlier try may land at any moment, so this error proves nothing.
	unanswered := err
	if resp, err = t.settle(); err != nil {
		return 0, t.unknown(err)
	}
	at, err := t.conclude(req, resp)
	if abort, ok := errors.AsType[*workspace.AbortError](err); ok && abort.Reason == workspace.Fenced &&
		(errors.Is(unanswered, workspace.Unavailable) || errors.Is(unanswered, workspace.Overloaded)) {
		abort.TimedOut = unanswered.Error()
	}
	return at, err
}

// freeze stops further changes and returns the request. It says if one was sent before.
func (t *Txn) freeze(message string) (req *api.CommitRequest, again bool, err error) {
	if len(message) > workspace.MaxMessageBytes {
		return nil, false, workspace.Errorf(workspace.TooLarge, "a message of %d bytes is over the limit of %d", len(message), workspace.MaxMessageBytes)
	}
	decide := func() (err error) {
		if req, err = t.request(strings.ToValidUTF8(message, "\uFFFD")); err != nil {
			return err
		}
		if err := t.draft.CheckUntainted(); err != nil && t.draft.Sends == 0 {
			return err
		}
		if err := t.checkAge(); err != nil {
			return err
		}
		req.Reads = append(req.Reads, t.draft.Objections()...)
		if size := req.SizeVT(); size > workspace.MaxRequestBytes {
			return workspace.Errorf(workspace.TooLarge,
				"a commit of %d bytes is over the limit of %d; commit the work in parts", size, workspace.MaxRequestBytes)
		}
		again = t.draft.Sends > 0
		return t.record(txn.Edit{Sends: 1})
	}
	err = t.withMount(attach.Commit, func(t *Txn) error { return t.locked(decide) })
	return req, again, err
}

// turnedAway answers a Commit that has not itself landed anything. Another call, perhaps
// in another process, may have.
func (t *Txn) turnedAway(err error) (workspace.Timestamp, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.draft.Landed != 0:
		return t.draft.Landed, nil
	case t.draft.Sends > 0:
		return 0, t.unknown(err)
	}
	return 0, failed("commit", workspace.Root, err)
}

// send offers the same request to one node after another. It is in doubt once any
// try has left this process and not come back with a refusal.
func (t *Txn) send(req *api.CommitRequest, again bool, began time.Time) (resp *api.CommitResponse, inDoubt bool, err error) {
	if len(req.Changes) > 0 { // a coordinator that leads what it writes has fewer calls to make
		if at, ok := t.client.steer(&t.client.paths, decodePath(req.Changes[len(req.Changes)/2].Path).Parent()); ok {
			t.home.Store(int32(at))
		}
	}
	for {
		err = t.call(paceOf(req), func(ctx context.Context, n *node) (err error) {
			if err := cmp.Or(ctx.Err(), n.connect(ctx, quick.patience)); err != nil {
				return err
			}
			resp, err = n.mews.Commit(ctx, req)
			inDoubt = inDoubt || err != nil && !isRefusal(err)
			return err
		})
		if !errors.Is(err, workspace.Reserved) {
			return resp, inDoubt, err
		} else if t.client.waiting(err); !t.standBy(req, began, !inDoubt && !again) {
			return resp, inDoubt, err
		}
	}
}

// standBy waits until the commit would not be refused as reserved. It returns false if time runs out first,
// or if the snapshot should be renewed and may be, which it may not while an earlier try could still land.
func (t *Txn) standBy(req *api.CommitRequest, began time.Time, mayRenew bool) bool {
	const soonest, latest = 20 * time.Millisecond, time.Second
	defer func(from time.Time) { t.waited.Add(int64(time.Since(from))) }(time.Now())
	for time.Since(began) < t.client.timeout && sleep(t.ctx, min(max(time.Since(began)/4, soonest), latest)) == nil {
		if resp, _ := t.ask(t.ctx, req, &api.CheckRequest{Age: req.Age}); !resp.GetReserved() {
			return true
		} else if mayRenew && t.renewalDue() {
			break
		}
	}
	return false
}

// Waited is how much of this process's calls of [Txn.Commit] went on waiting for older tasks' reservations.
func (t *Txn) Waited() time.Duration { return time.Duration(t.waited.Load()) }

// isRefusal reports whether a node said that it has not committed the request, and will not.
func isRefusal(err error) bool {
	switch workspace.KindOf(api.FromStatus(err)) {
	case workspace.Invalid, workspace.TooLarge, workspace.NotExist, workspace.Exist, workspace.NotDir,
		workspace.IsDir, workspace.NotEmpty, workspace.MissingChunk, workspace.Expired, workspace.Overloaded,
		workspace.NoMatch, workspace.Reserved, workspace.Unauthenticated, workspace.Denied, workspace.NoSpace:
		return isAnswer(err)
	}
	return false
}

// paceOf allows a large commit more time, in all and for each probe that queues behind it.
func paceOf(req *api.CommitRequest) pace {
	p := long
	p.extra = time.Duration(len(req.Changes))*time.Millisecond + time.Duration(len(req.Reads))*50*time.Microsecond +
		time.Duration(req.SizeVT()>>20)*time.Second
	p.patience += p.extra / 10
	p.growing = slices.ContainsFunc(req.Changes, func(c *api.Change) bool { return c.Replace || c.GetMove() != nil || c.GetRemove() != nil }) ||
		slices.ContainsFunc(req.Reads, func(o *api.Observation) bool { return o.How == api.Observation_SEARCH || o.How == api.Observation_WALK })
	return p
}

// settle gets the answer that send did not, at the price of aborting an undecided commit.
func (t *Txn) settle() (*api.CommitResponse, error) {
	ctx, cancel := t.lingering()
	defer cancel()
	outcome, err := t.client.outcome(ctx, t.id, t.cluster)
	if err != nil {
		return nil, err
	}
	return &api.CommitResponse{Outcome: api.FromOutcome(outcome)}, nil
}

// lingering is the transaction's context, or if that has ended, a moment more.
func (t *Txn) lingering() (context.Context, context.CancelFunc) {
	if t.ctx.Err() == nil {
		return t.ctx, func() {}
	}
	return context.WithTimeout(context.WithoutCancel(t.ctx), min(lastWord, t.client.timeout))
}

// explain returns all the conflicts that a commit has met, for an abort whose reply may lack some: its later pages, or all
// if some other try met it. A short list would pass for a whole one, so without them it fails, unless they can never be had.
func (t *Txn) explain(req *api.CommitRequest, resp *api.CommitResponse) ([]workspace.Conflict, error) {
	found := api.ToConflicts(resp.Conflicts)
	if len(found) == 0 || len(resp.Next) > 0 {
		ctx, cancel := t.lingering()
		defer cancel()
		rest, err := t.ask(ctx, req, &api.CheckRequest{Until: resp.Until, After: resp.Next})
		if errors.Is(err, workspace.Expired) {
			return nil, nil
		} else if err != nil {
			return nil, workspace.Errorf(workspace.Unavailable,
				"transaction %s met a conflict and did not land; commit again to learn the paths (%v)", t.id, err).During("commit")
		}
		found = append(found, api.ToConflicts(rest.Conflicts)...)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return txn.Merge(t.draft.Conflicts(), found), nil
}

func (t *Txn) conclude(req *api.CommitRequest, resp *api.CommitResponse) (workspace.Timestamp, error) {
	switch outcome := api.ToOutcome(resp.Outcome); resp.GetOutcome().GetState() {
	case api.Outcome_COMMITTED:
		// It has landed whether or not this works. A journal left behind is frozen, and harms nothing.
		_ = t.locked(func() error { return t.end(outcome.At) })
		return outcome.At, nil
	case api.Outcome_ABORTED:
		_ = t.locked(func() error { return t.record(txn.Edit{Aborted: true}) }) // failing that, a retry asks the cluster
		abort := &workspace.AbortError{Txn: t.id, Reason: outcome.Reason}
		if abort.Reason == workspace.Conflicted {
			var err error
			if abort.Conflicts, err = t.explain(req, resp); err != nil {
				return 0, err
			}
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.ear.close()
		t.aborted = true
		return 0, abort
	}
	return 0, t.unknown(errors.New("the answer held no outcome"))
}

// unknown drops the kind of its cause, so that nobody takes that for a reason to redo the work.
func (t *Txn) unknown(cause error) error {
	return workspace.Errorf(workspace.Unknown,
		"transaction %s may have committed; ask for its outcome before doing the work again (%v)", t.id, cause).During("commit")
}

// Outcome says how a transaction ended, and the answer never changes.
// To keep it so, asking about one that is still open aborts it.
func (c *Client) Outcome(ctx context.Context, id workspace.TxnID) (workspace.Outcome, error) {
	return c.outcome(ctx, id, "")
}

// Outcome is [Client.Outcome] for this transaction, which only the cluster that began it may answer.
func (t *Txn) Outcome() (workspace.Outcome, error) { return t.client.outcome(t.ctx, t.id, t.cluster) }

func (c *Client) outcome(ctx context.Context, id workspace.TxnID, cluster string) (workspace.Outcome, error) {
	var resp *api.OutcomeResponse
	_, err := c.call(ctx, c.anyNode(), quick, func(ctx context.Context, n *node) (err error) {
		resp, err = n.mews.Outcome(ctx, &api.OutcomeRequest{Txn: id.String(), Cluster: cluster})
		return err
	})
	return api.ToOutcome(resp.GetOutcome()), failed("outcome", workspace.Root, err)
}
