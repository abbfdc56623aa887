// Package commit lands a transaction on all its shards or on none.
//
// Any node coordinates, and keeps nothing that matters: if it dies at any step,
// whoever meets its intents finishes or undoes its work from the outcome record.
//
//	plan      read the snapshot, to turn changes into writes and guards    plan.go
//	prepare   lay an intent for each write, unless its key has changed     attempt.go
//	          meanwhile ask the hub, and touch the chunks                  clearance.go
//	stamp     with every intent durable, take the commit's timestamp
//	validate  ask each shard that was read what has changed up to the stamp   validate.go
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

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/notice"
	"github.com/kestrel-works/mews/internal/service/oracle"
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
	// LargeMoves bounds how many commits are fetching large files that they move, each of which may come whole.
	LargeMoves admission.Turns
	// Reached, if set, is called at each step.
	Reached func(Step, workspace.TxnID)
}

// Commit returns the transaction's outcome, and if a conflict aborted it, the first page of its
// conflicts. After an error it may be undecided, or decided either way.
func (c *Coordinator) Commit(ctx context.Context, t *Txn) (workspace.Outcome, Page, error) {
	j := &job{Coordinator: c, Txn: t}
	record, err := j.run(ctx)
	switch {
	case err == nil:
	case errors.Is(err, workspace.Unavailable), errors.Is(err, workspace.Overloaded), errors.Is(err, ctx.Err()): // the client is left in doubt
	case errors.Is(err, workspace.Expired):
		record, err = c.abort(ctx, t.id, workspace.Expired)
	default:
		record, err = c.refuseUnlessDecided(ctx, t.id, err)
	}
	if err != nil {
		return workspace.Outcome{}, Page{}, err
	}
	outcome := record.Public()
	if outcome.Committed && !bytes.Equal(record.Decision.Digest, t.digest) {
		return workspace.Outcome{}, Page{}, workspace.Errorf(workspace.Invalid,
			"transaction %s has already committed, with other reads or changes; begin a new one for these", t.id)
	}
	if outcome.Reason != workspace.Conflicted {
		return outcome, Page{}, nil
	}
	found, err := j.explain(ctx)
	c.lost(ctx, t, found.Conflicts)
	return outcome, found, err
}

// Outcome settles a transaction: if it has not been decided, it is now aborted.
func (c *Coordinator) Outcome(ctx context.Context, id workspace.TxnID) (workspace.Outcome, error) {
	if refusal := c.Router.RoomToSettle(ctx, id); refusal != nil {
		record, err := c.refuseUnlessDecided(ctx, id, refusal)
		if err != nil {
			return workspace.Outcome{}, err
		}
		return record.Public(), nil
	}
	record, err := c.abort(ctx, id, workspace.Fenced)
	if err != nil {
		return workspace.Outcome{}, err
	}
	c.Relay.Fenced(id)
	return record.Public(), nil
}

// Check returns a page of the conflicts that t has up to a snapshot, which is a new one if r names none.
// Unless t is only hoping to advance, it is taken to be lost if there are any.
func (c *Coordinator) Check(ctx context.Context, t *Txn, r *api.CheckRequest) (*api.CheckResponse, error) {
	v := validation{until: workspace.Timestamp(r.Until), from: keys.Key(r.After)}
	if v.from != "" && v.until == 0 {
		return nil, workspace.Errorf(workspace.Invalid, "a later page of conflicts needs the first page's timestamp; give that as until")
	}
	p, err := makePlan(ctx, t, c.Router)
	if err == nil && v.until == 0 {
		v.until, err = c.Clock.Now(ctx)
	}
	if err != nil {
		return nil, err
	}
	v.dependencies = p.all()
	found, err := c.validate(ctx, v)
	if err != nil {
		return nil, err
	}
	if !r.Advancing && v.from == "" {
		c.lost(ctx, t, found.Conflicts)
	}
	reserved := len(found.Conflicts) == 0 && t.age != 0 && c.yield(ctx, t, p, v.until) != nil
	return &api.CheckResponse{At: uint64(v.until), Conflicts: api.FromConflictsByPath(found.Conflicts), Next: []byte(found.Next), Reserved: reserved}, nil
}

// lost counts what conflicts have cost, and adds any advice to them.
func (c *Coordinator) lost(ctx context.Context, t *Txn, conflicts []workspace.Conflict) {
	since := t.birth
	if t.repairs {
		since = max(since, t.snapshot)
	}
	if len(conflicts) > 0 && t.birth != 0 {
		c.Relay.Report(ctx, t.id, cmp.Or(t.first, t.birth), c.Clock.Known().Time().Sub(since.Time()), conflicts, t.blameCrawls)
	}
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
	// held is the last timestamp at which the plan's guards were found to hold.
	held      workspace.Timestamp
	touched   workspace.Timestamp
	clearance *clearance
	latest    *statepb.Attempt
	conflicts []workspace.Conflict // those that stopped it
}

// run returns the decided record.
func (j *job) run(ctx context.Context) (record *statepb.Outcome, err error) {
	var room errgroup.Group
	var attempted bool
	room.Go(func() (err error) {
		attempted, err = j.Router.RoomForOutcome(ctx, j.id, len(j.message))
		return err
	})
	j.plan, err = makePlan(ctx, j.Txn, j.Router)
	if err = cmp.Or(room.Wait(), err); err != nil {
		return nil, err
	} else if j.inConflict {
		return j.abort(ctx, j.id, workspace.Conflicted)
	}
	j.clearance = j.seekClearance(ctx)
	if err := j.validateEarly(ctx); err != nil {
		return nil, err
	}
	j.reached(Planned)
	// An attempt that loses a race is nobody's conflict, so the client never hears of it.
	for round := 0; len(j.conflicts) == 0; round++ {
		// The record has room for only so many attempts, so after the first, none is spent on being told to wait.
		if round > 0 || attempted {
			if <-j.clearance.done; errors.Is(j.clearance.err, workspace.Reserved) { // holding nothing
				return j.standBack(ctx, j.clearance.err)
			}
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
	if found, err := j.validateNow(ctx, j.all(), j.latest); err != nil || len(found.Conflicts) == 0 {
		return nil, cmp.Or(err, reserved)
	}
	return j.abort(ctx, j.id, workspace.Conflicted)
}

// validateEarly does a long validation while no intents are holding anyone up.
func (j *job) validateEarly(ctx context.Context) error {
	const long = 2000
	if len(j.guards) < long && len(j.queries) == 0 {
		return nil
	}
	found, err := j.validateNow(ctx, j.guards, nil)
	if j.conflicts = found.Conflicts; err == nil {
		j.held = found.Until
	}
	return err
}

// explain names every conflict, not only those that happened to be found first.
// If it cannot, the client gets an error and asks again, because a short list
// would pass for a whole one. Once the snapshot has expired, it can name none.
func (j *job) explain(ctx context.Context) (Page, error) {
	if j.plan == nil {
		return Page{}, nil
	}
	found, err := j.validateNow(ctx, j.all(), j.latest)
	if errors.Is(err, workspace.Expired) {
		return Page{}, nil
	} else if err == nil && len(found.Conflicts) == 0 {
		// The text of a swap has come back since. If this is a repeat of the commit, it did not see that go.
		if len(j.conflicts) == 0 && !j.inConflict {
			if j.conflicts, err = j.firstBrokenSwaps(ctx, found.Until); errors.Is(err, workspace.Expired) {
				err = nil
			}
		}
		return Page{Conflicts: j.conflicts}, err
	}
	return found, err
}

// firstBrokenSwaps tries the swaps after each change to their files, up to a timestamp, until some do not apply.
func (j *job) firstBrokenSwaps(ctx context.Context, until workspace.Timestamp) ([]workspace.Conflict, error) {
	const mostChanges = 100
	var swaps, files []*dependency
	for _, d := range j.guards {
		if d.why == workspace.Swapped {
			swaps, files = append(swaps, d), append(files, guard(d.path, workspace.Read, d.since, false))
		}
	}
	for at, changes := j.snapshot, 0; len(swaps) > 0 && changes < mostChanges; changes++ {
		if broken, err := j.validate(ctx, validation{dependencies: swaps, until: at}); err != nil || len(broken.Conflicts) > 0 {
			return broken.Conflicts, err
		}
		next, err := j.validate(ctx, validation{dependencies: files, held: at, until: until})
		if err != nil || len(next.Conflicts) == 0 {
			return nil, err
		}
		at = slices.MinFunc(next.Conflicts, func(a, b workspace.Conflict) int { return cmp.Compare(a.At, b.At) }).At
	}
	return nil, nil
}

func (j *job) reached(step Step) {
	if j.Reached != nil {
		j.Reached(step, j.id)
	}
}
