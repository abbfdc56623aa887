package replication

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

func (g *Group) applyForever() {
	for {
		if _, err := wait(g.host.ctx, g, g.applyWake); err != nil {
			return
		}
		g.mu.Lock()
		work := g.toApply
		g.toApply = nil
		g.mu.Unlock()
		for _, m := range work {
			for _, e := range m.Entries {
				if err := g.applyOrWait(e); err != nil {
					g.host.fail(fmt.Errorf("applying the log: %w", err))
					return
				}
			}
			g.do(func() { g.finished(m.Responses) })
		}
	}
}

// apply writes an entry's effects and the fact that it has been applied in one
// batch, so that after any crash the store has both or neither.
func (g *Group) apply(e *raftpb.Entry) (err error) {
	if err := g.host.ctx.Err(); err != nil {
		return err
	}
	var h header
	var body []byte
	if e.GetType() == raftpb.EntryNormal {
		h, body = parseEntry(e.Data)
	}
	batch := g.host.DB.NewBatch()
	defer batch.Close()
	g.recordProgress(batch, e, h.spare)

	var result any
	switch {
	case e.GetType() == raftpb.EntryConfChangeV2:
		err = g.applyConfChange(batch, e)
	case h.kind == commandEntry:
		result, err = g.Machine().Apply(batch, e.GetIndex(), body)
	case h.kind == splitEntry:
		result, err = g.applySplit(batch, e, body)
	case h.kind == emptyEntry:
		err = batch.Commit(pebble.NoSync)
	default:
		err = fmt.Errorf("entry %d is of an unknown kind, %d; this node needs a newer mews", e.GetIndex(), h.kind)
	}
	if err != nil {
		return err
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	g.log.applied = e.GetIndex()
	g.log.slot(e.GetIndex()).entry = nil
	if answered, ok := g.proposals[h.serial]; ok {
		answered <- answer{result: result}
		delete(g.proposals, h.serial)
	}
	g.announce()
	return nil
}

// recordProgress also truncates the log. Doing so early and often lets most
// entries die in Pebble's memory, before they reach a table.
func (g *Group) recordProgress(batch *pebble.Batch, e *raftpb.Entry, spare uint64) {
	const worthEntries, worthBytes = 16, 256 << 10
	g.mu.Lock()
	l := g.log
	if g.stateless() { // its log is all that it could catch another replica up from
		spare = 0
	}
	if spare = min(spare, l.applied); spare > l.truncated && l.slot(spare).term != unknownTerm &&
		(spare-l.truncated >= worthEntries || l.bytes >= worthBytes) {
		l.truncate(batch, spare)
	}
	progress := &replpb.Progress{
		Replica: g.self, Applied: e.GetIndex(), AppliedTerm: e.GetTerm(),
		Truncated: l.truncated, TruncatedTerm: l.truncatedTerm, Stateless: g.stateless(),
	}
	g.mu.Unlock()
	statepb.Store(batch, keys.Group(g.id, keys.Progress), progress)
	if progress.Stateless {
		_ = batch.Set(keys.Node("format"), []byte(StatelessFormat), nil)
	}
}

// applyConfChange skips a change that was worked out from an older descriptor.
func (g *Group) applyConfChange(batch *pebble.Batch, e *raftpb.Entry) error {
	change := new(raftpb.ConfChangeV2)
	if err := proto.Unmarshal(e.Data, change); err != nil {
		return err
	}
	d := g.Descriptor().Edit()
	current := len(change.Context) == 8 && binary.BigEndian.Uint64(change.Context) == d.Generation
	if change.LeaveJoint() {
		current = len(d.Outgoing) > 0
	}
	if !current {
		return batch.Commit(pebble.NoSync)
	}
	var conf *raftpb.ConfState
	g.do(func() { conf, g.restless = g.raft.ApplyConfChange(change), true })
	if conf == nil {
		return ErrElsewhere // the node is stopping
	}
	if change.LeaveJoint() {
		d.Left = slices.DeleteFunc(slices.Clone(d.Outgoing), func(id statepb.ReplicaID) bool { return slices.Contains(conf.Voters, id) })
	}
	d.Generation, d.Voters, d.Learners, d.Outgoing = e.GetIndex(), conf.Voters, conf.Learners, conf.VotersOutgoing
	statepb.Store(batch, keys.Group(g.id, keys.Descriptor), d)
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	g.setState(d, g.Machine())
	return nil
}

func (g *Group) applySplit(batch *pebble.Batch, e *raftpb.Entry, body []byte) (done bool, err error) {
	var split replpb.Split
	if err := split.UnmarshalVT(body); err != nil {
		return false, err
	}
	at, span := keys.Key(split.At), g.Span()
	left, right := g.Descriptor().Edit(), g.Descriptor().Edit()
	if at == span.Start || !span.Contains(at) || len(left.Outgoing) > 0 {
		return false, batch.Commit(pebble.NoSync)
	}
	left.Generation, left.Span = e.GetIndex(), statepb.FromSpan(keys.Span{Start: span.Start, End: at})
	right.Generation, right.Span = e.GetIndex(), statepb.FromSpan(keys.Span{Start: at, End: span.End})
	right.Id, right.Left = split.Child, nil
	statepb.Store(batch, keys.Group(g.id, keys.Descriptor), left)
	storeNewReplica(batch, right, g.self, e.GetTerm())
	if g.stateless() {
		progress := emptyLog(g.self, e.GetIndex(), e.GetTerm())
		progress.Stateless = true
		statepb.Store(batch, keys.Group(right.Shard(), keys.Progress), progress)
	}
	vouching := g.childsVouching(e.GetIndex())
	statepb.Store(batch, keys.Group(right.Shard(), keys.Vouching), vouching)

	if err := g.Machine().Split(batch, at, right.Shard()); err != nil {
		return false, err
	}
	child, err := g.host.loadGroup(right.Shard())
	if err != nil {
		g.host.fail(err) // the split has been stored, so it must not be tried again
		return false, err
	}
	child.favourite = g.Leads()
	if !child.favourite {
		child.orphaned = -electionTicks // leave the first turns to the favourite
	}
	// The keys must have an owner here at all times, or another replica could be adopted for them.
	g.host.mu.Lock()
	defer g.host.mu.Unlock()
	g.setState(left, g.Machine())
	g.host.enlist(child)
	if !vouching.Doubted && g.mayHaveApplied(e.GetIndex()) { // the disk has come under doubt just now
		child.do(child.doubt)
	}
	if g.Leads() {
		const followersApply = 10 * time.Millisecond
		g.host.running.Go(func() {
			time.Sleep(followersApply)
			child.do(func() { child.tick(nil) })
		})
	}
	return true, nil
}
