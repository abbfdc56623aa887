package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A raftLog is the part of one replica's log that has been synced. It implements
// raft.Storage, under its group's lock. Entries stay in memory until they are
// applied; only a follower that lags makes the leader read one from the store.
type raftLog struct {
	db *pebble.DB
	id keys.ShardID

	hardState *raftpb.HardState // as it was at the start
	conf      *raftpb.ConfState

	truncated, truncatedTerm uint64
	slots                    []slot // from truncated+1
	bytes                    int
	applied                  uint64
	// lastConfChange is the index of the last entry that changes the replicas.
	lastConfChange uint64
	// firstOnly makes Entries return one entry, and keep it in memory (lag.go).
	firstOnly bool
	// noteDamage and fail are its group's and its host's.
	noteDamage func(error) bool
	fail       func(error)
}

type slot struct {
	term  uint64
	size  int
	entry *raftpb.Entry
	// unread: it is in or near damage, and of unknown size. So it is sent by itself.
	unread bool
}

// unknownTerm is that of an applied entry in a damaged stretch of the log, within which the term has changed.
const unknownTerm = 0

func loadLog(db *pebble.DB, d *statepb.Descriptor, p *replpb.Progress) (*raftLog, error) {
	l := &raftLog{db: db, id: d.Shard(), hardState: new(raftpb.HardState)}
	l.reset(d, p)
	value, closer, err := db.Get(keys.Group(l.id, keys.HardState))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(proto.Unmarshal(value, l.hardState), closer.Close()); err != nil {
		return nil, err
	}
	// A new commit index is not worth a write of its own, so the stored one may lag.
	l.hardState.Commit = new(max(l.hardState.GetCommit(), p.Applied))

	// Entries below the truncation are left behind if damage has kept them from being read, or deleted.
	err = statepb.Each(db, keys.Extent{Start: keys.Group(l.id, keys.Log, l.truncated+1), End: logExtent(l.id).End}, func(_, value []byte) error {
		e := new(raftpb.Entry)
		if err := proto.Unmarshal(value, e); err != nil {
			return err
		}
		if e.GetIndex() != l.last()+1 {
			return fmt.Errorf("%w: the log skips from entry %d to %d", workspace.Corrupt, l.last(), e.GetIndex())
		}
		l.append([]*raftpb.Entry{e})
		l.slots[len(l.slots)-1].entry = nil
		return nil
	})
	if err == nil && l.last() < l.hardState.GetCommit() {
		err = fmt.Errorf("%w: the log ends at %d, before its committed entry %d", workspace.Corrupt, l.last(), l.hardState.GetCommit())
	}
	return l, err
}

// loadDamagedLog is loadLog for a log with damage among its applied entries. It keeps them all, since a replica
// that lacks some may have the only sound copy, and nobody could send it a snapshot. That replica can then
// take each entry from whichever leader can read it.
func loadDamagedLog(db *pebble.DB, d *statepb.Descriptor, p *replpb.Progress) (*raftLog, error) {
	l, err := loadLog(db, d, emptyLog(p.Replica, p.Applied, p.AppliedTerm))
	if err != nil {
		return nil, err
	}
	applied := slices.Repeat([]slot{{unread: true}}, int(p.Applied-p.Truncated))
	read := func(i int) bool {
		entry := make([]*raftpb.Entry, 1)
		if failed := l.fill(p.Truncated+1+uint64(i), entry); failed != nil && !unreadable(failed) {
			err = failed
		} else if e := entry[0]; e != nil { // the damage may come just after it
			applied[i], l.bytes = slot{term: e.GetTerm(), size: len(e.Data)}, l.bytes+len(e.Data)
		}
		return !applied[i].unread
	}
	// A read that fails may be slow, so a long hole is crossed in strides, and its end is then found from behind.
	for i, lastRead := 0, -1; i < len(applied) && err == nil; i += 1 + (i-lastRead)/2 {
		if read(i) {
			lastRead = i
		}
	}
	for i := len(applied) - 1; i >= 0 && err == nil; i-- {
		if applied[i].unread && (i == len(applied)-1 || !applied[i+1].unread) {
			read(i)
		}
	}
	if err != nil {
		return nil, err
	} else if len(applied) > 0 {
		applied[len(applied)-1].term = p.AppliedTerm
	}
	inferTerms(applied, p.TruncatedTerm)
	l.truncated, l.truncatedTerm, l.slots = p.Truncated, p.TruncatedTerm, append(applied, l.slots...)
	return l, nil
}

// inferTerms gives each hole the term that is on both its sides, if there is one. Terms never fall.
func inferTerms(slots []slot, termBefore uint64) {
	hole := 0
	for i, s := range slots {
		if s.term == unknownTerm {
			continue
		}
		for ; hole < i && s.term == termBefore; hole++ {
			slots[hole].term = s.term
		}
		hole, termBefore = i+1, s.term
	}
}

func (l *raftLog) reset(d *statepb.Descriptor, p *replpb.Progress) {
	l.conf, l.applied = confState(d), p.Applied
	l.truncated, l.truncatedTerm, l.slots, l.bytes = p.Truncated, p.TruncatedTerm, nil, 0
}

func (l *raftLog) last() uint64 { return l.truncated + uint64(len(l.slots)) }

func (l *raftLog) lastTerm() uint64 {
	term, _ := l.Term(l.last())
	return term
}

func (l *raftLog) appliedTerm() uint64 {
	term, _ := l.Term(l.applied)
	return term
}

func (l *raftLog) slot(index uint64) *slot { return &l.slots[index-l.truncated-1] }

// append replaces whatever the log has from the first of entries onwards.
func (l *raftLog) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	keep := int(entries[0].GetIndex() - l.truncated - 1)
	l.forget(l.slots[keep:])
	l.slots = l.slots[:keep]
	for _, e := range entries {
		l.slots = append(l.slots, slot{term: e.GetTerm(), size: len(e.Data), entry: e})
		l.bytes += len(e.Data)
		if e.GetType() != raftpb.EntryNormal {
			l.lastConfChange = e.GetIndex()
		}
	}
}

func (l *raftLog) forget(slots []slot) {
	for _, s := range slots {
		l.bytes -= s.size
	}
	clear(slots)
}

// truncate drops the entries up to index, in memory and in batch.
func (l *raftLog) truncate(batch *pebble.Batch, index uint64) {
	for i := l.truncated + 1; i <= index; i++ {
		_ = batch.Delete(keys.Group(l.id, keys.Log, i), nil)
	}
	n := index - l.truncated
	l.truncated, l.truncatedTerm = index, l.slot(index).term
	l.forget(l.slots[:n])
	l.slots = slices.Clone(l.slots[n:])
}

func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, l.conf, nil
}

func (l *raftLog) FirstIndex() (uint64, error) { return l.truncated + 1, nil }
func (l *raftLog) LastIndex() (uint64, error)  { return l.last(), nil }

func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.truncated:
		return 0, raft.ErrCompacted
	case index == l.truncated:
		return l.truncatedTerm, nil
	case index > l.last():
		return 0, raft.ErrUnavailable
	case l.slot(index).term == unknownTerm:
		return 0, raft.ErrCompacted
	}
	return l.slot(index).term, nil
}

func (l *raftLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= l.truncated {
		return nil, raft.ErrCompacted
	} else if hi > l.last()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	for size, i := uint64(0), lo; i < hi; i++ {
		s := l.slot(i)
		if size += uint64(s.size); i > lo && (size > maxSize || l.firstOnly || s.unread || l.slot(lo).unread) {
			break
		}
		entries = append(entries, s.entry)
	}
	if err := l.fill(lo, entries); err != nil {
		if l.noteDamage(err) && lo <= l.applied {
			return beforeDamage(entries)
		}
		l.fail(fmt.Errorf("reading the log of shard %d: %w", l.id, err))
		panic(broken{fmt.Sprintf("reading the log of shard %d: %v", l.id, err)})
	}
	if l.firstOnly && len(entries) > 0 {
		l.slot(lo).entry = entries[0]
	}
	return entries, nil
}

// beforeDamage is the entries that could be read. If there are none, the follower is sent a snapshot.
func beforeDamage(entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if first := slices.Index(entries, nil); first == 0 {
		return nil, raft.ErrCompacted
	} else if first > 0 {
		return entries[:first], nil
	}
	return entries, nil
}

// fill reads those of entries that are nil, in one pass over the store. The first has index lo.
func (l *raftLog) fill(lo uint64, entries []*raftpb.Entry) error {
	for len(entries) > 0 && entries[len(entries)-1] != nil {
		entries = entries[:len(entries)-1]
	}
	if len(entries) == 0 {
		return nil
	}
	next, hi := lo, lo+uint64(len(entries))
	err := statepb.Each(l.db, keys.Extent{Start: keys.Group(l.id, keys.Log, lo), End: keys.Group(l.id, keys.Log, hi)}, func(_, value []byte) error {
		e := new(raftpb.Entry)
		err := proto.Unmarshal(value, e)
		if err == nil && e.GetIndex() == next {
			entries[next-lo] = e
			next++
		}
		return err
	})
	if err == nil && next < hi {
		err = fmt.Errorf("entry %d is missing", next)
	}
	return err
}

// Snapshot only promises one. The real one is cut when it is sent, and may be newer.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	term, err := l.Term(l.applied)
	if err != nil { // the entry being applied has truncated the log up to itself
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.applied), Term: &term}}, nil
}
