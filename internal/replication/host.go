// Package replication runs a node's Raft groups. Each group owns a span of keys
// and drives a Machine; the package knows nothing of what the keys mean.
//
// Work flows through three stages, which all groups share or skip:
//
//	group.go   a proposal or message steps etcd's raft, under the group's lock
//	writer.go  one goroutine appends for all groups, and syncs once
//	apply.go   the group's own goroutine applies what has been committed
//
// Nothing that vouches for the disk leaves the node before the second stage has
// synced. Messages to one node travel together (transport.go, wire.go), and an
// idle group sends none (tick.go). A restarted replica does nothing until it knows
// that its disk has not been rolled back (vouch.go).
//
// The spans of one node's replicas never overlap, and only ever shrink. That is
// what lets them share a store.
package replication

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A Machine is the state that a group replicates. Its methods are called by one
// goroutine at a time. An error from any of them stops the node, unless it is damage
// (damage.go): then the call must have changed nothing, and will be made again.
type Machine interface {
	// Apply adds the command's effects to batch, and commits it.
	Apply(batch *pebble.Batch, index uint64, command []byte) (result any, err error)
	// Split adds to batch what hands the keys from at onwards to child, and commits it.
	Split(batch *pebble.Batch, at keys.Key, child keys.ShardID) error
	// Close is called before the machine's data is removed or replaced.
	Close()
}

// Peers is what a host knows of the cluster.
type Peers interface {
	// Self is this node and its cluster.
	Self() (cluster uint64, node statepb.NodeID)
	// History is the same, but with the number that the cluster's nodes show each other. That may change.
	History() (cluster uint64, node statepb.NodeID)
	// Wire dials a node's port.
	Wire(context.Context, statepb.NodeID) (net.Conn, error)
	// Conn is a connection to a node that is kept for moving replicas.
	Conn(statepb.NodeID) (grpc.ClientConnInterface, error)
	Zone(statepb.NodeID) string
	// Newest is the latest known descriptor of the shard that has a key, or nil.
	Newest(keys.Key) *statepb.Descriptor
	// Confirmed reports whether a shard is known not to have gained voters that neither this node's disk nor Newest names.
	Confirmed() bool
	// Lost reports whether the operator has declared the node's disk gone for good.
	Lost(statepb.NodeID) bool
}

// Config is what a host needs from its node.
type Config struct {
	DB        *pebble.DB
	DBOptions *pebble.Options
	// Scratch is a directory, beside the store, for snapshots on their way in.
	Scratch string
	Witness Witness
	// Record, if set, is asked at the start for a second place to keep the witness's count: one that outlives
	// a reboot. It may have been put back with the store, so it can show that a store is old, and never that it is not.
	Record func() Witness
	Peers  Peers
	Load   func(keys.ShardID, keys.Span) (Machine, error)
	// Aside, if set, makes the node fall silent for as long as it is true, so that its groups go on without it.
	Aside func() bool
	// AdmitSnapshot, if set, may refuse a snapshot for want of disk space.
	AdmitSnapshot func(newReplica bool) error
	// AdmitCatchUp, if set, may put off entries that have been committed without this node, and pieces of snapshots, for want of disk space.
	AdmitCatchUp func(bytes int) bool
	// Damaged, if set, is told of bytes that cannot be read. The host goes on without them.
	Damaged func(error)
	// EmptyCaches, if set, makes the store's next reads go to the disk.
	EmptyCaches func()
	// AlwaysAsk makes every start a doubted one, for a machine whose memory may be rolled back with its disk.
	AlwaysAsk bool
	// Members, if set, is the cluster's nodes in the order that they joined.
	Members func() []*statepb.Member
	// FetchMaps, if set, returns once Peers.Newest knows what every node that answers does. It names the members that did not.
	FetchMaps func(context.Context) (silent []statepb.NodeID, _ error)
	// Fail is told of an error after which the node must stop.
	Fail func(error)
	Log  *slog.Logger
}

// A Host is all the replicas on one node.
type Host struct {
	Config
	self statepb.NodeID
	// run names this process. In the store's first run, it has no past to be wrong about.
	firstRun     bool
	run          uint64
	incarnations incarnations
	// lostEnds is nil unless the store lacks writes that the witness saw, and is known to lack no others (logends.go).
	lostEnds atomic.Pointer[logEnds]
	// awaitedRegistrars is nil unless the node is registering (register.go).
	awaitedRegistrars atomic.Pointer[[]statepb.NodeID]

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	writer    writer
	transport transport
	// Snapshots being sent, and being received.
	sending, receiving chan struct{}
	pace               *rate.Limiter
	// scrubbing lets one replica be scrubbed at a time.
	scrubbing chan struct{}
	// cachesEmptied belongs to whoever is scrubbing.
	cachesEmptied time.Time

	// Calls of FetchMaps. One counts as ended only if no member was silent.
	searchWanted                 chan struct{}
	searchesBegun, searchesEnded atomic.Uint64
	silentMembers                atomic.Pointer[[]statepb.NodeID]

	// mu orders changes to the set of groups. It is taken before any group's lock.
	mu     sync.Mutex
	roster atomic.Pointer[roster]
	// removed has the keys of the replicas that have been destroyed, until TakeRemoved is called.
	removed map[keys.ShardID]keys.Span
}

// A roster is a set of groups. It never changes.
type roster struct {
	byID    map[keys.ShardID]*Group
	byStart []*Group
}

// NewHost returns a host that does nothing until it is started.
func NewHost(c Config) *Host {
	const concurrentSnapshots = 2
	h := &Host{Config: c, sending: make(chan struct{}, concurrentSnapshots), receiving: make(chan struct{}, concurrentSnapshots)}
	h.Witness.log, h.Witness.warning = h.Log, NoWitness
	if h.Aside == nil {
		h.Aside = func() bool { return false }
	}
	if h.Damaged == nil {
		h.Damaged = func(error) {}
	}
	if h.AdmitSnapshot == nil {
		h.AdmitSnapshot = func(bool) error { return nil }
	}
	if h.AdmitCatchUp == nil {
		h.AdmitCatchUp = func(int) bool { return true }
	}
	if h.Record == nil {
		h.Record = func() Witness { return Witness{} }
	}
	if h.FetchMaps == nil {
		h.FetchMaps = func(context.Context) ([]statepb.NodeID, error) { return nil, nil }
	}
	if h.Members == nil {
		h.Members = func() []*statepb.Member { return nil }
	}
	h.silentMembers.Store(new([]statepb.NodeID))
	h.run = rand.Uint64() | 1
	h.searchWanted, h.scrubbing = make(chan struct{}, 1), make(chan struct{}, 1)
	h.pace = rate.NewLimiter(snapshotBytesPerSecond, 4*pieceBytes)
	h.ctx, h.stop = context.WithCancel(context.Background())
	h.writer = writer{host: h, wake: make(chan struct{}, 1), ends: map[keys.ShardID]keptEnd{}}
	h.transport = transport{host: h, links: map[statepb.NodeID]*link{}}
	h.roster.Store(&roster{})
	h.removed = map[keys.ShardID]keys.Span{}
	return h
}

// Start runs the replicas that are in the store. The node must be a member by now.
func (h *Host) Start() error {
	_, h.self = h.Peers.Self()
	stored, err := storedReplicas(h.DB)
	if err != nil {
		return err
	}
	if err := h.writer.open(stored); err != nil {
		return err
	}
	if err := h.clearScratch(); err != nil {
		return err
	}
	own := h.incarnations.latestOf(h.self)
	registrars, known, err := h.pinRegistrars(own.Restarts > 0)
	if err != nil {
		return err
	} else if len(registrars) > 0 {
		h.awaitedRegistrars.Store(&registrars)
		h.transport.muted.Store(true)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range stored {
		g, err := h.loadGroup(id)
		if err != nil {
			return fmt.Errorf("loading shard %d: %w", id, err)
		}
		h.enlist(g)
	}
	h.running.Go(h.writer.run)
	h.running.Go(h.tickForever)
	h.running.Go(h.searchForever)
	h.running.Go(func() { h.meetRegistrarsForever(own.Restarts == 0) })
	if h.registering() {
		h.running.Go(func() { h.register(registrars, known, own) })
	}
	return nil
}

// Interrupt makes every call into the host return soon.
func (h *Host) Interrupt() { h.stop() }

// Close stops the host. No call into it may still be running.
func (h *Host) Close() {
	h.stop()
	h.running.Wait()
	h.writer.close()
}

// Groups is the node's replicas, in key order.
func (h *Host) Groups() []*Group { return h.roster.Load().byStart }

// Overlapping is the replicas that own any of span.
func (h *Host) Overlapping(span keys.Span) []*Group {
	groups := h.Groups()
	end, _ := slices.BinarySearchFunc(groups, span.End, func(g *Group, k keys.Key) int { return cmp.Compare(g.start, k) })
	start := end
	for start > 0 && groups[start-1].Span().End > span.Start {
		start--
	}
	return groups[start:end]
}

// replica finds one life of one replica, or nil.
func (h *Host) replica(shard uint64, id statepb.ReplicaID) *Group {
	if g := h.roster.Load().byID[keys.ShardID(shard)]; g != nil && g.self == id {
		return g
	}
	return nil
}

// enlist starts g. The caller holds h.mu.
func (h *Host) enlist(g *Group) {
	h.setRoster(append(slices.Clone(h.Groups()), g))
	h.running.Go(g.applyForever)
	g.do(func() {}) // it may have committed entries to apply
}

func (h *Host) setRoster(groups []*Group) {
	slices.SortFunc(groups, func(a, b *Group) int { return cmp.Compare(a.start, b.start) })
	r := &roster{byID: make(map[keys.ShardID]*Group, len(groups)), byStart: groups}
	for _, g := range groups {
		r.byID[g.id] = g
	}
	h.roster.Store(r)
}

// fail stops the node, unless err only says that it is already stopping.
func (h *Host) fail(err error) {
	if h.ctx.Err() == nil {
		h.stop()
		h.Fail(err)
	}
}

// signal wakes whoever waits on a channel with room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
