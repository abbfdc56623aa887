package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/search"
	"github.com/kestrel-works/mews/workspace"
)

// mountFlags are those that run and mount share.
type mountFlags struct {
	follow, unsafeLinks bool
	marker              *mount.Marker
	ignore              []string
	cache               int64

	// What the command decides, and no flag does.
	supervised, agent bool
	scans             func(mount.Process) bool
	needless          func(mount.Process) mount.View
}

func (f *mountFlags) add(cmd *cobra.Command) {
	f.cache = 4 << 30
	cmd.Flags().BoolVar(&f.follow, "follow", false, followUsage)
	cmd.Flags().StringArrayVar(&f.ignore, "ignore", nil, "keep new files that match this `pattern` local, as a line of .gitignore does")
	cmd.Flags().BoolVar(&f.unsafeLinks, "unsafe-links", false, "let committed links lead out of the tree, and show a committed .git")
	cmd.Flags().Var((*byteSize)(&f.cache), "cache", "disk for the content that all mounts under $MEWS_HOME share")
}

// A berth is a numbered directory under the home, held by one mount at a time. A run takes the
// lowest that is free, so its path is seldom new, and build caches that go by path stay warm.
//
// Its programs inherit the lock. One that is left running still knows the path, and
// must not find another transaction there.
type berth struct {
	dir  string
	lock *os.File
}

func (a *app) takeBerth() (*berth, error) {
	state, err := a.stateDir()
	if err == nil {
		state, err = filepath.Abs(state)
	}
	for i := 0; err == nil; i++ {
		b := &berth{dir: filepath.Join(filepath.Dir(state), "run", strconv.Itoa(i))}
		var free bool
		if free, err = b.tryLock(); free {
			mount.Detach(b.tree()) // in case its last holder crashed
			return b, os.MkdirAll(b.tree(), 0o700)
		}
	}
	return nil, err
}

func (b *berth) tryLock() (free bool, err error) {
	if err := os.MkdirAll(b.dir, 0o700); err != nil {
		return false, err
	}
	if b.lock, err = os.OpenFile(filepath.Join(b.dir, "lock"), os.O_RDONLY|os.O_CREATE, 0o600); err != nil {
		return false, err
	}
	if err = syscall.Flock(int(b.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		return true, nil
	} else if errors.Is(err, syscall.EWOULDBLOCK) {
		err = nil
	}
	return false, errors.Join(err, b.lock.Close())
}

func (b *berth) tree() string { return filepath.Join(b.dir, "tree") }

// bin comes first on the PATH of a run's programs.
func (b *berth) bin() string { return filepath.Join(b.dir, "bin") }

// link puts this program in bin, under some names.
func (b *berth) link(names ...string) error {
	self, err := os.Executable()
	err = cmp.Or(err, os.RemoveAll(b.bin()), os.MkdirAll(b.bin(), 0o755))
	for _, name := range names {
		err = cmp.Or(err, os.Symlink(self, filepath.Join(b.bin(), name)))
	}
	return err
}

func (a *app) mount(ctx context.Context, tx *client.Txn, b *berth, dir string, f mountFlags) (*mount.Mount, error) {
	resolved, err := filepath.EvalSymlinks(dir) // as the programs' working directories will have it
	if err != nil {
		return nil, err
	}
	warn := a.warner()
	searches := search.Views(resolved, warn)
	m, err := mount.New(ctx, a.conn, tx, dir, mount.Options{
		Scratch: filepath.Join(b.dir, "scratch"), Ignore: f.ignore, UnsafeLinks: f.unsafeLinks,
		Cache: &mount.Cache{Dir: filepath.Join(filepath.Dir(filepath.Dir(b.dir)), "cache"), Bytes: f.cache}, Warn: warn,
		Supervised: f.supervised, Agent: f.agent, Scans: f.scans, Marker: f.marker,
		Search: func(p mount.Process) (v mount.View) {
			if f.needless != nil {
				v = f.needless(p)
			}
			if v == nil {
				v = searches(p)
			}
			return v
		},
	})
	if err == nil {
		a.serveForwarded(m.Control, resolved, m.Txn)
	}
	return m, err
}

// warner prints each warning once, and only the first few of each kind: in an outage, every request has one.
func (a *app) warner() func(error) {
	const mostOfAKind = 5
	var mu sync.Mutex
	said := map[workspace.ErrorKind][]string{}
	return func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if kind := workspace.KindOf(err); len(said[kind]) < mostOfAKind && !slices.Contains(said[kind], err.Error()) {
			said[kind] = append(said[kind], err.Error())
			a.notef("mews: %v", err)
		}
	}
}

// beginKept starts a transaction that outlasts ctx, so that its work can still be staged after an interrupt.
func (a *app) beginKept(ctx context.Context, follow bool) (*client.Txn, error) {
	dir, err := a.stateDir()
	if err != nil {
		return nil, err
	}
	c, err := a.client()
	if err != nil {
		return nil, err
	}
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	return c.BeginIn(lasting, dir, following(follow)...)
}

func mountCommand(a *app) *cobra.Command {
	var f mountFlags
	cmd := &cobra.Command{
		Use:   "mount DIR",
		Short: "Show a transaction as a directory, until it ends",
		Long: `Mount shows the transaction that MEWS_TXN names at DIR. Without one it begins one.
It prints the ID, and stays in the foreground until the transaction has been committed
or aborted. Interrupting it, or unmounting DIR, leaves the transaction open.`,
		Example: "  export MEWS_TXN=$(mews begin --follow)\n  mews mount work &\n  (cd work && make fmt)\n  mews commit -m Format",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if a.txn != "" && f.follow {
				return usagef(`a transaction follows from its start, so give --follow to "mews begin"`)
			} else if a.txn == "" {
				tx, err := a.beginKept(cmd.Context(), f.follow)
				if err != nil {
					return err
				}
				defer tx.Close()
				return a.keepMounted(cmd.Context(), tx, args[0], f)
			}
			return a.inTxn(context.WithoutCancel(cmd.Context()), func(_ *client.Client, tx *client.Txn) error {
				return a.keepMounted(cmd.Context(), tx, args[0], f)
			})
		},
	}
	f.add(cmd)
	return cmd
}

func (a *app) keepMounted(ctx context.Context, tx *client.Txn, dir string, f mountFlags) error {
	dir, err := mountPoint(dir)
	if err != nil {
		return err
	}
	b, err := a.takeBerth()
	if err != nil {
		return err
	}
	defer b.lock.Close()
	m, err := a.mount(context.WithoutCancel(ctx), tx, b, dir, f)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { m.Wait(); cancel() }()
	err = a.report(object{"txn": tx.ID(), "dir": dir}, "%s", tx.ID())
	for doomed, tick := tx.Doomed(), time.Tick(50*time.Millisecond); err == nil && ctx.Err() == nil && !m.Ended(); {
		select {
		case <-doomed:
			doomed = nil
			a.notef(`mews: another commit has changed what this transaction relies on; see "mews check"`)
		case <-tick:
		}
	}
	return errors.Join(err, m.Close(), m.Txn().Close())
}

// mountPoint makes dir if it is missing, and clears away a mount whose process has died.
func mountPoint(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	entries, err := os.ReadDir(dir)
	if errors.Is(err, syscall.ENOTCONN) {
		mount.Detach(dir)
		entries, _ = os.ReadDir(dir)
	}
	if len(entries) > 0 {
		return "", workspace.Errorf(workspace.NotEmpty, "%s is not empty, and a mount would hide what is there; name another directory", dir)
	}
	return dir, os.MkdirAll(dir, 0o755)
}
