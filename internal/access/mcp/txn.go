package mcp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/diff"
	"github.com/kestrel-works/mews/workspace"
)

const alone = "Until you call begin, each change lands at once."

const overInMount = "This server works only in the transaction of the task that started it, so it can do no more."

// finish follows the end of the transaction, and says what further calls will do.
func (s *session) finish() string {
	if s.inMount {
		return overInMount
	}
	s.leave()
	return alone
}

// followMount goes on in the transaction that has taken the open one's place in a mount, after a retry or a commit there.
func (s *session) followMount() {
	if s.txn == nil || !s.txn.Ended() {
		return
	}
	if next, err := s.client.Resume(s.ctx, s.stateDir, s.txn.ID()); err == nil && next.ID() != s.txn.ID() {
		s.enter(next)
	} else if err == nil {
		next.Close()
	}
}

func (s *session) enter(tx *client.Txn) {
	s.leave()
	s.txn = &txn{Txn: tx.As(byTool), task: tx.Proxy().Task(), doomed: tx.Doomed(), checking: make(chan struct{}, 1)}
	s.landed, s.wanted = workspace.TxnID{}, false
}

func (s *session) leave() {
	if s.txn != nil {
		s.txn.Close()
		s.txn = nil
	}
}

func (s *session) join(id workspace.TxnID) error {
	tx, err := s.client.Resume(s.ctx, s.stateDir, id)
	if err != nil {
		return err
	}
	s.enter(tx)
	return nil
}

// open is the transaction, unless there is none to work in. One that another process has ended
// goes on refusing calls until begin: the model takes them to be staged, so they must not land singly.
func (s *session) open() (*txn, error) {
	switch {
	case s.txn == nil && s.landed != workspace.TxnID{}:
		return nil, workspace.Errorf(workspace.Invalid, "no transaction is open: the last one, %s, has committed. %s", s.landed, alone)
	case s.txn == nil:
		return nil, workspace.Errorf(workspace.Invalid,
			"no transaction is open. %s If you began one before this server restarted, it is kept: call begin with its ID as txn.", alone)
	case s.txn.Ended() && s.inMount:
		return nil, workspace.Errorf(workspace.Invalid, "transaction %s has ended; call outcome to learn if it landed. %s", s.txn.ID(), overInMount)
	case s.txn.Ended():
		return nil, workspace.Errorf(workspace.Invalid,
			"another process has committed, retried or aborted transaction %s. Call outcome to learn if it landed, and begin to go on.", s.txn.ID())
	}
	return s.txn, nil
}

type beginArgs struct {
	Txn string `json:"txn,omitempty" jsonschema:"only to carry on after a disconnection: the ID of the transaction that was open"`
}

func (s *session) begin(_ context.Context, args beginArgs) (*reply, error) {
	if t, err := s.open(); err == nil {
		r := say("Transaction %s is already open, and has %d paths staged. Carry on in it, or commit or abort it first.", t.ID(), len(t.Changes()))
		r.failed = args.Txn != "" && args.Txn != t.ID().String()
		return r, nil
	} else if s.inMount {
		return nil, err
	}
	s.wanted = true
	if args.Txn != "" {
		id, err := workspace.ParseTxnID(args.Txn)
		if err == nil {
			err = s.join(id)
		}
		if err != nil {
			return nil, err
		}
		return say("Resumed transaction %s, which has %d paths staged.", id, len(s.txn.Changes())), nil
	}
	tx, err := s.client.BeginIn(s.ctx, s.stateDir, client.Follow())
	if err != nil {
		return nil, err
	}
	s.enter(tx)
	return say("Began transaction %s. Nothing lands until you call commit.", tx.ID()), nil
}

func (s *session) diff(ctx context.Context, _ struct{}) (*reply, error) {
	t, err := s.open()
	if err != nil {
		return nil, err
	}
	r, each := new(reply), max(mostBytes/max(len(t.Changes()), 1)-200, mostOfDiff)
	return r.finish(diff.Staged(ctx, s.client, t.Txn, func(_ client.Change, headline, text string) error {
		return r.line("%s\n%s", headline, clip(text, each))
	}), "Nothing is staged.", "Reading a file shows what is staged for it.")
}

type commitArgs struct {
	Message string `json:"message,omitempty" jsonschema:"what the change is for"`
}

func (s *session) commit(ctx context.Context, args commitArgs) (*reply, error) {
	t := s.txn
	if t == nil {
		_, err := s.open()
		return nil, err
	}
	changes := t.Changes()
	if !t.inDoubt && !t.Ended() {
		if refusal := s.holdBack(); refusal != nil {
			return refusal, nil
		} else if refusal, err := s.relyOnWatched(t.Txn); errors.Is(err, workspace.Expired) {
			return failure("NOT COMMITTED. %s", expired), nil
		} else if refusal != nil || err != nil {
			return refusal, err
		}
	}
	_, err := t.Commit(args.Message) // even one that has ended knows if it landed
	t.inDoubt = errors.Is(err, workspace.Unknown)
	abort, aborted := errors.AsType[*workspace.AbortError](err)
	switch {
	case err == nil:
		r := say("Committed transaction %s. %s", t.ID(), s.land())
		s.landedOwn(changes)
		for _, c := range changes {
			r.sightings = append(r.sightings, s.patched(ctx, t.ID(), c)...)
		}
		return r, nil
	case t.inDoubt && !t.Ended(): // once it has, only outcome can tell
		return failure("%s\n%v", inDoubt, err), nil
	case errors.Is(err, workspace.Expired):
		return failure("NOT COMMITTED. %s", expired), nil
	case aborted:
		t.reported = true
		return failure("NOT COMMITTED (%s). Your staged changes are kept.\n%s\n%s", abort.Reason, s.explain(ctx, abort.Conflicts, 0).text, callRetry), nil
	case errors.Is(err, workspace.NoMatch):
		return failure("NOT COMMITTED: %v\nThe transaction is still open. Call drop on that file, peek at it, and do your swaps and appends to it again.", err), nil
	}
	if _, ended := s.open(); ended != nil {
		return nil, ended
	}
	return failure("NOT COMMITTED: %v\nThe transaction is still open, and you can call commit again.", err), nil
}

// land is finish, for a transaction that has committed.
func (s *session) land() string {
	s.landed = s.txn.ID()
	return s.finish()
}

type retryArgs struct {
	Show bool `json:"show,omitempty" jsonschema:"you will read the diffs in the reply, so those paths need not be read again"`
}

func (s *session) retry(ctx context.Context, args retryArgs) (*reply, error) {
	t, err := s.open()
	if err != nil {
		return nil, err
	}
	next, conflicts, err := t.Retry()
	if err != nil {
		return nil, err
	}
	s.enter(next)
	text := fmt.Sprintf("Your work is now in transaction %s.", next.ID())
	if len(conflicts) == 0 {
		return say("%s Nothing conflicts, so carry on, or commit.", text), nil
	}
	e := s.explain(ctx, conflicts, next.Snapshot())
	if !args.Show {
		e.views, e.shown = nil, nil
	}
	r := say("%s Others have changed this:\n%s\n%s", text, e.text, cmp.Or(s.txn.chores(e.views), "Mend whatever rested on that, and commit."))
	r.views, r.sightings = e.views, s.toldBy(ctx, next.Snapshot(), e.shown)
	return r, nil
}

func (s *session) drop(_ context.Context, args pathArgs) (*reply, error) {
	t, err := s.open()
	if err != nil {
		return nil, err
	}
	p, err := s.root.parse(args.Path)
	if err != nil {
		return nil, err
	}
	discarded, err := diff.Drop(t.Txn, p)
	if err == nil {
		s.dropped(p)
	}
	return say("Dropped %s.\n%s", args.Path, bulleted(discarded)), err
}

// abort asks the cluster first, since an earlier commit, perhaps another process's, may be on its way.
func (s *session) abort(ctx context.Context, _ struct{}) (*reply, error) {
	t, err := s.open()
	if err != nil {
		return nil, err
	}
	outcome, err := t.Outcome()
	if err != nil {
		return failure("Nothing was thrown away, because the cluster could not say whether the transaction has landed. Call abort again.\n%v", err), nil
	}
	own := covered(t.Changes())
	undone := slices.DeleteFunc(slices.Collect(maps.Keys(s.known)), func(p workspace.Path) bool { return !own(p) || !s.known[p].watched.seen })
	for _, seen := range slices.Concat(s.unheard...) {
		if own(seen.path) && seen.how != wasWritten {
			undone = append(undone, seen.path)
		}
	}
	if err := t.Discard(); outcome.Committed {
		return failure("Too late: transaction %s has committed. %s", t.ID(), s.land()), nil
	} else if err != nil {
		return nil, err
	}
	r := say("Aborted transaction %s, and threw its changes away. %s", t.ID(), s.finish())
	r.sightings = s.deducedAt(ctx, t.Snapshot(), undone) // the client knows that its own changes are gone
	return r, nil
}

type outcomeArgs struct {
	Txn string `json:"txn" jsonschema:"the ID that the reply gave"`
}

func (s *session) outcome(ctx context.Context, args outcomeArgs) (*reply, error) {
	id, err := workspace.ParseTxnID(args.Txn)
	if err != nil {
		return nil, err
	}
	if t, err := s.open(); err == nil && t.ID() == id {
		return failure("That is the open transaction. Call commit, which is safe to repeat, and says how it ended."), nil
	}
	outcome, err := s.client.Outcome(ctx, id)
	switch {
	case err != nil:
		return failure("The outcome is still unknown: %v", err), nil
	case outcome.Committed:
		return say("committed: transaction %s has landed.", id), nil
	}
	if next := client.Successor(s.stateDir, id); next != id {
		return say("retried: the work of transaction %s was carried to %s, so do not do it again. "+
			"To carry on there, call begin with that ID as txn. If it has ended, call outcome with it.", id, next), nil
	}
	return say("aborted: transaction %s has not landed, and never will.", id), nil
}
