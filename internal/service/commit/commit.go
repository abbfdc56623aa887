// Package commit lands a transaction on all its shards or on none.
//
// Any node coordinates, and keeps nothing that matters: if it dies at any step,
// whoever meets its intents finishes or undoes its work from the outcome record.
//
//	plan      read the snapshot, to turn changes into writes and guards    plan.go
//	prepare   lay an intent for each write, unless its key has changed     attempt.go
//	          meanwhile ask the hub, and touch the chunks                  clearance.go
//	stamp     with every intent durable, take the commit's timestamp
//	validate  ask each shard that was read what has changed up to the stamp
//	decide    one conditional write to the outcome record: the commit point
//	resolve   in the background, turn the intents into versions
//
// Why validation can be a mere read: say T1 read x and T2 writes it. If T2's
// stamp is the lower, T2 laid its intent on x before T1 was stamped, so T1's
// validation meets that intent, waits for its fate and conflicts. If T2's stamp
// is the higher, T1 comes first in the serial order, and read the right x.
package commit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/notice"
	"github.com/kestrel-works/mews/internal/service/oracle"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Step is a point in a commit at which a fault test may stop the coordinator.
type Step string

// The steps, in order.
const (
	Planned      Step = "planned"
	PartPrepared Step = "part-prepared"
	Prepared     Step = "prepared"
	Stamped      Step = "stamped"
	Validated    Step = "validated"
	Decided      Step = "decided"
	PartResolved Step = "part-resolved"
)

// Steps lists them.
var Steps = []Step{Planned, PartPrepared, Prepared, Stamped, Validated, Decided, PartResolved}

// A Coordinator commits transactions. It is safe for concurrent use.
type Coordinator struct {
	// Background bounds the work that goes on after a commit has been answered.
	Background context.Context
	Router     *router.Router
	Clock      *oracle.Clock
	Relay      *notice.Relay
	// Reached, if set, is called at each step.
	Reached func(Step, workspace.TxnID)
}

// Commit returns the transaction's outcome, and if a conflict aborted it, all its
// conflicts. After an error it may be undecided, or decided either way.
func (c *Coordinator) Commit(ctx context.Context, t *Txn) (workspace.Outcome, []workspace.Conflict, error) {
	j := &job{Coordinator: c, Txn: t}
	record, err := j.run(ctx)
	if errors.Is(err, workspace.Expired) {
		record, err = c.abort(ctx, t.id, workspace.Expired)
	} else if errors.Is(err, workspace.NoSpace) {
		record, err = c.refuseUnlessDecided(ctx, t.id, err)
	}
	if err != nil {
		return workspace.Outcome{}, nil, err
	}
	outcome := record.Public()
	if outcome.Committed && !bytes.Equal(record.Decision.Digest, t.digest) {
		return workspace.Outcome{}, nil, workspace.Errorf(workspace.Invalid,
			"transaction %s has already committed, with other reads or changes; begin a new one for these", t.id)
	}
	if outcome.Reason != workspace.Conflicted {
		return outcome, nil, nil
	}
	conflicts, err := j.explain(ctx)
	return outcome, c.lost(ctx, t, conflicts), err
}

// Outcome settles a transaction: if it has not been decided, it is now aborted.
func (c *Coordinator) Outcome(ctx context.Context, id workspace.TxnID) (workspace.Outcome, error) {
	record, err := c.abort(ctx, id, workspace.Fenced)
	if err != nil {
		return workspace.Outcome{}, err
	}
	c.Relay.Fenced(id)
	return record.Public(), nil
}

// Check returns every conflict that t has up to a snapshot, which is a new one if until is zero.
// Unless t is only hoping to advance, it is taken to be lost if there are any.
func (c *Coordinator) Check(ctx context.Context, t *Txn, until workspace.Timestamp, advancing bool) (*api.CheckResponse, error) {
	p, err := makePlan(ctx, t, newPast(c.Router))
	if err == nil && until == 0 {
		until, err = c.Clock.Now(ctx)
	}
	if err != nil {
		return nil, err
	}
	found, err := c.validate(ctx, slices.Concat(p.guards, p.locked), until, nil)
	if err != nil {
		return nil, err
	}
	conflicts := found.sorted()
	if !advancing {
		conflicts = c.lost(ctx, t, conflicts)
	}
	reserved := len(conflicts) == 0 && t.age != 0 && c.Relay.Yield(ctx, t.id, t.age, p.edits()) != nil
	return &api.CheckResponse{At: uint64(until), Conflicts: api.FromConflicts(conflicts), Reserved: reserved}, nil
}

// lost counts what conflicts have cost, and returns them with any advice.
func (c *Coordinator) lost(ctx context.Context, t *Txn, conflicts []workspace.Conflict) []workspace.Conflict {
	if len(conflicts) > 0 && t.birth != 0 {
		c.Relay.Report(ctx, t.id, cmp.Or(t.first, t.birth), c.Clock.Known().Time().Sub(t.birth.Time()), conflicts)
	}
	return conflicts
}

// abort may find that the transaction has committed: an abort, too, counts only once its write has won.
func (c *Coordinator) abort(ctx context.Context, id workspace.TxnID, reason workspace.ErrorKind) (*statepb.Outcome, error) {
	return c.Router.Amend(ctx, &statepb.Amend{Txn: id[:], Op: &statepb.Amend_Abort{Abort: string(reason)}})
}

// refuseUnlessDecided makes sure that a repeat of a commit which has landed is not told that nothing changed.
func (c *Coordinator) refuseUnlessDecided(ctx context.Context, id workspace.TxnID, refusal error) (*statepb.Outcome, error) {
	record, err := c.Router.Amend(ctx, &statepb.Amend{Txn: id[:]})
	if err == nil && !record.Decided() {
		return nil, refusal
	}
	return record, err
}

// A job is one transaction, across all this coordinator's attempts at it.
type job struct {
	*Coordinator
	*Txn
	*plan
	// unchecked is the plan's guards, each moved up to the last timestamp at which it held.
	unchecked []*statepb.Guard
	touched   workspace.Timestamp
	clearance *clearance
	latest    *statepb.Attempt
	conflicts []workspace.Conflict // those that stopped it
}

// run returns the decided record.
func (j *job) run(ctx context.Context) (record *statepb.Outcome, err error) {
	if j.plan, err = makePlan(ctx, j.Txn, newPast(j.Router)); err != nil {
		return nil, err
	}
	j.unchecked = j.guards
	j.clearance = j.seekClearance(ctx)
	if err := j.validateEarly(ctx); err != nil {
		return nil, err
	}
	j.reached(Planned)
	// An attempt that loses a race is nobody's conflict, so the client never hears of it.
	for round := 0; len(j.conflicts) == 0; round++ {
		if round > 0 {
			<-j.clearance.done // holding nothing
		}
		if record, err = j.attempt(ctx); errors.Is(err, workspace.Reserved) {
			return j.standBack(ctx, err)
		} else if err != nil || record.Decided() {
			return record, err
		}
		if len(j.conflicts) == 0 && router.Pause(ctx, round+2) != nil {
			return nil, ctx.Err()
		}
	}
	return j.abort(ctx, j.id, workspace.Conflicted)
}

// standBack refuses the commit for now, unless it is doomed and so has nothing to wait for.
func (j *job) standBack(ctx context.Context, reserved error) (*statepb.Outcome, error) {
	if _, conflicts, err := j.validateNow(ctx, slices.Concat(j.guards, j.locked), j.latest); err != nil || len(conflicts) == 0 {
		return nil, cmp.Or(err, reserved)
	}
	return j.abort(ctx, j.id, workspace.Conflicted)
}

// validateEarly does a long validation while no intents are holding anyone up.
func (j *job) validateEarly(ctx context.Context) error {
	const long = 2000
	if len(j.unchecked) < long && len(j.queries) == 0 {
		return nil
	}
	now, conflicts, err := j.validateNow(ctx, j.unchecked, nil)
	if j.conflicts = conflicts; err == nil {
		j.heldUntil(now)
	}
	return err
}

func (j *job) heldUntil(ts workspace.Timestamp) {
	moved := make([]*statepb.Guard, len(j.unchecked))
	for i, g := range j.unchecked {
		moved[i] = &statepb.Guard{Path: g.Path, Why: g.Why, Below: g.Below, Since: uint64(ts), Patches: g.Patches, BlameSince: g.BlameSince, Query: g.Query}
	}
	j.unchecked = moved
}

// explain names every conflict, not only those that happened to be found first.
// If it cannot, the client gets an error and asks again, because a short list
// would pass for a whole one. Once the snapshot has expired, it can name none.
func (j *job) explain(ctx context.Context) ([]workspace.Conflict, error) {
	if j.plan == nil {
		return nil, nil
	}
	_, all, err := j.validateNow(ctx, slices.Concat(j.guards, j.locked), j.latest)
	if errors.Is(err, workspace.Expired) {
		return nil, nil
	} else if err == nil && len(all) == 0 {
		return j.conflicts, nil // the text of a swap has come back since
	}
	return all, err
}

func (j *job) reached(step Step) {
	if j.Reached != nil {
		j.Reached(step, j.id)
	}
}

func (c *Coordinator) validateNow(ctx context.Context, guards []*statepb.Guard, by *statepb.Attempt) (workspace.Timestamp, []workspace.Conflict, error) {
	now, err := c.Clock.Now(ctx)
	if err != nil {
		return 0, nil, err
	}
	found, err := c.validate(ctx, guards, now, by)
	return now, found.sorted(), err
}

func (c *Coordinator) validate(ctx context.Context, guards []*statepb.Guard, until workspace.Timestamp, by *statepb.Attempt) (*conflictSet, error) {
	const perRequest = 20_000
	found := new(conflictSet)
	err := router.Scatter(ctx, c.Router, guards, (*statepb.Guard).Span, func(ctx context.Context, span keys.Span, guards []*statepb.Guard) error {
		for some := range slices.Chunk(guards, perRequest) {
			response, err := c.Router.Send(ctx, span, &peerpb.Request{Op: &peerpb.Request_Validate{
				Validate: &peerpb.Validate{Until: uint64(until), Guards: some, Attempt: by},
			}})
			if err != nil {
				return err
			}
			found.add(response.Conflicts, response.Misfits...)
		}
		return nil
	})
	return found, err
}

// A conflictSet gathers conflicts from several shards at once.
type conflictSet struct {
	mu  sync.Mutex
	all []workspace.Conflict
	// misfit is a swap that does not apply, through no other commit's fault.
	misfit error
}

func (s *conflictSet) add(conflicts []*api.Conflict, misfits ...*api.Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = append(s.all, api.ToConflicts(conflicts)...)
	if len(misfits) > 0 {
		s.misfit = api.ToError(misfits[0])
	}
}

func (s *conflictSet) sorted() []workspace.Conflict {
	slices.SortFunc(s.all, workspace.Conflict.Compare)
	return slices.CompactFunc(s.all, func(a, b workspace.Conflict) bool { return a.Compare(b) == 0 })
}
