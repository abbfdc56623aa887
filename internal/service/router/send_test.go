package router

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

func TestALeaderThatHasFallenSilentIsAskedLast(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	known, err := directory.Open(db, nil)
	if err != nil {
		t.Fatal(err)
	}
	const leader = 2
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
