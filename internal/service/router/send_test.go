package router

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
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
