// Package mount shows a transaction as a directory, so that any program can work in it.
//
// Its job is to learn from the kernel's requests what a program relies on, and no more:
//
//	lookup       a read of that name, found or not; but see looks.go for ">>" and "mkdir -p"
//	readdir      a listing. It carries no attributes, so it reads no file
//	open, stat   nothing new: the lookup has read the file
//	close        stages what was written, which until then is in a scratch file
//
// The kernel caches only what has been recorded, and a snapshot advances only if all
// that is unchanged. So its caches are always right, unless another process stages
// something in the same transaction: see foreign.go.
//
// A new name that an ignore file matches is local. It is kept in scratch, and never staged.
package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Options say where a mount keeps things.
type Options struct {
	// Scratch is a directory for files being written, and local ones. The mount empties it.
	Scratch string
	Cache   *Cache
	// Ignore is patterns besides those of the tree's ignore files.
	Ignore []string
	// Warn is told why a request failed, since the program gets only an errno.
	Warn func(error)
}

// A Mount is one transaction, at one directory.
type Mount struct {
	Options
	ctx    context.Context
	client *client.Client
	tx     *client.Txn
	dir    string
	root   *node
	server *fuse.Server
	pokes  net.Listener

	// names is held for reading by every request that uses a node's path, and for writing by those that change one.
	names    sync.RWMutex
	looks    looks
	ignores  ignores
	serial   atomic.Uint64
	takingIn sync.Mutex // so that a poke waits for a poll that got there first

	mu       sync.Mutex
	unstaged map[*node]bool
	mappable map[*handle]*node
	failure  error
}

// New mounts tx at dir, which must be empty.
func New(ctx context.Context, c *client.Client, tx *client.Txn, dir string, o Options) (_ *Mount, err error) {
	m := &Mount{Options: o, ctx: ctx, client: c, tx: tx, dir: dir, unstaged: map[*node]bool{}, mappable: map[*handle]*node{}}
	m.root = &node{m: m, ino: 1, mode: syscall.S_IFDIR | 0o755, mtime: dirTime, known: true}
	if err := cmp.Or(os.RemoveAll(o.Scratch), os.MkdirAll(o.Scratch, 0o700)); err != nil {
		return nil, err
	}
	if m.pokes, err = listenForPokes(tx.ID()); err != nil {
		return nil, err
	}
	tx.SyncLazily()
	tx.Foreign() // from now on
	m.server, err = fs.Mount(dir, m.root, &fs.Options{
		MountOptions: fuse.MountOptions{
			FsName: "mews", Name: "mews", DirectMount: true, MaxWrite: 1 << 20, MaxBackground: 64, Logger: log.New(os.Stderr, "mews: ", 0),
			DisableReadDirPlus: true, DisableXAttrs: true, DisableSplice: true, ExplicitDataCacheControl: true, ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC,
		},
		UID: uint32(os.Getuid()), GID: uint32(os.Getgid()), NullPermissions: true, NegativeTimeout: new(forever), RootStableAttr: &fs.StableAttr{Ino: 1},
	})
	if err != nil {
		return nil, errors.Join(withoutFUSE(err), m.pokes.Close())
	}
	go m.servePokes()
	go m.pollForeign()
	return m, nil
}

// withoutFUSE says what is missing, and what needs no mount.
func withoutFUSE(err error) error {
	need := "permission to mount, or the fusermount3 program (package fuse3)"
	if device, openErr := os.OpenFile("/dev/fuse", os.O_RDWR, 0); openErr != nil {
		need, err = "the device /dev/fuse (in a container, add --device /dev/fuse --cap-add SYS_ADMIN)", openErr
	} else {
		_ = device.Close()
	}
	return fmt.Errorf(`cannot mount: this needs FUSE, and so %s: %w
Without it, work through "mews begin", "cat", "put", "grep" and "commit", or "mews mcp"`, need, err)
}

// Flush stages all that has been written. Until it has succeeded, a commit would be of part of the work.
func (m *Mount) Flush() error {
	lost := m.drainMappings()
	return cmp.Or(m.stageAll(), lost)
}

func (m *Mount) stageAll() (err error) {
	m.names.RLock()
	defer m.names.RUnlock()
	m.mu.Lock()
	nodes := slices.Collect(maps.Keys(m.unstaged))
	m.mu.Unlock()
	for _, n := range nodes {
		n.mu.Lock()
		err = cmp.Or(err, n.stage())
		n.mu.Unlock()
	}
	return err
}

// Failure is the first reason for which a request got no answer. Many programs take any error to mean
// that a file is missing or empty, and go on. So after one, their success says nothing of their work.
func (m *Mount) Failure() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.failure
}

// Wait returns once the directory has been unmounted, by anyone.
func (m *Mount) Wait() { m.server.Wait() }

// Close flushes and unmounts, even if programs are still in the directory. It leaves the transaction open.
func (m *Mount) Close() error {
	_ = m.pokes.Close()
	lost := m.drainMappings()
	Detach(m.dir)
	if err := cmp.Or(m.stageAll(), lost); err != nil {
		saved := m.Scratch + "." + m.tx.ID().String() // or the next mount would empty it
		if os.Rename(m.Scratch, saved) != nil {
			saved = m.Scratch
		}
		return fmt.Errorf("%w; what was not staged is in %s", err, saved)
	}
	_ = os.RemoveAll(m.Scratch) // or the next mount will
	return nil
}

// Detach unmounts dir if it is mounted, also after a crash.
func Detach(dir string) {
	const lazily = 2 // MNT_DETACH
	if errors.Is(syscall.Unmount(dir, lazily), syscall.EPERM) && exec.Command("fusermount3", "-uqz", dir).Run() != nil {
		_ = exec.Command("fusermount", "-uqz", dir).Run()
	}
}

var errnoOf = map[workspace.ErrorKind]syscall.Errno{
	workspace.NotExist: syscall.ENOENT, workspace.Exist: syscall.EEXIST, workspace.NotDir: syscall.ENOTDIR,
	workspace.IsDir: syscall.EISDIR, workspace.NotEmpty: syscall.ENOTEMPTY, workspace.Denied: syscall.EACCES,
}

func (m *Mount) errno(err error) syscall.Errno {
	if err == nil {
		return 0
	} else if errno, ok := err.(syscall.Errno); ok { //nolint:errorlint // a bare one is the answer, and a wrapped one is our own trouble
		return errno
	} else if errno, ok := errnoOf[workspace.KindOf(err)]; ok {
		return errno
	}
	if !errors.Is(err, workspace.NoMatch) { // which is an answer, and is relied on
		m.mu.Lock()
		m.failure = cmp.Or(m.failure, err)
		m.mu.Unlock()
	}
	if m.Warn != nil {
		m.Warn(err)
	}
	switch {
	case errors.Is(err, syscall.ENOSPC):
		return syscall.ENOSPC
	case errors.Is(err, workspace.Expired):
		return syscall.ESTALE
	case errors.Is(err, workspace.TooLarge):
		return syscall.EFBIG
	}
	return syscall.EIO
}
