package replication

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Raft assumes that a replica remembers its votes and the entries that it has
// acknowledged. A disk restored from an old copy does not, and looks just like
// an ordinary restart. So unless the machine vouches for the disk (witness.go),
// every replica starts out doubted: it drops all of Raft's messages, and asks
// every other voter what it has on disk.
//
// Any vote that it has forgotten was for a candidate that had that term, and any
// entry came from a leader that had it. So the answers bound what it could have
// promised, and from then on it keeps those promises as if it had made them.
// While the voters change, that takes more care: see promotion.go, leaver.go and gone.go.

// An inquiry is one round of questions.
type inquiry struct {
	round   uint64
	answers map[statepb.ReplicaID]*replpb.Testimony
	// newest is the best descriptor known: the disk's own may name replicas long gone.
	newest *statepb.Descriptor
	// searchesNeeded is what the host's count of searches must reach, or zero (gone.go).
	searchesNeeded uint64
}

func newInquiry(d *statepb.Descriptor) *inquiry {
	return &inquiry{round: rand.Uint64() | 1, answers: map[statepb.ReplicaID]*replpb.Testimony{}, newest: d}
}

// inquire asks those who have yet to answer.
func (g *Group) inquire() {
	if g.inquiry == nil {
		g.inquiry = newInquiry(g.Descriptor())
	}
	g.inquiry.consider(g.host.Peers.Newest(g.start))
	for _, id := range g.awaited() {
		g.ask(id, g.inquiry.round)
	}
	if g.tooFewLeft() || len(g.silentMembers()) > 0 { // one that was absent may yet split off, or be given its newest disk again
		for id := range g.inquiry.answers {
			g.ask(id, g.inquiry.round)
		}
	}
	g.concludeIfHeard()
}

func (q *inquiry) consider(d *statepb.Descriptor) {
	if d.GetId() != q.newest.Id || d.Generation <= q.newest.Generation {
		return
	}
	if !slices.Equal(d.Left, q.newest.Left) { // those who have answered were not asked to shun them
		*q = *newInquiry(d)
	}
	q.newest = d
}

// seconded reports whether any other voter has answered, and still has its replica.
// Without one, the shard may well be alive on nodes that this disk has never heard of.
func (g *Group) seconded() bool {
	return slices.ContainsFunc(g.inquiry.newest.Electors(), func(id statepb.ReplicaID) bool {
		answer := g.inquiry.answers[id]
		return answer != nil && !answer.Absent
	})
}

func (g *Group) concludeIfHeard() {
	// A sole voter has nobody to ask, but its disk may be from before the shard grew.
	alone := func() bool { return slices.Equal(g.inquiry.newest.Electors(), []statepb.ReplicaID{g.self}) }
	if alone() {
		if !g.host.Peers.Confirmed() {
			return
		}
		g.inquiry.consider(g.host.Peers.Newest(g.start)) // any earlier look may have been before the confirmation
	}
	heard := func() bool { return g.seconded() && len(g.awaited()) == 0 && !g.tooFewLeft() }
	if heard() && g.anyVoterGone() {
		if !g.askedAround() {
			return
		}
		g.inquiry.consider(g.host.Peers.Newest(g.start))
	}
	if !g.forkedFrom(g.inquiry.newest) && (alone() || heard()) {
		g.vouching.WentOnAlone = alone() && !g.host.firstRun
		g.conclude()
	}
}

// AwaitsConfirmation reports whether the replica may be an old copy, and knows of no other voter to ask.
func (g *Group) AwaitsConfirmation() (awaits bool) {
	g.do(func() {
		if !g.vouching.Doubted || g.frozen {
			return
		}
		known := inquiry{newest: g.Descriptor()}
		if g.inquiry != nil {
			known.newest = g.inquiry.newest
		}
		known.consider(g.host.Peers.Newest(g.start))
		awaits = slices.Equal(known.newest.Electors(), []statepb.ReplicaID{g.self})
	})
	return awaits
}

func (g *Group) ask(id statepb.ReplicaID, round uint64) {
	m := g.address(id)
	m.Question = &replpb.Testimony{Round: round, LogTerm: g.log.lastTerm(), LogIndex: g.log.last(), Shard: g.Descriptor()}
	if g.inquiry != nil {
		m.Question.Shun = g.inquiry.newest.Left
	}
	g.host.transport.send(parcel{Message: m})
}

// awaited is the voters that must still be asked. One whose node is lost, or has no such replica, counts as heard.
// So does the one that this replica is to replace on its own node.
func (g *Group) awaited() []statepb.ReplicaID {
	seconded := g.seconded()
	return slices.DeleteFunc(g.inquiry.mayLead(g.anyVoterGone()), func(id statepb.ReplicaID) bool {
		node := statepb.NodeOf(id)
		return node == g.host.self || g.host.Peers.Lost(node) || g.inquiry.answers[id] != nil && seconded
	})
}

// Awaits is the nodes that a doubted replica has yet to hear from, or that
// have fallen silent with a log which it must have before it can help elect a leader.
func (g *Group) Awaits() (nodes []statepb.NodeID) {
	if registrars := g.host.awaitedRegistrars.Load(); registrars != nil {
		return slices.Clone(*registrars)
	}
	g.do(func() {
		var awaited []statepb.ReplicaID
		if g.inquiry != nil {
			if awaited = g.awaited(); len(awaited) == 0 {
				nodes = slices.Clone(g.silentMembers())
			}
		} else if g.stuck() {
			awaited = g.silentVoters()
		}
		for _, id := range awaited {
			nodes = append(nodes, statepb.NodeOf(id))
		}
	})
	return nodes
}

// testify answers a restarted replica.
func (g *Group) testify(to statepb.ReplicaID, question *replpb.Testimony) {
	if g.frozen || g.descriptorLags() || g.forkedFrom(question.Shard) {
		return // it will ask again, when the descriptor is up to date
	}
	delete(g.absent, to)
	g.restless = true
	switch restarted := question.Round != 0; {
	case restarted && g.Leads() && g.overestimates(to, question):
		// Raft has no way to lower what it thinks a follower has, but a new term starts from nothing.
		g.raiseTerm(g.term + 1)
		_ = g.raft.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
		return
	case restarted && to == g.leader.Load():
		g.forgetLeader()
	}
	g.shun(question.Shun)
	// Speak only of what is on disk, after everything that is on its way there.
	term, applied, appliedTerm := g.term, g.log.applied, g.log.appliedTerm()
	g.host.writer.enqueue(job{group: g, then: func() {
		m := g.address(to)
		m.Answer = &replpb.Testimony{
			Round: question.Round, Term: term, LogTerm: g.log.lastTerm(), LogIndex: g.log.last(),
			Shard: g.Descriptor(), Absent: g.Newcomer(), Applied: applied, AppliedTerm: appliedTerm,
			Undecided: g.log.lastConfChange > applied, Mapped: g.host.mapped(question), RolledBack: g.vouching.RolledBack,
		}
		g.host.transport.send(parcel{Message: m})
	}})
}

// overestimates reports whether this leader counts on entries that a follower may not have.
func (g *Group) overestimates(follower statepb.ReplicaID, has *replpb.Testimony) (over bool) {
	g.raft.WithProgress(func(id statepb.ReplicaID, _ raft.ProgressType, p tracker.Progress) {
		if id == follower && p.Match > 0 {
			term, err := g.log.Term(has.LogIndex)
			over = p.Match > has.LogIndex || err != nil || term != has.LogTerm
		}
	})
	return over
}

func (g *Group) raiseTerm(term uint64) {
	_ = g.raft.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
}

// disown answers a message for a replica that this node does not have.
func (h *Host) disown(m *replpb.Message) {
	answer := &replpb.Testimony{Round: m.Question.GetRound(), Absent: true, Mapped: h.mapped(m.Question)}
	if m.Question != nil {
		last := new(statepb.Descriptor)
		if found, err := statepb.Load(h.DB, keys.Group(keys.ShardID(m.Shard), keys.Tombstone), last); err != nil {
			return
		} else if found {
			answer.Shard = last
		}
	}
	h.transport.send(parcel{Message: &replpb.Message{Shard: m.Shard, From: m.To, To: m.From, Answer: answer}})
}

// mapped is what this node's map has for the shard of a doubted replica's question, or nil.
func (h *Host) mapped(question *replpb.Testimony) *statepb.Descriptor {
	if question.GetRound() == 0 {
		return nil
	}
	return h.Peers.Newest(question.Shard.GetSpan().Keys().Start)
}

func (g *Group) hear(from statepb.ReplicaID, answer *replpb.Testimony) {
	if _, known := g.absent[from]; !answer.Absent {
		delete(g.absent, from)
		g.restless = true
	} else if !known && g.Descriptor().Has(from) {
		g.absent[from] = 0
	}
	g.learnWhatIsCommitted(answer)
	q := g.inquiry
	if q == nil || answer.Round != q.round || g.frozen {
		return
	}
	q.answers[from] = answer
	q.consider(answer.Shard)
	q.consider(answer.Mapped)
	g.concludeIfHeard()
}

// conclude takes on every promise that the replica might have made.
func (g *Group) conclude() {
	g.shun(g.inquiry.newest.Left)
	v := g.lasting()
	if end, known := g.lostEnd(); known && g.majorityForgot(true, nil) { // the candidate that it voted for may have forgotten too
		v.Term = max(v.Term, end.Term)
	}
	for id, a := range g.inquiry.answers {
		v.Term, v.Reach = max(v.Term, a.Term), max(v.Reach, a.LogIndex)
		if g.inquiry.binds(id) && satisfies(v, a.LogTerm, a.LogIndex) {
			v.LogTerm, v.LogIndex = a.LogTerm, a.LogIndex
		}
		g.ask(id, 0) // an idle leader then sends a heartbeat, in place of those that were dropped
	}
	g.vouching, g.inquiry, g.orphaned = v, nil, 0
	if v.Term > g.term {
		g.raiseTerm(v.Term)
		g.orphanedIn = v.Term
	}
	g.saveVouching()
}

// binds reports whether a replica has answered with a log that can be elected. To ignore others loses nothing, since every change of
// voters is joint: a newcomer knows that it votes before the old majority ceases to count, and a leaver is not needed after.
func (q *inquiry) binds(id statepb.ReplicaID) bool {
	d := q.answers[id].GetShard()
	return d != nil && slices.Contains(d.Electors(), id) && slices.Contains(q.newest.Electors(), id)
}

// lasting is what carries over from one inquiry to the next.
func (g *Group) lasting() *replpb.Vouching {
	v := g.vouching
	return &replpb.Vouching{Term: v.Term, Reach: v.Reach, Shunned: v.Shunned, RolledBack: v.RolledBack, WentOnAlone: v.WentOnAlone}
}

func (g *Group) saveVouching() {
	encoded := statepb.Encode(g.vouching)
	g.host.writer.enqueue(job{group: g, write: g.withHardState(func(batch *pebble.Batch) {
		_ = batch.Set(keys.Group(g.id, keys.Vouching), encoded, nil)
	})})
}

// satisfies reports whether a log that ends at this entry is as new as any that v may have acknowledged.
func satisfies(v *replpb.Vouching, term, index uint64) bool {
	return cmp.Or(cmp.Compare(term, v.LogTerm), cmp.Compare(index, v.LogIndex)) >= 0
}

// caughtUp reports whether the replica has again all that it may have forgotten.
func (g *Group) caughtUp() bool { return satisfies(g.vouching, g.log.lastTerm(), g.log.last()) }

func (g *Group) mayReceive(m *raftpb.Message) bool {
	if g.vouching.Doubted {
		if q := g.inquiry; q != nil && q.answers[m.GetFrom()] == nil && !slices.Contains(q.newest.Electors(), m.GetFrom()) {
			g.ask(m.GetFrom(), q.round) // a stranger, who may know of a newer descriptor
		}
		return false
	}
	if g.ignores(m) {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgPreVote: // it promises nothing, and may be the only way for its sender to learn the term
		return satisfies(g.vouching, m.GetLogTerm(), m.GetIndex())
	case raftpb.MsgVote:
		return m.GetTerm() > g.vouching.Term && satisfies(g.vouching, m.GetLogTerm(), m.GetIndex())
	case raftpb.MsgTimeoutNow:
		return g.caughtUp()
	}
	return true
}

// maySend keeps a replica from standing, which is a vote for its own log, until it has caught up.
func (g *Group) maySend(m *raftpb.Message) bool {
	// One that takes itself for the only voter asks nobody else.
	stands := m.GetType() == raftpb.MsgPreVote || m.GetType() == raftpb.MsgPreVoteResp && m.GetTo() == g.self
	return !stands || !g.vouching.Doubted && g.caughtUp() // it may have stood just before it was doubted again
}

// doubtAgainIfStuck starts over when nobody turns up with the log that was
// reported, as happens if its only holder has since lost its own disk.
func (g *Group) doubtAgainIfStuck() {
	if g.stuck() && len(g.silentVoters()) == 0 {
		g.vouching = g.lasting()
		g.vouching.Doubted = true
	}
}

func (g *Group) stuck() bool { return g.orphaned > 5*electionTicks && !g.caughtUp() }

func (g *Group) silentVoters() []statepb.ReplicaID {
	return slices.DeleteFunc(slices.Clone(g.Descriptor().Electors()), func(id statepb.ReplicaID) bool {
		node := statepb.NodeOf(id)
		return g.host.transport.alive(node) || g.host.Peers.Lost(node)
	})
}
