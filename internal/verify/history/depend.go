package history

import (
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// dependencies are all that one transaction relies on, as they build up call by call.
type dependencies map[dependency]reliance

// A reliance says from which call on a dependency may be enforced, and must be. Nil is never.
type reliance struct {
	may, must *Event
	waived    *Event // from this call on, must is only may
}

// strength is how far a dependency bound the transaction when it sent e.
func (r reliance) strength(e *Event) verdict {
	switch {
	case r.must != nil && r.must.Sent < e.Sent && (r.waived == nil || e.Sent < r.waived.Sent):
		return must
	case r.may != nil && r.may.Sent < e.Sent:
		return may
	}
	return mustNot
}

func (ds dependencies) add(e *Event, strength verdict, why workspace.Dependency, via workspace.Path) {
	r := ds[dependency{why: why, via: via}]
	if r.may == nil {
		r.may = e
	}
	if r.must == nil && strength == must {
		r.must = e
	}
	ds[dependency{why: why, via: via}] = r
}

// look notes that e learned what is at p, which the snapshot says is there or not.
func (ds dependencies) look(e *Event, strength verdict, snapshot tree, p workspace.Path) {
	if snapshot.get(p).Kind == "" {
		ds.add(e, strength, workspace.Absent, p)
	} else {
		ds.add(e, strength, workspace.Read, p)
	}
}

// owns reports whether the transaction has already changed p or a directory
// above it. What it finds there is its own doing, and that change conflicts anyway.
func (ds dependencies) owns(p workspace.Path) bool {
	for ; p != workspace.Root; p = p.Parent() {
		if ds[dependency{why: workspace.Wrote, via: p}].must != nil {
			return true
		}
	}
	return false
}

// note adds what the call e relies on. It comes before the call is run on v.
func (ds dependencies) note(e *Event, snapshot tree, v *view) {
	if e.Op.searches() {
		if ds.noteSearch(e, v); e.Err == "" || e.Err == workspace.NoMatch || e.Err == workspace.IsDir {
			return
		}
	}
	if e.void {
		ds.noteVoid(e)
		return
	}
	ds.noteGlances(e, snapshot, v)
	switch {
	case !e.Answered():
	case e.Op.observes(), e.Op == Rename && e.To == e.Path:
		ds.noteObservation(e, snapshot, v)
	case e.Err == "":
		ds.noteChange(e, snapshot, v)
	}
}

// noteVoid allows for a call that was set aside or dropped, of which a client may still be keeping track.
func (ds dependencies) noteVoid(e *Event) {
	whys := []workspace.Dependency{workspace.Read, workspace.Absent}
	if e.Op == List {
		whys = append(whys, workspace.Listed)
	}
	for _, why := range whys {
		ds.add(e, may, why, e.Path)
	}
}

// noteGlances allows for what a client may have had to look at in order to
// answer e, whether the call then succeeded, was refused or timed out.
func (ds dependencies) noteGlances(e *Event, snapshot tree, v *view) {
	if e.Err == "" && (e.Op == Write || (e.Op == Append || e.Op == Swap) && !v.owns(e.Path) || e.Op == MkdirAll && !v.inherited(e.Txn, e.Path)) {
		return // these are blind
	}
	paths := []workspace.Path{e.Path}
	if e.Op == Rename {
		paths = append(paths, e.To)
		for p := range v.patches {
			if e.Path.Contains(p) { // it must be worked out before it can be moved
				paths = append(paths, p)
				ds.add(e, may, workspace.Wrote, p)
			}
		}
	}
	for _, p := range paths {
		if e.Err == workspace.NotDir || e.Op.mutates() {
			obstacle, blocked := v.obstacle(p)
			for dir := p.Parent(); blocked && obstacle.Contains(dir); dir = dir.Parent() {
				ds.look(e, may, snapshot, v.source(dir))
			}
		}
		for _, p := range slices.Compact([]workspace.Path{p, v.source(p)}) {
			ds.look(e, may, snapshot, p)
			switch e.Op {
			case List, Remove:
				ds.add(e, may, workspace.Listed, p)
			case Walk, Audit:
				ds.add(e, may, workspace.Walked, p)
			}
		}
	}
	if e.Op == Walk && len(v.moves) > 0 {
		// It also walked each tree that it had moved in, under the name that it has in the snapshot.
		for _, n := range v.descendants(e.Path) {
			if _, touched := v.was[n.path]; touched && v.inherited(e.Txn, n.path) {
				ds.add(e, may, workspace.Walked, v.source(n.path))
			}
		}
	}
}

func (ds dependencies) noteObservation(e *Event, snapshot tree, v *view) {
	_, ownParent := v.was[e.Path]
	switch {
	case ds.owns(e.Path):
	case e.Op == List && e.Err == "":
		ds.add(e, must, workspace.Listed, e.Path)
	case (e.Op == Walk || e.Op == Audit) && e.Err == "":
		ds.add(e, must, workspace.Walked, e.Path)
	case !ownParent, v.patches[e.Path] != nil && e.Op.observes():
		ds.look(e, must, snapshot, e.Path)
	}
}

func (ds dependencies) noteChange(e *Event, snapshot tree, v *view) {
	switch e.Op {
	case Write, Link, Mkdir:
		ds.noteName(e, v, e.Path)
		ds.noteWrite(e, e.Path)
	case Append, Swap:
		if e.Op == Append {
			ds.noteName(e, v, e.Path)
		}
		if v.owns(e.Path) {
			ds.noteWrite(e, e.Path)
		} else if e.Op == Append {
			ds.add(e, must, workspace.Appended, e.Path)
		}
	case MkdirAll:
		ds.noteName(e, v, e.Path)
		ds.add(e, may, workspace.MadeIn, e.Path)
	case Chmod:
		if n := v.get(e.Path); n.Kind == File && n.Executable != e.Entry.Executable {
			ds.noteWrite(e, e.Path)
		}
		ds.add(e, may, workspace.Wrote, e.Path)
	case Remove, RemoveAll:
		ds.noteTaking(e, snapshot, v)
	case Rename:
		ds.noteName(e, v, e.To)
		ds.noteTaking(e, snapshot, v)
		ds.noteWrite(e, e.To)
		ds.add(e, may, workspace.TookTree, e.To)
	}
}

func (ds dependencies) noteWrite(e *Event, p workspace.Path) {
	if ds.owns(p) {
		ds.add(e, may, workspace.Wrote, p)
	} else {
		ds.add(e, must, workspace.Wrote, p)
	}
}

// noteName adds the parents of p, if p is a new name: the missing ones, and the first that exists.
func (ds dependencies) noteName(e *Event, v *view, p workspace.Path) {
	isNew := v.vacant(p)
	for dir := range p.Ancestors() {
		if isNew && !ds.owns(dir) {
			ds.add(e, must, workspace.MadeIn, dir)
		} else {
			ds.add(e, may, workspace.MadeIn, dir)
		}
		isNew = isNew && v.vacant(dir)
	}
}

// noteTaking adds the removal or renaming of e.Path, with all that is under it.
func (ds dependencies) noteTaking(e *Event, snapshot tree, v *view) {
	was, touched := v.was[e.Path]
	if v.get(e.Path).Kind == Dir {
		if !touched && !ds.owns(e.Path) {
			ds.add(e, must, workspace.TookTree, e.Path)
		}
		ds.relaxUnder(e)
	}
	if touched && was.Kind == "" {
		// A name that came and went leaves no change to rest on its parents,
		// so a client can only say that it has looked at them.
		for dir := range e.Path.Ancestors() {
			if snapshot.get(dir).Kind == Dir {
				ds.add(e, may, workspace.Read, dir)
			}
		}
	}
	ds.add(e, may, workspace.TookTree, e.Path)
	ds.add(e, may, workspace.TookTree, v.source(e.Path))
	ds.noteWrite(e, e.Path)
	for _, n := range v.descendants(e.Path) {
		ds.add(e, may, workspace.Wrote, n.path)
		if e.Op == Rename {
			ds.add(e, may, workspace.Wrote, n.path.Rebase(e.Path, e.To))
		}
	}
}

// relaxUnder is for a directory that e takes away. A commit is a net result, so
// earlier changes in there need not be named, and after a rename may go by their
// new names. Whatever would have met them meets the taking of the directory.
func (ds dependencies) relaxUnder(e *Event) {
	for d, r := range ds {
		changed := d.why == workspace.Wrote || d.why == workspace.MadeIn || d.why == workspace.TookTree || d.why == workspace.Appended
		if !changed || !e.Path.Contains(d.via) {
			continue
		}
		if d.via != e.Path && d.why != workspace.TookTree && r.waived == nil {
			r.waived = e
			ds[d] = r
		}
		if e.Op == Rename {
			ds.add(e, may, d.why, d.via.Rebase(e.Path, e.To))
		}
	}
}
