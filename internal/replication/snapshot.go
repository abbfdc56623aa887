package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

const (
	pieceBytes = 512 << 10
	// snapshotBytesPerSecond is all that one node sends, so that rebuilding a
	// lost node, which every node has a part in, leaves room for the agents.
	snapshotBytesPerSecond = 32 << 20
	// stalledSnapshot is how long a snapshot may make no progress.
	stalledSnapshot = 30 * time.Second
)

// sendSnapshot streams the shard's state to a replica that the log cannot catch up.
func (g *Group) sendSnapshot(m *raftpb.Message) {
	status := raft.SnapshotFinish
	if err := g.streamSnapshot(m); err != nil {
		g.host.Log.Debug("snapshot not sent", "shard", g.id, "node", statepb.NodeOf(m.GetTo()), "err", err)
		if status = raft.SnapshotFailure; g.NoteDamage(err) { // another voter may be able to send it
			g.do(func() { g.resign() })
			_, _ = wait(g.host.ctx, g, time.After(damagePause))
		}
	}
	g.do(func() {
		g.raft.ReportSnapshot(m.GetTo(), status)
		g.restless = true
	})
}

func (g *Group) streamSnapshot(m *raftpb.Message) error {
	h, node := g.host, statepb.NodeOf(m.GetTo())
	select {
	case h.sending <- struct{}{}:
		defer func() { <-h.sending }()
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
	ctx, progressed, stop := h.watchdog(node)
	defer stop()
	client, hello, err := h.client(node)
	if err != nil {
		return err
	}
	view := h.DB.NewSnapshot()
	defer view.Close()
	piece, err := g.firstPiece(view, m)
	if err != nil {
		return err
	}
	piece.Hello = hello
	stream, err := client.Install(ctx)
	if err != nil {
		return err
	}

	size := 0
	for _, extent := range keys.Extents(g.id, piece.Shard.Span.Keys()) {
		if err := statepb.Each(view, extent, func(key, value []byte) (err error) {
			piece.Keys, piece.Values = append(piece.Keys, bytes.Clone(key)), append(piece.Values, bytes.Clone(value))
			if size += len(key) + len(value); size >= pieceBytes {
				if err = h.pace.WaitN(ctx, min(size, h.pace.Burst())); err == nil {
					err, piece, size = stream.Send(piece), new(replpb.Piece), 0
				}
				progressed()
			}
			return err
		}); err != nil {
			return err
		}
	}
	piece.Last = true
	_ = stream.Send(piece) // the reason for a failure comes with the reply
	_, err = stream.CloseAndRecv()
	return err
}

// watchdog ends a transfer that has stalled, or whose other end has died.
func (h *Host) watchdog(node statepb.NodeID) (ctx context.Context, progressed, stop func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	stalled := time.AfterFunc(stalledSnapshot, cancel)
	h.running.Go(func() {
		defer stalled.Stop()
		defer cancel()
		for ctx.Err() == nil && h.transport.alive(node) {
			select {
			case <-time.After(tickInterval):
			case <-ctx.Done():
			}
		}
	})
	return ctx, func() { stalled.Reset(stalledSnapshot) }, cancel
}

// firstPiece makes m describe the state that view has.
func (g *Group) firstPiece(view pebble.Reader, m *raftpb.Message) (*replpb.Piece, error) {
	d, progress := new(statepb.Descriptor), new(replpb.Progress)
	_, err1 := statepb.Load(view, keys.Group(g.id, keys.Descriptor), d)
	_, err2 := statepb.Load(view, keys.Group(g.id, keys.Progress), progress)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	// While it waited its turn, this replica may have stopped leading, and gone on applying.
	if progress.Replica != g.self || progress.AppliedTerm > m.GetTerm() || !d.Has(m.GetTo()) {
		return nil, ErrElsewhere
	} else if progress.Stateless {
		return nil, errStateless
	}
	m.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: &progress.Applied, Term: &progress.AppliedTerm, ConfState: confState(d),
	}}
	message := g.address(m.GetTo())
	message.Raft = encode(m)
	return &replpb.Piece{Message: message, Shard: d}, nil
}

// Install implements replpb.ReplicationServer.
func (h *Host) Install(stream replpb.Replication_InstallServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if err := h.greet(first.Hello); err != nil {
		return err
	}
	g, m := h.replica(first.Message.GetShard(), first.Message.GetTo()), decodeRaft(first.Message)
	if g == nil || m.GetType() != raftpb.MsgSnap || first.Shard.Shard() != g.id {
		return ErrElsewhere
	}
	// A snapshot from before a split would overwrite a neighbour's keys.
	held, span := g.Span(), first.Shard.Span.Keys()
	if span.Start != held.Start || !held.Covers(span) {
		return ErrElsewhere
	}
	if err := h.readAround(append(keys.Extents(g.id, held), logExtent(g.id))); err != nil {
		g.NoteDamage(err)
		return err
	}
	select {
	case h.receiving <- struct{}{}:
		defer func() { <-h.receiving }()
	case <-stream.Context().Done():
		return stream.Context().Err()
	case <-time.After(stalledSnapshot / 10): // the sender may have others to serve
		return workspace.Errorf(workspace.Overloaded, "already receiving snapshots")
	}

	next := func() (*replpb.Piece, error) { // the disk may fill on the way
		if err := h.AdmitSnapshot(g.Machine() == nil && !slices.Contains(first.Shard.Electors(), g.self)); err != nil {
			return nil, err
		}
		piece, err := stream.Recv()
		for size := piece.SizeVT(); err == nil && size > bulkBytes && !h.AdmitCatchUp(size); {
			_, err = wait(stream.Context(), g, time.After(tickInterval/4))
		}
		return piece, err
	}
	tables := h.newTables()
	defer tables.discard()
	if err := tables.fill(keys.Extents(g.id, held), keys.Extents(g.id, span), first, next); err != nil {
		return err
	}
	if err := g.restore(m, first.Shard, held, tables); err != nil {
		return err
	}
	return stream.SendAndClose(&replpb.Done{})
}

// restore replaces the replica's state with the tables, if raft wants the snapshot.
func (g *Group) restore(m *raftpb.Message, d *statepb.Descriptor, held keys.Span, tables *tables) error {
	if err := g.freeze(); err != nil {
		return err
	}
	defer g.thaw()
	g.do(func() {
		if g.Span() == held && g.mayReceive(m) {
			_ = g.raft.Step(m)
		}
	})
	var request *raftpb.Message
	var hardState *raftpb.HardState
	g.do(func() { request, g.restoring, hardState = g.restoring, nil, g.raft.BasicStatus().HardState })
	if request == nil {
		return nil
	}

	// Raft has now taken the snapshot as given, so there is no way back.
	meta := m.Snapshot.Metadata
	progress := emptyLog(g.self, meta.GetIndex(), meta.GetTerm())
	machine, err := g.ingest(tables, d, hardState, progress)
	if err != nil {
		g.host.fail(fmt.Errorf("installing a snapshot of shard %d: %w", g.id, err))
		return err
	}
	g.do(func() {
		g.log.reset(d, progress)
		g.written, g.unheard = progress.Applied, 0
		g.setState(d, machine)
		g.announce()
		// The acknowledgement goes through the writer, so that the witness counts it.
		g.host.writer.enqueue(job{group: g, responses: request.Responses, write: g.withHardState(func(*pebble.Batch) {})})
	})
	g.host.Log.Debug("snapshot installed", "shard", g.id, "index", progress.Applied)
	return nil
}

// ingest swaps the state and empties the log in one step.
func (g *Group) ingest(tables *tables, d *statepb.Descriptor, hardState *raftpb.HardState, p *replpb.Progress) (Machine, error) {
	if err := errors.Join(
		tables.begin(logExtent(g.id)),
		tables.set(keys.Group(g.id, keys.Descriptor), statepb.Encode(d)),
		tables.set(keys.Group(g.id, keys.HardState), encode(hardState)),
		tables.set(keys.Group(g.id, keys.Progress), statepb.Encode(p)),
		tables.end(),
	); err != nil {
		return nil, err
	}
	if key, b := g.bequest(d); b != nil {
		if err := errors.Join(tables.begin(keys.Extent{Start: key, End: append(key, 0)}), tables.set(key, statepb.Encode(b)), tables.end()); err != nil {
			return nil, err
		}
	}
	if old := g.Machine(); old != nil {
		old.Close()
	}
	if err := g.host.DB.Ingest(context.Background(), tables.paths); err != nil {
		return nil, err
	}
	return g.host.Load(g.id, d.Span.Keys())
}
