package replication

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A register is the machine of these tests: a command sets one key.
type register struct{}

func (register) Apply(b *pebble.Batch, _ uint64, command []byte) (any, error) {
	var put statepb.PutChunk
	if err := put.UnmarshalVT(command); err != nil {
		return nil, err
	}
	_ = b.Set(keys.Record(keys.Key(put.Hash)), slices.Concat(put.Pieces...), nil)
	return nil, b.Commit(pebble.NoSync)
}

func (register) Split(b *pebble.Batch, _ keys.Key, _ keys.ShardID) error {
	return b.Commit(pebble.NoSync)
}
func (register) Close() {}

// A rig is some hosts on virtual time, in-memory disks and in-memory connections.
type rig struct {
	*testing.T
	nodes    []*machine   // from 1
	messages atomic.Int64 // of groups; empty frames are not counted
	alarms   atomic.Int64 // frames that carried one
	dialled  atomic.Int64 // wires

	published   atomic.Pointer[statepb.Descriptor]
	unconfirmed atomic.Bool
	losing      atomic.Pointer[loss]
	// registrarsInUse is left off by the tests of other defences, which a silent node would pass by itself.
	registrarsInUse bool

	mu   sync.Mutex
	lost map[statepb.NodeID]bool
}

type machine struct {
	*rig
	id           statepb.NodeID
	disk, memory *vfs.MemFS
	// system, if set, is the disk that outlives a reboot and is apart from the node's.
	system   vfs.FS
	listener atomic.Pointer[bufconn.Listener]
	// What is lost on the way from it: everything (and to it too), all of Raft, or all of one shard.
	isolated, muted atomic.Bool
	silenced        atomic.Uint64
	// firewalled: it can dial no wire.
	firewalled atomic.Bool
	// syncTime is the least time from one sync of its disk to the next.
	syncTime atomic.Int64
	received atomic.Int64 // bytes of frames
	// shortOfRoom: it puts off whatever it may.
	shortOfRoom atomic.Bool
	// keepsTables: its store compacts nothing.
	keepsTables bool
	// loadErr is what loading a machine gives.
	loadErr error
	// ownMap is a descriptor that it knows, and others learn only by asking.
	ownMap atomic.Pointer[statepb.Descriptor]
	// takesNoCalls: it cannot be asked for that, and only its wires work.
	takesNoCalls atomic.Bool
	// unheardOf: it joined so late that those who ask around do not miss it.
	unheardOf atomic.Bool
	alwaysAsk bool
	// unknown is how many of the latest members it has yet to hear of.
	unknown atomic.Int64

	*Host
	server    *grpc.Server
	conns     []*grpc.ClientConn
	answering sync.WaitGroup
	// accepting is held from finding the listener until the call is counted, so that stop waits for every call.
	accepting sync.Mutex
}

// withRig founds shards that start at each of starts, on the first three of n nodes.
func withRig(t *testing.T, n int, starts []keys.Key, test func(*rig)) {
	// With several threads in one bubble, the race detector itself can crash.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, nodes: make([]*machine, n+1), lost: map[statepb.NodeID]bool{}}
		var shards []*statepb.Descriptor
		for i, start := range starts {
			d := &statepb.Descriptor{Id: uint64(i + 1), Generation: FirstGeneration, Span: statepb.FromSpan(keys.Span{Start: start, End: start + "\xff"})}
			for node := range min(n, 3) {
				d.Voters = append(d.Voters, statepb.NewReplicaID(statepb.NodeID(node+1)))
			}
			shards = append(shards, d)
		}
		for id := 1; id <= n; id++ {
			r.nodes[id] = &machine{rig: r, id: statepb.NodeID(id), disk: vfs.NewCrashableMem(), memory: vfs.NewMem()}
		}
		for _, m := range r.nodes[1:] {
			m.start(shards...)
			defer m.stop()
		}
		test(r)
	})
}

func (m *machine) Self() (uint64, statepb.NodeID)    { return 1, m.id }
func (m *machine) History() (uint64, statepb.NodeID) { return m.Self() }
func (m *machine) Zone(id statepb.NodeID) string     { return fmt.Sprint(id % 3) }

func (m *machine) Confirmed() bool { return !m.unconfirmed.Load() }

func (m *machine) Newest(keys.Key) *statepb.Descriptor {
	return cmp.Or(m.ownMap.Load(), m.published.Load())
}

func (m *machine) fetchMaps(context.Context) (silent []statepb.NodeID, _ error) {
	for _, other := range m.nodes[1:] {
		if other.listener.Load() == nil && !other.unheardOf.Load() && !m.Lost(other.id) {
			silent = append(silent, other.id)
		} else if other.listener.Load() != nil && !other.takesNoCalls.Load() {
			m.ownMap.CompareAndSwap(nil, other.ownMap.Load())
		}
	}
	return silent, nil
}

func (m *machine) members() (members []*statepb.Member) {
	if !m.registrarsInUse {
		return nil
	}
	for _, other := range m.nodes[1 : len(m.nodes)-int(m.unknown.Load())] {
		members = append(members, &statepb.Member{Id: other.id, Zone: m.Zone(other.id), Lost: m.Lost(other.id)})
	}
	return members
}

func (m *machine) Lost(id statepb.NodeID) bool {
	m.rig.mu.Lock()
	defer m.rig.mu.Unlock()
	return m.lost[id]
}

func (r *rig) declareLost(id statepb.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lost[id] = true
}

func (m *machine) Conn(id statepb.NodeID) (grpc.ClientConnInterface, error) { return m.conns[id], nil }

func (m *machine) must(err error) {
	if m.Helper(); err != nil {
		m.Fatal(err)
	}
}

func (m *machine) start(founded ...*statepb.Descriptor) {
	options := &pebble.Options{FS: m.disk, Comparer: keys.Comparer, FormatMajorVersion: pebble.FormatNewest, Logger: quiet{}}
	options.WALMinSyncInterval = func() time.Duration { return time.Duration(m.syncTime.Load()) }
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // the read fails too
	options.DisableAutomaticCompactions = m.keepsTables
	options.EnsureDefaults()
	db, err := pebble.Open("", options)
	m.must(err)
	batch := db.NewBatch()
	for _, d := range founded {
		if self := on(d.Voters, m.id); self != 0 {
			Found(batch, d, self)
		}
	}
	m.must(batch.Commit(pebble.Sync))
	m.conns = make([]*grpc.ClientConn, len(m.nodes))
	for _, to := range m.nodes[1:] {
		m.conns[to.id], err = grpc.NewClient("passthrough:///peer", grpc.WithContextDialer(to.accept),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(api.Codec{})),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: tickInterval, MaxDelay: tickInterval}, MinConnectTimeout: time.Second}))
		m.must(err)
	}
	m.Host = NewHost(Config{
		AdmitCatchUp: func(int) bool { return !m.shortOfRoom.Load() },
		DB:           db, DBOptions: options, Scratch: "incoming", Witness: Witness{FS: m.memory, Dir: "witness"}, Peers: m,
		Members: m.members, FetchMaps: m.fetchMaps, AlwaysAsk: m.alwaysAsk,
		Record: func() Witness { return Witness{FS: m.system, Dir: "record"} },
		Load:   func(keys.ShardID, keys.Span) (Machine, error) { return register{}, m.loadErr },
		Fail:   func(err error) { m.Errorf("node %d failed: %v", m.id, err) }, Log: slog.New(slog.DiscardHandler),
	})
	m.must(m.Start())
	m.server = grpc.NewServer(grpc.ForceServerCodecV2(api.Codec{}), grpc.WaitForHandlers(true))
	replpb.RegisterReplicationServer(m.server, m.Host)
	listener, server := bufconn.Listen(1<<20), m.server
	m.listener.Store(listener)
	go func() { _ = server.Serve(listener) }()
	synctest.Wait()
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func (m *machine) accept(ctx context.Context, _ string) (net.Conn, error) {
	if l := m.listener.Load(); l != nil {
		return l.DialContext(ctx)
	}
	return nil, errors.New("refused")
}

// Wire goes through a tap in each direction, and has no buffers, so a write waits for its reader.
func (m *machine) Wire(_ context.Context, id statepb.NodeID) (net.Conn, error) {
	to := m.nodes[id]
	to.accepting.Lock()
	defer to.accepting.Unlock()
	if to.listener.Load() == nil || m.firewalled.Load() {
		return nil, errors.New("refused")
	}
	m.dialled.Add(1)
	caller, near := net.Pipe()
	far, callee := net.Pipe()
	host := to.Host
	to.answering.Go(func() { host.Answer(callee) })
	go m.tap(to, near, far, len(WireOpening))
	go to.tap(m, far, near, 0)
	return caller, nil
}

// A loss picks out messages that never arrive. For a question or an answer, m is nil.
type loss func(from, to statepb.NodeID, m *raftpb.Message) bool

func (r *rig) lose(which loss) { r.losing.Store(&which) }

// tap counts what m sends, and loses the frames to and from an isolated node.
func (m *machine) tap(to *machine, src, dst net.Conn, opening int) {
	defer dst.Close()
	defer src.Close()
	in := bufio.NewReader(src)
	out := make([]byte, opening)
	_, _ = io.ReadFull(in, out)
	hello := new(replpb.Hello)
	if data, err := api.ReadFrame(in, nil, longestHello); err != nil || hello.UnmarshalVT(data) != nil {
		return
	}
	_, _ = dst.Write(api.AppendFrame(out, hello))
	for {
		frame := new(replpb.Frame)
		if data, err := api.ReadFrame(in, nil, math.MaxInt); err != nil || frame.UnmarshalVT(data) != nil {
			return
		}
		if to.isolated.Load() || m.isolated.Load() {
			continue
		}
		frame.Messages = slices.DeleteFunc(frame.Messages, func(message *replpb.Message) bool {
			if lost := m.losing.Load(); lost != nil && (*lost)(m.id, to.id, decodeRaft(message)) {
				return true
			}
			return m.muted.Load() && message.Raft != nil || m.silenced.Load() == message.Shard
		})
		to.messages.Add(int64(len(frame.Messages)))
		to.received.Add(int64(frame.SizeVT()))
		if frame.Alarm {
			to.alarms.Add(1)
		}
		_, _ = dst.Write(api.AppendFrame(nil, frame))
	}
}

// stop is a crash of the process, and of the disk's cache.
func (m *machine) stop() {
	if m.Host == nil {
		return
	}
	m.accepting.Lock()
	m.listener.Store(nil)
	m.accepting.Unlock()
	m.Interrupt()
	m.server.Stop()
	m.answering.Wait()
	for _, conn := range m.conns[1:] {
		_ = conn.Close()
	}
	m.Close()
	synced := m.image()
	m.must(m.DB.Close())
	m.Host, m.disk = nil, synced
}

// image is a copy of what the disk has synced.
func (m *machine) image() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (m *machine) reboot() {
	m.stop()
	m.memory = vfs.NewMem()
	m.start()
}

func (m *machine) group(k keys.Key) *Group {
	if m.Host == nil {
		return nil
	}
	if groups := m.Overlapping(k.Only()); len(groups) > 0 {
		return groups[0]
	}
	return nil
}

// read is a linearizable read on this node, which fails if it takes over a second.
func (m *machine) read(k keys.Key) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	g := m.group(k)
	if g == nil || g.Machine() == nil {
		return "", ErrElsewhere
	}
	if err := g.CatchUp(ctx); err != nil {
		return "", err
	}
	value, closer, err := m.DB.Get(keys.Record(k))
	if errors.Is(err, pebble.ErrNotFound) {
		return "", nil
	}
	m.must(err)
	defer closer.Close()
	return string(value), nil
}

// eventually returns once done is true.
func (r *rig) eventually(what string, done func() bool) {
	r.Helper()
	start := time.Now()
	for !done() {
		if time.Sleep(10 * time.Millisecond); time.Since(start) > time.Minute {
			r.Fatalf("a minute has passed, and still not: %s", what)
		}
	}
}

// onLeader calls fn with whichever replica leads k's shard, until that succeeds.
func (r *rig) onLeader(k keys.Key, fn func(context.Context, *Group) error) (leader *machine) {
	r.Helper()
	r.eventually("a leader has answered", func() bool {
		for _, leader = range r.nodes[1:] {
			if g := leader.group(k); g != nil && g.Leads() && !leader.isolated.Load() {
				ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
				defer cancel()
				return fn(ctx, g) == nil
			}
		}
		return false
	})
	return leader
}

func (r *rig) write(k keys.Key, value string) (leader *machine) {
	r.Helper()
	return r.onLeader(k, func(ctx context.Context, g *Group) error {
		_, err := g.Propose(ctx, &statepb.PutChunk{Hash: []byte(k), Pieces: [][]byte{[]byte(value)}})
		return err
	})
}

// expect waits until a node answers, and checks its first answer.
func (m *machine) expect(k keys.Key, want string) {
	m.Helper()
	m.eventually(fmt.Sprintf("node %d answers", m.id), func() bool {
		got, err := m.read(k)
		if err == nil && got != want {
			m.Fatalf("node %d read %.20q at %q, want %.20q", m.id, got, string(k), want)
		}
		return err == nil
	})
}

// others is the first three nodes, without m.
func (m *machine) others() (a, b *machine) { return m.nodes[m.id%3+1], m.nodes[(m.id+1)%3+1] }
