package client

import (
	"iter"

	"github.com/google/btree"

	"github.com/kestrel-works/mews/workspace"
)

// An overlay is the staged changes, seen as a layer over the snapshot. After
//
//	mv a b;  put b/new;  rm b/old
//
// it holds
//
//	a      remove
//	b      move from a
//	b/new  put
//	b/old  remove
//
// and the nearest change at or above a path says where to look for it: b/new is
// staged, b/old and a/x are gone, b/x is the snapshot's a/x, and c is its c.
//
// The parent of every change but a swap is a directory in the result. Changes are never
// modified once they are in, so a clone is a stable view.
type overlay struct {
	changes *btree.BTreeG[slot]
	load
}

// A load is what some changes amount to.
type load struct {
	inline        int // bytes of content
	moves, others int
}

// count adds c to l, or with a sign of -1 takes it away. It ignores nil.
func (l *load) count(c *Change, sign int) {
	switch {
	case c == nil:
	case c.Op == Move:
		l.moves += sign
	default:
		l.others += sign
		l.inline += sign * (len(c.Content.GetData()) + c.Patches.SizeVT())
	}
}

// A slot sorts by directory and then by name. That keeps each directory's
// changes together, and after the change to that directory itself.
type slot struct {
	dir    workspace.Path
	name   string
	change *Change
}

func slotOf(p workspace.Path) slot { return slot{dir: p.Parent(), name: p.Name()} }

func newOverlay() overlay {
	return overlay{changes: btree.NewG(16, func(a, b slot) bool {
		return a.dir < b.dir || a.dir == b.dir && a.name < b.name
	})}
}

func (o *overlay) len() int { return o.changes.Len() }

// clone takes constant time.
func (o *overlay) clone() *overlay { return &overlay{changes: o.changes.Clone(), load: o.load} }

// get returns the change to exactly p, or nil.
func (o *overlay) get(p workspace.Path) *Change {
	s, _ := o.changes.Get(slotOf(p))
	return s.change
}

func (o *overlay) set(c *Change) {
	s := slotOf(c.Path)
	s.change = c
	old, _ := o.changes.ReplaceOrInsert(s)
	o.count(old.change, -1)
	o.count(c, +1)
}

func (o *overlay) drop(p workspace.Path) {
	old, _ := o.changes.Delete(slotOf(p))
	o.count(old.change, -1)
}

// children yields the changes directly in dir, by name.
func (o *overlay) children(dir workspace.Path) iter.Seq[*Change] {
	return o.between(dir, dir+"\x00")
}

// under yields the changes at any depth below dir, each after those above it.
func (o *overlay) under(dir workspace.Path) iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		if dir == workspace.Root {
			o.changes.Ascend(func(s slot) bool { return yield(s.change) })
			return
		}
		for c := range o.children(dir) {
			if !yield(c) {
				return
			}
		}
		o.between(dir+"/", dir+"0")(yield) // '0' is the byte after '/'
	}
}

// between yields the changes whose directory is at least lo and below hi.
func (o *overlay) between(lo, hi workspace.Path) iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		o.changes.AscendRange(slot{dir: lo}, slot{dir: hi}, func(s slot) bool { return yield(s.change) })
	}
}

// A place is where to find what the transaction sees at some path.
type place struct {
	// staged is the entry itself, if the overlay has it. It is never a Move or a Remove.
	staged *Change
	// shows says that the snapshot shows through, and source is the path there.
	// A shared Mkdir has both: it exists, but others may be putting names in it.
	// So has a Patch, which applies to whatever is there.
	shows  bool
	source workspace.Path
}

func (o *overlay) find(p workspace.Path) place {
	var staged *Change
	for at := p; at != workspace.Root && o.len() > 0; at = at.Parent() {
		c := o.get(at)
		if c == nil {
			continue
		}
		if c.Op == Move && (at == p || c.Kind == workspace.Dir) {
			return place{staged: staged, shows: true, source: p.Rebase(at, c.From)}
		}
		if at == p && c.Op != Remove {
			staged = c
		}
		if !c.shared && !c.onlySwaps() && (at != p || c.Op != Patch) {
			return place{staged: staged}
		}
	}
	return place{staged: staged, shows: true, source: p}
}

// moved reports whether a rename has put p where it is, even if that is where it was before.
func (o *overlay) moved(p workspace.Path) bool {
	for ; p != workspace.Root && o.moves > 0; p = p.Parent() {
		if c := o.get(p); c != nil && c.Op == Move {
			return true
		}
	}
	return false
}

// hides reports whether a change below dir covers what the snapshot has at p.
func (o *overlay) hides(dir, p workspace.Path) bool {
	for at := p; at != dir && o.len() > 0; at = at.Parent() {
		if c := o.get(at); c != nil && !c.onlySwaps() && (at == p || !c.shared) {
			return true
		}
	}
	return false
}
