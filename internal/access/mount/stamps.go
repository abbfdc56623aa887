package mount

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// An ignored file may say, just by being there, that something has been done to the tree: "test -e done || { generate; touch done; }".
// So if the work does not land, the next task goes without what may be such a stamp, and so does a verification after some was undone.

// A stamp is what is known of whether a local entry is one. The lock of its node guards it.
type stamp struct {
	inherited   bool     // as one
	by          *builder // the last that wrote it, unless that was the task's shell
	byHand      bool
	afterChange bool
	edited      bool // it was inherited, and has been changed without being emptied
}

func (s *stamp) note(by author, changedTree bool) {
	if s.byHand, s.afterChange = s.byHand || by.byHand, changedTree; !by.isShell {
		s.by = by.builder
	}
}

// noteChange is told that a process has changed the tree. It needs the lock.
func (bs *builders) noteChange(by author) {
	if bs.changedTree.Store(true); by.builder != nil {
		by.changedTree = true
	}
}

// noteChange is the same for a caller that lacks it.
func (m *Mount) noteChange(by author) {
	m.builders.mu.Lock()
	defer m.builders.mu.Unlock()
	m.builders.noteChange(by)
}

// noteForeignChange is told of a change that was not made through the mount, as by "mews put". Any builder that is running may have made it.
func (bs *builders) noteForeignChange() {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for p, b := range bs.byProcess {
		b.changedTree = b.changedTree || syscall.Kill(p.id, 0) != syscall.ESRCH
	}
}

// mayBeStamp is true of all that a builder writes which changes the tree, since that may keep its records in any form. Others leave
// products. So what else may be one is written by hand, and is empty, or follows a change and is in no ignored directory.
func (n *node) mayBeStamp() bool {
	s, empty := n.file().stamp, n.kind() == syscall.S_IFREG && n.file().size == 0
	switch {
	case s.inherited, s.by != nil && s.by.changedTree:
		return true
	case s.by != nil && s.by.readChange && !empty: // it says what it was made from, and looks stale without that
		return false
	}
	return s.byHand && (empty || n.parent.tracked() && (s.afterChange || n.kind() == syscall.S_IFDIR && len(n.children) == 0))
}

// What goes as a stamp may be the only copy of what earlier tasks wrote. It cannot go back to what it held before: an old stamp
// would then pass for that of a newer product, which need not even be in the mount. So it is copied out of the mount.

// isEdited is true of an inherited file that has been changed in place, or else read and then written again by hand, as by "sed -i".
// A build writes its products afresh. It needs Mount.names for writing.
func (n *node) isEdited() bool {
	s := n.file().stamp
	if !n.local || strings.HasPrefix(n.name, ".ninja_") { // the logs that each build of Ninja's adds to
		return false
	} else if s.edited || !s.byHand {
		return s.edited
	}
	_, opened := n.m.openedInherited.Load(n.path())
	return opened
}

// earlierFiles returns the layer's files that may hold something from before the last task's work, and the logs that may belong to those.
// It returns none if no stamp is to be dropped.
func (m *Mount) earlierFiles() map[workspace.Path]layer.Entry {
	files := map[workspace.Path]layer.Entry{}
	if m.layer.Unlanded() {
		eachFile(workspace.Root, m.layer.Entries, func(p workspace.Path, e *layer.Entry) {
			if e.LogOf == nil && (!e.New || e.Edited || databaseOf(p) != p) {
				files[p] = *e
			}
		})
	}
	return files
}

// keepDropped copies those of the files that the layer no longer has, if they were edited or are databases, and warns of that.
// The rest are most likely products, so it copies only the smallest, and says nothing.
func (m *Mount) keepDropped(files map[workspace.Path]layer.Entry) {
	if len(files) == 0 || m.Replaced == "" {
		return
	}
	eachFile(workspace.Root, m.layer.Entries, func(p workspace.Path, _ *layer.Entry) { delete(files, p) })
	data, rest := map[workspace.Path]string{}, map[workspace.Path]string{}
	for p, e := range files {
		if owner, ok := files[databaseOf(p)]; e.Edited || ok && (owner.Edited || isDatabase(m.layer.Path(owner.Content))) {
			data[p] = m.layer.Path(e.Content)
		} else if !e.New {
			rest[p] = m.layer.Path(e.Content)
		}
	}
	small := smallest(rest)
	if maps.DeleteFunc(rest, func(p workspace.Path, _ string) bool { return !small[p] }); len(rest) > 0 {
		_ = layer.KeepCopies(m.copiesAt(time.Now()), rest, func(workspace.Path) bool { return false }) // nobody is told to count on these
	}
	if len(data) > 0 {
		m.keepCopies(data, fmt.Errorf("ignored files that earlier tasks left, such as %s, are removed, because they may say that the last task's work was done, which did not land or was taken back",
			slices.Min(slices.Collect(maps.Keys(data)))))
	}
}

// eachFile visits the files that are not empty, at or under the entries of dir.
func eachFile(dir workspace.Path, entries []layer.Entry, visit func(workspace.Path, *layer.Entry)) {
	for i := range entries {
		e, p := &entries[i], dir.Join(entries[i].Name)
		if eachFile(p, e.Children, visit); e.Content != "" && e.Size > 0 {
			visit(p, e)
		}
	}
}
