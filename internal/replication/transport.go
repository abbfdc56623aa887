package replication

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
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
	wire  atomic.Pointer[wire]
	wake  chan struct{}
	ctx   context.Context
	close context.CancelFunc

	silent, unused, idle atomic.Int32 // in ticks
	disturbed            atomic.Bool  // messages may have been lost, either way
	sent, alarm          atomic.Bool

	// delivering keeps the link from being closed, since the one made in its place would not wait for the delivery.
	delivering sync.Mutex

	mu     sync.Mutex
	queue  []parcel
	queued int // bytes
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
			l = &link{node: node, wake: make(chan struct{}, 1)}
			l.ctx, l.close = context.WithCancel(t.host.ctx)
			t.links[node] = l
			t.host.running.Go(func() { t.keepUp(l) })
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
	if l.unused.Load() <= ticks || t.links[l.node] != l || !l.delivering.TryLock() {
		return false
	}
	defer l.delivering.Unlock()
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

// dropQueue forgets what has no wire to go on. The next wire will count as a disturbance.
func (l *link) dropQueue() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wire.Load() == nil {
		l.queue, l.queued = nil, 0
	}
}

func (h *Host) client(node statepb.NodeID) (replpb.ReplicationClient, *replpb.Hello, error) {
	conn, err := h.Peers.Conn(node)
	return replpb.NewReplicationClient(conn), h.hello(node), err
}

func (h *Host) cluster() uint64 {
	cluster, _ := h.Peers.History()
	return cluster
}

func (h *Host) hello(to statepb.NodeID) *replpb.Hello {
	return &replpb.Hello{Cluster: h.cluster(), From: h.self, To: to, Version: api.PeerProtocol.Version, Run: h.run, Yours: h.incarnations.latestOf(to)}
}

func (h *Host) greet(hello *replpb.Hello) error {
	if hello.GetCluster() != h.cluster() || hello.To != h.self || h.Peers.Lost(hello.From) {
		return workspace.Errorf(workspace.Unavailable, "this is node %d of cluster %x, which does not know the caller as a member", h.self, h.cluster())
	}
	return nil
}

func (h *Host) deliver(from statepb.NodeID, m *replpb.Message) {
	if statepb.NodeOf(m.From) != from || h.registering() {
		return
	}
	g := h.replica(m.Shard, m.To)
	if g == nil && m.Question != nil {
		g = h.inherit(m.To, m.Question.Shard)
	}
	switch {
	case g == nil && len(m.Question.GetShun()) > 0 && h.hasYetToSplitOff(m.To, m.Question.Shard): // it will be asked again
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
