// Package txn is the bookkeeping of one transaction: what it has read, what it has staged, and which
// conflicts it has yet to deal with. It has no connection, file, lock or clock.
//
// A [Draft] changes only by [Draft.Apply]. Every other method either answers a question or returns the
// [Edit] that an operation would make. The caller may write that edit to a journal before it applies it,
// so processes that apply the same edits hold the same draft, and any prefix of the edits is a valid draft.
//
// Say that the transaction has read lib.go and rewritten main.go, and another commit changes both:
//
//	Retry          the new draft has two open conflicts, and main.go shows the other's version: ours is set aside
//	read lib.go    adds a read, and nothing else. No read clears a conflict
//	put main.go    is refused, because it would cover what the agent has not seen
//	Given lib.go   closes its conflict
//	Given main.go  closes its conflict, but the change that was set aside still keeps a commit from landing
//	put main.go    takes the place of that change, and now the commit can land
//
// So a path with an open conflict always shows what the snapshot has, and the only ways past a conflict
// are [Draft.Given] and [Draft.Drop]. A caller that forgets to call them gets an abort, and overwrites nothing.
package txn

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Draft is everything about a transaction that must not be lost. Only Apply writes its fields.
type Draft struct {
	Overlay
	Task Task
	// Every read and every staged change holds at the snapshot.
	Snapshot workspace.Timestamp
	// Renewed is when the snapshot was taken, by the clock of the machine that took it. It is only a hint.
	Renewed time.Time
	// Edits counts those applied, to tell whether anything has happened meanwhile.
	Edits int
	// Retractions counts the edits after which the draft may rely on less than before.
	Retractions int
	// Sends counts the commits that were started and not refused outright. While
	// there is one, the changes are frozen: they may be what has landed.
	Sends   int
	Aborted bool                // as the cluster has said, which may not always remember
	Ended   bool                // committed or discarded
	Landed  workspace.Timestamp // if committed
	// Writing is the files that programs in a mount have yet to finish, by the numbers that it has given them.
	Writing map[uint64]workspace.Path
	// Savepoint is set while what is being staged is to last only if the next commit lands.
	Savepoint *Savepoint

	reads    readSet
	trees    map[workspace.Path]Seen // the walks of directories that are removed or renamed
	open     openConflicts
	setAside map[workspace.Path]SetAside
	taints   map[workspace.Path]string
}

// A Savepoint is what a draft had staged at some moment, and the files that were then being written.
type Savepoint struct {
	Staged  *Overlay
	Writing map[uint64]workspace.Path
}

// A Task is what carries over from one transaction to the next attempt at the same work.
type Task struct {
	// Age is when the first attempt began. Of two tasks, the older goes first.
	Age     workspace.Timestamp `json:"age"`
	Attempt int                 `json:"attempt"`
	// First is the ID of the first attempt, which proves the age.
	First workspace.TxnID `json:"first,omitzero"`
	// Earlier is the kept transactions that have handed the task on, each of which has left a pointer to the next.
	Earlier []workspace.TxnID `json:"earlier,omitempty"`
	// Aliases is those of them that were in the same mount. Whoever resumes one is led here.
	Aliases []workspace.TxnID `json:"aliases,omitempty"`

	// Cluster is the one that this attempt began on. No other may answer for it.
	Cluster string `json:"cluster,omitempty"`
	// These are the cluster's settings.
	Retention        time.Duration `json:"retention,omitempty"`
	OutcomeRetention time.Duration `json:"outcome_retention,omitempty"`

	Follow      bool `json:"follow,omitempty"`
	Expiring    bool `json:"expiring,omitempty"`
	Plain       bool `json:"plain,omitempty"`
	Repairs     bool `json:"repairs,omitempty"`
	ReserveFrom int  `json:"reserve_from,omitempty"`
}

// Renews reports whether the snapshot advances by itself before it expires.
func (t Task) Renews() bool { return t.Follow && !t.Expiring && t.Retention > 0 }

// Reserves reports whether this attempt holds what it relies on against younger tasks.
func (t Task) Reserves() bool { return t.ReserveFrom > 0 && t.Attempt >= t.ReserveFrom }

// Tentative is true after one loss, which may be bad luck. Writers then wait only so long: see journal/reservations.md.
func (t Task) Tentative() bool { return t.Attempt == 2 }

// An Edit is one step of a draft, taken whole or not at all. Its fields take effect in this order.
type Edit struct {
	Task *Task
	// Advance is a new snapshot, up to which everything has been validated.
	Advance workspace.Timestamp
	Renewed time.Time
	Trees   map[workspace.Path]Seen

	Reads    []Read
	Credits  []Credit
	Withdraw []workspace.Path // the tentative reads of these
	Unsearch []Subject        // these searches, as far as they are tentative
	Unread   []workspace.Path // the reads and listings of these that a retry carried over

	Unstage []workspace.Path
	Stage   []*Change

	Open, Close []workspace.Conflict
	SetAside    []SetAside
	Abandon     []workspace.Path // changes that were set aside
	Taints      []Taint
	Untaint     []workspace.Path
	Writing     map[uint64]workspace.Path // the root for a file that is finished
	// Save sets the savepoint, and Release forgets it.
	Save, Release bool

	Sends   int
	Aborted bool
	End     bool
	Landed  workspace.Timestamp
}

// New returns an empty draft.
func New(snapshot workspace.Timestamp) *Draft {
	return &Draft{Overlay: newOverlay(), Snapshot: snapshot}
}

// Apply is the only way in which a draft changes.
func (d *Draft) Apply(e Edit) {
	if d.Edits++; d.retracts(e) {
		d.Retractions++
	}
	if e.Task != nil {
		d.Task = *e.Task
	}
	d.Snapshot = cmp.Or(e.Advance, d.Snapshot)
	if !e.Renewed.IsZero() {
		d.Renewed = e.Renewed
	}
	d.applyToTrees(e)
	d.reads.apply(e)
	for _, p := range e.Unstage {
		d.drop(p)
	}
	for _, c := range e.Stage {
		d.set(c)
		if s, ok := d.setAside[c.Path]; ok && c.redoes(s.Change) {
			delete(d.setAside, c.Path)
		}
		if s, ok := d.setAside[c.From]; ok && c.redoesRenamed(s.Change) {
			delete(d.setAside, c.From)
		}
	}
	d.applyToConflicts(e)
	d.applyToTaints(e)
	if e.Save {
		d.Savepoint = &Savepoint{d.Clone(), maps.Clone(d.Writing)}
	} else if e.Release {
		d.Savepoint = nil
	}
	d.Sends, d.Aborted = d.Sends+e.Sends, d.Aborted || e.Aborted
	d.Ended, d.Landed = d.Ended || e.End, max(d.Landed, e.Landed)
}

func (d *Draft) retracts(e Edit) bool {
	replacesPatch := func(c *Change) bool { return c.Op != Patch && d.Get(c.Path) != nil && d.Get(c.Path).Op == Patch }
	return len(e.Withdraw)+len(e.Unsearch)+len(e.Unread)+len(e.Unstage) > 0 || slices.ContainsFunc(e.Stage, replacesPatch)
}

// Forget lets go of the changes of a draft that has ended.
func (d *Draft) Forget() { d.Overlay, d.open, d.setAside = newOverlay(), openConflicts{}, nil }

// Changes returns what is staged and what is set aside, sorted by path.
func (d *Draft) Changes() []Change {
	changes := make([]Change, 0, d.Len()+len(d.setAside))
	for c := range d.Under(workspace.Root) {
		changes = append(changes, *c)
		changes[len(changes)-1].Since, changes[len(changes)-1].Base = d.Snapshot, d.baseOf(c)
	}
	for _, s := range d.setAside {
		changes = append(changes, *s.Change)
	}
	slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(a.Path, b.Path) })
	return changes
}

// baseOf is the hash of the file that a change covers, if that is known.
func (d *Draft) baseOf(c *Change) workspace.Hash {
	if c.Was != workspace.File || len(d.reads.seen) == 0 {
		return workspace.Hash{}
	} else if parent := d.Find(c.Path.Parent()); parent.Shows {
		return d.reads.seen[Subject{Path: parent.Source.Join(c.Path.Name())}].Hash
	}
	return workspace.Hash{}
}

// Request returns the reads and the changes as the cluster takes them, always in the same order.
func (d *Draft) Request() ([]*api.Observation, []*api.Change, error) {
	if d.reads.overflowed {
		return nil, nil, workspace.Errorf(workspace.TooLarge,
			"the transaction has read more than the limit of %d paths; split the work", workspace.MaxReads)
	}
	reads := make([]*api.Observation, 0, len(d.reads.marks))
	for _, s := range slices.SortedFunc(maps.Keys(d.reads.marks), Subject.compare) {
		reads = append(reads, s.Encode())
	}
	changes := make([]*api.Change, 0, d.Len())
	for c := range d.Under(workspace.Root) {
		changes = append(changes, EncodeChange(c))
	}
	return reads, changes, nil
}
