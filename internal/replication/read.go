package replication

import (
	"context"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// reads batches read-index requests. A caller never joins the one in flight,
// which may have been confirmed before the caller arrived.
type reads struct {
	asked, next *read
	heardFrom   statepb.ReplicaID // the last to answer a heartbeat
}

type read struct {
	name      uint64
	age       int // in ticks
	confirmed chan struct{}
	index     uint64
	impatient *time.Timer
}

// CatchUp returns once the replica has applied everything that its group had
// committed when CatchUp was called. It needs a quorum, and trusts no clock.
func (g *Group) CatchUp(ctx context.Context) error {
	var r *read
	g.do(func() {
		if g.active() && g.leader.Load() != 0 {
			r = g.nextRead()
		}
	})
	if r == nil {
		return ErrElsewhere
	}
	if _, err := wait(ctx, g, r.confirmed); err != nil {
		return err
	} else if r.index == 0 {
		return ErrElsewhere
	}
	return g.await(ctx, func() (bool, error) {
		if g.log.applied < r.index && g.blocked || g.stateless() {
			return false, ErrElsewhere
		}
		return g.log.applied >= r.index, nil
	})
}

func (g *Group) nextRead() *read {
	if g.reads.next == nil {
		g.serial++
		g.reads.next = &read{name: g.serial, confirmed: make(chan struct{})}
	}
	r := g.reads.next
	g.askNext()
	return r
}

func (g *Group) askNext() {
	if g.reads.asked == nil {
		if g.reads = (reads{asked: g.reads.next}); g.reads.asked != nil {
			g.askAlone(g.reads.asked)
		}
		g.askAgain()
	}
}

// askAgain may reuse the name: any answer to it was given after its callers arrived.
func (g *Group) askAgain() {
	if r := g.reads.asked; r != nil && g.active() && g.mayConfirmReads() {
		g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, r.name))
	}
}

// mayConfirmReads is false on a leader that does not yet know what is committed.
// Raft checks this too, but not for a group with one voter.
func (g *Group) mayConfirmReads() bool {
	return !g.Leads() || len(g.Descriptor().Electors()) > 1 || g.knowsAllCommitted()
}

// knowsAllCommitted is true of a leader once it has applied an entry of its own term.
func (g *Group) knowsAllCommitted() bool { return g.log.appliedTerm() == g.term }

func (g *Group) readConfirmed(s raft.ReadState) {
	r := g.reads.asked
	if r == nil || len(s.RequestCtx) != 8 || binary.BigEndian.Uint64(s.RequestCtx) != r.name {
		return
	}
	if r.index, g.reads.asked, g.partner.id = s.Index, nil, g.reads.heardFrom; r.impatient != nil {
		r.impatient.Stop()
	}
	close(r.confirmed)
	g.askNext()
}

// abandonReads sends their callers elsewhere.
func (g *Group) abandonReads() {
	for _, r := range []*read{g.reads.asked, g.reads.next} {
		if r != nil {
			close(r.confirmed)
		}
	}
	g.reads = reads{}
}

// probe makes a follower check that its leader still leads: it keeps ticking
// until the read has been answered, or it has given up on that leader.
func (g *Group) probe() {
	if g.active() && g.leader.Load() != 0 && g.reads.asked == nil {
		g.nextRead()
	}
}
