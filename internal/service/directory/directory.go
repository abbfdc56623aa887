// Package directory is what a node knows of the cluster: who it is, who the
// members are and how to reach them, and where the shards are thought to be.
//
// It is only a cache of the system shard's map. A stale entry costs a redirect,
// never an answer, because each replica checks that it owns what it is asked for.
package directory

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Directory is safe for concurrent use.
type Directory struct {
	Pool *Pool
	db   *pebble.DB
	// Doubts is signalled when someone has found the map wanting.
	Doubts chan struct{}
	// Stranger is set when someone has wanted to reach a node that the map lacks.
	Stranger atomic.Bool
	// confirmed is set by Confirm.
	confirmed atomic.Bool
	// hints has a hint for some NodeIDs.
	hints sync.Map

	// updating orders updates. It is held across a sync, and virtual time stands
	// still while anyone waits for a mutex, so it is a channel with room for one.
	updating chan struct{}
	known    atomic.Pointer[knowledge]
}

// knowledge never changes.
type knowledge struct {
	cluster  uint64
	self     statepb.NodeID
	version  uint64
	settings *api.Settings
	members  map[statepb.NodeID]*statepb.Member
	routes   routes
	// confirmation is nil if the cluster has never needed one.
	confirmation *peerpb.Confirmation
	// joined is the members in order, and digest is a hash of the essentials.
	joined []*statepb.Member
	digest uint64
}

var identityKey = keys.Node("identity")

// Open recalls what the node knew when it last ran.
func Open(db *pebble.DB, pool *Pool) (*Directory, error) {
	d := &Directory{Pool: pool, db: db, Doubts: make(chan struct{}, 1), updating: make(chan struct{}, 1)}
	identity := new(peerpb.Identity)
	if _, err := statepb.Load(db, identityKey, identity); err != nil {
		return nil, err
	}
	d.known.Store(recalled(identity))
	return d, nil
}

func recalled(identity *peerpb.Identity) *knowledge {
	k := knowledge{cluster: identity.Cluster, self: identity.Node, confirmation: identity.Confirmation, members: map[statepb.NodeID]*statepb.Member{}}
	k.learn(identity.Map)
	return &k
}

// Become makes a blank node a member. The identity is synced together with batch.
func (d *Directory) Become(identity *peerpb.Identity, batch *pebble.Batch) error {
	defer d.lock()()
	k := recalled(identity)
	statepb.Store(batch, identityKey, k.identity())
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	d.known.Store(k)
	return nil
}

func (d *Directory) lock() (unlock func()) {
	d.updating <- struct{}{}
	return func() { <-d.updating }
}

// Self is the node's cluster and its ID there, or zeros while it is blank.
func (d *Directory) Self() (cluster uint64, node statepb.NodeID) {
	k := d.known.Load()
	return k.cluster, k.self
}

// History is Self for calls between nodes. Each confirmation changes the number by which they know their
// cluster, so nodes that go by different ones exchange nothing (membership/fork.go). It implements replication.Peers.
func (d *Directory) History() (cluster uint64, node statepb.NodeID) {
	k := d.known.Load()
	return k.cluster + k.confirmation.GetAt(), k.self
}

// Confirmation is the latest that the node has accepted, or nil.
func (d *Directory) Confirmation() *peerpb.Confirmation { return d.known.Load().confirmation }

// Recoveries returns the two numbers of api.Issued. A lone node's confirmation is left out: it loses all its shards' commits alike.
func (d *Directory) Recoveries() (all, confirmations uint64) {
	k := d.known.Load()
	if len(k.joined) > 1 {
		confirmations = k.confirmation.GetAt()
	}
	var lost uint64
	for _, m := range k.joined {
		if confirmations += m.Confirmed; m.Lost {
			lost++
		}
	}
	return confirmations + lost, confirmations
}

// Accept syncs c, unless the node has a later one.
func (d *Directory) Accept(c *peerpb.Confirmation) error {
	defer d.lock()()
	k := *d.known.Load()
	if c.GetAt() <= k.confirmation.GetAt() || d.db == nil {
		return nil
	}
	k.confirmation = c
	if err := d.db.Set(identityKey, statepb.Encode(k.identity()), pebble.Sync); err != nil {
		return err
	}
	d.known.Store(&k)
	return nil
}

// IdentityFor is what a member needs to know when it joins.
func (d *Directory) IdentityFor(node statepb.NodeID) *peerpb.Identity {
	identity := d.known.Load().identity()
	identity.Node = node
	return identity
}

// Settings is the cluster's settings.
func (d *Directory) Settings() *api.Settings { return d.known.Load().settings }

// Retention is how long a snapshot stays readable.
func (d *Directory) Retention() time.Duration {
	return time.Duration(d.Settings().GetRetentionMs()) * time.Millisecond
}

// Member is a node's record, or nil.
func (d *Directory) Member(id statepb.NodeID) *statepb.Member { return d.known.Load().members[id] }

// Members is all the records, lost nodes' too, in the order that they joined. The slice is shared.
func (d *Directory) Members() []*statepb.Member { return d.known.Load().joined }

// Named finds the latest member to have had a name, or nil.
func (d *Directory) Named(name string) (found *statepb.Member) {
	for _, m := range d.known.Load().members {
		if m.Name == name && m.Id > found.GetId() {
			found = m
		}
	}
	return found
}

// Zone implements replication.Peers.
func (d *Directory) Zone(id statepb.NodeID) string { return d.Member(id).GetZone() }

// Lost implements replication.Peers.
func (d *Directory) Lost(id statepb.NodeID) bool { return d.Member(id).GetLost() }

// Conn implements replication.Peers.
func (d *Directory) Conn(id statepb.NodeID) (grpc.ClientConnInterface, error) {
	return d.Dial(id, Moves)
}

// Wire implements replication.Peers.
func (d *Directory) Wire(ctx context.Context, id statepb.NodeID) (net.Conn, error) {
	addr, err := d.addr(id)
	if err != nil {
		return nil, err
	}
	return d.Pool.Mesh.Path(addr).Dial(ctx, int(wire))
}

// Dial is a connection to a member.
func (d *Directory) Dial(id statepb.NodeID, lane Lane) (*grpc.ClientConn, error) {
	addr, err := d.addr(id)
	if err != nil {
		return nil, err
	}
	return d.Pool.Conn(addr, lane)
}

func (d *Directory) addr(id statepb.NodeID) (string, error) {
	m := d.Member(id)
	if m == nil {
		d.Stranger.Store(true)
		d.Doubt()
	}
	if m == nil || m.Lost {
		return "", workspace.Errorf(workspace.Unavailable, "node %d is not known as a member", id)
	}
	return d.Addr(m), nil
}

// Doubt asks for the map to be fetched again soon.
func (d *Directory) Doubt() {
	select {
	case d.Doubts <- struct{}{}:
	default:
	}
}

// Confirmed implements replication.Peers.
func (d *Directory) Confirmed() bool { return d.confirmed.Load() || d.Settings().GetSingle() }

// Confirm records, until the process ends, that the node's disk is not an old copy.
func (d *Directory) Confirm() { d.confirmed.Store(true) }

// Version is the version of the system shard's map up to which this one is complete.
func (d *Directory) Version() uint64 { return d.known.Load().version }

// Essentials is enough of the map to find the rest: the members and the system shard.
func (d *Directory) Essentials() *statepb.Map { return d.known.Load().identity().Map }

// Digest is the same on two nodes that have the same essentials.
func (d *Directory) Digest() uint64 { return d.known.Load().digest }

// Learn takes in whatever m has that is newer. If m has a version, it must hold
// all that the system shard's map gained between Version and that.
func (d *Directory) Learn(m *statepb.Map) error {
	defer d.lock()()
	k := *d.known.Load()
	if k.learn(m) && d.db != nil {
		if err := d.db.Set(identityKey, statepb.Encode(k.identity()), pebble.Sync); err != nil {
			return err
		}
	}
	k.version = max(k.version, m.GetVersion())
	d.known.Store(&k)
	return nil
}

// Close lets go of the store. Requests that are still winding down may yet call Learn.
func (d *Directory) Close() {
	defer d.lock()()
	d.db = nil
}

// learn reports whether the essentials have changed.
func (k *knowledge) learn(m *statepb.Map) (changed bool) {
	k.settings = cmp.Or(m.GetSettings(), k.settings)
	for _, member := range m.GetMembers() {
		old := k.members[member.Id]
		if old.GetLost() || old != nil && old.Version >= member.Version && !member.Lost {
			continue // once lost, always lost
		}
		if !changed {
			k.members, changed = maps.Clone(k.members), true
		}
		k.members[member.Id] = member
	}
	system := k.routes.find(keys.System.Start)
	k.routes = k.routes.with(m.GetShards())
	if changed = changed || k.routes.find(keys.System.Start) != system; changed {
		k.joined = slices.SortedFunc(maps.Values(k.members), func(a, b *statepb.Member) int { return cmp.Compare(a.Id, b.Id) })
		k.digest = xxhash.Sum64(statepb.Encode(k.identity().Map))
	}
	return changed
}

func (k *knowledge) identity() *peerpb.Identity {
	m := &statepb.Map{Members: k.joined, Settings: k.settings}
	if system := k.routes.find(keys.System.Start); system != nil {
		m.Shards = append(m.Shards, system.Shard)
	}
	return &peerpb.Identity{Cluster: k.cluster, Node: k.self, Map: m, Confirmation: k.confirmation}
}
