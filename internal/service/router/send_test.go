package router

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

func blankDirectory(t *testing.T) *directory.Directory {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	known, err := directory.Open(db, nil)
	if err != nil {
		t.Fatal(err)
	}
	return known
}

func TestALeaderThatHasFallenSilentIsAskedLast(t *testing.T) {
	const leader = 2
	known := blankDirectory(t)
	route := &directory.Route{Shard: new(statepb.Descriptor), Leader: new(atomic.Uint32)}
	for node := range statepb.NodeID(3) {
		route.Shard.Voters = append(route.Shard.Voters, statepb.NewReplicaID(node+1))
	}
	route.Leader.Store(leader)

	for dead, place := range map[statepb.NodeID]int{0: 0, leader: 2} {
		c := &call{Router: &Router{Directory: known, Silent: func(n statepb.NodeID) bool { return n == dead }}, needsLeader: true}
		if order := []statepb.NodeID{c.claim(route, nil), c.claim(route, nil), c.claim(route, nil)}; order[place] != leader {
			t.Errorf("with node %d silent, they are asked in the order %v", dead, order)
		}
	}
}

// A tally is a replica that counts what it is sent.
type tally struct {
	leads            bool
	requests, chunks int
}

func (r *tally) Call(_ context.Context, request *peerpb.Request) (*peerpb.Response, error) {
	if r.requests++; request.GetCommand().GetPutChunk() != nil {
		r.chunks++
	}
	if !r.leads {
		return &peerpb.Response{Redirect: new(peerpb.Redirect)}, nil
	}
	return new(peerpb.Response), nil
}

func TestAChunkIsSentOnlyToALeader(t *testing.T) {
	const asked, other = 1, 2
	put := &statepb.Command{Op: &statepb.Command_PutChunk{PutChunk: &statepb.PutChunk{Pieces: [][]byte{make([]byte, 1<<20)}}}}
	for name, tt := range map[string]struct {
		thoughtToLead statepb.NodeID
		want          tally
	}{
		"a follower":       {other, tally{leads: false, requests: 1, chunks: 0}},
		"a new leader":     {other, tally{leads: true, requests: 2, chunks: 1}},
		"the known leader": {asked, tally{leads: true, requests: 1, chunks: 1}},
	} {
		replica, route := &tally{leads: tt.want.leads}, &directory.Route{Leader: new(atomic.Uint32)}
		route.Leader.Store(tt.thoughtToLead)
		c := &call{
			Router: &Router{Directory: blankDirectory(t), Local: replica}, self: asked, cancel: func() {},
			request: &peerpb.Request{Op: &peerpb.Request_Command{Command: put}}, needsLeader: true,
		}
		if c.ask(t.Context(), asked, route); *replica != tt.want || c.answered != tt.want.leads {
			t.Errorf("%s got %+v, want %+v; answered: %v", name, *replica, tt.want, c.answered)
		}
	}
}

type buggy struct{}

func (buggy) Call(context.Context, *peerpb.Request) (*peerpb.Response, error) { panic("in a replica") }

func TestAPanicWhileWorkingForACallEndsOnlyThatCall(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	halves, m := []keys.Span{{Start: "a", End: "m"}, {Start: "m", End: "z"}}, &statepb.Map{Version: 1, Members: []*statepb.Member{{Id: 1}}}
	for i, span := range halves {
		m.Shards = append(m.Shards, &statepb.Descriptor{Id: uint64(i + 1), Span: statepb.FromSpan(span), Generation: 1, Voters: []uint64{statepb.NewReplicaID(1)}})
	}
	known, err := directory.Open(db, nil)
	if err = errors.Join(err, known.Become(&peerpb.Identity{Cluster: 1, Node: 1, Map: m}, db.NewBatch())); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		r := &Router{Directory: known, Local: buggy{}, Log: slog.New(slog.DiscardHandler)}
		ctx, cancel := context.WithTimeout(t.Context(), 2*hedgeCommand)
		defer cancel()
		if err := r.Each(ctx, keys.Span{Start: "a", End: "z"}, func(context.Context, keys.Span) error { panic("in a part") }); !errors.Is(err, workspace.Internal) {
			t.Errorf("a scattered call got %v", err)
		}
		if _, err := r.Send(ctx, halves[0], new(peerpb.Request)); err == nil || !strings.Contains(err.Error(), "in a replica") {
			t.Errorf("a hedged call got %v", err)
		}
	})
}

// A newHistory is a replica that refuses a request, having accepted a confirmation since that was made.
type newHistory struct{ *directory.Directory }

func (r newHistory) Call(_ context.Context, request *peerpb.Request) (*peerpb.Response, error) {
	if err := r.Accept(&peerpb.Confirmation{At: 5}); err != nil {
		return nil, err
	} else if cluster, _ := r.History(); request.Cluster != cluster {
		return nil, workspace.Errorf(workspace.Unavailable, "it belongs to another cluster")
	}
	return new(peerpb.Response), nil
}

func TestACallFromBeforeAConfirmationEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Comparer: keys.Comparer})
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		span := keys.Span{Start: "a", End: "z"}
		m := &statepb.Map{Version: 1, Members: []*statepb.Member{{Id: 1}},
			Shards: []*statepb.Descriptor{{Id: 1, Span: statepb.FromSpan(span), Generation: 1, Voters: []uint64{statepb.NewReplicaID(1)}}}}
		known, err := directory.Open(db, nil)
		if err = errors.Join(err, known.Become(&peerpb.Identity{Cluster: 1, Node: 1, Map: m}, db.NewBatch())); err != nil {
			t.Fatal(err)
		}
		r := &Router{Directory: known, Local: newHistory{known}, Log: slog.New(slog.DiscardHandler)}
		ctx, cancel := context.WithTimeout(t.Context(), 2*hedgeChore)
		defer cancel()
		if _, err := r.Send(ctx, span, new(peerpb.Request)); !errors.Is(err, workspace.Unavailable) || ctx.Err() != nil {
			t.Fatalf("it got %v, and its context %v", err, ctx.Err())
		}
		if _, err := r.Send(ctx, span, new(peerpb.Request)); err != nil {
			t.Errorf("a new call got %v", err)
		}
	})
}
