// Package admission decides which of its clients' requests a node takes on now,
// which wait, and which are refused before they have cost anything.
//
// Under overload the work that is furthest along matters most, because it has
// the most to lose. So Raft's messages and the steps of a commit pass no gate at
// all; commits and reads wait their turn; and a new transaction is refused as soon
// as its client's reads are queueing. Bulk writes have a gate of their own.
//
// Everything is shared by identity (see package account), so that one cannot crowd out the rest.
//
//	memory.go   what a call holds, from its arrival until its reply has been sent
//	receive.go  reading and decoding a request within that
//	cpu.go      the measured time of heavy work, on whichever node does it
//	work.go     making long work rest as it goes, to keep within that
//	turns.go    how many large results are being made at once
//	gate.go     how many requests run at once, and who is next
package admission

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
)

// Weights are in units of memory: about one small file.
const unitBytes = 64 << 10

// Control is a node's gates, and its accounts of memory and CPU.
type Control struct {
	CPU                 *CPU
	memory, adminMemory memory
	handshake           sync.Mutex
	// Replicas may make a scan wait for its identity's share, so scans must not hold places that plain reads need.
	reads, scans, commits, bulk, large *gate
	largeReplies                       Turns
}

// New sizes the gates for this machine.
func New() *Control {
	cores := runtime.GOMAXPROCS(0)
	c := &Control{
		reads:   newGate(min(4*cores, 256), 2048, 32<<10, cpuIsBehind),
		scans:   newGate(min(16*cores, 512), 1024, 16<<10, cpuIsBehind),
		commits: newGate(1024, 4096, 4096, cpuIsBehind),
		bulk:    newGate(768, 768, 2048, nil),
		large:   newGate(largeBytes/unitBytes, largeBytes/unitBytes, 256*largeBytes/unitBytes, nil),
		CPU:     newCPU(cores),
		memory:  memory{free: sharedBytes, held: map[string]int{}, uploads: map[string]*upload{}},

		largeReplies: NewTurns(4),
		adminMemory:  memory{free: adminBytes, held: map[string]int{}, uploads: map[string]*upload{}},
	}
	c.commits.lends, c.bulk.lends = true, true
	return c
}

// cpuIsBehind reports that goroutines are queueing for the cores. Letting in more
// reads would then add nothing, but make Raft and commits queue behind them.
func cpuIsBehind() bool {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64() > uint64(runtime.GOMAXPROCS(0))
}

// AwaitHandshake lets a burst of new connections begin TLS one at a time, each once the CPU has caught up
// or after a few milliseconds. Nobody can be charged yet, and hundreds at once would stall every call under way.
func (c *Control) AwaitHandshake() {
	c.handshake.Lock()
	defer c.handshake.Unlock()
	for tries := 0; tries < 4 && cpuIsBehind(); tries++ {
		time.Sleep(500 * time.Microsecond)
	}
}

// Admit returns once a request may run, with the function to call when it has.
// An error of the kind Overloaded says that it may not, and when to try again.
// The context must come from [Control.Arrive].
func (c *Control) Admit(ctx context.Context, request any) (done func(), err error) {
	g, t := c.reads, ticket{weight: 1, patience: 400 * time.Millisecond, retryAfter: 100 * time.Millisecond}
	switch r := request.(type) {
	case *api.BeginRequest:
		t.patience, t.retryAfter = 25*time.Millisecond, time.Second // refusals cost CPU too, so ask for few
	case *api.ReadRequest:
	case *api.ListRequest:
		t.heavy = true // if the directory is large; an identity that lists only small ones has no debt to wait for
		if r.Recursive || r.Detail != api.ListRequest_NAMES {
			g, t.weight = c.scans, 8
		}
	case *api.GetChunkRequest, *api.LogRequest:
		g, t.weight, t.heavy = c.scans, 8, true
	case *api.WatchRequest: // it spends its time waiting, so it takes no place at a gate, but only a turn for a large page
		return func() {}, c.CPU.await(ctx)
	case *api.SearchRequest:
		g, t = c.bulk, bulkTicket(32)
	case *api.CheckRequest:
		g, t = c.forWork(r.SizeVT(), r.Reads, r.Changes)
		t.heavy = true // or it would do its waiting at a replica, with its place at the gate in hand
	case *api.CommitRequest:
		g, t = c.forWork(r.SizeVT(), r.Reads, r.Changes)
	case *api.PutChunkRequest:
		g, t = c.bulk, bulkTicket(1+len(r.Data)/unitBytes)
	case *api.KeepChunksRequest:
		g, t = c.bulk, bulkTicket(1+len(r.Hashes)/256)
	case *api.OutcomeRequest: // it is a write, and settles a commit
		g, t = c.forWork(0, nil, nil)
	default: // operators and other nodes
		return func() {}, nil
	}
	t.identity, t.client = account.Of(ctx), connectionOf(ctx)
	if !t.heavy {
		return g.enter(ctx, t)
	}
	return c.admitHeavy(ctx, g, t, request)
}

// admitHeavy has a request wait for its identity's share of CPU first, so that it holds no place at the gate meanwhile.
// Replicas measure their own part of the work. What goes through Raft is charged here, by estimate.
func (c *Control) admitHeavy(ctx context.Context, g *gate, t ticket, request any) (done func(), err error) {
	if err := HoldOf(ctx).pace(ctx, usualPatience); err != nil {
		return nil, err
	}
	owed := timeToStore(request)
	if _, isChunk := request.(*api.PutChunkRequest); isChunk { // many come at once, so each waits for its own charge
		Spend(ctx, owed)
		owed = 0
	}
	t.shared = g != c.reads && c.CPU.standing(t.identity).contended
	leave, err := g.enter(ctx, t)
	if err != nil && t.shared { // a client that tried again at once would spend the others' CPU on refusals
		select {
		case <-time.After(t.retryAfter):
		case <-ctx.Done():
		}
	}
	if err != nil || owed <= freeTime {
		return leave, err
	}
	// A commit is charged afterwards, or it would spend its deadline paying for what it has not yet done.
	return func() { c.CPU.charge(t.identity, owed); leave() }, nil
}

// timeToStore is about what a write costs the three replicas that log, apply and compact it, where it cannot be measured.
// The bytes of a large write count several times over, since it also holds up the log that all commits share.
func timeToStore(request any) time.Duration {
	const perChange, perByte, large, perLargeByte = 20 * time.Microsecond, 20 * time.Nanosecond, 256 << 10, 100 * time.Nanosecond
	var changes, size int
	switch r := request.(type) {
	case *api.PutChunkRequest:
		size = len(r.Data)
	case *api.CommitRequest:
		changes = len(r.Changes)
		for _, change := range r.Changes {
			size += change.SizeVT()
		}
	}
	return time.Duration(changes)*perChange + time.Duration(size)*perByte + time.Duration(max(size-large, 0))*perLargeByte
}

func (c *Control) forWork(size int, reads []*api.Observation, changes []*api.Change) (*gate, ticket) {
	const overhead, bulky = 4, 48
	weight := overhead + size/unitBytes + len(reads)/256 + len(changes)/32
	byContent := 0 // these are validated by reading files
	for _, o := range reads {
		if byContent += len(o.GetPatches().GetList()); o.GetQuery() != nil {
			byContent++
		}
	}
	for _, change := range changes {
		byContent += len(change.GetPatches().GetList())
	}
	if weight += byContent / 2; weight > bulky {
		return c.bulk, bulkTicket(weight)
	}
	return c.commits, ticket{weight: weight, heavy: byContent > 0, patience: 2 * time.Second, retryAfter: 100 * time.Millisecond}
}

func bulkTicket(weight int) ticket {
	return ticket{weight: weight, heavy: true, patience: 10 * time.Second, retryAfter: 500 * time.Millisecond}
}

// connectionOf tells apart the clients that share an identity.
func connectionOf(ctx context.Context) any {
	if p, ok := peer.FromContext(ctx); ok {
		return p.Addr
	}
	return nil
}
