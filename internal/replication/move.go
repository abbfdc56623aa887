package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// missingTicks is how long a node must have disowned a replica before it is
// replaced. One that has yet to apply a split disowns the child for a moment.
const missingTicks = 10

// Health is how a leader sees its group.
type Health struct {
	// Healthy counts the voters that answer and are being kept up to date.
	Healthy int
	// Lagging is the others.
	Lagging []Lag
	// Broken: a voter has lost its state, or a move was left half done. A Move
	// to the nodes that the voters are already on mends either.
	Broken bool
}

// Health is meaningful only on the leader. Elsewhere no voter is healthy, and none lags.
func (g *Group) Health() (h Health) {
	g.do(func() {
		d := g.Descriptor()
		h.Broken = !g.moving && (len(d.Learners)+len(d.Outgoing) > 0 || slices.ContainsFunc(d.Voters, g.missing))
		g.raft.WithProgress(func(id statepb.ReplicaID, role raft.ProgressType, p tracker.Progress) {
			if role != raft.ProgressTypePeer || !g.Leads() {
				return
			}
			if why := g.lag(id, p); why != "" {
				h.Lagging = append(h.Lagging, Lag{statepb.NodeOf(id), why})
			} else {
				h.Healthy++
			}
		})
	})
	return h
}

func (g *Group) missing(id statepb.ReplicaID) bool { return g.absent[id] >= missingTicks }

// Move has the leader put one voter on each of nodes, and the leadership on the
// first. Each new replica is a learner until it has caught up, and then trades
// places with an old one in a joint change, so the shard is never left weaker.
//
// A leader that must itself go hands over, and returns ErrElsewhere: ask its successor.
func (g *Group) Move(ctx context.Context, nodes []statepb.NodeID) error {
	mine := false
	g.do(func() {
		if mine = g.Leads() && !g.moving; mine {
			g.moving = true
		}
	})
	if !mine {
		return ErrElsewhere
	}
	defer g.do(func() { g.moving = false })

	for {
		var step func(context.Context) error
		g.do(func() { step = g.nextStep(nodes) })
		if step == nil {
			return g.host.ctx.Err()
		}
		if err := step(ctx); err != nil {
			return err
		}
	}
}

// nextStep is what brings the group closer to being on nodes, or nil if it is there.
func (g *Group) nextStep(nodes []statepb.NodeID) func(context.Context) error {
	d := g.Descriptor()
	wanted := func(id statepb.ReplicaID) bool { return slices.Contains(nodes, statepb.NodeOf(id)) && !g.missing(id) }
	kept := slices.DeleteFunc(slices.Clone(d.Voters), func(id statepb.ReplicaID) bool { return !wanted(id) })
	surplus := slices.DeleteFunc(slices.Clone(d.Voters), wanted)
	vacant := slices.DeleteFunc(slices.Clone(nodes), func(n statepb.NodeID) bool { return on(kept, n) != 0 })
	others := slices.DeleteFunc(slices.Clone(surplus), func(id statepb.ReplicaID) bool { return id == g.self })
	change := func(changes ...*raftpb.ConfChangeSingle) func(context.Context) error {
		return func(ctx context.Context) error { return g.change(ctx, d, changes...) }
	}
	handOver := func(to statepb.ReplicaID) func(context.Context) error {
		return func(ctx context.Context) error { g.handOver(ctx, to); return ErrElsewhere }
	}
	switch {
	case !g.Leads():
		return func(context.Context) error { return ErrElsewhere }
	case len(d.Outgoing) > 0:
		return change() // raft leaves the joint state by itself
	case len(d.Learners) > 0 && (!wanted(d.Learners[0]) || !slices.Contains(vacant, statepb.NodeOf(d.Learners[0]))):
		return change(single(raftpb.ConfChangeRemoveNode, d.Learners[0]))
	case len(surplus) > len(others) && slices.ContainsFunc(kept, g.answers):
		return handOver(kept[slices.IndexFunc(kept, g.answers)])
	case len(d.Learners) > 0:
		changes := []*raftpb.ConfChangeSingle{single(raftpb.ConfChangeAddNode, d.Learners[0])}
		leaver := g.replacedBy(statepb.NodeOf(d.Learners[0]), others)
		if leaver != 0 {
			changes = append(changes, single(raftpb.ConfChangeRemoveNode, leaver))
		}
		return func(ctx context.Context) error {
			if err := g.awaitLearner(ctx, d.Learners[0]); err != nil {
				return err
			} else if err := g.awaitVoters(ctx, d, leaver); err != nil {
				return err
			}
			return g.change(ctx, d, changes...)
		}
	case len(vacant) > 0:
		// The leader's own zone comes last, when it has someone to hand over to.
		node := vacant[max(0, slices.IndexFunc(vacant, func(n statepb.NodeID) bool { return g.host.Peers.Zone(n) != g.host.Peers.Zone(g.host.self) }))]
		if !g.knownWithout(d, g.replacedBy(node, others), g.reachable) { // the copy would be in vain
			return func(context.Context) error { return ErrVoterDown }
		}
		return func(ctx context.Context) error { return g.addLearner(ctx, d, node) }
	case len(others) > 0:
		return change(single(raftpb.ConfChangeRemoveNode, others[0]))
	case nodes[0] != g.host.self:
		return handOver(on(kept, nodes[0]))
	}
	return nil
}

// replacedBy picks the voter to go, if any, when a learner on node is promoted: the one on its own
// node, or else one that is already of no use, or else the one in its zone.
func (g *Group) replacedBy(node statepb.NodeID, surplus []statepb.ReplicaID) statepb.ReplicaID {
	if len(surplus) == 0 {
		return 0
	}
	rank := func(id statepb.ReplicaID) int {
		return slices.Index([]bool{
			statepb.NodeOf(id) == node, !g.answers(id), g.host.Peers.Zone(statepb.NodeOf(id)) == g.host.Peers.Zone(node), true,
		}, true)
	}
	return slices.MinFunc(surplus, func(a, b statepb.ReplicaID) int { return rank(a) - rank(b) })
}

// on is the one of replicas that is on a node, or zero.
func on(replicas []statepb.ReplicaID, node statepb.NodeID) statepb.ReplicaID {
	if i := slices.IndexFunc(replicas, func(id statepb.ReplicaID) bool { return statepb.NodeOf(id) == node }); i >= 0 {
		return replicas[i]
	}
	return 0
}

func single(kind raftpb.ConfChangeType, id statepb.ReplicaID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &kind, NodeId: &id}
}

func (g *Group) addLearner(ctx context.Context, d *statepb.Descriptor, node statepb.NodeID) error {
	client, hello, err := g.host.client(node)
	if err != nil {
		return err
	}
	// The node may have a removed replica, which Adopt destroys. A majority must first know that it has been removed.
	if on(d.Electors(), node) == 0 {
		if _, err := g.propose(ctx, emptyEntry, new(replpb.Done)); err != nil {
			return err
		}
	}
	adoptCtx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	id := statepb.NewReplicaID(node)
	if _, err := client.Adopt(adoptCtx, &replpb.AdoptRequest{Hello: hello, Replica: id, Shard: d}); err != nil {
		return api.FromStatus(err)
	}
	if err := g.change(ctx, d, single(raftpb.ConfChangeAddLearnerNode, id)); err != nil {
		return err
	}
	return g.announceLearner(ctx, id) // while it is being filled
}

// change proposes changes to d, and returns once d is no longer the descriptor.
// Raft drops a change silently while another is pending, hence the repeats.
func (g *Group) change(ctx context.Context, d *statepb.Descriptor, changes ...*raftpb.ConfChangeSingle) error {
	change := &raftpb.ConfChangeV2{Changes: changes, Context: binary.BigEndian.AppendUint64(nil, d.Generation)}
	// Even one voter comes or goes by way of a joint state. Otherwise the old majority and the
	// new might share only one disk, and if that went back nobody would think to ask the rest.
	if slices.ContainsFunc(changes, func(c *raftpb.ConfChangeSingle) bool {
		return c.GetType() == raftpb.ConfChangeAddNode || slices.Contains(d.Voters, c.GetNodeId())
	}) {
		change.Transition = new(raftpb.ConfChangeTransitionJointImplicit)
	}
	for again := false; ; again = true {
		g.do(func() {
			switch {
			case !g.active():
			case len(changes) > 0:
				_ = g.raft.ProposeConfChange(change)
			case again: // raft leaves the joint state as it applies an entry, unless it was handing over just then
				_ = g.raft.Propose(nil)
			}
		})
		soon, cancel := context.WithTimeout(ctx, 2*tickInterval)
		err := g.await(soon, func() (bool, error) {
			if !g.Leads() {
				return false, ErrElsewhere
			}
			return g.Descriptor() != d && g.log.applied >= g.Descriptor().Generation, nil
		})
		cancel()
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}

func (g *Group) awaitLearner(ctx context.Context, learner statepb.ReplicaID) error {
	const nearEnough = 100 // entries
	for {
		err, ready := ErrElsewhere, false
		g.do(func() {
			g.raft.WithProgress(func(id statepb.ReplicaID, _ raft.ProgressType, p tracker.Progress) {
				if id == learner && g.Leads() && g.answers(id) {
					err, ready = nil, p.State == tracker.StateReplicate && p.Match+nearEnough >= g.written
				}
			})
		})
		if ready || err != nil {
			return err
		}
		if _, err := wait(ctx, g, time.After(tickInterval/10)); err != nil {
			return err
		}
	}
}

func (g *Group) handOver(ctx context.Context, to statepb.ReplicaID) {
	g.do(func() {
		if g.answers(to) {
			g.raft.TransferLeader(to)
		}
	})
	ctx, cancel := context.WithTimeout(ctx, electionTicks*tickInterval)
	defer cancel()
	for g.Leads() && ctx.Err() == nil && g.host.ctx.Err() == nil { // if it fails, the next request comes here again
		soon, cancel := context.WithTimeout(ctx, tickInterval/4)
		_ = g.await(soon, func() (bool, error) { return !g.Leads(), nil })
		cancel()
		g.do(g.remindSuccessor)
	}
}

// remindSuccessor repeats what raft says only once. A successor that has yet to apply its
// own promotion ignores that, and the shard takes no writes until raft gives up, a second later.
func (g *Group) remindSuccessor() {
	successor := g.raft.BasicStatus().LeadTransferee
	g.raft.WithProgress(func(id statepb.ReplicaID, _ raft.ProgressType, p tracker.Progress) {
		if id == successor && p.Match >= g.written {
			g.send(&raftpb.Message{Type: new(raftpb.MsgTimeoutNow), From: &g.self, To: &id, Term: new(g.term)})
		}
	})
}

// Adopt implements replpb.ReplicationServer. The new replica lives only in
// memory until its snapshot arrives, and is a learner until after that.
func (h *Host) Adopt(_ context.Context, r *replpb.AdoptRequest) (*replpb.Done, error) {
	if err := h.greet(r.Hello); err != nil {
		return nil, err
	}
	span := r.Shard.GetSpan().Keys()
	if span.Empty() || statepb.NodeOf(r.Replica) != h.self {
		return nil, errors.New("malformed request")
	} else if err := h.AdmitSnapshot(true); err != nil {
		return nil, err
	}
	if g := h.roster.Load().byID[r.Shard.Shard()]; g != nil && g.Outlived(r.Shard) {
		if err := g.Destroy(r.Shard); err != nil {
			return nil, err
		}
	}
	// An heir comes first: it can vote at once, and a newcomer in its place would need the quorum that it makes.
	if voter := on(r.Shard.Electors(), h.self); voter != 0 {
		h.inherit(voter, r.Shard)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if held := h.Overlapping(span); len(held) > 0 {
		return nil, fmt.Errorf("a replica of shard %d still holds those keys here", held[0].id)
	}
	empty := &raftLog{db: h.DB, id: r.Shard.Shard(), hardState: new(raftpb.HardState), conf: new(raftpb.ConfState)}
	g, err := h.newGroup(r.Shard, r.Replica, empty, nil, new(replpb.Vouching))
	if err == nil {
		h.enlist(g)
	}
	return &replpb.Done{}, err
}

// Outlived reports whether the shard, which is now d, has gone on without this
// replica. It is also true of a new replica that has yet to be added.
func (g *Group) Outlived(d *statepb.Descriptor) bool {
	return d.Shard() == g.id && !d.Has(g.self) && d.Generation >= g.Descriptor().Generation
}

// Leaving reports whether the replica is being replaced, or has been. It may never hear of another entry.
func (g *Group) Leaving() bool {
	d := g.Descriptor()
	return !g.Leads() && !slices.Contains(d.Voters, g.self) && !slices.Contains(d.Learners, g.self)
}

// Newcomer reports whether the replica has been adopted, and has yet to get its snapshot.
func (g *Group) Newcomer() bool { return g.Machine() == nil && !g.Descriptor().Has(g.self) }

// Abandoned reports whether the replica was adopted, and then heard nothing more.
func (g *Group) Abandoned() (abandoned bool) {
	g.do(func() { abandoned = g.Newcomer() && g.unheard > 10*electionTicks })
	return abandoned
}

// Destroy removes the replica and its data. It leaves last behind, to tell any
// peer that wakes from an old disk where the shard went.
func (g *Group) Destroy(last *statepb.Descriptor) error {
	if err := g.freeze(); err != nil {
		return err
	}
	h := g.host
	batch := h.DB.NewBatch()
	defer batch.Close()
	if m := g.Machine(); m != nil {
		m.Close()
		for _, e := range keys.Extents(g.id, g.Span()) {
			_ = batch.DeleteRange(e.Start, e.End, nil)
		}
	}
	if !g.Newcomer() { // which never lived here
		_ = batch.DeleteRange(keys.Group(g.id, 0), keys.Group(g.id, 0xff), nil)
		statepb.Store(batch, keys.Group(g.id, keys.Tombstone), last)
	}
	if key, b := g.bequest(last); b != nil {
		statepb.Store(batch, key, b)
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		h.fail(err)
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.setRoster(slices.DeleteFunc(slices.Clone(h.Groups()), func(other *Group) bool { return other == g }))
	g.leader.Store(0)
	close(g.gone)
	if _, again := h.removed[g.id]; !again && g.Machine() != nil { // a shard only ever shrinks
		h.removed[g.id] = g.Span()
	}
	h.Log.Debug("replica removed", "shard", g.id)
	return nil
}

// TakeRemoved returns the keys of the replicas that have been destroyed since it was last called. They hold their space until they are compacted.
func (h *Host) TakeRemoved() (removed map[keys.ShardID]keys.Span) {
	h.mu.Lock()
	defer h.mu.Unlock()
	removed, h.removed = h.removed, map[keys.ShardID]keys.Span{}
	return removed
}
