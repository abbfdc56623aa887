package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A sole voter has nobody to ask whether its disk is old, so it goes on an operator's word. If that was
// mistaken, the shard now has two histories, which Raft cannot tell apart: both may have used the same
// terms. Only the sole voter's log can add a second voter, so any other voter that turns up gives it away.
// Once the mistaken history has gained voters too, only package membership can tell (its fork.go).

// ErrTwoHistories stops a node whose history began with a sole voter's old disk, once it finds that the shard has gone on elsewhere.
var ErrTwoHistories = workspace.Errorf(workspace.Invalid,
	"there are two histories of this cluster, and this node's comes from an old copy of the founder's disk, which served while the cluster went on without it")

func (g *Group) alone() bool {
	return slices.Equal(g.Descriptor().Electors(), []statepb.ReplicaID{g.self})
}

// neverHadCompany reports whether the replica has served as the sole voter, and its log has never named another.
// An old copy that has asked the other voters, and is catching up, has not served.
func (g *Group) neverHadCompany() bool {
	v := g.vouching
	served := v.WentOnAlone || !v.Doubted && v.Term == 0
	return served && g.alwaysAlone()
}

func (g *Group) alwaysAlone() bool {
	return g.alone() && len(g.Descriptor().Left) == 0 && g.log.lastConfChange <= g.log.applied
}

// NeverShared is the keys whose shards have never had another voter, as far as this disk knows.
func (h *Host) NeverShared() (spans []keys.Span) {
	for _, g := range h.Groups() {
		g.do(func() {
			switch last := len(spans) - 1; {
			case !g.alwaysAlone():
			case last >= 0 && spans[last].End == g.start:
				spans[last].End = g.Span().End
			default:
				spans = append(spans, g.Span())
			}
		})
	}
	return spans
}

// forkedFrom reports whether d is of another history, and if so stops the node.
func (g *Group) forkedFrom(d *statepb.Descriptor) bool {
	theirs, ours := d.GetSpan().Keys(), g.Span()
	forked := g.neverHadCompany() && theirs.Start < ours.End && ours.Start < theirs.End &&
		slices.ContainsFunc(d.Electors(), func(id statepb.ReplicaID) bool { return id != g.self })
	if forked {
		g.host.fail(ErrTwoHistories)
	}
	return forked
}

// forkedFromSender is the same for a message that only a voter sends.
func (g *Group) forkedFromSender(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgPreVote, raftpb.MsgVote:
		return g.neverHadCompany() && g.forkedFrom(&statepb.Descriptor{Span: g.Descriptor().Span, Voters: []statepb.ReplicaID{m.GetFrom()}})
	}
	return false
}

// CheckHistory stops the node if any of these, which other nodes have shown it, is of another history than its own.
func (h *Host) CheckHistory(shards []*statepb.Descriptor) (err error) {
	for _, d := range shards {
		for _, g := range h.Overlapping(d.GetSpan().Keys()) {
			if !g.alone() {
				continue
			}
			g.do(func() {
				if g.forkedFrom(d) {
					err = ErrTwoHistories
				}
			})
		}
	}
	return err
}

// Alone reports whether the node has the only voter of some shard.
func (h *Host) Alone() bool { return slices.ContainsFunc(h.Groups(), (*Group).alone) }

// ServesAlone reports whether some replica that has never had a fellow voter trusts its disk.
func (h *Host) ServesAlone() bool {
	return slices.ContainsFunc(h.Groups(), func(g *Group) (serves bool) {
		g.do(func() { serves = g.neverHadCompany() && !g.vouching.Doubted })
		return serves
	})
}
