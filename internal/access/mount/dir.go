package mount

import (
	"context"
	"errors"
	"hash/fnv"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/workspace"
)

var _ interface {
	fs.NodeLookuper
	fs.NodeReaddirer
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

// inoOf numbers what the snapshot has, so that a listing and a stat agree, and so do two mounts.
func (n *node) inoOf(name string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write(append(strconv.AppendUint(nil, n.ino, 16), "/"+name...))
	return h.Sum64()>>2 | 1<<61
}

// adopt gives n a child, unless it has one of that name by now.
func (n *node) adopt(ctx context.Context, child *node) *node {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.children == nil {
		n.children = map[string]*node{}
	}
	if n.children[child.name] == nil {
		child.m, child.parent, n.children[child.name] = n.m, n, child
		n.NewInode(ctx, child, fs.StableAttr{Mode: child.mode & syscall.S_IFMT, Ino: child.ino, Gen: n.m.serial.Add(1)})
	}
	return n.children[child.name]
}

// changed notes that a name has come or gone.
func (n *node) changed() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listing, n.mtime = nil, time.Now()
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	n.m.names.RLock()
	defer n.m.names.RUnlock()
	p, child := n.path().Join(name), n.child(name)
	switch {
	case len(name) > workspace.MaxNameBytes || len(p) > workspace.MaxPathBytes:
		return nil, syscall.ENAMETOOLONG
	case child == nil && !n.tracked():
		return nil, syscall.ENOENT
	}
	if inode, err := n.lookupUnread(ctx, name, out); inode != nil || err != nil {
		return inode, n.m.errno(err)
	}
	cacheable := child != nil && !child.tracked() || n.m.looks.note(p, glimpsed)
	if child == nil {
		if !cacheable {
			out.SetEntryTimeout(time.Nanosecond) // with none, go-fuse would have its absence cached
		}
		n.readAhead()
		e, err := n.m.tx.Glimpse(p.String())
		if err != nil {
			return nil, n.m.errno(err)
		}
		child = &node{name: name, ino: n.inoOf(name)}
		child.learn(e)
		child = n.adopt(ctx, child)
	}
	child.mu.Lock()
	defer child.mu.Unlock()
	cacheable = cacheable || child.kind() != syscall.S_IFREG
	if err := child.refresh(); err != nil {
		return nil, n.m.errno(err)
	}
	return child.entry(out, cacheable), 0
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
func (n *node) readAhead() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.misses++; n.misses >= 3 && time.Since(n.readAt) > 2*time.Second {
		n.m.tx.ReadAhead(n.path().String())
		n.misses, n.readAt = 0, time.Now()
	}
}

func (n *node) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	defer n.lock()()
	if n.listing == nil {
		listing, err := n.list()
		if err != nil {
			return nil, n.m.errno(err)
		}
		n.listing, n.misses = listing, n.misses+1
	}
	return fs.NewListDirStream(n.listing), 0
}

func (n *node) list() ([]fuse.DirEntry, error) {
	listing := []fuse.DirEntry{{Name: ".", Mode: syscall.S_IFDIR, Ino: n.ino}, {Name: "..", Mode: syscall.S_IFDIR, Ino: n.ino}}
	if n.parent != nil {
		listing[1].Ino = n.parent.ino
	}
	for name, child := range n.children {
		if child.local {
			listing = append(listing, fuse.DirEntry{Name: name, Mode: child.kind(), Ino: child.ino})
		}
	}
	if !n.tracked() {
		return listing, nil
	}
	entries, err := n.m.tx.ReadDir(n.path().String())
	for _, e := range entries {
		entry := fuse.DirEntry{Name: e.Name(), Mode: syscall.S_IFREG, Ino: n.inoOf(e.Name())}
		if e.IsDir() {
			entry.Mode = syscall.S_IFDIR
		} else if e.Type() == os.ModeSymlink {
			entry.Mode = syscall.S_IFLNK
		}
		if child := n.children[e.Name()]; child != nil && child.local {
			continue
		} else if child != nil {
			entry.Ino = child.ino
		}
		listing = append(listing, entry)
	}
	return listing, err
}

// add makes a new name, which the kernel has found to be free. Unless that is local, it calls stage.
func (n *node) add(ctx context.Context, name string, mode uint32, stage func(p workspace.Path) error) (*node, error) {
	p, kind := n.path().Join(name), mode&syscall.S_IFMT
	local, err := true, error(nil)
	if n.gone {
		return nil, syscall.ENOENT
	} else if n.tracked() && (kind == syscall.S_IFREG || kind == syscall.S_IFDIR || kind == syscall.S_IFLNK) {
		local, err = n.m.ignored(p, kind == syscall.S_IFDIR)
	}
	if err == nil && !local {
		err = stage(p)
	}
	if err != nil {
		return nil, err
	}
	n.changed()
	return n.adopt(ctx, &node{name: name, ino: 1 + n.m.serial.Add(1), local: local, known: true, mode: mode, mtime: time.Now()}), nil
}

func (n *node) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	n.m.names.RLock()
	defer n.m.names.RUnlock()
	h := &handle{appends: atEnd(flags)}
	child, err := n.add(ctx, name, syscall.S_IFREG|mode&0o7777, func(p workspace.Path) error {
		if h.blind = onlyAppends(flags) && mode&0o111 == 0 && n.m.takeBack(p); h.blind {
			return n.m.tx.Append(p.String(), nil)
		}
		return n.m.tx.WriteFile(p.String(), nil, os.FileMode(mode&0o777))
	})
	if err != nil {
		return nil, nil, 0, n.m.errno(err)
	}
	child.mu.Lock()
	defer child.mu.Unlock()
	if h.blind {
		child.known = false
		child.noteOpen()
		return child.entry(out, false), h, fuse.FOPEN_DIRECT_IO, 0
	}
	if err := child.copyUp(nil, 0); err != nil {
		return nil, nil, 0, n.m.errno(err)
	}
	child.noteOpen()
	return child.entry(out, true), n.m.noteMappable(child, h, flags), fuse.FOPEN_KEEP_CACHE, 0
}

func (n *node) Mkdir(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.make(ctx, name, syscall.S_IFDIR|mode&0o7777, "", out, func(p workspace.Path) error {
		if onlyEnsures(ctx) && n.m.takeBack(p) {
			return n.m.tx.MkdirAll(p.String())
		}
		return n.m.tx.Mkdir(p.String())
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
	n.m.names.RLock()
	defer n.m.names.RUnlock()
	child, err := n.add(ctx, name, mode, stage)
	if err != nil {
		return nil, n.m.errno(err)
	}
	child.mu.Lock()
	defer child.mu.Unlock()
	if child.target, child.size = target, int64(len(target)); child.kind() == syscall.S_IFREG {
		err = errors.Join(child.copyUp(nil, 0), child.release())
	}
	return child.entry(out, true), n.m.errno(err)
}

// Link fails as it does on other file systems that have no hard links, which programs know to work around.
func (n *node) Link(context.Context, fs.InodeEmbedder, string, *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return nil, syscall.EPERM
}
