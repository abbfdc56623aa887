package client

import (
	"errors"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A plan works out the edit that one operation makes, and alters nothing itself.
// Where it lacks a fact it stops with a *need, and is run again once that is known.
//
// What it looks up on the way is not a read if the operation succeeds: the server
// derives the same dependencies from the changes, and more narrowly. If it fails,
// the caller has learned something that no change records, so saw is kept.
type plan struct {
	staged *overlay
	facts  *facts

	edit edit
	saw  []observation
}

// A need is a fact about the snapshot that a plan cannot go on without.
type need struct {
	path  workspace.Path
	names bool // those in it, and not its shape
	// patched asks for the patches at path to be made into content, so that they can be moved.
	patched bool
	// behind says that the fact will not be relied on, so there is no need to follow for it.
	behind bool
}

func (*need) Error() string { return "a fact is missing" }

// put stages a file or a link. With keepMode, a file that is there keeps its executable bit.
func (pl *plan) put(c Change, keepMode bool) error {
	old, err := pl.look(c.Path)
	if err != nil {
		return err
	}
	switch {
	case old.kind != workspace.None && c.Op == Symlink:
		return errExist
	case old.kind == workspace.Dir:
		return errIsDir
	case old.kind == workspace.File && keepMode:
		c.Executable = old.executable
	}
	pl.set(c, old.kind)
	return pl.makeDirs(c.Path.Parent())
}

// errOwnContent says that a file cannot be patched on the server, because the transaction has replaced or moved it.
var errOwnContent = errors.New("the file's content is the transaction's own")

func (pl *plan) patch(p workspace.Path, patch *api.Patch) error {
	at := pl.staged.find(p)
	if !at.shows || pl.staged.moved(p) {
		return errOwnContent
	}
	if at.staged != nil && at.staged.Op != Patch {
		return errIsDir
	}
	var old shape
	if !patch.IsSwap() {
		var err error
		if old, err = pl.look(p); err != nil {
			if missing, ok := errors.AsType[*need](err); ok {
				missing.behind = true
			}
			return err
		}
		if err := checkPatchable(old.kind); err != nil {
			return err
		}
	}
	patches := &api.Patches{List: []*api.Patch{patch}}
	if at.staged != nil {
		patches = then(at.staged.Patches, patch)
	}
	if patches.Check() != nil {
		return errOwnContent
	}
	pl.set(Change{Path: p, Op: Patch, Kind: workspace.File, Patches: patches}, old.kind)
	if patch.IsSwap() {
		return nil
	}
	err := pl.makeDirs(p.Parent())
	if slices.ContainsFunc(pl.edit.set, func(c *Change) bool { return c.Op == Mkdir && !c.shared }) {
		return errOwnContent // a directory has taken the place of a swap in a file that is not there
	}
	return err
}

func checkPatchable(kind workspace.Kind) error {
	switch kind {
	case workspace.Dir:
		return errIsDir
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

func (pl *plan) mkdir(p workspace.Path) error {
	old, err := pl.look(p)
	if err != nil {
		return err
	}
	if old.kind != workspace.None {
		return errExist
	}
	pl.set(Change{Path: p, Op: Mkdir, Kind: workspace.Dir}, workspace.None)
	return pl.makeDirs(p.Parent())
}

// makeDirs makes dir and those above it, as far as they are missing.
func (pl *plan) makeDirs(dir workspace.Path) error {
	for ; ; dir = dir.Parent() {
		old, err := pl.look(dir)
		if err != nil || old.kind == workspace.Dir {
			return err
		}
		if old.kind != workspace.None {
			return workspace.Errorf(workspace.NotDir, "%q is a %s, and not a directory", dir, old.kind)
		}
		// Where we removed something the name stays ours alone, and what was under it stays gone.
		pl.set(Change{Path: dir, Op: Mkdir, Kind: workspace.Dir, shared: pl.staged.get(dir) == nil}, workspace.None)
	}
}

func (pl *plan) remove(p workspace.Path, all bool) error {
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
		return errNotExist
	case old.kind == workspace.Dir && !all:
		if err := pl.checkEmpty(p); err != nil {
			return err
		}
	}
	pl.vacate(p, old.kind)
	return nil
}

func (pl *plan) checkEmpty(dir workspace.Path) error {
	for c := range pl.staged.children(dir) {
		if c.Op != Remove && !c.onlySwaps() {
			return errNotEmpty
		}
	}
	at := pl.staged.find(dir)
	if !at.shows {
		return nil
	}
	names, known := pl.facts.names[at.source]
	if !known {
		return &need{path: at.source, names: true}
	}
	if slices.ContainsFunc(names, func(name string) bool { return !pl.staged.hides(dir, dir.Join(name)) }) {
		pl.saw = append(pl.saw, observation{path: at.source, how: api.Observation_LIST})
		return errNotEmpty
	}
	return nil
}

func (pl *plan) rename(from, to workspace.Path) error {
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
		return errNotExist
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
	return pl.makeDirs(to.Parent())
}

// carry makes to what from is: one change, and a copy of each that is staged under it.
func (pl *plan) carry(from, to workspace.Path, kind, covers workspace.Kind) error {
	at := pl.staged.find(from)
	top := Change{Op: Move, Kind: kind, From: at.source}
	switch {
	case at.staged == nil:
	case at.staged.Op == Patch:
		return &need{path: from, patched: true}
	case pl.beneath(at).kind != workspace.Dir: // since advancing, the snapshot may have a shared directory too
		top = *at.staged
	}
	top.Path, top.shared = to, false
	pl.set(top, covers)
	for c := range pl.staged.under(from) {
		if c.Op == Patch {
			return &need{path: c.Path, patched: true}
		}
		moved := *c
		moved.Path, moved.vacated = c.Path.Rebase(from, to), false
		if err := moved.Path.CheckLength(); err != nil {
			return err
		}
		pl.edit.set = append(pl.edit.set, &moved)
	}
	return nil
}

// vacate removes p. The one change answers for all that was staged under it.
func (pl *plan) vacate(p workspace.Path, kind workspace.Kind) *Change {
	gone := pl.set(Change{Path: p, Op: Remove}, kind)
	for c := range pl.staged.under(p) {
		pl.edit.drop = append(pl.edit.drop, c.Path)
		gone.at = min(gone.at, c.at)
	}
	// Making the name relied on its parent, and a Remove no longer tells the server so.
	if parent := pl.staged.find(p.Parent()); gone.Was == workspace.None && parent.staged == nil && parent.source != workspace.Root {
		pl.edit.reads = append(pl.edit.reads, observation{path: parent.source, how: api.Observation_READ})
	}
	return gone
}

// set stages c where the transaction now sees something of the given kind. If that
// is an earlier change, c takes over what it covered and the snapshot it rested on.
func (pl *plan) set(c Change, sees workspace.Kind) *Change {
	c.Was, c.at, c.vacated = sees, pl.edit.at, false
	if old := pl.staged.get(c.Path); old != nil {
		if c.Was, c.at, c.vacated = old.Was, min(c.at, old.at), old.vacated; old.showsThrough() && !c.showsThrough() {
			c.Was = pl.beneath(pl.staged.find(c.Path)).kind
		}
	}
	pl.edit.set = append(pl.edit.set, &c)
	return &c
}

// look returns what the transaction sees at p.
func (pl *plan) look(p workspace.Path) (shape, error) {
	at := pl.staged.find(p)
	if _, known := pl.facts.shape(at.source); at.shows && !known {
		return shape{}, &need{path: at.source}
	}
	s := pl.beneath(at)
	switch {
	case at.staged != nil && !at.staged.onlySwaps():
		return shape{at.staged.Kind, at.staged.Executable || s.executable}, nil
	case at.shows && at.source != workspace.Root:
		pl.saw = append(pl.saw, observation{path: at.source, how: api.Observation_READ})
	}
	return s, nil
}

// beneath is what shows through of the snapshot at a place that has been looked at.
func (pl *plan) beneath(at place) (s shape) {
	if at.shows {
		s, _ = pl.facts.shape(at.source)
	}
	return s
}
