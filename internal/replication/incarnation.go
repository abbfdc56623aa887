package replication

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A witness knows only of its own machine. A copy of the node's directory may have run on
// another since, or be running there now. So each run of a node is a numbered incarnation.
//
// Every node keeps the latest incarnation of every other, and listens to no earlier one. It passes
// on what it learns ahead of its next message, and has it on disk before its next promise. A copy
// starts out doubted, and so promises nothing until all its fellow voters know of it. Whichever of
// them the original then meets tells it that it has been superseded, and it doubts itself in turn.

// ErrInUseElsewhere stops a node whose place has been taken while it ran.
var ErrInUseElsewhere = workspace.Errorf(workspace.Invalid,
	"another process has taken this node's place, so a copy of its directory is in use elsewhere; stop one of the two for good, and erase its directory")

type incarnations struct {
	// mu is taken before the host's lock.
	mu     sync.Mutex
	latest map[statepb.NodeID]learnt // this node's own too
	// changes counts those to latest.
	changes uint64
	// accounted is this node's earlier incarnations whose writes the disk has, or is known to lack, in order.
	// Those before the first are taken to be accounted for too. The last alone would not do, since
	// an old disk that is restarted a few times before it meets a peer gets past the runs that it has missed.
	accounted []*replpb.Incarnation
}

const mostAccounted = 256

var accountedKey = keys.Node("earlier-runs")

type learnt struct {
	*replpb.Incarnation
	change uint64
}

func compareIncarnations(a, b *replpb.Incarnation) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetRestarts(), b.GetRestarts()))
}

func incarnationKey(node statepb.NodeID) []byte {
	return fmt.Appendf(keys.Node("incarnation/"), "%08x", node)
}

func (k *incarnations) set(i *replpb.Incarnation) {
	k.changes++
	k.latest[i.Node] = learnt{i, k.changes}
}

// incarnate loads what the node knew, and adds this run to batch. A run that the witness vouches
// for stays in its epoch, so that no number of restarts takes it past a copy that has run elsewhere.
func (h *Host) incarnate(batch *pebble.Batch, lastSyncs uint64, vouched bool) error {
	k := &h.incarnations
	k.latest = map[statepb.NodeID]learnt{}
	if err := statepb.Each(h.DB, keys.Extent{Start: keys.Node("incarnation/"), End: keys.Node("incarnation0")}, func(_, value []byte) error {
		i := new(replpb.Incarnation)
		defer k.set(i)
		return i.UnmarshalVT(value)
	}); err != nil {
		return err
	}
	last := k.latest[h.self].Incarnation
	own := &replpb.Incarnation{Node: h.self, Epoch: last.GetEpoch() + 1, Run: h.run, Supersedes: last.GetRun()}
	if vouched {
		own.Epoch, own.Restarts = last.GetEpoch(), last.GetRestarts()+1
	}
	earlier := new(replpb.Runs)
	if _, err := statepb.Load(h.DB, accountedKey, earlier); err != nil {
		return err
	} else if last != nil {
		last.Syncs = lastSyncs
		earlier.Runs = append(earlier.Runs[max(len(earlier.Runs)-mostAccounted, 0):], last)
	}
	k.accounted = earlier.Runs
	statepb.Store(batch, accountedKey, earlier)
	k.set(own)
	statepb.Store(batch, incarnationKey(h.self), own)
	return nil
}

// latestOf is nil for a node of which nothing is known.
func (k *incarnations) latestOf(node statepb.NodeID) *replpb.Incarnation {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.latest[node].Incarnation
}

// since is what has been learnt after so many changes, and their number now.
func (k *incarnations) since(changes uint64) (news []*replpb.Incarnation, now uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if changes < k.changes {
		for _, known := range k.latest {
			if known.change > changes {
				news = append(news, known.Incarnation)
			}
		}
	}
	return news, k.changes
}

// learnIncarnations takes in what a peer knows. An error has stopped the node.
func (h *Host) learnIncarnations(news ...*replpb.Incarnation) (err error) {
	k := &h.incarnations
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, i := range news {
		if i.GetNode() == h.self {
			err = cmp.Or(err, h.meetOwn(i))
		} else if compareIncarnations(i, k.latest[i.GetNode()].Incarnation) > 0 {
			h.saveIncarnation(i)
		}
	}
	if err != nil {
		h.fail(err)
	}
	return err
}

// saveIncarnation needs the lock.
func (h *Host) saveIncarnation(i *replpb.Incarnation) {
	h.incarnations.set(i)
	h.writer.enqueue(job{write: func(batch *pebble.Batch) { statepb.Store(batch, incarnationKey(i.Node), i) }})
}

// meetOwn deals with what a peer takes for this node's latest incarnation. It needs the lock,
// which keeps any frame from telling of a new incarnation until every replica is doubted.
func (h *Host) meetOwn(i *replpb.Incarnation) error {
	k := &h.incarnations
	own := k.latest[h.self].Incarnation
	superseded := compareIncarnations(i, own) >= 0
	switch {
	case i.Run == h.run || !superseded && k.accountsFor(i):
		return nil
	case superseded && i.Supersedes == h.run:
		return ErrInUseElsewhere
	}
	if len(h.Groups()) > 0 {
		h.Log.Warn("this node has run on another disk since it last ran on this one, so each replica will ask its peers")
	}
	if h.lostEnds.Load().outdatedBy(i) {
		h.lostEnds.Store(nil)
	}
	trusted := i.Epoch >= own.Epoch // a later epoch began with every replica in doubt
	if err := h.distrustDisk(trusted); err != nil {
		return err
	}
	later := slices.DeleteFunc(slices.Clone(k.accounted), func(a *replpb.Incarnation) bool { return compareIncarnations(a, i) < 0 })
	earlier := &replpb.Runs{Runs: slices.Insert(later, 0, i)}
	k.accounted = earlier.Runs
	h.writer.enqueue(job{write: func(batch *pebble.Batch) { statepb.Store(batch, accountedKey, earlier) }})
	if trusted {
		h.saveIncarnation(&replpb.Incarnation{Node: h.self, Epoch: i.Epoch + 1, Run: h.run, Supersedes: i.Run})
	}
	return nil
}

// accountsFor needs the lock.
func (k *incarnations) accountsFor(i *replpb.Incarnation) bool {
	return slices.ContainsFunc(k.accounted, func(a *replpb.Incarnation) bool { return a.Run == i.Run }) ||
		len(k.accounted) > 0 && compareIncarnations(i, k.accounted[0]) < 0
}

// distrustDisk marks the doubted replicas as rolled back. With all, it first doubts the others, which may be at work.
func (h *Host) distrustDisk(all bool) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, g := range h.Groups() {
		g.do(func() {
			// One that has been serving alone has nobody to ask, and must not take its history to others (fork.go).
			if g.vouching.Doubted || all && !g.Newcomer() && !g.neverHadCompany() {
				g.doubt()
			}
		})
	}
	h.writer.enqueue(job{then: h.writer.eraseLogEnds})
	if !all {
		return nil
	}
	batch := h.DB.NewBatch()
	defer batch.Close()
	if err := h.doubtBequests(batch, true); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync) // the new incarnation syncs this too
}

// doubt starts an inquiry afresh, for a replica that has been shown to lack writes.
func (g *Group) doubt() {
	g.vouching, g.inquiry = g.lasting(), nil
	g.vouching.Doubted, g.vouching.RolledBack = true, true
	if g.frozen {
		return // thaw saves it
	}
	if g.raft.BasicStatus().RaftState != raft.StateFollower {
		g.raiseTerm(g.term + 1)
	}
	g.forgetLeader()
	g.saveVouching()
}

// provesLoss reports whether the leader counts on entries that this replica has acknowledged, and no longer has. Raft would panic.
func (g *Group) provesLoss(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgHeartbeat && m.GetTerm() >= g.term && m.GetCommit() > g.written
}
