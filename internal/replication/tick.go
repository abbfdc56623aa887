package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Raft's heartbeats would cost a node with hundreds of groups more than its real
// work. So nodes watch each other instead, and a group's clock runs only while
// something is amiss: the leader's while a live follower lags, a follower's
// while it has no leader or an unanswered read. Time affects only how soon a
// group recovers, never what it answers.
const (
	tickInterval  = 100 * time.Millisecond
	electionTicks = 10
)

type ticking struct {
	// restless makes a leader send one more heartbeat.
	restless bool
	// orphaned counts the ticks without a leader, and orphanedIn is the last leader's term.
	orphaned   int
	orphanedIn uint64
	// undecided counts the ticks without a leader in this term.
	undecided int
	// favourite: its node led the shard from which this one has just been split.
	favourite bool
	// unheard counts the ticks since a leader last treated it as a member. To answer its reads is not that.
	unheard int
	// puttingOff: it has dropped entries for the sake of the disk, and does not ask for them again before the next tick.
	puttingOff bool
}

func (h *Host) tickForever() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-h.ctx.Done():
			return
		}
		disturbed := h.transport.tick(h.writer.tick() || h.Aside() || h.registering())
		for _, g := range h.Groups() {
			g.do(func() { g.tick(disturbed) })
		}
	}
}

// tick is told the nodes with which messages may have been lost since the last one.
func (g *Group) tick(disturbed []statepb.NodeID) {
	if g.frozen {
		return
	}
	g.unheard++
	g.puttingOff = false
	for id := range g.absent {
		if g.absent[id]++; !g.Descriptor().Has(id) {
			delete(g.absent, id)
		} else if g.absent[id]%2 == 1 {
			g.ask(id, 0)
		}
	}
	if g.vouching.Doubted {
		g.inquire()
		return
	}
	if g.vouching.RolledBack && g.caughtUp() && g.log.applied >= g.written { // a split that has yet to be applied hands the mark on
		g.clearRolledBack()
	}
	if r := g.reads.asked; r != nil {
		if r.age++; r.age > 1 {
			g.askAgain()
		}
	}
	if g.Leads() {
		if g.cannotApply() {
			g.resign()
		}
		g.tickLeader(disturbed)
		return
	}
	if slices.Contains(disturbed, g.Leader()) {
		g.probe()
	}
	g.forgetDeadLeader()
	if g.leader.Load() == 0 {
		g.tickOrphan()
	} else if g.reads.asked != nil {
		g.raft.Tick()
	}
}

func (g *Group) tickLeader(disturbed []statepb.NodeID) {
	status := g.raft.BasicStatus()
	unsettled := g.restless || g.reads.asked != nil || status.LeadTransferee != 0 || status.GetCommit() < g.written
	answering := 0
	g.raft.WithProgress(func(id statepb.ReplicaID, role raft.ProgressType, p tracker.Progress) {
		unsettled = unsettled || slices.Contains(disturbed, statepb.NodeOf(id))
		if g.answers(id) {
			unsettled = unsettled || p.Match < g.written || p.State != tracker.StateReplicate
			if role == raft.ProgressTypePeer {
				answering++
			}
		}
	})
	if unsettled || answering <= len(g.Descriptor().Electors())/2 {
		g.restless = false
		g.raft.Tick()
	}
}

// answers reports whether a replica's node is alive, and has not disowned it.
func (g *Group) answers(id statepb.ReplicaID) bool {
	_, absent := g.absent[id]
	return id == g.self || g.host.transport.alive(statepb.NodeOf(id)) && !absent
}

// forgetDeadLeader also forgets one that has removed itself, and so stepped down without a word.
func (g *Group) forgetDeadLeader() {
	if leader := g.leader.Load(); leader != 0 && !g.Leads() && (g.shuns(leader) || !g.answers(leader)) {
		g.forgetLeader()
	}
}

func (g *Group) forgetLeader() { _ = g.raft.ForgetLeader() }

// candidateSeen runs before a request for a vote is stepped. Raft ignores such a
// request while it believes in a leader, so this is the time to check that belief.
func (g *Group) candidateSeen(candidate statepb.ReplicaID) {
	switch g.leader.Load() {
	case g.self:
		g.restless = true
	case candidate:
		g.forgetLeader()
	default:
		g.forgetDeadLeader()
		g.probe()
	}
}

// tickOrphan does not wait out an election timeout, because the leader is known
// to be gone. The voters stand in turn, until one of them starts a new term.
// If that term finds no leader, they begin again.
func (g *Group) tickOrphan() {
	const ticksPerTurn = 2
	g.abandonReads()
	g.askWhatIsCommitted()
	g.raft.Tick()
	standing := slices.DeleteFunc(slices.Clone(g.Descriptor().Electors()), func(id statepb.ReplicaID) bool { return !g.answers(id) })
	slices.Sort(standing)
	if turn := slices.Index(standing, g.self); turn >= 0 && g.undecided >= g.timeToWin() && g.Machine() != nil {
		turn = (turn + int(g.id%64)) % len(standing) // so that one node does not win them all
		if g.favourite || g.orphaned%(ticksPerTurn*len(standing)) == ticksPerTurn*turn {
			_ = g.raft.Campaign()
		}
	}
	g.orphaned++
	g.undecided++
	g.favourite = g.favourite && g.orphaned < electionTicks
	g.doubtAgainIfStuck()
}

// timeToWin is how many ticks this term's candidate is left alone. It doubles with
// each term that is lost, or on slow disks no election would ever be finished.
func (g *Group) timeToWin() int {
	const first, mostDoublings = 3, 8
	if g.term <= g.orphanedIn {
		return 0
	}
	return first << min(g.term-g.orphanedIn-1, mostDoublings)
}
