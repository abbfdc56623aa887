package replication

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"slices"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// The witness also keeps where each replica's log ends, and has that before anything is acknowledged.
// So when the directory is put back and the machine is not rebooted, a replica knows how much it has lost.
// If some voter still has a log as new as that, no commit has gone with it, and it does not count as lost (gone.go).

// A logEnd bounds what one replica has promised. In the witness's file, they follow the count.
type logEnd struct {
	// Run, Epoch and Restarts are of the incarnation that wrote it.
	Run, Epoch, Restarts uint64
	Shard, Replica       uint64
	Term                 uint64
	LogTerm, LogIndex    uint64
}

// logEndBytes divides a page, so that a kill cannot cut the write of one short.
const logEndBytes = 64

// logEnds is those of one run.
type logEnds struct {
	incarnation *replpb.Incarnation
	of          map[keys.ShardID]logEnd
}

// readLogEnds is nil if the witness has none of that run's.
func (w *Witness) readLogEnds(run uint64) (ends *logEnds) {
	data, _ := io.ReadAll(io.NewSectionReader(w.file, logEndBytes, math.MaxInt32)) // any that are missing only make a shard wait
	for end, in := (logEnd{}), bytes.NewReader(data); binary.Read(in, binary.LittleEndian, &end) == nil; {
		if end.Run != run {
			continue
		} else if ends == nil {
			ends = &logEnds{&replpb.Incarnation{Run: run, Epoch: end.Epoch, Restarts: end.Restarts}, map[keys.ShardID]logEnd{}}
		}
		ends.of[keys.ShardID(end.Shard)] = end
	}
	return ends
}

// outdatedBy reports whether the node has had a run which the witness did not see, and which may have promised more.
func (e *logEnds) outdatedBy(i *replpb.Incarnation) bool {
	return e != nil && i.Run != e.incarnation.Run && compareIncarnations(i, e.incarnation) >= 0
}

// A keptEnd is a logEnd that this run has written, and where.
type keptEnd struct {
	logEnd
	offset int64
}

// recordLogEnd runs under the group's lock, between a sync and the messages that rest on it.
// A doubted replica has none, since it does not know what it has promised.
func (w *writer) recordLogEnd(g *Group) error {
	v := g.vouching
	if v.Doubted {
		return nil
	}
	end := logEnd{w.began.Run, w.began.Epoch, w.began.Restarts, uint64(g.id), g.self, max(g.term, v.Term), g.log.lastTerm(), g.log.last()}
	if !g.caughtUp() {
		end.LogTerm, end.LogIndex = v.LogTerm, v.LogIndex
	}
	kept, found := w.ends[g.id]
	if !found {
		kept.offset = int64(1+len(w.ends)) * logEndBytes
	} else if kept.logEnd == end {
		return nil
	}
	w.ends[g.id] = keptEnd{end, kept.offset}
	data, _ := binary.Append(nil, binary.LittleEndian, end) // its size is fixed
	return w.host.Witness.write(data, kept.offset)
}

// eraseLogEnds is for those that this run wrote before it learnt that its disk was old.
func (w *writer) eraseLogEnds() {
	if err := w.host.Witness.write(make([]byte, len(w.ends)*logEndBytes), logEndBytes); err != nil {
		w.host.fail(err)
	}
	clear(w.ends)
}

// lostEnd is where the replica's log ended before its disk was put back, if that is known.
func (g *Group) lostEnd() (end logEnd, known bool) {
	if ends := g.host.lostEnds.Load(); ends != nil && ends.of[g.id].Replica == g.self {
		return ends.of[g.id], true
	}
	return end, false
}

// lossIsCovered reports whether this replica, or a voter by whose answer it will be bound, has a log as new as the one that it lost.
func (g *Group) lossIsCovered() bool {
	end, known := g.lostEnd()
	lost := &replpb.Vouching{LogTerm: end.LogTerm, LogIndex: end.LogIndex}
	return known && (satisfies(lost, g.log.lastTerm(), g.log.last()) || slices.ContainsFunc(g.inquiry.newest.Electors(), func(id statepb.ReplicaID) bool {
		a := g.inquiry.answers[id]
		return g.inquiry.binds(id) && !g.isGone(id) && satisfies(lost, a.LogTerm, a.LogIndex)
	}))
}
