package client

import (
	"cmp"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A draft is everything about a transaction that must not be lost. It changes
// only by edits, so processes that apply the same edits hold the same draft.
type draft struct {
	overlay
	reads map[observation]workspace.Timestamp // the snapshot that each was seen at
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
	path workspace.Path
	how  api.Observation_How
}

// An edit is one step of a draft, taken whole or not at all.
type edit struct {
	reads  []observation
	at     workspace.Timestamp // of the reads
	drop   []workspace.Path    // goes before set
	set    []*Change
	sends  int
	end    bool
	landed workspace.Timestamp
}

func newDraft() draft {
	return draft{overlay: newOverlay(), reads: map[observation]workspace.Timestamp{}}
}

func (d *draft) apply(e edit) {
	for _, o := range e.reads {
		switch {
		case d.has(o):
		case len(d.reads) < workspace.MaxReads:
			d.reads[o] = e.at
		default:
			d.overflowed = true
		}
	}
	for _, p := range e.drop {
		d.drop(p)
	}
	for _, c := range e.set {
		d.set(c)
	}
	d.sends += e.sends
	d.ended, d.landed = d.ended || e.end, max(d.landed, e.landed)
}

func (d *draft) has(o observation) bool {
	_, ok := d.reads[o]
	return ok
}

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
func (d *draft) encode(snapshot workspace.Timestamp) ([]*api.Observation, []*api.Change, error) {
	if d.overflowed {
		return nil, nil, workspace.Errorf(workspace.TooLarge,
			"the transaction has read more than the limit of %d paths; split the work", workspace.MaxReads)
	}
	ifLower := func(at uint64) uint64 {
		if at < uint64(snapshot) {
			return at
		}
		return 0
	}
	reads := make([]*api.Observation, 0, len(d.reads))
	for o, at := range d.reads {
		reads = append(reads, &api.Observation{Path: api.Escape(o.path), How: o.how, At: ifLower(uint64(at))})
	}
	slices.SortFunc(reads, func(a, b *api.Observation) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.How, b.How))
	})
	changes := make([]*api.Change, 0, d.len())
	for c := range d.under(workspace.Root) {
		change := c.encode()
		change.At = ifLower(change.At)
		changes = append(changes, change)
	}
	return reads, changes, nil
}
