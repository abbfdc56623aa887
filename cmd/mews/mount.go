package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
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
	ignore, verifyWith  []string
	servers             []string
	cache               int64
	allowOther, clean   bool
	layer               string
	layerSpace          int64

	// What the command decides, and no flag does.
	supervised, agent bool
	killed            mount.Period
	inIndex           func(workspace.Path) bool
	scans             func(mount.Process) bool
	view              func(p mount.Process, search func(mount.Process) mount.View) mount.View

	berth   string          // the name of one to take, if it is free
	resumes workspace.TxnID // see [mount.Options]
}

func (f *mountFlags) add(cmd *cobra.Command) {
	f.cache, f.layerSpace = 4<<30, 16<<30
	// Following alone cut fleet's lost time from 36.6% to 27.5% at high sharing, and from 10.2% to 8.0% at low. It is off, except for a
	// known agent, because the snapshot then moves unasked. Turn it on for a long command, or one that may outlast the retention time. See
	// journal/contention.md and journal/long-tasks.md.
	cmd.Flags().BoolVar(&f.follow, "follow", false, followUsage)
	cmd.Flags().StringArrayVar(&f.ignore, "ignore", nil, "keep new files that match this `pattern` local, as a line of .gitignore does")
	// This lets work land beside a program that never ends; there is no gain to measure. None is named by default, since a job that is
	// taken for a server is cut off and half lands. Name one when a commit is refused for a real server. See
	// journal/bugs/a-background-job-is-cut-off-and-half-lands.md.
	cmd.Flags().StringArrayVar(&f.servers, "server", nil, "a `program` that may be left running at a commit, with its children, and that is no unfinished job")
	// This lets a project use committed links that lead out of the tree; no gain in speed was measured. It is off because any committer
	// could then aim this machine's programs at its own files. Turn it on only if you trust every committer. See
	// journal/bugs/a-committed-link-reaches-the-host-through-the-layer.md.
	cmd.Flags().BoolVar(&f.unsafeLinks, "unsafe-links", false, "let committed links lead out of the tree, and show a committed .git")
	cmd.Flags().Var((*byteSize)(&f.cache), "cache", "disk for the content that all mounts under $MEWS_HOME share")
	cmd.Flags().StringVar(&f.layer, "layer", "", "share ignored files with other tasks of this `name`, or with \"none\" (default: with those in the same directory)")
	// This rules out whatever earlier tasks have left, a gain that was not measured. It is off because all of that is then made again: 28
	// s for npm ci, against 1.7 s with the layer. Turn it on when a build's leftovers are suspect. See journal/local-layer.md.
	cmd.Flags().BoolVar(&f.clean, "clean", false, "start without the ignored files that earlier tasks have left")
	cmd.Flags().Var((*byteSize)(&f.layerSpace), "layer-space", "disk for the ignored files that are kept under $MEWS_HOME between tasks")
	// This lets a container or another user work in the mount; there is no gain to measure. It is off because every user of the machine
	// then acts with this token. Turn it on for a container, on a machine whose users you trust with a shell. It has no journal entry of
	// its own: the nearest is journal/bugs/a-mounts-socket-is-open-to-all-and-hidden-from-some.md.
	cmd.Flags().BoolVar(&f.allowOther, "allow-other", false, "let every user and container on this machine read and write in the mount, with your token")
}

const noLayer = "none"

func (a *app) mount(ctx context.Context, tx *client.Txn, b *berth, dir string, f mountFlags) (*mount.Mount, error) {
	lasting, replaced := b.layer(), b.replaced()
	if f.layer == noLayer {
		lasting, replaced = "", ""
	}
	if closed, err := b.admit(f.allowOther && dir == b.tree()); err != nil {
		return nil, err
	} else if closed != "" {
		a.notef("mews: other users cannot reach the mount by its path; set MEWS_HOME to somewhere that they can, or run: chmod o+x %s", closed)
	}
	resolved, err := filepath.EvalSymlinks(dir) // as the programs' working directories will have it
	if err != nil {
		return nil, err
	}
	warn := a.warner()
	searches := search.Views(resolved, warn)
	m, err := mount.New(ctx, a.conn, tx, dir, mount.Options{
		Scratch: b.scratch(), Layer: lasting, Replaced: replaced, Ignore: f.ignore, UnsafeLinks: f.unsafeLinks, AllowOther: f.allowOther,
		Cache: &mount.Cache{Dir: filepath.Join(filepath.Dir(filepath.Dir(b.dir)), "cache"), Bytes: f.cache}, Warn: warn,
		VerifyWith: f.verifyWith, Resumes: f.resumes, Prints: printsTree,
		Exclusive: dir == b.tree(), Killed: f.killed, IsServer: f.isServer,
		Supervised: f.supervised, Agent: f.agent, Scans: f.scans, Marker: f.marker, InIndex: f.inIndex,
		Search: func(p mount.Process) mount.View {
			if f.view != nil {
				return f.view(p, searches)
			}
			return searches(p)
		},
	})
	if err == nil {
		a.serveForwarded(m, resolved)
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
func (a *app) beginKept(ctx context.Context, options []client.TxnOption) (*client.Txn, error) {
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
	return c.BeginIn(lasting, dir, options...)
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
				tx, err := a.beginKept(cmd.Context(), following(f.follow))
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
	b, err := a.takeBerth(tx, dir, f)
	if err != nil {
		return err
	}
	defer b.release(f.layerSpace)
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
	if !m.Ended() || endedByCommand(m.Txn()) != nil { // a commit has waited for the jobs
		m.AbandonIfBusy(m.LeftRunning(m.Dir()))
	}
	if err = errors.Join(err, m.Close()); m.Ended() && endedByCommand(m.Txn()) == nil {
		m.Landed()
	}
	return errors.Join(err, m.Txn().Close())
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
