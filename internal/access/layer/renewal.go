package layer

import (
	"cmp"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A Renewal has every file look newer than all that was built before Start, and keeps their order among themselves.
// With one time for all, make would miss that a committed product is older than its source, or take it for older when it is not.
type Renewal struct{ Start time.Time }

// renewalSpan is the time that all of the past is fitted into. Nothing may be built until it is over.
const renewalSpan = 30 * time.Millisecond

// End is no earlier than any time that it gives.
func (r Renewal) End() time.Time { return r.Start.Add(renewalSpan) }

// Of returns the time to show for an earlier one. The scale is logarithmic, so two times stay apart if they differ by a millionth of their age.
func (r Renewal) Of(at time.Time) time.Time {
	const unit = float64(time.Millisecond)
	age := max(r.Start.Sub(at), 0)
	return r.End().Add(-time.Duration(unit * math.Log1p(float64(age)/unit)))
}

// An ignored file may record that something was done to the tree, as a stamp of make's does. If that work
// does not land, no source is newer for it. So the next mount renews the times of all, unless it is told that the work did land.
const unlandedFile = "unlanded"

// Unlanded reports whether the work of the mount that saved the layer is not known to have landed.
func (l *Layer) Unlanded() bool { return l.has(unlandedFile) }

// A mount that does not save the layer leaves no record of what it has shown, and may have left products outside. So that renews the times too.
const unsavedFile = "unsaved"

func markUnsaved(dir string) error {
	return cmp.Or(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, unsavedFile), nil, 0o600))
}

func (l *Layer) has(name string) bool {
	_, err := os.Lstat(l.Path(name))
	return err == nil
}

// DropStamps follows Open, unless the mount carries on with the work of the last. If that has not landed, it drops what may say that it was done.
func (l *Layer) DropStamps() {
	if l.Unlanded() {
		l.dropStamped()
	}
	walk(l.Entries, func(e *Entry) { e.Stamp, e.New, e.Edited = false, false, false })
}

// A Change is what a mount has done at a local path.
type Change int

// The changes.
const (
	Written Change = iota + 1 // made, rewritten or moved away
	Removed
)

// Drop is for a mount that has not saved the layer, though its work has landed. What it removed
// may say that something was done which it has undone, so that must not come back.
func (l *Layer) Drop(changes map[workspace.Path]Change) error {
	saved := &Layer{dir: l.dir, opened: time.Now()}
	if err := saved.read(); err != nil {
		return err
	}
	saved.linkSources()
	saved.DropStamps()
	u := unsaved{changes, map[workspace.Path]bool{}}
	for p, change := range changes {
		if change == Written {
			u.written[p[:len(p)-len(path.Ext(p.Name()))]] = true // x.gz may hold x
			for ; p != workspace.Root; p = p.Parent() {
				u.written[p] = true
			}
		}
	}
	saved.Entries = u.left(workspace.Root, saved.Entries, workspace.Root)
	return saved.write()
}

// An unsaved is what a mount has done to its local entries, and has not kept.
type unsaved struct {
	changes map[workspace.Path]Change
	written map[workspace.Path]bool // at or under the path
}

// left leaves out the entries that were removed, and, whole, the packages that have changed in any way. Whatever else was only
// edited may be the only copy of what is in it, as a database or a clone may, and stays as it was. So does what was removed beside it,
// unless that was empty: it may have gone into what was written, as a database's log does.
// A directory that was cleared comes back whole if some content in it does, since that could pass for all of it. The outermost local directory is top, if there is one.
func (u unsaved) left(dir workspace.Path, entries []Entry, top workspace.Path) (left []Entry) {
	changed := func(p workspace.Path) bool { return u.changes[p] != 0 }
	for _, e := range entries {
		p, top := dir.Join(e.Name), top
		if top == workspace.Root && !e.InTree {
			top = p
		}
		removed := u.changes[p] == Removed
		switch {
		case e.InTree:
			e.Children = u.left(p, e.Children, top)
		case (!e.installedIn(entries) || slices.Contains(included, e.Name)) && !has(e.Children, "pyvenv.cfg"):
			if removed && (!u.writtenWith(top) || !u.removedContent(p, e)) {
				continue
			}
			cleared := !slices.ContainsFunc(e.Children, func(child Entry) bool { return !changed(p.Join(child.Name)) })
			if !cleared || !u.writtenWith(top) || !u.removedContent(p, e) {
				e.Children = u.left(p, e.Children, top)
			}
		case removed, len(e.Children) > 0 && !has(e.Children, ".git") && slices.ContainsFunc(pathsAt(nil, p, e), changed):
			continue
		}
		left = append(left, e)
	}
	return left
}

// removedContent reports whether something that was not empty has been removed at or under p, or moved away from a directory that was.
func (u unsaved) removedContent(p workspace.Path, e Entry) bool {
	if len(e.Children) == 0 {
		return u.changes[p] == Removed && e.Size > 0
	}
	return slices.ContainsFunc(e.Children, func(child Entry) bool {
		at := p.Join(child.Name)
		return u.changes[p] == Removed && u.changes[at] == Written || u.removedContent(at, child)
	})
}

// writtenWith reports whether anything was written at or under p, or in the file that it is named after, as x.db-wal is.
func (u unsaved) writtenWith(p workspace.Path) bool {
	dash := strings.LastIndex(p.Name(), "-")
	return u.written[p] || dash > 0 && u.written[p.Parent().Join(p.Name()[:dash])]
}

func (l *Layer) dropStamped() {
	l.Entries = without(workspace.Root, l.Entries, Stamped(l.Entries, func(workspace.Path) bool { return false }))
}

// Landed says that the work of the mount that has just saved the layer is in the tree.
func (l *Layer) Landed() {
	_ = os.Remove(l.Path(unlandedFile)) // or the next task has more to build
}
