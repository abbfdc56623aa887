package mount

import "syscall"

// An ignored file may say, just by being there, that something has been done to the tree: "test -e done || { generate; touch done; }".
// So if the work does not land, the next task goes without what may be such a stamp, and so does a verification after some was undone.

// A stamp is what is known of whether a local entry is one. The lock of its node guards it.
type stamp struct {
	inherited   bool     // as one
	by          *builder // the last that wrote it, unless that was the task's shell
	byHand      bool
	afterChange bool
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
