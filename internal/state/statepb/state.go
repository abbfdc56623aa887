// Package statepb is the stored form of a shard's state and commands.
package statepb

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

// A NodeID names a member of the cluster.
type NodeID = uint32

// A ReplicaID names one life of one replica. A node that loses a replica's state
// never gets the ID back, so no voter can return having forgotten its votes.
type ReplicaID = uint64

const nodeBits = 24

// NewReplicaID names a new replica on a node.
func NewReplicaID(node NodeID) ReplicaID { return rand.Uint64N(1<<38)<<nodeBits | ReplicaID(node) }

// NodeOf is the node that holds a replica.
func NodeOf(id ReplicaID) NodeID { return NodeID(id & (1<<nodeBits - 1)) }

// FromSpan encodes s.
func FromSpan(s keys.Span) *Span { return &Span{Start: []byte(s.Start), End: []byte(s.End)} }

// Keys decodes s.
func (s *Span) Keys() keys.Span {
	return keys.Span{Start: keys.Key(s.GetStart()), End: keys.Key(s.GetEnd())}
}

// Shard is the ID of the shard that d describes.
func (d *Descriptor) Shard() keys.ShardID { return keys.ShardID(d.GetId()) }

// Electors are the replicas whose votes count: during a joint change, old and new.
func (d *Descriptor) Electors() []ReplicaID {
	if len(d.Outgoing) == 0 {
		return d.Voters
	}
	all := slices.Concat(d.Voters, d.Outgoing)
	slices.Sort(all)
	return slices.Compact(all)
}

// Has reports whether id is a replica in any role.
func (d *Descriptor) Has(id ReplicaID) bool {
	return slices.Contains(d.Voters, id) || slices.Contains(d.Learners, id) || slices.Contains(d.Outgoing, id)
}

// Edit returns a shallow copy of d, which is otherwise immutable.
func (d *Descriptor) Edit() *Descriptor {
	return &Descriptor{Id: d.Id, Span: d.Span, Generation: d.Generation, Voters: d.Voters, Learners: d.Learners, Outgoing: d.Outgoing, Left: d.Left}
}

// Edit returns a copy of m, which is otherwise immutable.
func (m *Member) Edit() *Member {
	return &Member{Id: m.Id, Name: m.Name, Zone: m.Zone, Addr: m.Addr, Lost: m.Lost, Draining: m.Draining, Confirmed: m.Confirmed}
}

// TxnID decodes a stored transaction ID.
func TxnID(b []byte) (id workspace.TxnID) {
	copy(id[:], b)
	return id
}

// SeniorTo breaks every tie between two commits: the older transaction goes first.
func (a *Attempt) SeniorTo(b *Attempt) bool {
	return a != nil && cmp.Or(TxnID(a.Txn).Compare(TxnID(b.Txn)), cmp.Compare(a.Id, b.Id)) < 0
}

// Decided reports whether the record is final.
func (o *Outcome) Decided() bool { return o.GetState() != api.Outcome_UNSET }

// Standing is what has been promised about an attempt, or nil.
func (o *Outcome) Standing(attempt uint64) *Standing {
	for _, s := range o.GetStandings() {
		if s.Attempt == attempt {
			return s
		}
	}
	return nil
}

// Fate says whether an attempt is over, and if it committed, when.
func (o *Outcome) Fate(attempt uint64) (at workspace.Timestamp, over bool) {
	if d := o.GetDecision(); d != nil && d.Attempt == attempt {
		return workspace.Timestamp(d.At), true
	}
	return 0, o.Decided() || o.Standing(attempt).GetFenced()
}

// Public is a decided record as clients see it.
func (o *Outcome) Public() workspace.Outcome {
	return workspace.Outcome{
		Committed: o.State == api.Outcome_COMMITTED,
		At:        workspace.Timestamp(o.Decision.GetAt()),
		Reason:    workspace.ErrorKind(o.Reason),
	}
}

// Protected reports whether pushes have cost the attempt enough stamps that
// readers must now wait for it, for as long as its lease is renewed.
func (s *Standing) Protected() bool { return s.GetSetbacks() >= 2 }

// Span is the keys that g watches.
func (g *Guard) Span() keys.Span {
	p := workspace.Path(g.Path)
	switch {
	case !g.Below:
		return keys.Entry(p).Only()
	case g.Why == string(workspace.Listed) || g.Query.Shallow(p):
		return keys.Children(p)
	}
	return keys.Subtree(p)
}

// NamesOnly reports whether edits leave g unbroken.
func (g *Guard) NamesOnly() bool {
	if g.Query != nil {
		return g.Query.Pattern == ""
	}
	return g.Below && g.Why != string(workspace.TookTree)
}

// Minds reports whether w could break g.
func (g *Guard) Minds(w *Write) bool {
	if g.Patches != nil && g.Query == nil {
		return !w.Version.Partial || !w.Version.Patches.Independent(g.Patches)
	}
	return !w.Edit || !g.NamesOnly() && g.Why != string(workspace.Appended)
}

// Shares reports whether two writes to one key may have intents at the same time.
func (w *Write) Shares(other *Write, patches *api.PatchComparer) bool {
	a, b := w.GetVersion(), other.GetVersion()
	return a.GetShared() && b.GetShared() || a.GetPartial() && b.GetPartial() && patches.Independent(a.Patches, b.Patches)
}

// Since is the part of m that changed after a version.
func (m *Map) Since(version uint64) *Map {
	delta := &Map{Version: m.Version, Settings: m.Settings}
	if version >= m.Version {
		return delta
	}
	for _, member := range m.Members {
		if member.Version > version {
			delta.Members = append(delta.Members, member)
		}
	}
	for _, d := range m.Shards {
		if d.Version > version {
			delta.Shards = append(delta.Shards, d)
		}
	}
	return delta
}

// A Message is any of the generated messages.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Encode marshals m, which cannot fail.
func Encode(m Message) []byte {
	b, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	return b
}

// Admits checks that a node asking under m's name is m, and not a second node
// that was given the same name by mistake.
func (m *Member) Admits(asked *Member) error {
	switch {
	case m.Lost && !asked.Lost:
		return workspace.Errorf(workspace.Exist, "node %s has been removed or declared lost; to bring it back as a new node, empty its directory", m.Name)
	case asked.Id != m.Id && asked.Addr != m.Addr:
		return workspace.Errorf(workspace.Exist, "the cluster already has a node named %s, at %s; choose another --name", m.Name, m.Addr)
	}
	return nil
}

// BodyKey is where the content of v, a version of k, is stored.
func (v *Version) BodyKey(k keys.Key) []byte {
	if v.Chunked {
		return keys.Manifest(k, v.Body)
	}
	return keys.Body(k, v.Body)
}

// By is a copy of v that names its transaction.
func (v *Version) By(txn []byte) *Version {
	return &Version{
		Kind: v.Kind, Executable: v.Executable, Size: v.Size, Hash: v.Hash, Txn: txn, Body: v.Body, Chunked: v.Chunked,
		Shared: v.Shared, Moved: v.Moved, Patches: v.Patches, Partial: v.Partial, FileSince: v.FileSince,
	}
}
