package mount

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"

	"github.com/kestrel-works/mews/workspace"
)

var _ interface {
	fs.NodeUnlinker
	fs.NodeRmdirer
	fs.NodeRenamer
	fs.NodeOnForgetter
} = (*node)(nil)

// Whatever changes a name holds Mount.names for writing, and so has all the nodes to itself.

func (n *node) Unlink(ctx context.Context, name string) syscall.Errno {
	fenced, by := n.m.checkFence(ctx), n.m.authorOf(ctx)
	defer n.m.admit()()
	n.m.names.Lock()
	defer n.m.names.Unlock()
	if child := n.children[name]; fenced != nil && child != nil && child.tracked() {
		return child.errno(fenced)
	} else if child != nil && child.tracked() {
		n.m.noteWriter(ctx)
		child.noteLeaving(by)
		child.noteUnlinking()
	}
	tracked := n.children[name] != nil && n.children[name].tracked()
	err := n.children[name].remove()
	if err == nil && tracked {
		n.m.forgetLookup(n.path().Join(name))
	}
	return n.m.errno(n.path().Join(name), err)
}

func (n *node) Rmdir(ctx context.Context, name string) syscall.Errno { return n.Unlink(ctx, name) }

func (n *node) remove() error {
	if n == nil {
		return syscall.ENOENT
	} else if n.m.closed {
		return syscall.EROFS
	} else if err := n.reviveAll(n.m.ctx); err != nil {
		return err
	}
	maps.DeleteFunc(n.children, func(_ string, child *node) bool { return child.unrelied() }) // the transaction knows if they are there
	history := n.children[workspace.HistoryName]                                              // which no listing shows, so it goes with its directory
	if len(n.children) > 0 && (len(n.children) > 1 || history == nil || !history.isHistory()) {
		return syscall.ENOTEMPTY
	}
	if n.noteRules(); n.tracked() {
		if err := n.keepContent(); err != nil {
			return err
		} else if err := n.m.tx.Remove(n.path().String()); err != nil {
			return err
		}
	}
	if history != nil {
		history.orphan()
	}
	n.orphan()
	return nil
}

// keepContent comes before a file loses its name. One that a shell has opened to append to has not been fetched, and may yet be read.
func (n *node) keepContent() (err error) {
	if n.writers > 0 && n.tracked() {
		_, err = n.content()
	}
	return err
}

// leave takes n out of its directory.
func (n *node) leave() {
	dir := n.parent
	if delete(dir.children, n.name); n.ino == dir.inoOf(n.name) {
		if dir.vacated == nil {
			dir.vacated = map[string]int{}
		}
		dir.vacated[n.name]++
	}
	dir.changed()
	n.noteRules()
}

// orphan takes n's name away.
func (n *node) orphan() {
	n.noteRemoved()
	n.leave()
	if n.gone = true; n.opens == 0 {
		_ = n.release() // it has nothing to stage
	}
	_ = n.mark(false) // which cannot fail
	if n.linkTo != nil {
		n.linkTo.unlinked()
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

func (n *node) Rename(ctx context.Context, name string, newParent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	const noReplace = 1 // which the kernel has checked
	if flags&^noReplace != 0 {
		return syscall.EINVAL
	}
	fenced, by := n.m.checkFence(ctx), n.m.authorOf(ctx)
	defer n.m.admit()()
	n.m.names.Lock()
	defer n.m.names.Unlock()
	child := n.children[name]
	if child.noteLeaving(by); child != nil && child.tracked() {
		child.forgetLookups()
	}
	err := child.move(ctx, fenced, newParent.(*node), newName)
	if err == nil {
		if child.tracked() {
			n.m.noteCame(child.path(), by)
		}
		child.file().noteWritten(by, false)
		child.file().noteStaged()
	}
	if child != nil && child.tracked() { // the kernel knows all that it did, under the name that it has now
		child.eachNode(func(n *node) { n.file().noteShown() })
	}
	return n.m.errno(n.path().Join(name), err)
}

func (n *node) move(ctx context.Context, fenced error, dir *node, name string) error {
	if n == nil || dir.cutOff() {
		return syscall.ENOENT
	}
	old := dir.children[name]
	if old == n {
		return nil
	}
	local, err := n.checkMove(dir, name)
	if err != nil {
		return err
	} else if fenced != nil && (n.tracked() || !local) {
		return fenced
	} else if n.tracked() || !local {
		n.m.noteWriter(ctx)
	}
	if n.tracked() {
		if err := n.reviveDeep(ctx); err != nil {
			return err
		}
	}
	if n.tracked() && n.kind() == syscall.S_IFDIR {
		if err := n.m.findCarried(); err != nil {
			return err
		}
	}
	n.noteRules()
	dir.noteRulesAt(name)
	staysInTree := old != nil && old.tracked() && !old.added
	// Only a rename of a file or a link in the transaction, or a write of a file over a file, replaces its target by itself.
	replaces := old != nil && !local && n.kind() != syscall.S_IFDIR && (n.tracked() || n.kind() == syscall.S_IFREG && old.kind() == n.kind())
	if replaces {
		err = old.keepContent()
	} else if old != nil {
		err = old.remove()
	}
	if err != nil {
		return err
	}
	if n.tracked() && local {
		err = n.untrack(ctx)
	} else if n.tracked() {
		err = n.m.tx.Rename(n.path().String(), dir.path().Join(name).String())
	}
	if err != nil {
		return err
	}
	if replaces {
		old.orphan()
	}
	n.reparent(dir, name)
	err = n.finishMove(local)
	n.added = n.added && !staysInTree && dir.addsFreely(name, n.kind())
	n.eachNode(func(under *node) {
		if under.added && !under.parent.addsFreely(under.name, under.kind()) { // it has come under a rule, which the commit applies
			n.m.rulesChanged(under.path())
		}
	})
	return err
}

// checkMove reports whether n will be local under its new name. What replaces an entry of the transaction is not.
func (n *node) checkMove(dir *node, name string) (local bool, err error) {
	old := dir.children[name]
	if err := n.mayWrite(); err != nil {
		return false, err
	}
	if local = !storable(n.kind()); !local && (old == nil || !old.tracked()) {
		local, err = dir.keepsLocal(name, n.kind())
	}
	if err == nil && !local {
		err = n.m.tx.Proxy().MayWrite(dir.path().Join(name).String())
	}
	return local, err
}

// finishMove stages what may not be local at its new path. It is too late to refuse, so any error here taints.
func (n *node) finishMove(local bool) (err error) {
	if n.local && !local {
		err = n.track(true)
	} else if !local {
		err = n.trackUnder(true)
	}
	if err = cmp.Or(err, n.m.moveMarkers()); err != nil {
		n.m.ignores.outdated.Store(true)
		n.m.taint(n.path(), fmt.Errorf("%s was renamed, but not all of it could be staged: %w", n.path(), err))
	}
	return err
}

func (n *node) reparent(dir *node, name string) {
	from := n.path()
	n.leave()
	if n.kind() == syscall.S_IFDIR {
		n.m.ignores.forget()
	}
	if dir.children == nil {
		dir.children = map[string]*node{}
	}
	n.parent, n.name, n.listing, n.inherited, dir.children[name] = dir, name, nil, false, n
	n.noteRules()
	n.file().moved = time.Now()
	if delete(dir.saved, name); n.kind() == syscall.S_IFDIR && n.tracked() {
		n.m.layer.Times.Moved(from, n.path()) // its files have no record of their times at this path
	}
	dir.changed()
}
