package mount

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
)

var _ interface {
	fs.NodeUnlinker
	fs.NodeRmdirer
	fs.NodeRenamer
	fs.NodeOnForgetter
} = (*node)(nil)

// Whatever changes a name holds Mount.names for writing, and so has all the nodes to itself.

func (n *node) Unlink(_ context.Context, name string) syscall.Errno {
	n.m.names.Lock()
	defer n.m.names.Unlock()
	return n.m.errno(n.children[name].remove())
}

func (n *node) Rmdir(ctx context.Context, name string) syscall.Errno { return n.Unlink(ctx, name) }

func (n *node) remove() error {
	if n == nil {
		return syscall.ENOENT
	} else if len(n.children) > 0 {
		return syscall.ENOTEMPTY
	}
	if n.tracked() {
		if err := n.m.tx.Remove(n.path().String()); err != nil {
			return err
		}
	}
	n.orphan()
	return nil
}

// orphan takes n's name away.
func (n *node) orphan() {
	delete(n.parent.children, n.name)
	n.parent.changed()
	n.m.ignores.changed(n.name)
	if n.gone = true; n.opens == 0 {
		_ = n.release() // it has nothing to stage
	}
}

// OnForget is when a removed file's content can go. Until then, an open that had found its name may still come.
func (n *node) OnForget() {
	defer n.lock()()
	if n.gone && n.copied {
		n.closeFiles()
		n.copied = false
		_ = os.Remove(n.scratchPath()) // at worst, it stays until the mount ends
	}
}

func (n *node) Rename(_ context.Context, name string, newParent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	const noReplace = 1 // which the kernel has checked
	if flags&^noReplace != 0 {
		return syscall.EINVAL
	}
	n.m.names.Lock()
	defer n.m.names.Unlock()
	return n.m.errno(n.children[name].move(newParent.(*node), newName))
}

func (n *node) move(dir *node, name string) error {
	if n == nil || dir.gone {
		return syscall.ENOENT
	}
	old, isDir := dir.children[name], n.kind() == syscall.S_IFDIR
	local, err := dir.keepsLocal(name, n)
	if err == nil && !local {
		err = n.m.client.MayWrite(dir.path().Join(name).String())
	}
	if err == nil && old != nil {
		err = old.checkRead() // or to read it later would undo this rename, behind the kernel's back
	}
	switch err = cmp.Or(err, n.mayWrite()); {
	case err != nil:
		return err
	case old == n:
		return nil
	case local && n.tracked() && isDir:
		return syscall.EXDEV // so that mv copies it
	case old != nil && (isDir || local || !n.tracked() && old.kind() != n.kind() || n.kind() == syscall.S_IFLNK && !n.tracked()):
		if err := old.remove(); err != nil {
			return err
		}
		old = nil
	}
	if n.tracked() && local {
		err = n.untrack()
	} else if n.tracked() {
		err = n.m.tx.Rename(n.path().String(), dir.path().Join(name).String())
	}
	if err != nil {
		return err
	}
	if old != nil {
		old.orphan()
	}
	n.reparent(dir, name)
	if n.local && !local {
		return n.track()
	}
	return n.trackUnder()
}

// keepsLocal reports whether child would be local under this name. What is in the tree stays there, ignored or not.
func (n *node) keepsLocal(name string, child *node) (bool, error) {
	kind := child.kind()
	if !n.tracked() || kind != syscall.S_IFREG && kind != syscall.S_IFDIR && kind != syscall.S_IFLNK {
		return true, nil
	} else if old := n.children[name]; old != nil && old.tracked() {
		return false, nil
	}
	return n.m.ignored(n.path().Join(name), kind == syscall.S_IFDIR)
}

func (n *node) reparent(dir *node, name string) {
	delete(n.parent.children, n.name)
	n.parent.changed()
	n.m.ignores.changed(n.name)
	if n.m.ignores.changed(name); n.kind() == syscall.S_IFDIR {
		n.m.ignores.forget()
	}
	if dir.children == nil {
		dir.children = map[string]*node{}
	}
	n.parent, n.name, n.listing, dir.children[name] = dir, name, nil, n
	dir.changed()
}

// untrack takes a file or a link out of the transaction, and keeps its content.
func (n *node) untrack() error {
	err := n.rely()
	if mtime := n.mtime; err == nil && n.kind() == syscall.S_IFLNK {
		err = n.loadTarget()
	} else if err == nil {
		err, n.mtime = n.writable(n.size), mtime
	}
	if err == nil {
		err = n.m.tx.Remove(n.path().String())
	}
	if n.local = err == nil; n.local && n.opens == 0 {
		return n.release()
	}
	return err
}

// track stages what was local, and whatever under it is not ignored.
func (n *node) track() error {
	name := n.path().String()
	n.local = false
	switch n.kind() {
	case syscall.S_IFLNK:
		return n.m.tx.Symlink(n.target, name)
	case syscall.S_IFREG:
		n.dirty = true
		if n.m.markUnstaged(n, true); n.opens == 0 {
			return n.release()
		}
		return n.stage()
	}
	if err := n.m.tx.Mkdir(name); err != nil {
		return err
	}
	return n.trackUnder()
}

// trackUnder stages what is local under a directory that has moved, and is not ignored where it is now.
func (n *node) trackUnder() (err error) {
	for _, name := range slices.Sorted(maps.Keys(n.children)) {
		var local bool
		if child := n.children[name]; !child.local {
			err = child.trackUnder()
		} else if local, err = n.keepsLocal(name, child); err == nil && !local {
			err = child.track()
		}
		if err != nil {
			break
		}
	}
	return err
}
