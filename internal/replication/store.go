package replication

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// FirstGeneration is the generation of a new cluster's shards. Their logs begin
// after it, so that a replica with an empty log always needs a snapshot.
const FirstGeneration = 10

// Found adds to batch one replica of a new cluster's shard.
func Found(batch *pebble.Batch, d *statepb.Descriptor, self statepb.ReplicaID) {
	storeNewReplica(batch, d, self, 1)
}

// storeNewReplica writes a replica whose log is empty, and starts after d's generation.
func storeNewReplica(batch *pebble.Batch, d *statepb.Descriptor, self statepb.ReplicaID, term uint64) {
	id := d.Shard()
	statepb.Store(batch, keys.Group(id, keys.Descriptor), d)
	statepb.Store(batch, keys.Group(id, keys.Progress), emptyLog(self, d.Generation, term))
	_ = batch.Set(keys.Group(id, keys.HardState), encode(&raftpb.HardState{Term: &term}), nil)
}

func emptyLog(self statepb.ReplicaID, index, term uint64) *replpb.Progress {
	return &replpb.Progress{Replica: self, Applied: index, AppliedTerm: term, Truncated: index, TruncatedTerm: term}
}

func logExtent(id keys.ShardID) keys.Extent {
	return keys.Extent{Start: keys.Group(id, keys.Log), End: keys.Group(id, keys.Log+1)}
}

func storedReplicas(db *pebble.DB) (ids []keys.ShardID, err error) {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: keys.Groups.Start, UpperBound: keys.Groups.End})
	if err != nil {
		return nil, err
	}
	for ok := it.First(); ok; {
		id := keys.ShardOf(it.Key())
		if slices.Equal(it.Key(), keys.Group(id, keys.Descriptor)) { // it sorts first
			ids = append(ids, id)
		}
		ok = it.SeekGE(keys.Group(id, 0xff))
	}
	return ids, it.Close()
}

func (h *Host) loadGroup(id keys.ShardID) (*Group, error) {
	d, progress, vouching := new(statepb.Descriptor), new(replpb.Progress), new(replpb.Vouching)
	_, err1 := statepb.Load(h.DB, keys.Group(id, keys.Descriptor), d)
	_, err2 := statepb.Load(h.DB, keys.Group(id, keys.Progress), progress)
	_, err3 := statepb.Load(h.DB, keys.Group(id, keys.Vouching), vouching)
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	log, err := loadLog(h.DB, d, progress)
	if unreadable(err) { // this replica does not need the entries that it has applied
		h.Damaged(err)
		log, err = loadDamagedLog(h.DB, d, progress)
	}
	if err != nil {
		return nil, err
	}
	var machine Machine
	if progress.Applied == 0 { // an heir, which waits for its snapshot
		log.conf = new(raftpb.ConfState)
	} else if progress.Stateless {
		machine, err = noState{}, errStateless
	} else if machine, err = h.Load(id, d.Span.Keys()); unreadable(err) {
		machine = unloaded{err}
	} else if err != nil {
		return nil, err
	}
	g, groupErr := h.newGroup(d, progress.Replica, log, machine, vouching)
	g.NoteDamage(err)
	return g, groupErr
}

// newGroup makes a replica. One that has been adopted has no machine yet.
func (h *Host) newGroup(d *statepb.Descriptor, self statepb.ReplicaID, log *raftLog, m Machine, v *replpb.Vouching) (*Group, error) {
	g := &Group{
		host: h, id: d.Shard(), self: self, start: d.Span.Keys().Start,
		log: log, written: log.last(), vouching: v,
		proposals: map[uint64]chan answer{}, serial: rand.Uint64(),
		absent:    map[statepb.ReplicaID]int{},
		applyWake: make(chan struct{}, 1), gone: make(chan struct{}),
	}
	g.setState(d, m)
	log.noteDamage, log.fail = g.NoteDamage, h.fail
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: self, Storage: log, Applied: log.applied,
		ElectionTick: electionTicks, HeartbeatTick: 1,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 256, MaxInflightBytes: 4 << 20,
		MaxCommittedSizePerReady: 8 << 20, MaxUncommittedEntriesSize: 32 << 20,
		Logger: raftLogger{h.Log.With("shard", g.id)},
	})
	g.term = log.hardState.GetTerm()
	g.orphanedIn = g.term
	return g, err
}

func confState(d *statepb.Descriptor) *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters: slices.Clone(d.Voters), Learners: slices.Clone(d.Learners), VotersOutgoing: slices.Clone(d.Outgoing),
		AutoLeave: new(len(d.Outgoing) > 0),
	}
}

// encode marshals one of raft's messages, which cannot fail.
func encode(m proto.Message) []byte { return appendEncoded(nil, m) }

func appendEncoded(b []byte, m proto.Message) []byte {
	b, err := proto.MarshalOptions{}.MarshalAppend(b, m)
	if err != nil {
		panic(err)
	}
	return b
}
