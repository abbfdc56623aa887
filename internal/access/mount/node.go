package mount

import (
	"cmp"
	"context"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// A node is a file, a link or a directory that the kernel has been told of.
type node struct {
	fs.Inode
	m   *Mount
	ino uint64

	fingerprint string        // of the entry that it was made for
	committed   bool          // and that entry was not a staged one
	unreliedAt  atomic.Uint64 // the snapshot that it is of, while the transaction does not rely on it

	// Mount.names guards these.
	parent *node
	name   string
	local  bool
	masked bool // a sandbox has made it, to mount something over: see sandbox.go
	gone   bool // it has no name any more, but may still be open
	taken  bool // it is gone, by another process's doing
	// superseded says that it is gone because the mount has moved to a transaction that has something else there.
	superseded bool
	// vacated counts, for a directory, how often each name has lost its entry.
	vacated   map[string]int
	inherited bool // from an earlier mount
	earlier   bool // an earlier task made it, whatever this one has done to it since
	added     bool // to the transaction by this mount, and only because no rule matched it

	// Mount.names guards these too: see hardlinks.go.
	linkTo    *node   // of a name: the file
	links     int     // of the file: how many names it has...
	treeNames []*node // ...and those that have been in the transaction

	mu sync.Mutex
	// known says that these are as the transaction has them, or newer. Of the mode only
	// the executable bit is ever staged, and the times are not: they last as long as the mount.
	known bool
	mode  uint32
	size  int64
	mtime time.Time
	atime time.Time
	hash  []byte // nil after an append
	// checkedOut is the time that it was given when it was read from the transaction.
	checkedOut time.Time
	// When a program last chose its time, and last renamed it.
	timeSet, moved time.Time

	// What it was made from, and the last that was added to that: see sources.go.
	sources, joined, joinedLookups *layer.Sources
	stamp                          stamp
	// The lock of Mount.builders guards these.
	madeBy        *builder         // if that is a script
	readBack      []*layer.Sources // by that builder
	installedFrom layer.Lock       // see packages.go

	// Of a link.
	target       string        // once read
	madeHere     bool          // by a program in this mount, which may point it anywhere...
	textFromTree atomic.Bool   // ...unless it has only copied another: see trust.go
	maker        atomic.Uint32 // the thread that made it

	// Of a file.
	opens     int
	opened    bool        // ever, so that the kernel may have some of its content
	source    io.ReaderAt // while it is open and has no copy
	lasting   string      // its content is the layer's, under this name, and must be copied before a change
	copied    bool        // its content is in scratch...
	copy      *os.File    // ...and this is that, while it is needed
	dirty     bool        // ...and has yet to be staged
	pending   []byte      // appended, and yet to be staged
	passed    bool        // an append has passed by the kernel's pages, which Linux before 6.6 keeps all the same
	withdrawn bool        // its read has been taken back...
	outgrown  bool        // ...and the snapshot has since moved to another size: see current
	resized   bool        // another process has changed it, so the kernel may be wrong about where it ends

	logOf []byte // of a log that is unchanged since its database had this hash: see databases.go

	// Of a file that is open for writing.
	writers    int
	written    bool // through those that are open now
	unfinished bool
	flushed    bool           // since the last change
	torn       bool           // a program was killed while it wrote, and none has started it afresh
	openedAs   []*node        // its hard links in the transaction
	marker     workspace.Path // what its marker says, if it has one
	markedAs   uint64         // the number of that marker, if it came before the node

	// Of a directory.
	children map[string]*node
	saved    map[string]*layer.Entry // what it has inherited, and has yet to make nodes of
	absent   map[string]bool         // the names whose absence the kernel may have cached
	listing  []fuse.DirEntry         // nil until listed
	misses   int                     // lookups since it last read ahead
	readAt   time.Time
	marked   atomic.Bool // it has been given the [Marker]
}

var _ interface {
	fs.NodeGetattrer
	fs.NodeSetattrer
	fs.NodeReadlinker
	fs.NodeStatfser
} = (*node)(nil)

// dirTime is shown where nothing may rest on a time.
var dirTime = time.Date(2001, time.January, 1, 0, 0, 0, 0, time.UTC)

// forever is how long the kernel may cache what has been recorded.
const forever = 24 * time.Hour

func (n *node) path() workspace.Path {
	if n.parent == nil {
		return workspace.Root
	} else if i := slices.IndexFunc(n.treeNames, (*node).tracked); i >= 0 {
		return n.treeNames[i].path()
	}
	return n.parent.path().Join(n.name)
}

// tracked reports whether n stands for something in the transaction.
func (n *node) tracked() bool {
	return !n.local && !n.gone && (n.parent == nil || n.parent.tracked()) || slices.ContainsFunc(n.treeNames, (*node).tracked)
}

// cutOff reports whether the directory n has lost its name, or is one of the tree's under a directory that has.
func (n *node) cutOff() bool { return n.gone || !n.local && !n.tracked() }

func (n *node) kind() uint32 { return n.StableAttr().Mode & syscall.S_IFMT }

// lock is for a request on one node.
func (n *node) lock() (unlock func()) {
	n.m.names.RLock()
	n.mu.Lock()
	return func() { n.mu.Unlock(); n.m.names.RUnlock() }
}

func typeOf(kind workspace.Kind) uint32 {
	switch kind {
	case workspace.Dir:
		return syscall.S_IFDIR
	case workspace.Symlink:
		return syscall.S_IFLNK
	}
	return syscall.S_IFREG
}

func (n *node) learn(p workspace.Path, e *api.Entry) {
	mode := typeOf(workspace.Kind(e.Kind)) | 0o755
	if e.Kind == api.Kind_FILE && !e.Executable {
		mode &^= 0o111
	} else if e.Kind == api.Kind_SYMLINK {
		mode |= 0o777 // as on every Linux file system
	}
	if n.mode == 0 || (n.mode^mode)&syscall.S_IXUSR != 0 {
		n.mode = mode
	}
	if e.Kind == api.Kind_DIR {
		n.mtime = n.m.layer.Times.OfDir(p)
	} else if e.Version != 0 || n.mtime.IsZero() {
		if n.checkedOut = n.m.layer.Times.Of(p, e.Hash, workspace.Timestamp(e.Version), n.m.tx.Snapshot()); n.checkedOut.After(n.mtime) {
			n.mtime = n.checkedOut
		}
	}
	n.outgrown = n.outgrown || n.withdrawn && n.size != int64(e.Size)
	n.known, n.withdrawn, n.size, n.hash = true, false, int64(e.Size), e.Hash
}

// refresh reads n from the transaction, if what is known of it is out of date.
func (n *node) refresh() error {
	if n.known || !n.tracked() {
		return nil
	}
	if err := n.stage(); err != nil {
		return err
	}
	e, err := n.m.tx.Proxy().Lookup(n.path().String())
	if err == nil {
		n.learn(n.path(), e)
	}
	return err
}

func (n *node) fill(a *fuse.Attr) {
	n.noteShown()
	*a = fuse.Attr{Ino: n.ino, Mode: n.mode, Size: uint64(n.size), Blocks: uint64(n.size+511) / 512, Blksize: 64 << 10, Nlink: uint32(max(n.links, 1))}
	a.Owner = owner // go-fuse fills it in for some answers, but not for that to a change of attributes
	if n.gone {
		a.Nlink = 0
	}
	if n.mode&syscall.S_IFMT == syscall.S_IFDIR {
		a.Size = 4096 // as on most disks: with none, "test -s" would be false
	}
	atime, mtime := n.atime, n.shownTime()
	if atime.IsZero() {
		atime = mtime
	}
	a.SetTimes(&atime, &mtime, &mtime)
}

func (n *node) Getattr(ctx context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	var v *viewer
	if n.unrelied() {
		v = n.m.viewerOf(ctx)
	}
	defer n.lock()()
	if v == nil || !n.unrelied() || !v.covers(n.path()) {
		if err := n.rely(); err != nil {
			return n.errno(err)
		}
		out.SetTimeout(forever)
	}
	n.fill(&out.Attr)
	n.hideTime(v, &out.Attr)
	return 0
}

// rely makes sure that n is known, and that the transaction goes on relying on it.
func (n *node) rely() error {
	if n.tracked() {
		n.m.tentative.confirm(n.path())
	}
	return cmp.Or(n.relyAfterAll(n.m.tx), n.refresh())
}

func (n *node) Setattr(ctx context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	fenced, by := n.m.checkFence(ctx), author{}
	if in.Valid&(fuse.FATTR_SIZE|fuse.FATTR_MODE) != 0 {
		by = n.m.authorOf(ctx)
	}
	defer n.m.admit()()
	defer n.lock()()
	if fenced != nil && n.tracked() {
		return n.errno(fenced)
	} else if in.Valid&(fuse.FATTR_SIZE|fuse.FATTR_MODE) != 0 && n.tracked() {
		n.m.noteWriter(ctx)
	}
	n.touch()
	err := n.rely()
	oldSize, oldMode := n.size, n.mode
	if size, ok := in.GetSize(); ok && err == nil {
		err = n.truncate(int64(min(size, math.MaxInt64)))
	}
	if mode, ok := in.GetMode(); ok && err == nil {
		err = n.chmod(mode)
	}
	if n.tracked() && (n.size != oldSize || (n.mode^oldMode)&syscall.S_IXUSR != 0) {
		n.m.noteChange(by)
	}
	if n.opens == 0 && err == nil {
		err = n.release()
	}
	if mtime, ok := in.GetMTime(); ok {
		n.mtime, n.timeSet, n.inherited = mtime, time.Now(), false
	}
	if atime, ok := in.GetATime(); ok {
		n.atime = atime
	}
	n.fill(&out.Attr)
	return n.errno(err)
}

func (n *node) chmod(perm uint32) error {
	if flips := (n.mode^perm)&syscall.S_IXUSR != 0; flips && n.kind() == syscall.S_IFREG && n.tracked() && !n.dirty {
		if err := n.mayWrite(); err != nil {
			return err
		}
		for _, name := range n.trackedNames() {
			if err := n.m.tx.Chmod(name.path().String(), os.FileMode(perm&0o777)); err != nil {
				return err
			}
		}
	}
	n.mode = n.mode&syscall.S_IFMT | perm&0o7777
	return nil
}

// Statfs tells of the room for what is written.
func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	var s syscall.Statfs_t
	err := syscall.Statfs(n.m.Scratch, &s)
	out.FromStatfsT(&s)
	return fs.ToErrno(err)
}
