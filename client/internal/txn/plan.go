package txn

import (
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Plan works out the edit that one operation makes, and alters nothing itself.
// Where it lacks a fact it stops with a [*Need], and is run again once that is known.
//
// What it looks up on the way is not a read if the operation succeeds: the server
// derives the same dependencies from the changes, and more narrowly. If it fails,
// the caller has learned something that no change records, so saw is kept.
type Plan struct {
	staged *Overlay
	facts  *Facts

	edit Edit
	saw  []Read
	took []Subject
}

// A Need is a fact about the snapshot that a plan cannot go on without.
type Need struct {
	Path  workspace.Path
	Names bool // those in it, and not its shape
	// Patched asks for the patches at Path to be made into content, so that they can be moved.
	Patched bool
	// Behind says that the fact will not be relied on, so there is no need to follow for it.
	Behind bool
}

// Needs is all that a [Plan.Sequence] has found missing, so that it is not run again for each.
type Needs map[Need]bool

func (Needs) Error() string { return "facts are missing" }

func (*Need) Error() string { return "a fact is missing" }

// NeedsOf is nil unless err says that a plan lacks facts.
func NeedsOf(err error) Needs {
	if need, ok := errors.AsType[*Need](err); ok {
		return Needs{*need: true}
	}
	needs, _ := errors.AsType[Needs](err)
	return needs
}

// The answers that an operation may get from the shape of the tree.
var (
	ErrNotExist = workspace.Errorf(workspace.NotExist, "no such file or directory")
	ErrExist    = workspace.Errorf(workspace.Exist, "it already exists")
	ErrIsDir    = workspace.Errorf(workspace.IsDir, "it is a directory")
	errNotEmpty = workspace.Errorf(workspace.NotEmpty, "the directory is not empty")
	errRoot     = workspace.Errorf(workspace.Invalid, "the root cannot be removed, renamed or replaced")
)

// Plan returns the edit that op makes. It is to be applied even with an error, for what op has seen.
// Every change passes through here, so this is where those that may not be staged are refused.
func (d *Draft) Plan(facts *Facts, op func(*Plan) error) (Edit, error) {
	pl := Plan{staged: &d.Overlay, facts: facts}
	err := op(&pl)
	if NeedsOf(err) != nil {
		return Edit{}, err
	}
	if err == nil {
		err = d.admits(pl.edit)
	}
	e := pl.edit
	if err != nil || len(e.Stage) == 0 {
		e = Edit{Reads: pl.saw}
	}
	e.Reads = slices.DeleteFunc(e.Reads, d.Has)
	return e, err
}

// admits checks e against the open conflicts, and the limit on changes. A move and the
// removal of its source count as one. What is under a directory, only the server can count.
func (d *Draft) admits(e Edit) error {
	after := d.load
	for _, p := range e.Unstage {
		after.count(d.Get(p), -1)
	}
	for _, c := range e.Stage {
		if err := d.MayChange(c.Path); err != nil {
			return err
		}
		after.count(d.Get(c.Path), -1)
		after.count(c, +1)
	}
	if max(after.moves, after.others) > workspace.MaxChanges {
		return workspace.Errorf(workspace.TooLarge,
			"a transaction can hold %d changes, and this would pass that limit; commit the work in parts", workspace.MaxChanges)
	}
	return nil
}

// Staging is the changes that the plan has come to so far.
func (pl *Plan) Staging() []*Change { return pl.edit.Stage }

// Sequence makes one edit of several operations, each of which sees those before it.
func (pl *Plan) Sequence(ops []func(*Plan) error) error {
	after, missing := pl.staged.Clone(), Needs{}
	for _, op := range ops {
		step := Plan{staged: after, facts: pl.facts}
		err := op(&step)
		if maps.Copy(missing, NeedsOf(err)); err != nil && len(missing) == 0 {
			pl.saw = step.saw
			return err
		} else if err != nil { // it may have failed only because an earlier one is missing
			continue
		}
		for _, p := range step.edit.Unstage {
			after.drop(p)
		}
		for _, c := range step.edit.Stage {
			after.set(c)
		}
		pl.edit.Reads, pl.took = append(pl.edit.Reads, step.edit.Reads...), append(pl.took, step.took...)
	}
	if len(missing) > 0 {
		return missing
	}
	net := pl.staged.editTo(after)
	pl.edit.Unstage, pl.edit.Stage = net.Unstage, net.Stage
	return nil
}

// Put stages a file or a link. With keepMode, a file that is there keeps its executable bit.
func (pl *Plan) Put(c Change, keepMode bool) error {
	old, err := pl.look(c.Path)
	if err != nil {
		return err
	}
	switch {
	case old.kind != workspace.None && c.Op == Symlink:
		return ErrExist
	case old.kind == workspace.Dir:
		return ErrIsDir
	case old.kind == workspace.File && keepMode:
		c.Executable = old.executable
	}
	pl.set(c, old.kind)
	return pl.MkdirAll(c.Path.Parent())
}

// PutBack is Put for a file whose content is still what the transaction saw there.
// Unless it had written that itself, this cannot stand for an edit that was set aside.
func (pl *Plan) PutBack(c Change) error {
	staged := pl.staged.Find(c.Path).Staged
	c.unedited = staged == nil || staged.unedited || staged.isEmptyAppend()
	return pl.Put(c, false)
}

// ErrOwnContent says that a file cannot be patched on the server, because the transaction has replaced or moved it.
var ErrOwnContent = errors.New("the file's content is the transaction's own")

// Patch stages an append or a swap.
func (pl *Plan) Patch(p workspace.Path, patch *api.Patch) error {
	at := pl.staged.Find(p)
	if !at.Shows || pl.staged.moved(p) {
		return ErrOwnContent
	}
	if at.Staged != nil && at.Staged.Op != Patch {
		return ErrIsDir
	}
	var old shape
	if !patch.IsSwap() {
		var err error
		if old, err = pl.look(p); err != nil {
			if missing, ok := errors.AsType[*Need](err); ok {
				missing.Behind = true
			}
			return err
		}
		if err := CheckPatchable(old.kind); err != nil {
			return err
		}
	}
	patches := &api.Patches{List: []*api.Patch{patch}}
	if at.Staged != nil {
		patches = then(at.Staged.Patches, patch)
	}
	if patches.Check() != nil {
		return ErrOwnContent
	}
	pl.set(Change{Path: p, Op: Patch, Kind: workspace.File, Patches: patches}, old.kind)
	if patch.IsSwap() {
		return nil
	}
	err := pl.MkdirAll(p.Parent())
	if slices.ContainsFunc(pl.edit.Stage, func(c *Change) bool { return c.Op == Mkdir && !c.shared }) {
		return ErrOwnContent // a directory has taken the place of a swap in a file that is not there
	}
	return err
}

// CheckPatchable refuses what is neither a file nor missing.
func CheckPatchable(kind workspace.Kind) error {
	switch kind {
	case workspace.Dir:
		return ErrIsDir
	case workspace.Symlink:
		return workspace.Errorf(workspace.Invalid, "it is a symbolic link; name its target")
	}
	return nil
}

// then is patches followed by one more. Appends in a row are joined.
func then(patches *api.Patches, next *api.Patch) *api.Patches {
	list := slices.Clone(patches.List)
	if last := len(list) - 1; !next.IsSwap() && !list[last].IsSwap() {
		list, next = list[:last], &api.Patch{New: slices.Concat(list[last].New, next.New)}
	}
	return &api.Patches{List: append(list, next)}
}

// Mkdir makes a directory that must be new.
func (pl *Plan) Mkdir(p workspace.Path) error {
	old, err := pl.look(p)
	if err != nil {
		return err
	}
	if old.kind != workspace.None {
		return ErrExist
	}
	pl.set(Change{Path: p, Op: Mkdir, Kind: workspace.Dir}, workspace.None)
	return pl.MkdirAll(p.Parent())
}

// MkdirAll makes dir and those above it, as far as they are missing.
func (pl *Plan) MkdirAll(dir workspace.Path) error {
	for ; ; dir = dir.Parent() {
		old, err := pl.look(dir)
		if err != nil || old.kind == workspace.Dir {
			return err
		}
		if old.kind != workspace.None {
			return workspace.Errorf(workspace.NotDir, "%q is a %s, and not a directory", dir, old.kind)
		}
		// Where we removed something the name stays ours alone, and what was under it stays gone.
		pl.set(Change{Path: dir, Op: Mkdir, Kind: workspace.Dir, shared: pl.staged.Get(dir) == nil}, workspace.None)
	}
}

// Remove removes p, which unless all is set must be there, and empty.
func (pl *Plan) Remove(p workspace.Path, all bool) error {
	if p == workspace.Root {
		return errRoot
	}
	old, err := pl.look(p)
	switch {
	case err != nil:
		return err
	case old.kind == workspace.None && all:
		return nil
	case old.kind == workspace.None:
		return ErrNotExist
	case old.kind == workspace.Dir && !all:
		if err := pl.checkEmpty(p); err != nil {
			return err
		}
	}
	pl.vacate(p, old.kind)
	return nil
}

func (pl *Plan) checkEmpty(dir workspace.Path) error {
	for c := range pl.staged.Children(dir) {
		if c.Op != Remove && !c.OnlySwaps() && (!c.Path.IsHistory() || c.Kind != workspace.File) {
			return errNotEmpty
		}
	}
	at := pl.staged.Find(dir)
	if !at.Shows {
		return nil
	}
	names, known := pl.facts.names[at.Source]
	if !known {
		return &Need{Path: at.Source, Names: true}
	}
	for _, name := range names {
		p := dir.Join(name)
		if pl.staged.Hides(dir, p) {
			continue
		} else if p.IsHistory() {
			if seen, err := pl.look(p); err != nil {
				return err
			} else if seen.kind == workspace.File {
				continue // no listing shows it, so nobody could remove it first
			}
		}
		pl.saw = append(pl.saw, Read{Subject: Subject{Path: at.Source, How: api.Observation_LIST}})
		return errNotEmpty
	}
	return nil
}

// Rename moves a file or a whole directory.
func (pl *Plan) Rename(from, to workspace.Path) error {
	if from == workspace.Root || to == workspace.Root {
		return errRoot
	}
	if from != to && from.Contains(to) {
		return workspace.Errorf(workspace.Invalid, "it cannot move to %q, which is inside it", to)
	}
	source, err := pl.look(from)
	if err != nil {
		return err
	}
	if source.kind == workspace.None {
		return ErrNotExist
	}
	if from == to {
		return nil
	}
	target, err := pl.look(to)
	switch {
	case err != nil:
		return err
	case target.kind == workspace.Dir && source.kind == workspace.Dir:
		return workspace.Errorf(workspace.Exist, "the directory %q already exists", to)
	case target.kind == workspace.Dir:
		return workspace.Errorf(workspace.IsDir, "%q is a directory", to)
	case target.kind != workspace.None && source.kind == workspace.Dir:
		return workspace.Errorf(workspace.NotDir, "%q is a %s, and a directory cannot replace it", to, target.kind)
	}
	if err := pl.carry(from, to, source.kind, target.kind); err != nil {
		return err
	}
	pl.vacate(from, source.kind).vacated = true
	return pl.MkdirAll(to.Parent())
}

// carry makes to what from is: one change, and a copy of each that is staged under it.
func (pl *Plan) carry(from, to workspace.Path, kind, covers workspace.Kind) error {
	at := pl.staged.Find(from)
	top := Change{Op: Move, Kind: kind, From: at.Source}
	switch {
	case at.Staged == nil:
	case at.Staged.Op == Patch:
		return &Need{Path: from, Patched: true}
	case pl.beneath(at).kind != workspace.Dir: // since advancing, the snapshot may have a shared directory too
		top = *at.Staged
		if parent := pl.staged.Find(from.Parent()); top.Op == Put && top.Was == workspace.File && !top.isRenamed() && parent.Shows {
			top.From = parent.Source.Join(from.Name()) // it is a file of the snapshot, though edited
		}
	}
	top.Path, top.shared = to, false
	pl.set(top, covers)
	for c := range pl.staged.Under(from) {
		if c.Op == Patch {
			return &Need{Path: c.Path, Patched: true}
		}
		moved := *c
		moved.Path = c.Path.Rebase(from, to)
		moved.vacated = c.vacated && c.Op == Remove // which must not pass for a removal of the file itself
		if err := moved.Path.CheckLength(); err != nil {
			return err
		}
		pl.edit.Stage = append(pl.edit.Stage, &moved)
	}
	return nil
}

// vacate removes p. The one change answers for all that was staged under it.
func (pl *Plan) vacate(p workspace.Path, kind workspace.Kind) *Change {
	gone := pl.set(Change{Path: p, Op: Remove}, kind)
	pl.noteTaken(gone)
	for c := range pl.staged.Under(p) {
		pl.edit.Unstage = append(pl.edit.Unstage, c.Path)
	}
	// Making the name relied on its parent, and a Remove no longer tells the server so.
	if parent := pl.staged.Find(p.Parent()); gone.Was == workspace.None && parent.Staged == nil && parent.Source != workspace.Root {
		pl.edit.Reads = append(pl.edit.Reads, ReadOf(parent.Source, StatOnly))
	}
	return gone
}

// set stages c where the transaction now sees something of the given kind. If that
// is an earlier change, c takes over what it covered.
func (pl *Plan) set(c Change, sees workspace.Kind) *Change {
	c.Was, c.vacated = sees, false
	if old := pl.staged.Get(c.Path); old != nil {
		if c.Was, c.vacated = old.Was, old.vacated; old.showsThrough() && !c.showsThrough() {
			c.Was = pl.beneath(pl.staged.Find(c.Path)).kind
		}
		if c.Op == Put && !c.isRenamed() { // a retry that sets it aside must bring the source back
			c.From = old.From
		}
	}
	pl.edit.Stage = append(pl.edit.Stage, &c)
	return &c
}

// look returns what the transaction sees at p.
func (pl *Plan) look(p workspace.Path) (shape, error) {
	at := pl.staged.Find(p)
	if _, known := pl.facts.shape(at.Source); at.Shows && !known {
		return shape{}, &Need{Path: at.Source}
	}
	s := pl.beneath(at)
	switch {
	case at.Staged != nil && !at.Staged.OnlySwaps():
		return shape{at.Staged.Kind, at.Staged.Executable || s.executable}, nil
	case at.Shows && at.Source != workspace.Root:
		pl.saw = append(pl.saw, ReadOf(at.Source, StatOnly))
	}
	return s, nil
}

// beneath is what shows through of the snapshot at a place that has been looked at.
func (pl *Plan) beneath(at Place) (s shape) {
	if at.Shows {
		s, _ = pl.facts.shape(at.Source)
	}
	return s
}
