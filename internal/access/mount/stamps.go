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
