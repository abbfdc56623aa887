package mount

import (
	"cmp"
	"context"
	"io"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// A file with hard links is several nodes. The one that the kernel knows has the content and the attributes, and is in no
// directory. Each name is a node with no content, which points to that one, and is local or in the tree like any other entry.
//
// The tree has no hard links. So the content is staged at every name that is in the tree, and those land as separate files.

// file is the node that has n's content.
func (n *node) file() *node { return cmp.Or(n.linkTo, n) }

// trackedNames is those of n's names that are in the transaction.
func (n *node) trackedNames() []*node {
	if n.links == 0 && n.tracked() {
		return []*node{n}
	}
	return slices.DeleteFunc(slices.Clone(n.treeNames), func(name *node) bool { return !name.tracked() })
}

// pointTo makes n a name for a file, which has counted it already.
func (n *node) pointTo(file *node) *node {
	n.linkTo, n.ino, n.known = file, file.ino, true
	n.mode, n.target, n.madeHere = file.kind(), file.target, file.madeHere
	return n
}

func (n *node) Link(ctx context.Context, target fs.InodeEmbedder, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	fenced, by := n.m.checkFence(ctx), n.m.authorOf(ctx)
	defer n.m.admit()()
	n.m.names.Lock()
	defer n.m.names.Unlock()
	file := target.(*node)
	err := file.share(ctx)
	if err == nil {
		err = n.link(ctx, fenced, file, name)
	}
	if err != nil {
		return nil, n.m.errno(n.path().Join(name), err)
	} else if n.children[name].tracked() {
		n.m.noteCame(n.path().Join(name), by)
		n.m.noteChange(by)
	} else if !n.children[name].isInstalled() {
		file.noteLinked()
	}
	return file.entry(out, true), 0
}

// From here on, each function needs Mount.names for writing.

// noteLinked is told that n has been given a local name, which rests on what the tree has of n.
func (n *node) noteLinked() {
	n.m.builders.mu.Lock()
	defer n.m.builders.mu.Unlock()
	if n.m.builders.lastLink = nil; !n.tracked() {
		return
	}
	if n.sources = n.withOwnContent(); n.madeHere {
		n.readBack, n.m.builders.lastLink = append(n.readBack, n.sources), n.sources
	}
}

// noteUnlinking comes before a name of the tree is removed. To make a file, link it and remove the first name is to move it, so that name was no source.
func (n *node) noteUnlinking() {
	n.m.builders.mu.Lock()
	defer n.m.builders.mu.Unlock()
	if last := n.m.builders.lastLink; last != nil && last == n.file().sources && last.Path == n.path() {
		last.Read = layer.Read{}
	}
}

// share parts a file from its only name.
func (n *node) share(ctx context.Context) error {
	switch {
	case n.links > 0:
		return nil
	case n.gone:
		return syscall.ENOENT
	case n.kind() == syscall.S_IFLNK && !n.trusted():
		return syscall.EPERM // whether it leads out of the tree depends on where it is
	case n.tracked():
		if _, err := n.fetchAll(ctx); err != nil {
			return err
		}
	}
	delete(n.parent.children, n.name)
	name := n.parent.adopt(ctx, (&node{name: n.name, local: n.local, inherited: n.inherited, added: n.added}).pointTo(n))
	if !n.local {
		n.treeNames = []*node{name}
	}
	if !n.local && n.writers > 0 {
		n.openedAs = []*node{name}
	}
	n.local, n.links = true, 1
	return nil
}

func (n *node) link(ctx context.Context, fenced error, file *node, name string) error {
	added, err := n.add(ctx, fenced, name, file.kind(), func(p workspace.Path) error { return n.m.tx.Proxy().MayWrite(p.String()) })
	if err != nil {
		return err
	}
	file.links++
	if added.pointTo(file); added.local {
		return nil
	}
	if err = cmp.Or(added.track(true), n.m.moveMarkers()); err != nil {
		n.m.taint(added.path(), err)
		added.orphan()
	}
	return err
}

// unlinked is told that one of n's names has gone.
func (n *node) unlinked() {
	n.links--
	n.gone = n.links == 0
	_ = n.mark(n.unfinished) // if its marker cannot follow, that stays at the old name
}

// stageAt stages a file at a new name alone. Its other names hold that content already, and the token may not be allowed to write them.
func (n *node) stageAt(name *node) error {
	content, err := n.content()
	if err == nil {
		err = n.put(io.NewSectionReader(content, 0, n.size), name)
	}
	if n.opens == 0 {
		n.closeFiles()
	}
	if err != nil {
		name.local = true
		return err
	}
	name.noteRules()
	return nil
}
