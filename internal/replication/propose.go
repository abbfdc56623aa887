package replication

import (
	"context"
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A header starts the data of each ordinary entry.
type header struct {
	kind   entryKind
	serial uint64 // tells the proposer that the entry is its own
	// spare is the last entry that, when this one was proposed, no replica still needed.
	spare uint64
}

type entryKind byte

const (
	emptyEntry entryKind = iota
	commandEntry
	splitEntry
)

const headerSize = 17

func (h header) put(data []byte) {
	data[0] = byte(h.kind)
	binary.BigEndian.PutUint64(data[1:], h.serial)
	binary.BigEndian.PutUint64(data[9:], h.spare)
}

// parseEntry returns a zero header for the empty entry that starts each term.
func parseEntry(data []byte) (header, []byte) {
	if len(data) < headerSize {
		return header{}, nil
	}
	return header{entryKind(data[0]), binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint64(data[9:])}, data[headerSize:]
}

// A Command is a message that can be encoded in place.
type Command interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Propose returns the machine's result for a command, once a quorum has synced it.
func (g *Group) Propose(ctx context.Context, c Command) (any, error) {
	return g.propose(ctx, commandEntry, c)
}

// Split makes the keys from at onwards a new shard, with replicas on the same nodes.
func (g *Group) Split(ctx context.Context, at keys.Key, child keys.ShardID) error {
	done, err := g.propose(ctx, splitEntry, &replpb.Split{At: []byte(at), Child: uint64(child)})
	if err == nil && done != true {
		return ErrElsewhere
	}
	return err
}

func (g *Group) propose(ctx context.Context, kind entryKind, c Command) (any, error) {
	if !g.Leads() {
		g.do(g.probe) // the caller may know something about the leader that we do not
		return nil, ErrElsewhere
	}
	data := make([]byte, headerSize+c.SizeVT())
	if _, err := c.MarshalToSizedBufferVT(data[headerSize:]); err != nil {
		return nil, err
	}
	answered := make(chan answer, 1)
	g.do(func() {
		g.serial++
		header{kind, g.serial, g.spare()}.put(data)
		if g.active() && !g.cannotApply() && g.raft.Propose(data) == nil {
			g.proposals[g.serial] = answered
		} else {
			answered <- answer{err: ErrElsewhere}
		}
	})
	a, err := wait(ctx, g, answered)
	if err != nil {
		return nil, err
	}
	return a.result, a.err
}

func (g *Group) abandonProposals() {
	for _, answered := range g.proposals {
		answered <- answer{err: ErrElsewhere}
	}
	clear(g.proposals)
}

// spare is how far replicas may truncate their logs. The log is kept for a
// follower that lags until a snapshot would be the cheaper way to catch it up.
// One that is answering gets longer, so that it does not need snapshots for ever.
func (g *Group) spare() uint64 {
	const keptBytes, keptEntries, patience = 16 << 20, 10_000, 8
	spare := g.log.applied
	g.raft.WithProgress(func(id statepb.ReplicaID, _ raft.ProgressType, p tracker.Progress) {
		allowance := 1
		if p.Match >= spare {
			return
		} else if g.answers(id) {
			allowance = patience
		}
		if g.log.bytes < allowance*keptBytes && len(g.log.slots) < allowance*keptEntries {
			spare = min(spare, max(p.Match, p.PendingSnapshot))
		}
	})
	return spare
}
