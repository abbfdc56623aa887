// Package mount shows a transaction as a directory, so that any program can work in it.
//
// Its job is to learn from the kernel's requests what a program relies on, and no more:
//
//	lookup       a read of that name, found or not; but see tentative.go for ">>" and "mkdir -p"
//	readdir      a listing. It carries no attributes, so it reads no file
//	open, stat   nothing new: the lookup has read the file
//	close        stages what was written, which until then is in a scratch file
//
// The kernel caches only what has been recorded, and a snapshot advances only if all
// that is unchanged. So its caches are always right, unless another process stages
// something in the same transaction (foreign.go), or another transaction takes over (inplace.go).
// A search or a background scan is shown a view of its own, and that is not cached: see unrelied.go.
//
// A path that an ignore rule matches and the snapshot lacks is never staged: see local.go. It may last
// to the next mount (inherit.go, save.go). The tree may not lead a program out of it (links.go),
// nor a half-written file be committed (writers.go).
package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// Options say where a mount keeps things.
type Options struct {
	// Scratch is a directory for files being written, and local ones. The mount empties it.
	Scratch string
	// Layer, if set, is a directory beside it in which local entries last from one mount to the next.
	Layer string
	// Replaced, if set, is a directory for the local files that a verification has gone without, and then replaced, or that a change to the tree has displaced.
	Replaced string
	Cache    *Cache
	// Ignore is patterns besides those of the tree's ignore files.
	Ignore []string
	// VerifyWith is patterns for the names or paths of local entries that a verification has as they are, however stale.
	VerifyWith []string
	// Resumes is the task whose work the mount will take over, if any.
	Resumes workspace.TxnID
	// InIndex, if set, reports whether git has been told to track a file, which a new rule then does not keep out of the tree.
	InIndex func(workspace.Path) bool
	// UnsafeLinks lets the tree's links lead out of it, and shows a committed .git.
	UnsafeLinks bool
	// Marker, if set, is a .git to show.
	Marker *Marker
	// AllowOther lets every user enter.
	AllowOther bool
	// Warn is told why a request failed, since the program gets only an errno.
	Warn func(error)
	// Scans, if set, reports whether a thread's output never reaches the agent. Nothing that it reads is relied on.
	Scans func(Process) bool
	// Search, if set, returns the view of a process that searches, and nil for any other.
	Search func(Process) View
	// Prints, if set, reports whether a process that uses the transaction by itself prints something of the tree.
	Prints func(Process) bool
	// Supervised refuses a commit by any other process, which would go round the checks that the mount's owner makes.
	Supervised bool
	// Exclusive refuses changes to the tree by the programs of any other run.
	Exclusive bool
	// IsServer, if set, reports whether the user has said that a commit may cut a program off.
	IsServer func(Process) bool
	// Killed is when a run that was killed at this mount point may have started its programs.
	Killed Period
	// Agent says that the programs which start before the first tool call are an agent's harness.
	Agent bool
}

// A Mount is one transaction, at one directory.
type Mount struct {
	Options
	// Control has the handlers that programs in the mount can call.
	Control *control.Mux

	ctx        context.Context
	client     *client.Client
	first      workspace.TxnID // its first transaction
	began      Tick
	layer      *layer.Layer
	dir        string
	point      mountPoint
	root       *node
	server     *fuse.Server
	attachment *client.Attachment

	// changing is held for reading by every request that may change something, and for writing while
	// another process stages or commits. It comes after takingIn, and before names.
	changing sync.RWMutex
	// names is held for reading by every request that uses a node's path, and for writing by those that change one.
	names sync.RWMutex
	// names guards these.
	tx          *client.Txn
	provisional *client.Mark
	closed      bool  // and takes no more changes
	passedOver  *node // an inherited entry that is no longer ignored
	mayDiscard  bool  // its work as it closes
	discarded   bool  // and it has
	// The inherited logs that were intact before the latest verification, and those whose databases one has changed in vain: see databases.go.
	logsAtMark, logsTakenBack []workspace.Path
	changedBefore             []workspace.Path // the databases of inherited logs that its work had changed before it came here
	retries                   uint64
	undone                    bool     // some work has been taken back or set aside, and a local file may say that it was done
	tookBack                  bool     // the present call of alone has taken back some of a verification's changes
	saved                     bool     // the layer has been
	rebuild                   *rebuild // while the work is being verified
	lastRenewal               time.Time
	displaced                 map[string]bool  // the contents that keepDisplaced has copied
	hasLanded                 bool             // it has gone on after a commit
	movedFrom                 []workspace.Path // what the layer keeps only in case a move does not land: see moved.go

	viewers     viewers
	calls       calls
	changers    changers
	jobs        jobs
	tentative   tentativeReads
	ignores     ignores
	links       linkTexts
	builders    builders
	serial      atomic.Uint64
	touched     atomic.Bool
	abandoned   atomic.Bool
	failed      atomic.Bool                     // see NoteFailed
	copiedLogs  sync.Map                        // the content of each outdated log that has been copied
	unsaved     map[workspace.Path]layer.Change // to the layer
	unannounced atomic.Uint64                   // the Tick of the last change that did not come through the mount
	takingIn    sync.Mutex                      // so that a sync waits for a poll that got there first
	released    chan struct{}                   // signalled when one of writers goes

	openedInherited sync.Map // the paths, in no ignored directory, of the inherited files whose content has been opened

	mu       sync.Mutex
	unstaged map[*node]bool
	writers  map[*handle]*node
	failure  error
	untold   map[workspace.Path]error // taints that are not in the journal yet
	appended map[workspace.Path]bool  // for Advise
	shared   map[uint64]*node         // the inherited files that have hard links, by inode number
}

// New mounts tx at dir, which must be empty. This process should not go there itself: see [Mount.AllowOwnUse].
func New(ctx context.Context, c *client.Client, tx *client.Txn, dir string, o Options) (_ *Mount, err error) {
	m := &Mount{
		Options: o, Control: new(control.Mux), ctx: ctx, client: c, tx: tx.As(""), first: tx.ID(), began: Now(), dir: dir, released: make(chan struct{}, 1),
		builders:  builders{byProcess: map[identity]*builder{}, byPID: map[int]*builder{}},
		tentative: tentativeReads{byPath: map[workspace.Path]tentativeRead{}},
		unstaged:  map[*node]bool{}, writers: map[*handle]*node{}, untold: map[workspace.Path]error{},
		appended: map[workspace.Path]bool{}, shared: map[uint64]*node{}, displaced: map[string]bool{},
	}
	m.root = &node{m: m, ino: 1, mode: syscall.S_IFDIR | 0o755, mtime: dirTime, known: true}
	if m.Warn == nil {
		m.Warn = func(error) {}
	}
	if m.point, err = newMountPoint(dir); err != nil {
		return nil, err
	}
	if m.attachment, err = tx.Proxy().Attach(); err != nil {
		return nil, err
	}
	if m.Agent {
		err = m.attachment.MarkAgent()
	}
	if err := cmp.Or(err, os.RemoveAll(m.Scratch), os.MkdirAll(m.Scratch, 0o700)); err != nil {
		m.attachment.Close()
		return nil, err
	}
	m.openLayer()
	if err := m.noteCarried(); err != nil && !NeedsRetry(err) { // or it could not be mounted to be looked at
		m.attachment.Close()
		return nil, err
	}
	control.Handle(m.Control, treeLinkMethod, m.links.expect)
	options := &fs.Options{
		MountOptions: fuse.MountOptions{
			FsName: m.point.source, Name: "mews", DirectMount: true, AllowOther: o.AllowOther, MaxWrite: 1 << 20, MaxBackground: 64, Logger: log.New(os.Stderr, "mews: ", 0),
			DisableReadDirPlus: true, DisableXAttrs: true, DisableSplice: true, ExplicitDataCacheControl: true, ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_IOCTL_DIR,
		},
		NullPermissions: true, NegativeTimeout: new(forever), RootStableAttr: &fs.StableAttr{Ino: 1},
	}
	if m.server, err = fuse.NewServer(asOwner{markAppends{fs.NewNodeFS(m.root, options)}}, m.point.dir, &options.MountOptions); err == nil {
		keepDeviceFromChildren()
		go m.server.Serve()
	}
	if err != nil {
		m.attachment.Close()
		return nil, cmp.Or(o.checkAllowOther(), withoutFUSE(err))
	}
	go m.attachment.Serve(m.answer)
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
	m.names.RLock()
	defer m.names.RUnlock()
	return cmp.Or(m.stageLocked(), lost, m.retryTaints())
}

// stageLocked needs Mount.names.
func (m *Mount) stageLocked() (err error) {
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

// Touched reports whether a program has set out to change an entry that was in the tree, as touch or fallocate do.
// Even if that staged nothing, the program counts on the entry being as it left it, so the commit must be sent.
func (m *Mount) Touched() bool { return m.touched.Load() }

func (n *node) touch() {
	if n.tracked() && !n.madeHere {
		n.m.touched.Store(true)
	}
}

// Dir is where the tree is mounted.
func (m *Mount) Dir() string { return m.dir }

// Wait returns once the directory has been unmounted, by anyone.
func (m *Mount) Wait() { m.server.Wait() }

// Close flushes and unmounts, even if programs are still in the directory, where they can change nothing more.
// It leaves the transaction open, and on disk. If it returns nil, that holds all that the programs left.
func (m *Mount) Close() error {
	defer m.attachment.Close()
	err := m.close()
	if syncErr := m.Txn().Proxy().Sync(); syncErr != nil && !m.Ended() {
		return errors.Join(err, fmt.Errorf("the work may not outlast a loss of power: %w", syncErr))
	}
	return err
}

func (m *Mount) close() error {
	lost := m.drainMappings()
	m.awaitWriters(m.saves())
	m.takingIn.Lock() // so that no other process commits before it can know what is unfinished
	defer m.takingIn.Unlock()
	m.names.Lock()
	m.closed = true
	unfinished := m.beingWritten() // now, because a program whose next write is refused will close its file
	m.names.Unlock()
	m.point.detach()
	m.names.Lock()
	defer m.names.Unlock()
	err := cmp.Or(m.stageLocked(), lost)
	ended := m.tx.Ended() // which takes in what other processes have done
	if m.noteForeignTaint(m.tx); err == nil && !ended {
		err = m.applyNewRules()
	}
	if err != nil {
		m.taint(pathOf(err), err)
		return m.saveScratch(err)
	}
	if !m.tx.Ended() {
		err = cmp.Or(m.taintUnfinished(unfinished), m.taintLocal())
	}
	if untold := m.retryTaints(); untold != nil {
		return errors.Join(err, untold)
	}
	m.saveLayer(unfinished)
	_ = m.tx.Proxy().NoneWriting() // or this is taken for a crash
	_ = os.RemoveAll(m.Scratch)    // or the next mount will
	return err
}

// taintLocal is for a mount that has closed.
func (m *Mount) taintLocal() error {
	err := m.checkLocal()
	if err != nil {
		m.taint(pathOf(err), err)
	}
	return err
}

// saveScratch is for a mount that ends with work that it could not stage.
func (m *Mount) saveScratch(cause error) error {
	m.mu.Lock()
	for n := range m.unstaged {
		cause = errors.Join(cause, syncPath(n.scratchPath()))
	}
	m.mu.Unlock()
	saved := m.Scratch + "." + m.tx.ID().String() // or the next mount would empty it
	if os.Rename(m.Scratch, saved) != nil {
		saved = m.Scratch
	}
	return errors.Join(fmt.Errorf("%w; what was not staged is in %s", cause, saved), syncPath(saved), syncPath(filepath.Dir(saved)))
}

// syncPath puts a file or a directory on disk, if there is one.
func syncPath(name string) error {
	file, err := os.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Detach unmounts dir if it is mounted, also after a crash.
func Detach(dir string) {
	const lazily = 2 // MNT_DETACH
	if errors.Is(syscall.Unmount(dir, lazily), syscall.EPERM) && exec.Command("fusermount3", "-uqz", dir).Run() != nil {
		_ = exec.Command("fusermount", "-uqz", dir).Run()
	}
}
