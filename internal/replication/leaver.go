package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A voter that has been removed, and does not know it, may still stand or lead on the
// strength of a promise that an old disk has forgotten. A doubted replica cannot wait to
// hear from it, since most voters are removed for being dead. So it has all the others
// promise to ignore the leaver, who needs a majority of them for anything.

func (g *Group) shuns(id statepb.ReplicaID) bool {
	return slices.Contains(g.Descriptor().Left, id) || slices.Contains(g.vouching.Shunned, id)
}

// ignores lets through a leaver's answers, and what it says in a past term: raft's reply to that makes it step down.
func (g *Group) ignores(m *raftpb.Message) bool {
	past := m.GetTerm() != 0 && m.GetTerm() < g.term
	return g.shuns(m.GetFrom()) && !past && !raft.IsResponseMsg(m.GetType())
}

// waiveVote counts a leaver's vote as given. To shun it is to know that the joint state has ended,
// so the new voters decide alone. Otherwise a leaver with the longest log could neither win nor let another.
func (g *Group) waiveVote(m *raftpb.Message) {
	granted := &raftpb.Message{From: m.To, To: m.From, Term: m.Term}
	switch m.GetType() {
	case raftpb.MsgPreVote:
		granted.Type = new(raftpb.MsgPreVoteResp)
	case raftpb.MsgVote:
		granted.Type = new(raftpb.MsgVoteResp)
	default:
		return
	}
	if g.shuns(m.GetTo()) && !slices.Contains(g.Descriptor().Voters, m.GetTo()) {
		_ = g.raft.Step(granted)
	}
}

// shun is on disk before any answer that follows it. The descriptor would not do, for that is not synced.
func (g *Group) shun(leavers []statepb.ReplicaID) {
	promised := func(id statepb.ReplicaID) bool { return slices.Contains(g.vouching.Shunned, id) }
	if unknown := slices.DeleteFunc(slices.Clone(leavers), promised); len(unknown) > 0 {
		g.vouching.Shunned = slices.Concat(g.vouching.Shunned, unknown)
		g.saveVouching()
	}
}

// hasYetToSplitOff reports whether this node is still to make a voter of d's shard, which can promise nothing until then.
func (h *Host) hasYetToSplitOff(id statepb.ReplicaID, d *statepb.Descriptor) bool {
	start := d.GetSpan().Keys().Start
	return slices.ContainsFunc(h.Overlapping(start.Only()), func(g *Group) bool { return g.self == id && g.start < start })
}
