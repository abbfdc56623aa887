package txn

import (
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// An Op is the way in which a change sets its path.
type Op string

// The operations.
const (
	Put     Op = "put"
	Symlink Op = "symlink"
	Mkdir   Op = "mkdir"
	Remove  Op = "remove"
	Move    Op = "move"
	Patch   Op = "patch" // appends and swaps
)

// A Change says what one path will be after the commit. A transaction's changes
// are its net result, and not a log: a path has one however often it was written.
// A change under a directory applies on top of that directory's own.
type Change struct {
	Path workspace.Path
	Op   Op
	Was  workspace.Kind // what the change covers up: None if the name is new
	Kind workspace.Kind // what it leaves there: None after a Remove

	Content    *api.Content   // of a Put, or the target of a Symlink; not to be modified
	Executable bool           // of a Put
	From       workspace.Path // of a Move, or a Put that was renamed too: the source in the snapshot, which has a change of its own
	Patches    *api.Patches   // of a Patch; not to be modified

	// SetAside says that a retry found it in conflict. It is no longer staged, and is
	// kept only to be shown, until its path has been changed again or dropped.
	SetAside bool
	// Since is the snapshot that it was made on top of. Only [Draft.Changes] fills it in.
	Since workspace.Timestamp
	// Base is the hash of the file that it covered there, if that is known. It too is filled in by [Draft.Changes].
	Base workspace.Hash

	shared   bool // a Mkdir that others may make too
	vacated  bool // what was at the path has been renamed, whatever became of it then
	unedited bool // a Put of the content that the snapshot has, for a new mode or a new name
	// made is set for a Put of what the snapshot has with nothing but patches applied, and for what is set aside in the name of one.
	made *tally
}

// IsMissingParent reports whether the change only sees to it that a directory exists.
func (c *Change) IsMissingParent() bool { return c.shared }

// isRenamed reports whether the change is the target of a rename, even one that has been written since.
func (c *Change) isRenamed() bool { return c.From != workspace.Root }

// hasOwnContent reports whether the change holds something that was written, and that the tree cannot give back.
func (c *Change) hasOwnContent() bool { return c.Content != nil && !c.unedited || c.Op == Patch }

// isEmptyAppend reports whether the change only sees to it that a file exists.
func (c *Change) isEmptyAppend() bool {
	return c.Op == Patch && !slices.ContainsFunc(c.Patches.List, func(p *api.Patch) bool { return p.IsSwap() || len(p.New) > 0 })
}

// redoes reports whether c can stand for a change to its path that was set aside. One that only sees to it
// that something exists cannot stand for more than that, nor a bare rename or a new mode for an edit.
func (c *Change) redoes(aside *Change) bool {
	switch {
	case c.shared:
		return aside.shared
	case c.Op == Remove && c.vacated: // the other's version has only been moved out of the way
		return aside.Op == Remove
	case c.unedited && aside.Op == Put && aside.Content.Hash() == c.Content.Hash():
		return true
	case c.isRenamed() && (c.Op == Move || c.unedited):
		return !aside.hasOwnContent() && (c.From != c.Path || aside.From == c.From) && (aside.Op != Put || !aside.isRenamed())
	case c.Op == Mkdir, c.Op == Symlink && aside.Op != Symlink: // which holds nothing of a file that was written
		return !aside.hasOwnContent()
	}
	return !c.unedited && !c.isEmptyAppend() && !c.lacksPatchesOf(aside)
}

// redoesRenamed reports whether c, an edit of a file under its new name, can stand for an edit under the old one that was set aside.
func (c *Change) redoesRenamed(aside *Change) bool {
	isEdit := aside.Op == Patch || aside.Op == Put && aside.Was == workspace.File && !aside.vacated && !aside.isRenamed()
	return isEdit && c.Op == Put && !c.unedited && !c.lacksPatchesOf(aside)
}

// showsThrough reports whether the change is made on top of what the snapshot has, and not in its place.
func (c *Change) showsThrough() bool { return c.shared || c.Op == Patch }

// OnlySwaps reports whether the change says nothing about what is at its path.
func (c *Change) OnlySwaps() bool { return c.Op == Patch && !c.Patches.Appends() }

// Entry is what stat shows for a change other than a Move or a Patch.
func (c *Change) Entry() *api.Entry {
	switch c.Op {
	case Remove:
		return nil
	case Mkdir:
		return &api.Entry{Kind: api.Kind_DIR}
	}
	hash := c.Content.Hash()
	return &api.Entry{Kind: api.Kind(c.Kind), Executable: c.Executable, Size: c.Content.Len(), Hash: hash[:]}
}

// EncodeChange returns c as the cluster takes it.
func EncodeChange(c *Change) *api.Change {
	out := &api.Change{
		Path:    api.Escape(c.Path),
		Replace: !c.showsThrough() && (c.Was == workspace.Dir || c.Was != workspace.None && c.Op == Mkdir),
		Vacated: c.vacated,
	}
	switch c.Op {
	case Put:
		out.Op = &api.Change_Put_{Put: &api.Change_Put{Content: c.Content, Executable: c.Executable}}
	case Symlink:
		out.Op = &api.Change_Symlink_{Symlink: &api.Change_Symlink{Target: api.Escape(string(c.Content.Data))}}
	case Mkdir:
		out.Op = &api.Change_Mkdir_{Mkdir: &api.Change_Mkdir{Shared: c.shared}}
	case Remove:
		out.Op = &api.Change_Remove_{Remove: &api.Change_Remove{}}
	case Move:
		out.Op = &api.Change_Move_{Move: &api.Change_Move{From: api.Escape(c.From)}}
	case Patch:
		out.Op = &api.Change_Patches{Patches: c.Patches}
	}
	return out
}

// decodeChange is the inverse of EncodeChange, given the two kinds that it leaves out.
func decodeChange(in *api.Change, was, kind workspace.Kind) *Change {
	c := &Change{Path: decodePath(in.Path), Op: Remove, Was: was, Kind: kind, vacated: in.Vacated}
	switch op := in.Op.(type) {
	case *api.Change_Put_:
		c.Op, c.Content, c.Executable = Put, op.Put.GetContent(), op.Put.GetExecutable()
	case *api.Change_Symlink_:
		c.Op, c.Content = Symlink, &api.Content{Data: []byte(api.Unescape(op.Symlink.GetTarget()))}
	case *api.Change_Mkdir_:
		c.Op, c.shared = Mkdir, op.Mkdir.GetShared()
	case *api.Change_Move_:
		c.Op, c.From = Move, decodePath(op.Move.GetFrom())
	case *api.Change_Patches:
		c.Op, c.Patches = Patch, op.Patches
	}
	return c
}
