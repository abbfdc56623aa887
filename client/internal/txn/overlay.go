package txn

import (
	"iter"
	"slices"

	"github.com/google/btree"

	"github.com/kestrel-works/mews/workspace"
)

// An Overlay is the staged changes, seen as a layer over the snapshot. After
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
type Overlay struct {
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

func newOverlay() Overlay {
	return Overlay{changes: btree.NewG(16, func(a, b slot) bool {
		return a.dir < b.dir || a.dir == b.dir && a.name < b.name
	})}
}

// Len counts the changes.
func (o *Overlay) Len() int { return o.changes.Len() }

// InlineBytes is how much content the changes hold themselves, and not as chunks.
func (o *Overlay) InlineBytes() int { return o.inline }

// Clone takes constant time.
func (o *Overlay) Clone() *Overlay { return &Overlay{changes: o.changes.Clone(), load: o.load} }

// Get returns the change to exactly p, or nil.
func (o *Overlay) Get(p workspace.Path) *Change {
	s, _ := o.changes.Get(slotOf(p))
	return s.change
}

func (o *Overlay) set(c *Change) {
	s := slotOf(c.Path)
	s.change = c
	old, _ := o.changes.ReplaceOrInsert(s)
	o.count(old.change, -1)
	o.count(c, +1)
}

func (o *Overlay) drop(p workspace.Path) {
	old, _ := o.changes.Delete(slotOf(p))
	o.count(old.change, -1)
}

// Children yields the changes directly in dir, by name.
func (o *Overlay) Children(dir workspace.Path) iter.Seq[*Change] {
	return o.between(dir, dir+"\x00")
}

// Under yields the changes at any depth below dir, each after those above it.
func (o *Overlay) Under(dir workspace.Path) iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		if dir == workspace.Root {
			o.changes.Ascend(func(s slot) bool { return yield(s.change) })
			return
		}
		for c := range o.Children(dir) {
			if !yield(c) {
				return
			}
		}
		o.between(dir+"/", dir+"0")(yield) // '0' is the byte after '/'
	}
}

// between yields the changes whose directory is at least lo and below hi.
func (o *Overlay) between(lo, hi workspace.Path) iter.Seq[*Change] {
	return func(yield func(*Change) bool) {
		o.changes.AscendRange(slot{dir: lo}, slot{dir: hi}, func(s slot) bool { return yield(s.change) })
	}
}

// A Place is where to find what the transaction sees at some path.
type Place struct {
	// Staged is the entry itself, if the overlay has it. It is never a Move or a Remove.
	Staged *Change
	// Shows says that the snapshot shows through, and Source is the path there.
	// A shared Mkdir has both: it exists, but others may be putting names in it.
	// So has a Patch, which applies to whatever is there.
	Shows  bool
	Source workspace.Path
}

// Find says where to look for p.
func (o *Overlay) Find(p workspace.Path) Place {
	var staged *Change
	for at := p; at != workspace.Root && o.Len() > 0; at = at.Parent() {
		c := o.Get(at)
		if c == nil {
			continue
		}
		if c.Op == Move && (at == p || c.Kind == workspace.Dir) {
			return Place{Staged: staged, Shows: true, Source: p.Rebase(at, c.From)}
		}
		if at == p && c.Op != Remove {
			staged = c
		}
		if !c.shared && !c.OnlySwaps() && (at != p || c.Op != Patch) {
			return Place{Staged: staged}
		}
	}
	return Place{Staged: staged, Shows: true, Source: p}
}

// moved reports whether a rename has put p where it is, even if that is where it was before.
func (o *Overlay) moved(p workspace.Path) bool {
	for ; p != workspace.Root && o.moves > 0; p = p.Parent() {
		if c := o.Get(p); c != nil && c.Op == Move {
			return true
		}
	}
	return false
}

// Hides reports whether a change below dir covers what the snapshot has at p.
func (o *Overlay) Hides(dir, p workspace.Path) bool {
	for at := p; at != dir && o.Len() > 0; at = at.Parent() {
		if c := o.Get(at); c != nil && !c.OnlySwaps() && (at == p || !c.shared) {
			return true
		}
	}
	return false
}

// Prunable is the changes that could be taken out if the snapshot turned out to be the same at their
// paths: rewrites of files, and removals of what was never there, where no other change depends on them.
func (o *Overlay) Prunable() (changes []*Change) {
	// A rename may have taken from a path what a change has since put back.
	sources := map[workspace.Path]bool{}
	for c := range o.Under(workspace.Root) {
		if c.Op == Move {
			sources[c.From] = true
		}
	}
	covers := func(dir workspace.Path) bool { return o.Get(dir) != nil && !o.Get(dir).shared || sources[dir] }
	for c := range o.Under(workspace.Root) {
		mayBeSame := c.Op == Put && c.Was == workspace.File || c.Op == Remove && c.Was == workspace.None
		if mayBeSame && !sources[c.Path] && !slices.ContainsFunc(slices.Collect(c.Path.Ancestors()), covers) {
			changes = append(changes, c)
		}
	}
	return changes
}
