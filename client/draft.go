package client

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A draft is everything about a transaction that must not be lost. It changes
// only by edits, so processes that apply the same edits hold the same draft.
type draft struct {
	overlay
	disputes
	task task
	// Every read holds at the snapshot. So does every change that is not in dispute.
	snapshot workspace.Timestamp
	reads    map[observation]bool
	// edits counts those applied, to tell whether anything has happened meanwhile.
	edits int
	// retractions counts those after which it may rely on less than before.
	retractions int
	// stakes keeps what atStake has found, until the next edit.
	stakes map[workspace.Path]bool
	// overflowed says that reads were let go to bound memory. Reading may go on, but no commit.
	overflowed bool
	// sends counts the commits that were started and not refused outright. While
	// there is one, the changes are frozen: they may be what has landed.
	sends  int
	ended  bool                // committed or discarded
	landed workspace.Timestamp // if committed
}

// An observation is something in the snapshot that the caller may have acted on.
type observation struct {
	path  workspace.Path
	how   api.Observation_How
	query Query // if how is SEARCH
	// patches are those under which one file was searched, encoded.
	patches string
	// glimpse marks a read that may yet be taken back.
	glimpse bool
}

func (o observation) encode() *api.Observation {
	out := &api.Observation{Path: api.Escape(o.path), How: o.how, Query: o.query.encode()}
	if o.patches != "" {
		out.Patches = new(api.Patches)
		_ = out.Patches.UnmarshalVT([]byte(o.patches)) // we encoded them, and the server checks them
	}
	return out
}

// An edit is one step of a draft, taken whole or not at all.
type edit struct {
	task *task
	// advance is a new snapshot, up to which everything has been validated.
	advance   workspace.Timestamp
	at        workspace.Timestamp // the snapshot that it was planned at
	reads     []observation
	unseen    bool // the caller was not shown the reads, so they close no conflict
	unglimpse []workspace.Path
	drop      []workspace.Path // goes before set
	set       []*Change
	ruling
	sends  int
	end    bool
	landed workspace.Timestamp
}

func newDraft(snapshot workspace.Timestamp) draft {
	return draft{overlay: newOverlay(), snapshot: snapshot, reads: map[observation]bool{}}
}

func (d *draft) apply(e edit) {
	d.edits, d.stakes = d.edits+1, nil
	if len(e.unglimpse)+len(e.unread)+len(e.drop) > 0 || slices.ContainsFunc(e.set, func(c *Change) bool { return d.get(c.Path) != nil && d.get(c.Path).Op == Patch && c.Op != Patch }) {
		d.retractions++
	}
	if e.task != nil {
		d.task = *e.task
	}
	if e.advance != 0 {
		d.snapshot = e.advance
		for c := range d.clone().under(workspace.Root) {
			d.set(c.restingOn(e.advance))
		}
	}
	for _, o := range e.reads {
		if !e.unseen {
			d.reread(o)
		}
		if len(d.reads) < workspace.MaxReads {
			d.reads[o] = true
		} else if !d.reads[o] {
			d.overflowed = true
		}
	}
	for _, p := range e.unread {
		maps.DeleteFunc(d.reads, func(o observation, _ bool) bool { return o.path == p && o.how != api.Observation_SEARCH })
	}
	for _, p := range e.unglimpse {
		delete(d.reads, observation{path: p, glimpse: true})
	}
	for _, p := range e.drop {
		d.drop(p)
	}
	for _, c := range e.set {
		d.set(c)
		d.rewritten(c)
	}
	d.rule(e.ruling)
	d.sends += e.sends
	d.ended, d.landed = d.ended || e.end, max(d.landed, e.landed)
}

// has reports whether observing o would change nothing.
func (d *draft) has(o observation) bool { return d.reads[o] && len(d.open) == 0 }

// admits checks that e keeps the draft within the limit on changes. A move and the
// removal of its source count as one. What is under a directory, only the server can count.
func (d *draft) admits(e edit) error {
	after := d.load
	for _, p := range e.drop {
		after.count(d.get(p), -1)
	}
	for _, c := range e.set {
		after.count(d.get(c.Path), -1)
		after.count(c, +1)
	}
	if max(after.moves, after.others) > workspace.MaxChanges {
		return workspace.Errorf(workspace.TooLarge,
			"a transaction can hold %d changes, and this would pass that limit; commit the work in parts", workspace.MaxChanges)
	}
	return nil
}

// encode returns the reads and the changes, always in the same order.
func (d *draft) encode() ([]*api.Observation, []*api.Change, error) {
	if d.overflowed {
		return nil, nil, workspace.Errorf(workspace.TooLarge,
			"the transaction has read more than the limit of %d paths; split the work", workspace.MaxReads)
	}
	reads := make([]*api.Observation, 0, len(d.reads))
	for o := range d.reads {
		reads = append(reads, o.encode())
	}
	slices.SortFunc(reads, func(a, b *api.Observation) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.How, b.How), cmp.Compare(a.Query.Words(), b.Query.Words()),
			cmp.Compare(encodePatches(a.Patches), encodePatches(b.Patches)))
	})
	reads = slices.CompactFunc(reads, func(a, b *api.Observation) bool { return a.Path == b.Path && a.How == b.How && a.Query == b.Query })
	changes := make([]*api.Change, 0, d.len())
	for c := range d.under(workspace.Root) {
		change := c.encode()
		if c.at == d.snapshot {
			change.At = 0
		}
		changes = append(changes, change)
	}
	return reads, changes, nil
}
