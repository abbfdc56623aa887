package replication

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A doubted replica cannot wait for a voter that is gone: one whose node is lost, or no longer has it.
// But that voter may have been the only one to know that the shard has moved, or what it has committed.
// So its silence proves nothing, and three rules stand in for its answer.
//
//   - No learner is promoted until the voters that stay have it on disk as a learner, and a
//     doubted replica that finds a voter gone asks the learners too.
//   - It also has its node ask every other for the shard's descriptor, and waits for all that are not lost.
//   - A replica whose disk is known to have been rolled back is as good as gone itself, unless it can
//     tell that another has all that it lost (logends.go). It waits for ever if the voters that are gone
//     could have committed something on their own.

// ErrVoterDown refuses a move that would add a voter without the knowledge of one that stays.
var ErrVoterDown = workspace.Errorf(workspace.Invalid, "a shard cannot take a new voter while one that it keeps is down; see mews status")

// MayAddVoter reports whether a shard may take a new voter while some of those that it
// keeps know nothing of that. They and one old disk must be no majority of its present voters.
func MayAddVoter(voters, unaware int) bool { return unaware == 0 || unaware+1 <= voters/2 }

// knownWithout reports whether enough of d's voters will know of a new one. The leaver, if there is one, need not.
func (g *Group) knownWithout(d *statepb.Descriptor, leaver statepb.ReplicaID, knows func(statepb.ReplicaID) bool) bool {
	unaware := 0
	for _, id := range d.Voters {
		if id != leaver && !knows(id) && !g.missing(id) && !g.host.Peers.Lost(statepb.NodeOf(id)) {
			unaware++
		}
	}
	return MayAddVoter(len(d.Voters), unaware)
}

// An announcement is an entry that was proposed after a learner had been added. Whoever syncs
// an entry also syncs how much was committed before it, and so knows of the learner after a power cut.
type announcement struct {
	learner statepb.ReplicaID
	index   uint64
}

// announceLearner makes the learner's announcement, unless this replica has already.
func (g *Group) announceLearner(ctx context.Context, learner statepb.ReplicaID) (err error) {
	made := false
	if g.do(func() { made = g.announced.learner == learner }); made || !g.Descriptor().Has(learner) {
		return nil
	}
	if _, err = g.propose(ctx, emptyEntry, new(replpb.Done)); err == nil {
		g.do(func() { g.announced = announcement{learner, g.log.applied} })
	}
	return err
}

// awaitVoters returns once enough of d's voters have the announcement of its first learner.
func (g *Group) awaitVoters(ctx context.Context, d *statepb.Descriptor, leaver statepb.ReplicaID) error {
	if err := g.announceLearner(ctx, d.Learners[0]); err != nil {
		return err
	}
	for {
		err, known := ErrElsewhere, false
		g.do(func() {
			synced := map[statepb.ReplicaID]bool{}
			g.raft.WithProgress(func(id statepb.ReplicaID, _ raft.ProgressType, p tracker.Progress) {
				synced[id] = p.Match >= g.announced.index
			})
			switch {
			case !g.Leads():
			case !g.knownWithout(d, leaver, g.reachable):
				err = ErrVoterDown
			default:
				err, known = nil, g.knownWithout(d, leaver, func(id statepb.ReplicaID) bool { return synced[id] })
			}
		})
		if known || err != nil {
			return err
		}
		if _, err := wait(ctx, g, time.After(tickInterval/50)); err != nil {
			return err
		}
	}
}

func (g *Group) reachable(id statepb.ReplicaID) bool {
	return g.host.transport.alive(statepb.NodeOf(id))
}

// isGone is for a replica with an inquiry under way.
func (g *Group) isGone(id statepb.ReplicaID) bool {
	node := statepb.NodeOf(id)
	return id != g.self && node == g.host.self || g.host.Peers.Lost(node) || g.inquiry.answers[id].GetAbsent()
}

func (g *Group) anyVoterGone() bool {
	return slices.ContainsFunc(g.inquiry.newest.Electors(), g.isGone)
}

// askedAround reports whether all the other nodes have shown their maps since it was first called in this inquiry.
func (g *Group) askedAround() bool {
	h, q := g.host, g.inquiry
	if q.searchesNeeded == 0 {
		q.searchesNeeded = h.searchesBegun.Load() + 1
	}
	done := h.searchesEnded.Load() >= q.searchesNeeded
	if !done {
		signal(h.searchWanted)
	}
	return done
}

// silentMembers is the nodes whose maps the replica is waiting for.
func (g *Group) silentMembers() []statepb.NodeID {
	if g.inquiry.searchesNeeded <= g.host.searchesEnded.Load() || !g.anyVoterGone() {
		return nil
	}
	return *g.host.silentMembers.Load()
}

// searchForever asks around once for all the replicas that want it at a time.
func (h *Host) searchForever() {
	for {
		select {
		case <-h.searchWanted:
		case <-h.ctx.Done():
			return
		}
		begun := h.searchesBegun.Add(1)
		silent, err := h.FetchMaps(h.ctx)
		if err != nil {
			h.fail(err)
			return
		}
		if h.silentMembers.Store(&silent); len(silent) == 0 {
			h.searchesEnded.Store(begun)
			continue
		}
		select {
		case <-time.After(5 * tickInterval):
		case <-h.ctx.Done():
		}
	}
}

// tooFewLeft reports whether this replica's disk is known to be old, and a majority may have forgotten a commit.
// If it counts the awaited too, it tells what would come of declaring them lost.
func (g *Group) tooFewLeft(awaited ...statepb.ReplicaID) bool {
	return g.vouching.RolledBack && g.majorityForgot(!g.lossIsCovered(), awaited)
}

func (g *Group) majorityForgot(countSelf bool, awaited []statepb.ReplicaID) bool {
	q := g.inquiry
	mostForgot := func(voters []statepb.ReplicaID) bool {
		remember := slices.DeleteFunc(slices.Clone(voters), func(id statepb.ReplicaID) bool {
			return id == g.self && countSelf || g.isGone(id) || q.answers[id].GetRolledBack() || slices.Contains(awaited, id)
		})
		// A sole voter has nobody to ask (confirm.go), and one that is being joined by a second has told it everything.
		return len(voters) > 1 && len(voters)-len(remember) > len(voters)/2
	}
	return mostForgot(q.newest.Voters) || mostForgot(q.newest.Outgoing)
}

// Stranded reports whether the replica's disk is known to be old, and the voters that answer are too few to make up for that.
func (g *Group) Stranded() (stranded bool) {
	g.do(func() { stranded = g.inquiry != nil && g.tooFewLeft(g.awaited()...) })
	return stranded
}

// ConfirmNewest takes the operator's word that the disk has not been rolled back. Its replicas still ask their peers.
func (h *Host) ConfirmNewest() {
	for _, g := range h.Groups() {
		g.do(g.clearRolledBack)
	}
}

func (g *Group) clearRolledBack() {
	if g.vouching.RolledBack && !g.frozen {
		g.vouching.RolledBack = false
		g.saveVouching()
	}
}
