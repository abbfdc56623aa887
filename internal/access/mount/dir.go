package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

var _ interface {
	fs.NodeLookuper
	fs.NodeOpendirHandler
	fs.NodeCreater
	fs.NodeMkdirer
	fs.NodeSymlinker
	fs.NodeMknoder
	fs.NodeLinker
} = (*node)(nil)

func (n *node) child(name string) *node {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.children[name]
}

// inoOf numbers what the transaction has, so that a listing and a stat agree, and so do two mounts. An entry
// keeps its number when it is renamed, so the next at that name needs another, or diff would take the two for one.
func (n *node) inoOf(name string) uint64 {
	h := fnv.New64a()
	_, _ = fmt.Fprintf(h, "%x/%s/%d", n.ino, name, n.vacated[name])
	return h.Sum64()>>2 | treeInodes
}

// treeInodes is where those numbers start. What is made in a mount has a lower one.
const treeInodes = 1 << 61

// adopt gives n a child, unless it has one of that name by now that is relied on, or is the same.
func (n *node) adopt(ctx context.Context, child *node) *node {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.children == nil {
		n.children = map[string]*node{}
	}
	if old := n.children[child.name]; old != nil && old.unrelied() && old.fingerprint == child.fingerprint {
		old.unreliedAt.CompareAndSwap(max(old.unreliedAt.Load(), 1), child.unreliedAt.Load())
	} else if old == nil || old.unrelied() {
		child.m, child.parent, n.children[child.name] = n.m, n, child
		n.m.register(ctx, child)
		n.supersede(child)
	}
	return n.children[child.name]
}

func (m *Mount) register(ctx context.Context, n *node) {
	m.root.NewInode(ctx, n, fs.StableAttr{Mode: n.mode & syscall.S_IFMT, Ino: n.ino, Gen: m.serial.Add(1)})
}

// changed notes that a name has come or gone.
func (n *node) changed() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listing, n.mtime = nil, time.Now()
}

// shown returns the child of that name if it is a node already and relied on, or an error if the transaction need not be asked.
func (n *node) shown(name string) (*node, error) {
	child := n.child(name)
	if child != nil && child.unrelied() {
		child = nil
	}
	switch {
	case len(name) > workspace.MaxNameBytes || len(n.path().Join(name)) > workspace.MaxPathBytes:
		return nil, syscall.ENAMETOOLONG
	case child == nil && (!n.tracked() || n.m.hides(name)):
		return nil, syscall.ENOENT
	default:
		return child, nil
	}
}

// fetchAs reads a child from the transaction. If that does not record the read, unreliedAt is its snapshot.
func (n *node) fetchAs(ctx context.Context, tx *client.Txn, name string, unreliedAt uint64) (*node, error) {
	n.readAhead(tx)
	e, err := tx.Proxy().Lookup(n.path().Join(name).String())
	if errors.Is(err, workspace.NotExist) {
		n.dropUnrelied(name)
	}
	if err != nil {
		return nil, err
	}
	if e.Kind == api.Kind_DIR {
		n.m.compareNames(n.path().Join(name))
	} else {
		n.m.compareNames(n.path())
	}
	child := &node{m: n.m, name: name, ino: n.inoOf(name), fingerprint: fingerprintOf(e), committed: e.Version != 0}
	if _, carried := n.m.ignores.carried.Load(n.path().Join(name)); carried && e.Version == 0 {
		child.added = true
	}
	child.unreliedAt.Store(unreliedAt)
	child.learn(n.path().Join(name), e)
	return n.adopt(ctx, child), nil
}

// find is a lookup of the mount's own.
func (n *node) find(ctx context.Context, name string) (*node, error) {
	if err := n.revive(ctx, name); err != nil {
		return nil, err
	}
	return n.findShown(ctx, name)
}

// findShown passes over what has yet to be revived.
func (n *node) findShown(ctx context.Context, name string) (*node, error) {
	if child, err := n.shown(name); child != nil || err != nil {
		return child, err
	}
	n.m.tentative.confirm(n.path().Join(name))
	return n.fetchAs(ctx, n.m.tx.As("mews"), name, 0)
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	v := n.lockFor(ctx)
	defer n.m.names.RUnlock()
	p := n.path().Join(name)
	if err := n.checkCurrent(); err != nil {
		return nil, n.errno(err)
	} else if err := n.plantMarker(ctx, name); err != nil {
		return nil, n.m.errno(p, err)
	}
	child, err := n.shown(name)
	if child == nil && n.revivesFor(v) {
		if err = n.revive(ctx, name); err == nil {
			child, err = n.shown(name)
		}
	}
	if err != nil {
		n.noteAbsent(name) // even in a local directory, which the tree may gain
		return nil, n.m.errno(p, err)
	}
	if (child == nil || child.tracked()) && v.covers(p) {
		if inode, answered, err := n.lookupUnrelied(ctx, v, name, out); answered {
			return inode, n.m.errnoFor(v, p, err)
		}
	}
	cacheable := child != nil && !child.tracked() || n.m.tentative.lookedUp(p)
	if !cacheable {
		out.SetEntryTimeout(time.Nanosecond) // with none, go-fuse would have its absence cached
	}
	if child, err = n.lookupAs(ctx, n.m.as(v, p, true), name, child); child == nil || child.tracked() && child.kind() != syscall.S_IFDIR {
		n.m.noteCached(n, name)
	} else if child.tracked() {
		n.m.noteEntered(p)
	}
	if errors.Is(err, workspace.NotExist) {
		n.m.noteMissed(p, v.PID)
	}
	if err != nil {
		n.noteAbsent(name)
		return nil, n.m.errno(p, err)
	}
	child = child.file()
	child.mu.Lock()
	defer child.mu.Unlock()
	return child.entry(out, cacheable || child.kind() != syscall.S_IFREG), 0
}

func (n *node) noteAbsent(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.absent == nil {
		n.absent = map[string]bool{}
	}
	n.absent[name] = true
}

// lookupAs reads a name, for which shown has given child.
func (n *node) lookupAs(ctx context.Context, tx *client.Txn, name string, child *node) (_ *node, err error) {
	if child == nil {
		if child, err = n.fetchAs(ctx, tx, name, 0); err != nil {
			return nil, err
		}
		return n.current(ctx, child)
	}
	if child, err = n.current(ctx, child); err == nil && child.tracked() {
		err = tx.Proxy().Restat(child.path())
	}
	return child, err
}

func (n *node) entry(out *fuse.EntryOut, cacheable bool) *fs.Inode {
	out.SetEntryTimeout(0) // the kernel would round any other up to a tick, and answer a second look by itself
	if n.fill(&out.Attr); cacheable {
		out.SetEntryTimeout(forever)
		out.SetAttrTimeout(forever)
	}
	return &n.Inode
}

// readAhead takes a few lookups in one directory as a sign of more to come.
func (n *node) readAhead(tx *client.Txn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.misses++; n.misses >= 3 && time.Since(n.readAt) > 2*time.Second {
		tx.Proxy().ReadAhead(n.path().String())
		n.misses, n.readAt = 0, time.Now()
	}
}

// add makes a new name, which the kernel has found to be free. Unless that is local, it calls stage, or fails with fenced.
func (n *node) add(ctx context.Context, fenced error, name string, mode uint32, stage func(p workspace.Path) error) (*node, error) {
	p, kind := n.path().Join(name), mode&syscall.S_IFMT
	local, masked, err := true, false, error(nil)
	switch {
	case n.cutOff():
		return nil, syscall.ENOENT
	case n.m.closed:
		return nil, syscall.EROFS
	case n.tracked() && !n.m.hides(name) && n.m.tx.Proxy().Staged(p):
		return nil, syscall.ESTALE // another process has made it since the kernel looked, and this has the kernel look again
	case kind == syscall.S_IFDIR && callerOf(ctx).masks(name):
		masked = true
	case storable(kind):
		local, err = n.keepsLocal(name, kind)
	}
	if err == nil && !local {
		if err = fenced; err == nil {
			n.m.noteWriter(ctx)
			err = stage(p)
		}
	}
	if err != nil {
		return nil, err
	}
	n.changed()
	added := !local && n.addsFreely(name, kind)
	return n.adopt(ctx, &node{name: name, ino: 1 + n.m.serial.Add(1), local: local, masked: masked, added: added, madeHere: true, known: true, mode: mode, mtime: time.Now()}), nil
}

func (n *node) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	fenced, by := n.m.checkFence(ctx), n.m.authorOf(ctx)
	defer n.m.admit()()
	n.m.names.RLock()
	defer n.m.names.RUnlock()
	h, number, marker := &handle{flags: flags, opener: callerOf(ctx), author: by}, n.m.serial.Add(1), workspace.Root
	made := n.watchStandIn(name, flags)
	child, err := n.add(ctx, fenced, name, syscall.S_IFREG|mode&0o7777, func(p workspace.Path) error {
		if err := n.m.tx.Proxy().Writing(number, p); err != nil { // before the empty file is staged
			return err
		}
		marker = p
		if h.blind = n.m.claimAppend(ctx, p, flags); h.blind != nil {
			return n.m.tx.Append(p.String(), nil)
		}
		return n.m.tx.WriteFile(p.String(), nil, os.FileMode(mode&0o777))
	})
	if err != nil && marker != workspace.Root {
		_ = n.m.tx.Proxy().Writing(number, workspace.Root) // at worst, a crash is taken for worse than it was
	}
	if err != nil {
		return nil, nil, 0, n.m.errno(n.path().Join(name), err)
	}
	made(child)
	child.mu.Lock()
	defer child.mu.Unlock()
	child.markedAs, child.marker, child.unfinished = number, marker, true
	pages := uint32(fuse.FOPEN_DIRECT_IO)
	if err = cmp.Or(child.attach(h), child.beginChange()); err == nil && h.blind == nil {
		pages, err = fuse.FOPEN_KEEP_CACHE, child.copyUp(nil, 0)
	}
	if child.noteMade(by); err != nil {
		return nil, nil, 0, child.errno(cmp.Or(err, child.detach(h)))
	}
	return child.entry(out, h.blind == nil), h, pages, 0
}

func (n *node) Mkdir(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.make(ctx, name, syscall.S_IFDIR|mode&0o7777, "", out, func(p workspace.Path) error {
		if !callerOf(ctx).isMkdirP() || !n.m.tentative.claim(p) {
			return n.m.tx.Mkdir(p.String())
		}
		// Staged first, so that the snapshot cannot advance to a file at p in between.
		err := n.m.tx.MkdirAll(p.String())
		if err == nil {
			n.m.withdraw(p)
		}
		return err
	})
}

func (n *node) Symlink(ctx context.Context, target, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.make(ctx, name, syscall.S_IFLNK|0o777, target, out, func(p workspace.Path) error { return n.m.tx.Symlink(target, p.String()) })
}

// Mknod makes pipes and sockets, which the tree cannot hold, as local files.
func (n *node) Mknod(ctx context.Context, name string, mode, _ uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if kind := mode & syscall.S_IFMT; kind == syscall.S_IFCHR || kind == syscall.S_IFBLK {
		return nil, syscall.EPERM
	}
	return n.make(ctx, name, mode, "", out, func(p workspace.Path) error { return n.m.tx.WriteFile(p.String(), nil, os.FileMode(mode&0o777)) })
}

func (n *node) make(ctx context.Context, name string, mode uint32, target string, out *fuse.EntryOut, stage func(workspace.Path) error) (*fs.Inode, syscall.Errno) {
	fenced, by := n.m.checkFence(ctx), n.m.authorOf(ctx)
	defer n.m.admit()()
	n.m.names.RLock()
	defer n.m.names.RUnlock()
	child, err := n.add(ctx, fenced, name, mode, stage)
	if err != nil {
		return nil, n.m.errno(n.path().Join(name), err)
	}
	if target != "" && !n.m.UnsafeLinks {
		child.textFromTree.Store(n.copiesTree(callerOf(ctx), name, target))
		child.maker.Store(uint32(callerOf(ctx)))
	}
	child.mu.Lock()
	defer child.mu.Unlock()
	if storable(child.kind()) {
		child.noteMade(by)
	}
	if child.target, child.size = target, int64(len(target)); child.kind() == syscall.S_IFREG {
		err = errors.Join(child.copyUp(nil, 0), child.release())
	}
	return child.entry(out, true), child.errno(err)
}
