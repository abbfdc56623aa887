package txn

import (
	"maps"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// Sequel is the first edit of a draft that starts where d has landed, for an agent that goes on working.
// The agent still knows what it read and wrote, so the sequel relies on all of that, under the names that it now has.
func (d *Draft) Sequel() (e Edit) {
	e.Writing = maps.Clone(d.Writing)
	moves := map[workspace.Path]workspace.Path{}
	for c := range d.Under(workspace.Root) {
		if c.Op == Patch {
			continue // which is made without looking
		}
		e.Reads = append(e.Reads, Read{Subject: Subject{Path: c.Path}, Seen: Seen{Known: true, Kind: c.Kind}})
		if c.Op == Move {
			moves[c.From] = c.Path
		} else if c.Op == Mkdir && !d.Find(c.Path).Shows { // the agent knows all that is in it, though no read says so
			e.Reads = append(e.Reads, Read{Subject: Subject{Path: c.Path, How: api.Observation_LIST}})
		}
	}
	for _, r := range d.reads.carried() {
		seen := d.seenAfterLanding(r.Subject)
		r.Carried, r.Patches = false, ""
		e.Reads = append(e.Reads, Read{Subject: r.Subject, Extent: r.Extent, Seen: seen})
		for _, from := range append(slices.Collect(r.Path.Ancestors()), r.Path) {
			if to, moved := moves[from]; moved {
				renamed := r
				renamed.Path = r.Path.Rebase(from, to)
				e.Reads = append(e.Reads, renamed)
			}
		}
	}
	// The agent knows what it wrote without having read it, so to run a reader of that again would not show it enough.
	e.Credits = slices.DeleteFunc(d.reads.credits(), func(c Credit) bool { return c.How == api.Observation_READ && d.Get(c.Path) != nil })
	return e
}

// Differences returns the paths at which two overlays have different changes.
func (o *Overlay) Differences(other *Overlay) []workspace.Path {
	paths := map[workspace.Path]bool{}
	for _, side := range []*Overlay{o, other} {
		for c := range side.Under(workspace.Root) {
			if o.Get(c.Path) != other.Get(c.Path) {
				paths[c.Path] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(paths))
}

// TakeBack is the edit that leaves staged what an earlier clone of the overlay has. The reads since then stand.
func (d *Draft) TakeBack(earlier *Overlay) Edit { return d.editTo(earlier) }

// RollBack is [Draft.TakeBack] to what a savepoint has staged, and releases the savepoint.
func (d *Draft) RollBack(saved *Overlay) Edit {
	e := d.TakeBack(saved)
	e.Release = true
	return e
}

// editTo is the edit that makes o the same as other.
func (o *Overlay) editTo(other *Overlay) (e Edit) {
	for _, p := range o.Differences(other) {
		if c := other.Get(p); c != nil {
			e.Stage = append(e.Stage, c)
		} else {
			e.Unstage = append(e.Unstage, p)
		}
	}
	return e
}
