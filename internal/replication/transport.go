package replication

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

const (
	pulseTicks  = 3   // an idle link sends an empty frame this often
	silentTicks = 10  // a node that has sent nothing for this long is taken for dead
	unusedTicks = 300 // a link that no group has needed for this long is closed

	maxQueueBytes = 32 << 20
	maxFrameBytes = 1 << 20
)

// The transport keeps a link to each node with which this one shares a group,
// and to no other. It counts time in ticks, so a node that was itself paused
// does not wake up thinking that all the others are dead.
type transport struct {
	host  *Host
	mu    sync.RWMutex
	links map[statepb.NodeID]*link
	ticks int
	muted atomic.Bool
	alertness
}

type link struct {
	node  statepb.NodeID
	wake  chan struct{}
	close context.CancelFunc

	silent, unused, idle atomic.Int32 // in ticks
	disturbed            atomic.Bool  // messages may have been lost, either way
	sent, alarm          atomic.Bool

	mu     sync.Mutex
	queue  []parcel
	queued int // bytes

	// Only the newest stream from the node is listened to, so that nothing from
	// a process that has died is delivered after anything from its successor.
	inboundMu sync.Mutex
	inbound   uint64
}

// A parcel is a message whose Raft part is encoded later, outside its group's lock.
type parcel struct {
	*replpb.Message
	raft *raftpb.Message
}

func (p parcel) size() int {
	size := 64
	for _, e := range p.raft.GetEntries() {
		size += 32 + len(e.Data)
	}
	return size
}

// find is the link to a node, or nil.
func (t *transport) find(node statepb.NodeID) *link {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.links[node]
}

// use finds or makes the link to a node, and keeps it open.
func (t *transport) use(node statepb.NodeID) *link {
	l := t.find(node)
	if l == nil {
		t.mu.Lock()
		if l = t.links[node]; l == nil {
			ctx, cancel := context.WithCancel(t.host.ctx)
			l = &link{node: node, wake: make(chan struct{}, 1), close: cancel}
			t.links[node] = l
			t.host.running.Go(func() { t.carry(ctx, l) })
		}
		t.mu.Unlock()
	}
	l.unused.Store(0)
	return l
}

func (t *transport) alive(node statepb.NodeID) bool {
	return node == t.host.self || t.use(node).silent.Load() < silentTicks
}

// Silent reports whether a node with which this one shares a group is taken for dead.
func (h *Host) Silent(node statepb.NodeID) bool {
	l := h.transport.find(node)
	return l != nil && l.silent.Load() >= silentTicks
}

// send never blocks. If the queue is full the message is lost, which Raft survives.
func (t *transport) send(p parcel) {
	l := t.use(statepb.NodeOf(p.To))
	l.idle.Store(0)
	l.mu.Lock()
	if l.queued < maxQueueBytes && !t.muted.Load() {
		l.queue, l.queued = append(l.queue, p), l.queued+p.size()
	} else {
		l.disturbed.Store(true)
	}
	l.mu.Unlock()
	signal(l.wake)
}

// tick returns the nodes whose links have been disturbed.
func (t *transport) tick(mute bool) (disturbed []statepb.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ticks++
	t.muted.Store(mute)
	t.stayAlert()
	for node, l := range t.links {
		if l.unused.Add(1); t.closeIfUnused(l, unusedTicks) {
			continue
		}
		t.tickLink(l)
		if l.disturbed.Swap(false) {
			disturbed = append(disturbed, node)
		}
	}
	return disturbed
}

// closeIfUnused needs the lock.
func (t *transport) closeIfUnused(l *link, ticks int32) bool {
	if l.unused.Load() <= ticks || t.links[l.node] != l {
		return false
	}
	l.close()
	delete(t.links, l.node)
	return true
}

// take empties the queue, up to a frame's worth.
func (l *link) take() []parcel {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := 0
	for size := 0; n < len(l.queue) && size < maxFrameBytes; n++ {
		size += l.queue[n].size()
		l.queued -= l.queue[n].size()
	}
	taken := l.queue[:n]
	if l.queue = slices.Clone(l.queue[n:]); len(l.queue) > 0 {
		signal(l.wake)
	}
	return taken
}

func (t *transport) carry(ctx context.Context, l *link) {
	for ctx.Err() == nil {
		err := t.stream(ctx, l)
		t.host.Log.Debug("link down", "node", l.node, "err", err)
		l.mu.Lock()
		l.queue, l.queued = nil, 0
		l.mu.Unlock()
		// To call again for no reason would reopen the other end, which would do the same in its turn.
		t.mu.Lock()
		t.closeIfUnused(l, silentTicks)
		t.mu.Unlock()
		select {
		case <-time.After(tickInterval):
		case <-ctx.Done():
		}
	}
}

func (t *transport) stream(ctx context.Context, l *link) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, hello, err := t.host.client(l.node)
	if err != nil {
		return err
	}
	stream, err := client.Send(ctx)
	if err == nil {
		err = stream.Send(&replpb.Frame{Hello: hello})
	}
	if err == nil {
		_, err = stream.Recv()
	}
	l.disturbed.Store(err == nil)
	for room := []byte(nil); err == nil; room = room[:0] { // Send keeps nothing of a frame
		select {
		case <-l.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		if t.muted.Load() {
			continue
		}
		frame := &replpb.Frame{Watch: t.watcher.Load() == l.node, Alarm: l.alarm.Swap(false)}
		for _, p := range l.take() {
			if p.raft != nil {
				start := len(room)
				room = appendEncoded(room, p.raft)
				p.Raft = room[start:]
			}
			frame.Messages = append(frame.Messages, p.Message)
			l.sent.Store(true)
		}
		if err = stream.Send(frame); cap(room) > 256<<10 { // a node has too many links for each to keep more
			room = nil
		}
	}
	return err
}

func (h *Host) client(node statepb.NodeID) (replpb.ReplicationClient, *replpb.Hello, error) {
	conn, err := h.Peers.Conn(node)
	return replpb.NewReplicationClient(conn), &replpb.Hello{Cluster: h.cluster, From: h.self, To: node}, err
}

func (h *Host) greet(hello *replpb.Hello) error {
	if hello.GetCluster() != h.cluster || hello.To != h.self || h.Peers.Lost(hello.From) {
		return workspace.Errorf(workspace.Unavailable, "this is node %d of cluster %x, which does not know the caller as a member", h.self, h.cluster)
	}
	return nil
}

var errSuperseded = errors.New("a newer stream has taken over")

// Send implements replpb.ReplicationServer.
func (h *Host) Send(stream replpb.Replication_SendServer) error {
	frame, err := stream.Recv()
	if err != nil {
		return err
	}
	hello := frame.Hello
	if err := h.greet(hello); err != nil {
		return err
	}
	l := h.transport.use(hello.From)
	l.inboundMu.Lock()
	l.inbound++
	mine := l.inbound
	l.inboundMu.Unlock()

	for err = stream.Send(&replpb.Done{}); err == nil; {
		if l.silent.Swap(0) >= silentTicks || frame.Hello != nil {
			l.disturbed.Store(true)
			l.idle.Store(0)
		}
		if frame, err = stream.Recv(); err == nil {
			err = h.greet(hello)
		}
		l.inboundMu.Lock()
		switch {
		case l.inbound != mine || h.transport.find(hello.From) != l:
			err = errSuperseded
		case err != nil:
			l.silent.Store(silentTicks) // no need to wait and see
		default:
			h.transport.heard(l, frame)
			for _, m := range frame.Messages {
				h.deliver(hello.From, m)
			}
		}
		l.inboundMu.Unlock()
	}
	return err
}

func (h *Host) deliver(from statepb.NodeID, m *replpb.Message) {
	if statepb.NodeOf(m.From) != from {
		return
	}
	g := h.replica(m.Shard, m.To)
	if g == nil && m.Question != nil {
		g = h.inherit(m.To, m.Question.Shard)
	}
	switch {
	case g == nil && m.Answer == nil:
		h.disown(m)
	case g == nil:
	case m.Question != nil:
		g.do(func() { g.testify(m.From, m.Question) })
	case m.Answer != nil:
		g.do(func() { g.hear(m.From, m.Answer) })
	default:
		// A snapshot has its own stream, and nobody forwards proposals.
		if rm := decodeRaft(m); rm != nil && rm.GetType() != raftpb.MsgSnap && rm.GetType() != raftpb.MsgProp {
			g.do(func() { g.receive(rm) })
		}
	}
}

// decodeRaft returns nil for anything that a peer could not have sent.
func decodeRaft(m *replpb.Message) *raftpb.Message {
	rm := new(raftpb.Message)
	if proto.Unmarshal(m.GetRaft(), rm) != nil || raft.IsLocalMsg(rm.GetType()) || rm.GetTo() != m.GetTo() {
		return nil
	}
	if rm.GetType() == raftpb.MsgReadIndex && len(rm.Entries) != 1 {
		return nil
	}
	return rm
}
