package history

import (
	"cmp"
	"slices"

	"github.com/kestrel-works/mews/workspace"
)

// A view is the model: one transaction, alone on a tree, with each call taking effect at once.
type view struct {
	tree
	was   map[workspace.Path]node // what each path that it touched held at first
	moves []*Event

	patches  patches
	misfits  map[workspace.Path]bool // where those do not apply to this tree
	replaced map[workspace.Path]bool // at or under these, nothing is left for a patch to wait for
}

func newView(t tree) *view {
	return &view{tree: t, was: map[workspace.Path]node{}, patches: patches{}, misfits: map[workspace.Path]bool{}, replaced: map[workspace.Path]bool{}}
}

// refusals lists the errors that e may get. If there are any, it must get one.
func (v *view) refusals(e *Event) []workspace.ErrorKind {
	if e.Op.searches() {
		return v.searchRefusals(e)
	}
	if e.Op == Swap || v.misfits[e.Path] && (e.Op == Read || e.Op == Stat || e.Op == Chmod) {
		return v.swapRefusals(e)
	}
	var kinds []workspace.ErrorKind
	refuse := func(when bool, with ...workspace.ErrorKind) {
		if when {
			kinds = append(kinds, with...)
		}
	}
	kind := v.get(e.Path).Kind
	if kind == "" {
		_, blocked := v.obstacle(e.Path)
		refuse(blocked, workspace.NotDir, workspace.NotExist)
	}

	switch e.Op {
	case Write, Append:
		refuse(kind == Dir, workspace.IsDir)
		refuse(kind == Symlink && e.Op == Append, workspace.Invalid)
	case Link, Mkdir:
		refuse(kind != "", workspace.Exist)
	case MkdirAll:
		refuse(kind != "" && kind != Dir, workspace.NotDir, workspace.Exist)
	case RemoveAll:
		return nil
	default:
		refuse(kind == "", workspace.NotExist)
	}

	switch e.Op {
	case Read:
		refuse(kind == Dir, workspace.IsDir)
	case List, Walk, Audit:
		refuse(kind != "" && kind != Dir, workspace.NotDir)
	case Remove:
		refuse(len(v.children(e.Path)) > 0, workspace.NotEmpty)
	case Rename:
		if e.To == e.Path {
			break
		}
		target := v.get(e.To).Kind
		_, blocked := v.obstacle(e.To)
		refuse(blocked || kind == Dir && target != "" && target != Dir, workspace.NotDir)
		refuse(target == Dir, workspace.Exist, workspace.IsDir, workspace.NotEmpty)
		refuse(e.Path.Contains(e.To), workspace.Invalid)
		refuse(v.misfitUnder(e.Path), workspace.NoMatch, workspace.IsDir)
	}
	return kinds
}

// A mismatch is where a call's answer first departs from the model's.
type mismatch struct {
	path      workspace.Path
	got, want string
}

// run makes the call e, and returns how its recorded answer differs, if it does.
func (v *view) run(e *Event) *mismatch {
	if !e.Answered() || e.void || e.outdated {
		return nil
	}
	refusals := v.refusals(e)
	switch {
	case slices.Contains(refusals, e.Err):
		return nil
	case len(refusals) > 0:
		return &mismatch{e.Path, e.result(), "error " + string(refusals[0])}
	case e.Err != "":
		return &mismatch{e.Path, e.result(), "success, as it held " + v.get(e.Path).String()}
	case e.Op.mutates():
		v.apply(e)
		return nil
	case e.Op == Read || e.Op == Stat:
		return v.compareEntry(e)
	case e.Op.searches():
		return v.compareMatches(e)
	case e.Op == List:
		return compareItems(e.Items, v.children(e.Path))
	}
	return compareItems(e.Items, v.descendants(e.Path))
}

func (v *view) compareEntry(e *Event) *mismatch {
	want := v.get(e.Path).Entry
	if e.Op == Read {
		want = Entry{Kind: want.Kind, Digest: want.Digest}
	} else {
		want.Digest = ""
	}
	if e.Entry != want {
		return &mismatch{e.Path, e.Entry.String(), want.String()}
	}
	return nil
}

func compareItems(items []Item, nodes []node) *mismatch {
	items = slices.SortedFunc(slices.Values(items), func(a, b Item) int { return cmp.Compare(a.Path, b.Path) })
	slices.SortFunc(nodes, func(a, b node) int { return cmp.Compare(a.path, b.path) })
	for i := range max(len(items), len(nodes)) {
		switch {
		case i == len(nodes) || i < len(items) && items[i].Path < nodes[i].path:
			return &mismatch{items[i].Path, string(items[i].Kind), "no such name"}
		case i == len(items) || items[i].Path > nodes[i].path:
			return &mismatch{nodes[i].path, "no such name", string(nodes[i].Kind)}
		case items[i].Kind != nodes[i].Kind:
			return &mismatch{items[i].Path, string(items[i].Kind), string(nodes[i].Kind)}
		}
	}
	return nil
}

// apply makes a change that the model does not refuse.
func (v *view) apply(e *Event) {
	old, dir := v.get(e.Path), node{Entry: Entry{Kind: Dir}, madeBy: e}
	switch e.Op {
	case Write, Link:
		entry := e.Entry
		if old.Kind == File {
			entry.Executable = old.Executable
		}
		v.place(e, e.Path, node{Entry: entry, text: e.Text})
		v.replace(e.Path)
	case Append, Swap:
		v.patch(e)
	case Chmod:
		if old.Kind == File {
			if old.Executable != e.Entry.Executable {
				v.replace(e.Path)
			}
			old.Executable = e.Entry.Executable
			v.touch(e.Path, old)
		}
	case Mkdir, MkdirAll:
		if old.Kind == "" {
			v.place(e, e.Path, dir)
		}
		if e.Op == Mkdir {
			v.replace(e.Path)
		}
	case Remove, RemoveAll:
		if old.Kind != "" {
			v.replace(e.Path)
		}
		for _, n := range v.subtree(e.Path) {
			v.touch(n.path, node{})
		}
	case Rename:
		if e.To == e.Path {
			break // as in POSIX
		}
		v.moves = append(v.moves, e)
		v.replace(e.Path)
		v.replace(e.To)
		for _, n := range v.subtree(e.Path) {
			v.touch(n.path, node{})
			v.place(e, n.path.Rebase(e.Path, e.To), n)
		}
	}
}

// subtree is what is at p and under it, parents first.
func (v *view) subtree(p workspace.Path) []node {
	if n := v.get(p); n.Kind != "" {
		return append([]node{n}, v.descendants(p)...)
	}
	return nil
}

// place puts n at p, making its missing parents.
func (v *view) place(e *Event, p workspace.Path, n node) {
	for dir := p.Parent(); v.get(dir).Kind == ""; dir = dir.Parent() {
		v.touch(dir, node{Entry: Entry{Kind: Dir}, madeBy: e})
	}
	v.touch(p, n)
}

func (v *view) touch(p workspace.Path, n node) {
	if _, touched := v.was[p]; !touched {
		v.was[p] = v.get(p)
	}
	v.set(p, n)
}

// vacant reports whether nothing is at p, and nothing was to begin with.
func (v *view) vacant(p workspace.Path) bool { return v.get(p).Kind == "" && v.was[p].Kind == "" }

// inherited reports whether p is a directory that the transaction did not make itself.
func (v *view) inherited(id workspace.TxnID, p workspace.Path) bool {
	n := v.get(p)
	return n.Kind == Dir && (p == workspace.Root || n.madeBy.Txn != id)
}

// source is where p was before the view's renames.
func (v *view) source(p workspace.Path) workspace.Path {
	for _, move := range slices.Backward(v.moves) {
		if move.To.Contains(p) {
			p = p.Rebase(move.To, move.Path)
		}
	}
	return p
}

// movedAway reports whether a rename took p, or a directory above it.
func (v *view) movedAway(p workspace.Path) bool {
	return slices.ContainsFunc(v.moves, func(move *Event) bool { return move.Path.Contains(p) })
}
