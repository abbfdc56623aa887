// Package node puts the parts of a node together, and starts and stops them.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/gateway"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/internal/service/membership"
	"github.com/kestrel-works/mews/internal/service/mesh"
	"github.com/kestrel-works/mews/internal/service/meter"
	"github.com/kestrel-works/mews/internal/service/notice"
	"github.com/kestrel-works/mews/internal/service/oracle"
	"github.com/kestrel-works/mews/internal/service/replica"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/service/space"
	"github.com/kestrel-works/mews/internal/service/steward"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Config is what an operator says about a node.
type Config struct {
	Name, Zone string
	// Addr is where others reach the node, and unless Listen is set, where it listens.
	Addr, Listen string
	Dir          string
	// Join is the addresses of members, for a node whose directory is empty, or too old to know them.
	Join []string
	// JoinToken gets such a node into a secured cluster. Insecure lets it listen beyond loopback without one.
	JoinToken string
	Insecure  bool
	// AuthorityFrom does instead of a join token. It is a directory of this machine that has the cluster's authority.
	AuthorityFrom string

	CacheBytes int64
	// AlwaysAskPeers treats every start like one after a reboot, for a machine whose memory may be rolled back with its disk.
	AlwaysAskPeers bool
	// DiskReserve is the free space below which new content is refused, and DiskQuota what one identity
	// may have stored lately. Left at zero, they follow the disk's size and its free space.
	DiskReserve, DiskQuota int64
	Log                    *slog.Logger
	// Console, if set, serves every HTTP path that is not the node's own. It needs no token.
	Console http.Handler

	World World

	// lowOnSpace, if set, tells the store when to put up with less garbage.
	lowOnSpace func() bool
	// badBlocks, if set, is those that the store need not read again.
	badBlocks *badBlocks
}

// DefaultCacheBytes is the default for Config.CacheBytes.
const DefaultCacheBytes = 512 << 20

// World is everything outside the node. Each zero field stands for the real
// thing; fault tests put their own in its place, around the production code.
type World struct {
	Disk vfs.FS
	// SyncInterval makes the disk slow: it is the least time from one sync of the log to the next.
	SyncInterval func() time.Duration
	// Memory outlives the process but not the machine.
	Memory vfs.FS
	// SystemDisk outlives the machine, and is apart from the node's directory. It counts only along with Memory.
	SystemDisk vfs.FS
	Listener   net.Listener
	Dial       directory.Dialer
	// Unroutable keeps the node from routing around a cut link to an address, so that a fault test can make a partition last.
	Unroutable func(addr string) bool
	// Wall is the time of day. Durations are measured on the monotonic clock instead.
	Wall    func() time.Time
	Reached func(commit.Step, workspace.TxnID)
	// HubPatience is how long a commit waits to hear of reservations. A test that counts on them makes it longer than any stall of its machine.
	HubPatience time.Duration
	// HighestFloor keeps the snapshots from there up, however old. With it a test says which may expire, and no stall of its machine adds others.
	HighestFloor func() workspace.Timestamp
}

// A Node is a running node.
type Node struct {
	config  Config
	ctx     context.Context
	endCtx  context.CancelCauseFunc
	reason  atomic.Pointer[error] // why it is stopping
	tasks   sync.WaitGroup
	workers *workers

	authority  *guard.Authority // nil on an open node
	guard      *guard.Guard
	store      *store
	space      *space.Keeper
	mesh       *mesh.Mesh
	directory  *directory.Directory
	host       *replication.Host
	replicas   *replica.Server
	membership *membership.Service
	gateway    *gateway.Gateway
	steward    *steward.Steward
	admission  *admission.Control
	meter      *meter.Meter
	front      *front

	// serving is set once the node is a member and its replicas are running.
	serving atomic.Bool
	// stopping is set once it takes no new calls from clients.
	stopping atomic.Bool
	// damage is the first that the store has met, and setAside the names of earlier stores that are still on the disk.
	damage   atomic.Pointer[error]
	setAside atomic.Pointer[[]string]
	// reporting is held for reading by each scrape of the metrics, so that the store is not closed under one.
	reporting sync.RWMutex
	stopped   chan struct{}
}

// ErrRemoved is why a node stops once it is no longer a member.
var ErrRemoved = membership.ErrRemoved

var errStopped = errors.New("stopped")

// Start opens the node's directory and its port. The node runs until it is stopped, or fails.
func Start(c Config) (*Node, error) {
	if err := c.complete(); err != nil {
		return nil, err
	}
	n, err := start(c)
	if replaceable(c, err) { // and now set aside
		n, err = start(c)
	}
	return n, withRemedy(c, err)
}

// Run runs a node until ctx ends, and then shuts it down. One that sets its store aside starts again without it.
func Run(ctx context.Context, c Config) error {
	if err := Enlist(ctx, c); err != nil {
		return err
	}
	for {
		n, err := Start(c)
		if err != nil {
			return err
		}
		release := context.AfterFunc(ctx, func() { _ = n.Shutdown() })
		err = n.Wait()
		if release(); !replaceable(n.config, err) || ctx.Err() != nil {
			return withRemedy(n.config, err)
		}
		c.World.Listener = nil // it has been closed
	}
}

func start(c Config) (*Node, error) {
	c.badBlocks = new(badBlocks)
	n := &Node{config: c, stopped: make(chan struct{})}
	n.ctx, n.endCtx = context.WithCancelCause(context.Background())
	if err := n.open(); err != nil {
		n.cancel(err)
		n.close()
		return nil, err
	}
	n.tasks.Go(func() {
		if err := n.membership.Run(n.ctx); err != nil {
			n.cancel(err)
		}
	})
	go func() {
		<-n.ctx.Done()
		n.close()
	}()
	return n, nil
}

func (c *Config) complete() error {
	host, port, err := net.SplitHostPort(c.Addr)
	switch {
	case c.Name == "" || c.Zone == "" || c.Dir == "":
		return workspace.Errorf(workspace.Invalid, "a node needs a --name, a --zone and a --dir")
	case err != nil || host == "" || port == "0" || net.ParseIP(host).IsUnspecified():
		return workspace.Errorf(workspace.Invalid, "--addr %q is not a HOST:PORT at which others can reach the node; to listen elsewhere, add --listen", c.Addr)
	}
	c.CacheBytes, c.Log = cmp.Or(c.CacheBytes, DefaultCacheBytes), cmp.Or(c.Log, slog.Default())
	w := &c.World
	w.Disk = cmp.Or(w.Disk, Disk())
	if w.Dial == nil {
		w.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	if w.Wall == nil {
		w.Wall = time.Now
	}
	return nil
}

func (n *Node) open() (err error) {
	c := n.config
	asServer, asPeer, err := n.secure()
	if err != nil {
		return err
	}
	if err := makeDir(c.World.Disk, c.Dir); err != nil {
		return fmt.Errorf("making the data directory: %w", err)
	}
	if err := refuseForked(c); err != nil {
		return err
	}
	if n.store, err = openStore(n.keepSpace(c), n.noteDamage); err != nil {
		return err
	}
	n.mesh = n.newMesh(asPeer)
	if n.directory, err = directory.Open(n.store.DB, directory.NewPool(n.mesh)); err != nil {
		return err
	}
	n.wire()
	if cluster, id := n.directory.Self(); cluster == 0 && hasOnlyCopy(c) {
		return fmt.Errorf("%w: the store has lost all that it held", workspace.Corrupt)
	} else if cluster == 0 {
		c.Log.Info("not in a cluster yet: waiting for mews init, or to join", "addr", c.Addr)
	} else if name := n.directory.Member(id).GetName(); name != c.Name {
		return workspace.Errorf(workspace.Invalid, "%s holds the data of node %s, not %s; correct --name or --dir", c.Dir, name, c.Name)
	} else if err := n.refuseOldCopy(); err != nil {
		return err
	} else if err := n.serve(); err != nil {
		return err
	}
	if n.front, err = n.listen(asServer); err == nil {
		n.mesh.KeepStandby()
	}
	return err
}

// refuseOldCopy stops a single node that knows its disk to be old. Any other node asks its peers, or waits to be confirmed.
func (n *Node) refuseOldCopy() error {
	if !n.directory.Settings().GetSingle() {
		return nil
	}
	witnesses, err := n.host.Contradicted()
	if len(witnesses) == 0 {
		return err
	}
	return workspace.Errorf(workspace.Invalid, "%s is older than what this node last wrote. Put its newest data back; "+
		"or if you mean to give up every commit since this copy, remove %s", n.config.Dir, strings.Join(witnesses, " and "))
}

// record is where the node counts its writes on the system's disk. After a reboot, nothing else may show that its directory is old.
func (n *Node) record() replication.Witness {
	if w := n.config.World; w.Memory != nil { // a test's machine
		return replication.Witness{FS: w.SystemDisk, Dir: "record"}
	}
	return witnessIn(fmt.Sprintf("/var/tmp/mews-%d", os.Getuid()), os.Getuid(), n.config.Log, replication.NoRecord)
}

// wire connects the parts, from the bottom up.
func (n *Node) wire() {
	c, db := n.config, n.store.DB
	n.host = replication.NewHost(replication.Config{
		DB: db, DBOptions: n.store.options, Scratch: c.World.Disk.PathJoin(c.Dir, "incoming"), Witness: witness(c.World.Memory, c.Log),
		Peers: n.directory, Load: replica.Loader(db, shard.NewHeads(headBytes(c)), n.space), Fail: n.cancel, Log: c.Log,
		Aside: n.space.Aside, AdmitSnapshot: n.space.AdmitSnapshot, Damaged: n.noteDamage, EmptyCaches: func() { n.store.emptyCaches(c) },
		AdmitCatchUp: n.space.AdmitCatchUp, Members: n.directory.Members, AlwaysAsk: c.AlwaysAskPeers, Record: n.record,
		FetchMaps: func(ctx context.Context) ([]statepb.NodeID, error) { return n.membership.AskEveryone(ctx) },
	})
	routes := &router.Router{Directory: n.directory, Silent: n.silent, Log: c.Log}
	clock := oracle.NewClock(n.ctx, routes)
	clock.HighestFloor = c.World.HighestFloor
	n.replicas = replica.NewServer(n.ctx, n.host, routes, n.space, clock, c.World.Wall)
	routes.Local = n.replicas
	n.meter = meter.New(c.World.Wall(), clock.Known, c.Log)
	n.meter.OnScrape(n.report)
	n.wireSpace(routes)
	n.replicas.Hub().Doomed = n.meter.Doomed
	n.replicas.Hub().Limited = n.meter.Limited
	relay := notice.NewRelay(n.ctx, routes)
	relay.Key, relay.Patience = n.authority.TopicKey(), cmp.Or(c.World.HubPatience, relay.Patience)
	n.replicas.Hub().Key = relay.Key
	n.guard = guard.New(n.ctx, n.authority, routes, clock, c.World.Wall)
	n.guard.Founding = n.founding
	n.keepRevocations()
	n.gateway = &gateway.Gateway{
		Guard: n.guard, Router: routes, Replicas: n.replicas, Clock: clock, Relay: relay,
		Coordinator: &commit.Coordinator{Background: n.ctx, Router: routes, Clock: clock, Relay: relay, LargeMoves: admission.NewTurns(4), Reached: c.World.Reached},
	}
	n.membership = &membership.Service{
		Self: &statepb.Member{Name: c.Name, Zone: c.Zone, Addr: c.Addr}, Seeds: c.Join,
		DB: db, Directory: n.directory, Router: routes, Host: n.host, Replicas: n.replicas,
		Meter: n.meter, Space: n.space, Wall: c.World.Wall, Log: c.Log, Serve: n.serve,
		FormerStores: func() string { return formerStores(c) },
		DescribeStore: func(s *api.NodeStatus) {
			n.describeStore(s)
			s.SweepFailure, s.FailingFolds = n.steward.SweepFailure(), n.replicas.FailingFolds()
		},
	}
	n.steward = &steward.Steward{Router: routes, Clock: clock, InOffice: n.replicas.LeadsSystem, Survey: n.membership.Survey, Log: c.Log}
	n.admission, n.workers = admission.New(), newWorkers(n.ctx, &n.tasks)
	n.replicas.CPU, n.replicas.Limited = n.admission.CPU, n.meter.Limited
}

// serve starts what only a member does.
func (n *Node) serve() error {
	err := n.host.Start()
	if err == nil {
		err = n.membership.RecordRestart()
	}
	if err != nil {
		n.cancel(err)
		return err
	}
	_ = n.markOnlyCopy() // before anything is acknowledged; watchStore tries again, and reports a failure
	n.tasks.Go(n.watchStore)
	n.tasks.Go(n.space.Run)
	n.tasks.Go(func() { n.replicas.GetReady(n.ctx) })
	n.tasks.Go(func() { n.replicas.Sweep(n.ctx) })
	n.tasks.Go(func() { n.replicas.Tend(n.ctx) })
	n.tasks.Go(func() { n.replicas.Groom(n.ctx) })
	n.tasks.Go(func() { n.steward.Run(n.ctx) })
	if n.authority != nil {
		_ = EndFounding(n.config.World.Disk, n.config.Dir) // mews init does so too, and the next start tries again
	}
	n.guard.CatchUp()
	n.serving.Store(true)
	cluster, _ := n.directory.Self()
	n.config.Log.Info("serving", "cluster", fmt.Sprintf("%016x", cluster), "addr", n.config.Addr, "replicas", len(n.host.Groups()))
	return nil
}

// close takes down whatever open got as far as, from the top down.
func (n *Node) close() {
	defer close(n.stopped)
	if n.host != nil {
		n.host.Interrupt()
		n.directory.Pool.Close()
		n.mesh.Close()
		n.front.close()
		n.tasks.Wait()
		n.reporting.Lock()
		n.replicas.Close()
		n.host.Close()
		n.directory.Close()
		markForked(n.config, *n.reason.Load())
	}
	if n.store != nil {
		n.store.close(n.config, *n.reason.Load())
	}
}

// cancel begins to stop the node. The first reason given is for its operator. The calls that
// are cut short are told only to try another node, since any other error would read as a refusal.
func (n *Node) cancel(reason error) {
	n.reason.CompareAndSwap(nil, &reason)
	n.endCtx(n.errStopping())
}

// Stop ends the node's work, and waits. It tells nobody: to the others this is a crash.
func (n *Node) Stop() error {
	n.cancel(errStopped)
	return n.Wait()
}

// Wait returns when the node has stopped, with the reason unless that was Stop.
func (n *Node) Wait() error {
	<-n.stopped
	if err := *n.reason.Load(); !errors.Is(err, errStopped) {
		return err
	}
	return nil
}
