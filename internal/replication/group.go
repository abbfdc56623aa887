package replication

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// ErrElsewhere says that this replica cannot do it now: it does not lead, has no
// leader, or is gone. A command that was answered so may still be applied.
var ErrElsewhere = errors.New("this replica cannot serve that now")

// A Group is this node's replica of one shard.
type Group struct {
	host  *Host
	id    keys.ShardID
	self  statepb.ReplicaID
	start keys.Key

	state     atomic.Pointer[state]
	leader    atomic.Uint64 // a ReplicaID, or zero
	damaged   atomic.Bool
	scrubbing scrubbing
	applyWake chan struct{}
	gone      chan struct{}

	mu   sync.Mutex
	raft *raft.RawNode
	log  *raftLog
	term uint64
	// written is where the log will end once the writer has caught up.
	written uint64
	// busy counts what the writer and the applier have yet to finish.
	busy    int
	toApply []*raftpb.Message
	// frozen shuts out all input, while the replica's state is replaced or removed.
	frozen bool
	// blocked: damage keeps the next entry from being applied.
	blocked bool
	// mayDropState: if the next try at that entry fails too, the replica goes on without its state (stateless.go).
	mayDropState bool
	// restoring is raft's request to install the snapshot that it has just been given.
	restoring *raftpb.Message
	// changed is closed when an entry is applied, the leader changes or the group falls idle.
	changed chan struct{}

	serial    uint64 // names proposals and reads; it starts at random, so no run reuses a name
	proposals map[uint64]chan answer
	reads     reads
	partner   partner

	ticking
	vouching *replpb.Vouching
	inquiry  *inquiry
	// absent counts the ticks since a peer's node first said that it has no such replica.
	absent    map[statepb.ReplicaID]int
	moving    bool
	announced announcement
	// handedOver is the leader's request to take over, while that has to wait.
	handedOver *raftpb.Message
}

// state is what may be read without the lock.
type state struct {
	descriptor *statepb.Descriptor
	span       keys.Span // the descriptor's, which every read wants
	machine    Machine
}

func (g *Group) setState(d *statepb.Descriptor, m Machine) {
	g.state.Store(&state{d, d.Span.Keys(), m})
}

type answer struct {
	result any
	err    error
}

// Descriptor is the shard as of the last entry applied.
func (g *Group) Descriptor() *statepb.Descriptor { return g.state.Load().descriptor }

// Span is the keys that the replica owns.
func (g *Group) Span() keys.Span { return g.state.Load().span }

// Machine is the replica's state, or nil if it has yet to get a snapshot.
func (g *Group) Machine() Machine { return g.state.Load().machine }

// Leader is the node that is thought to lead, or zero.
func (g *Group) Leader() statepb.NodeID { return statepb.NodeOf(g.leader.Load()) }

// Leads reports whether this replica thinks that it leads. It may be wrong.
func (g *Group) Leads() bool { return g.leader.Load() == g.self }

// do runs fn under the lock, and then starts whatever work raft asks for.
func (g *Group) do(fn func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.stopIfBroken()
	if g.host.ctx.Err() != nil {
		return
	}
	fn()
	for g.raft.HasReady() {
		g.handle(g.raft.Ready())
	}
	g.partner.alone = false
}

func (g *Group) stopIfBroken() {
	switch p := recover().(type) {
	case nil:
	case broken:
		g.host.fail(p)
	default:
		panic(p)
	}
}

// handle never blocks: it only hands work to the transport, the writer and the applier.
func (g *Group) handle(ready raft.Ready) {
	newTerm := ready.HardState != nil && ready.GetTerm() != g.term
	if newTerm {
		g.term, g.undecided = ready.GetTerm(), 0
	}
	if ready.SoftState != nil {
		g.leader.Store(ready.Lead)
	}
	if newTerm || ready.SoftState != nil {
		g.leaderChanged()
	}
	for _, s := range ready.ReadStates {
		g.readConfirmed(s)
	}
	for _, m := range ready.Messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			g.write(m, ready.MustSync)
		case raft.LocalApplyThread:
			g.busy++
			g.toApply = append(g.toApply, m)
			signal(g.applyWake)
		default:
			g.send(m)
		}
	}
}

func (g *Group) leaderChanged() {
	g.abandonProposals()
	g.orphaned, g.restless = 0, true
	if g.leader.Load() != 0 {
		g.orphanedIn = g.term
		g.askAgain()
	}
	if g.Leads() {
		g.host.Log.Debug("leading", "shard", g.id, "term", g.term)
	}
	g.announce()
}

// send passes m to another replica, or back to this one.
func (g *Group) send(m *raftpb.Message) {
	switch {
	case !g.maySend(m):
	case m.GetTo() == g.self:
		_ = g.raft.Step(m) // raft made it
	case m.GetTo() == raft.None: // the reply to what nobody sent (promotion.go)
	case m.GetType() == raftpb.MsgSnap:
		g.host.running.Go(func() { g.sendSnapshot(m) })
	case !g.partner.spares(m):
		g.restless = g.restless || m.GetType() == raftpb.MsgApp
		g.host.transport.send(parcel{g.address(m.GetTo()), m})
		g.waiveVote(m)
	}
}

func (g *Group) address(to statepb.ReplicaID) *replpb.Message {
	return &replpb.Message{Shard: uint64(g.id), From: g.self, To: to}
}

// receive steps a message from another replica.
func (g *Group) receive(m *raftpb.Message) {
	if g.frozen || g.forkedFromSender(m) || !g.mayReceive(m) {
		return
	}
	if g.provesLoss(m) {
		g.host.lostEnds.Store(nil)
		g.doubt()
		g.host.running.Go(func() { // the other replicas share the disk
			if err := g.host.distrustDisk(true); err != nil {
				g.host.fail(err)
			}
		})
		return
	}
	delete(g.absent, m.GetFrom())
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if g.unheard = 0; g.putsOff(m) {
			return
		}
	case raftpb.MsgHeartbeatResp:
		g.reads.heardFrom = m.GetFrom()
		g.stepHeartbeatAnswer(m)
		return
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.candidateSeen(m.GetFrom())
	case raftpb.MsgReadIndex:
		if !g.mayConfirmReads() || g.answerAsPair(m) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if g.busy > 0 { // raft refuses while a change of replicas is unapplied, and nobody asks twice
			g.handedOver = m
			return
		}
	}
	_ = g.raft.Step(m) // it fails only for a sender that is no longer a replica
}

// bulkBytes is the most of a log or a snapshot that is taken in without asking whether the disk can bear it.
const bulkBytes = 64 << 10

// putsOff reports whether to drop m for the sake of the disk. The leader sends it again, as it does any that is lost.
// Only entries that are committed already are put off, and only in bulk, so a follower that keeps up is never slowed.
func (g *Group) putsOff(m *raftpb.Message) bool {
	n := len(m.Entries)
	if n == 0 { // each heartbeat asks where the log ends, and the answer would bring the same entries again
		return g.puttingOff && m.GetType() == raftpb.MsgApp
	} else if m.Entries[n-1].GetIndex() > m.GetCommit() {
		return false
	}
	size := parcel{raft: m}.size()
	g.puttingOff = size > bulkBytes && !g.host.AdmitCatchUp(size)
	return g.puttingOff
}

// finished notes that the writer or the applier is done with one piece of work.
func (g *Group) finished(responses []*raftpb.Message) {
	for _, m := range responses {
		g.send(m)
	}
	if g.busy--; g.busy > 0 {
		return
	}
	if m := g.handedOver; m != nil {
		g.handedOver = nil
		g.receive(m)
	}
	if g.frozen {
		g.announce()
	}
}

// descriptorLags reports whether a change of replicas is committed, and not yet applied here.
func (g *Group) descriptorLags() bool {
	return g.log.applied < min(g.log.lastConfChange, g.raft.BasicStatus().GetCommit())
}

func (g *Group) announce() {
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

// await returns once done, which runs under the lock, says so.
func (g *Group) await(ctx context.Context, done func() (bool, error)) error {
	for {
		g.mu.Lock()
		ok, err := done()
		if ok || err != nil {
			g.mu.Unlock()
			return err
		}
		if g.changed == nil {
			g.changed = make(chan struct{})
		}
		changed := g.changed
		g.mu.Unlock()
		if _, err := wait(ctx, g, changed); err != nil {
			return err
		}
	}
}

// wait receives from c, unless the caller, the replica or the node goes first.
func wait[T any](ctx context.Context, g *Group, c <-chan T) (v T, err error) {
	select {
	case v = <-c:
		return v, nil
	case <-ctx.Done():
		return v, ctx.Err()
	case <-g.gone:
	case <-g.host.ctx.Done():
	}
	return v, ErrElsewhere
}

// freeze shuts out all input, and waits until nothing is being written or applied.
func (g *Group) freeze() error {
	mine := false
	g.do(func() {
		if mine = !g.frozen; mine {
			g.frozen = true
		}
	})
	if !mine {
		return ErrElsewhere
	}
	return g.await(g.host.ctx, func() (bool, error) {
		if g.blocked { // it may never finish
			g.frozen = false
			return false, ErrElsewhere
		}
		return g.busy == 0, nil
	})
}

func (g *Group) thaw() {
	g.do(func() {
		if g.frozen = false; g.vouching.Doubted { // perhaps since it was frozen
			g.saveVouching()
		}
	})
}

// active reports whether the replica takes part in its group.
func (g *Group) active() bool { return !g.frozen && !g.vouching.Doubted }
