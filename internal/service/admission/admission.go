// Package admission decides which of its clients' requests a node takes on now,
// which wait, and which are refused before they have cost anything.
//
// Under overload the work that is furthest along matters most, because it has
// the most to lose. So Raft's messages and the steps of a commit pass no gate at
// all; commits and reads wait their turn; and a new transaction is refused as soon
// as its client's reads are queueing. Bulk writes have a gate of their own.
package admission

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/kestrel-works/mews/api"
)

// Weights are in units of memory: about one small file.
const unitBytes = 64 << 10

// Control is a node's gates.
type Control struct{ reads, commits, bulk *gate }

// New sizes the gates for this machine.
func New() *Control {
	cores := runtime.GOMAXPROCS(0)
	return &Control{
		reads:   newGate(min(4*cores, 256), 2048, 32<<10, cpuIsBehind),
		commits: newGate(1024, 4096, 4096, cpuIsBehind),
		bulk:    newGate(768, 768, 2048, nil),
	}
}

// cpuIsBehind reports that goroutines are queueing for the cores. Letting in more
// reads would then add nothing, but make Raft and commits queue behind them.
func cpuIsBehind() bool {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64() > uint64(runtime.GOMAXPROCS(0))
}

// Admit returns once a request may run, with the function to call when it has.
// An error of the kind Overloaded says that it may not, and when to try again.
func (c *Control) Admit(ctx context.Context, request any) (done func(), err error) {
	g, t := c.reads, ticket{weight: 1, patience: 400 * time.Millisecond, retryAfter: 100 * time.Millisecond}
	switch r := request.(type) {
	case *api.BeginRequest:
		t.patience, t.retryAfter = 25*time.Millisecond, time.Second // refusals cost CPU too, so ask for few
	case *api.ReadRequest:
	case *api.ListRequest:
		if r.Recursive || r.Detail != api.ListRequest_NAMES {
			t.weight = 8
		}
	case *api.GetChunkRequest, *api.LogRequest:
		t.weight = 8
	case *api.SearchRequest:
		g, t = c.bulk, bulkTicket(32)
	case *api.CheckRequest:
		g, t = c.forWork(r.SizeVT(), len(r.Reads), r.Changes)
	case *api.CommitRequest:
		g, t = c.forWork(r.SizeVT(), len(r.Reads), r.Changes)
	case *api.PutChunkRequest:
		g, t = c.bulk, bulkTicket(1+len(r.Data)/unitBytes)
	case *api.KeepChunksRequest:
		g, t = c.bulk, bulkTicket(1+len(r.Hashes)/256)
	case *api.OutcomeRequest: // it is a write, and settles a commit
		g, t = c.forWork(0, 0, nil)
	default: // operators and other nodes
		return func() {}, nil
	}
	t.client = clientOf(ctx)
	return g.enter(ctx, t)
}

func (c *Control) forWork(size, reads int, changes []*api.Change) (*gate, ticket) {
	const overhead, bulky = 4, 48
	weight := overhead + size/unitBytes + reads/256 + len(changes)/32
	if weight > bulky {
		return c.bulk, bulkTicket(weight)
	}
	return c.commits, ticket{weight: weight, patience: 2 * time.Second, retryAfter: 100 * time.Millisecond}
}

func bulkTicket(weight int) ticket {
	return ticket{weight: weight, patience: 10 * time.Second, retryAfter: 500 * time.Millisecond}
}

// clientOf tells clients apart by their connections.
func clientOf(ctx context.Context) any {
	p, ok := peer.FromContext(ctx)
	if !ok {
		return nil
	}
	if p.Addr.Network() == "bufconn" { // JSON requests share one
		if hosts := metadata.ValueFromIncomingContext(ctx, "x-forwarded-for"); len(hosts) > 0 {
			return hosts[0]
		}
	}
	return p.Addr
}
