package mount

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/workspace"
)

// After a retry, a file in conflict has to be read again before it is written. For "echo mine > f" the kernel
// looks f up, and the program sees nothing of it. So that lookup is no read, and leaves the node unknown and
// uncached. A stat or an open for reading then reads it, and a request to change it is refused.

// lookupUnread answers a lookup if it is of such a file, and otherwise returns nil.
func (n *node) lookupUnread(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, error) {
	if child := n.child(name); child != nil && (!child.tracked() || child.kind() != syscall.S_IFREG) {
		return nil, nil
	}
	e, err := n.m.tx.Unread(n.path().Join(name))
	if e == nil {
		return nil, err
	}
	child := &node{name: name, ino: n.inoOf(name)}
	child.learn(e)
	child.known = false
	child = n.adopt(ctx, child)
	child.mu.Lock()
	defer child.mu.Unlock()
	return child.entry(out, false), nil
}

// checkRead is for a request that changes n, and would first read it without showing the program anything.
func (n *node) checkRead() error {
	if n.known || !n.tracked() || !n.m.tx.MustReadAgain(n.path()) {
		return nil
	}
	return workspace.Errorf(workspace.Invalid, "%s has been in conflict since the retry; read it again first, or drop it", n.path())
}
