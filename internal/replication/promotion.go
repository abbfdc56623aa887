package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A change of replicas takes effect when it is applied, and only a leader says what
// is committed. So if the leader goes at the wrong moment, a learner may have been
// promoted and not know it. Should it also have the longest log, it will vote for
// nobody else, and cannot stand itself. It gets out by asking the others.

// askWhatIsCommitted is for a replica without a leader.
func (g *Group) askWhatIsCommitted() {
	if !g.unsureOfChange() {
		return
	}
	for _, id := range g.Descriptor().Electors() {
		if statepb.NodeOf(id) != g.host.self {
			g.ask(id, 0)
		}
	}
}

func (g *Group) unsureOfChange() bool {
	return g.leader.Load() == 0 && !g.frozen && g.log.lastConfChange > g.raft.BasicStatus().GetCommit()
}

// learnWhatIsCommitted passes an answer on to raft as an empty append from nobody, which raft
// checks against its log. It takes the answer's term too, to shut out any leader that had another entry there.
func (g *Group) learnWhatIsCommitted(a *replpb.Testimony) {
	if !g.unsureOfChange() || a.Applied <= g.raft.BasicStatus().GetCommit() {
		return
	}
	if term, err := g.log.Term(a.Applied); err == nil && term == a.AppliedTerm {
		_ = g.raft.Step(&raftpb.Message{
			Type: new(raftpb.MsgApp), Term: new(max(g.term, a.Term)), Index: &a.Applied, LogTerm: &a.AppliedTerm, Commit: &a.Applied,
		})
	}
}

// mayLead is whom a doubted replica must ask. A learner may be leading already, if any voter has yet to
// apply a change, or is gone and cannot say what it had applied.
func (q *inquiry) mayLead(voterGone bool) []statepb.ReplicaID {
	unsure := voterGone
	for _, a := range q.answers {
		unsure = unsure || a.Undecided
	}
	if unsure {
		return slices.Concat(q.newest.Electors(), q.newest.Learners)
	}
	return slices.Clone(q.newest.Electors())
}
