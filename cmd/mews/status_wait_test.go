package main

import (
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
)

func TestItIsNotSafeToStopOneOfTwoReplicas(t *testing.T) {
	names := []string{"a", "b", "c"}
	for replicas, safe := range map[int]bool{1: true, 2: false, 3: true} {
		status := &api.StatusResponse{Shards: []*api.ShardStatus{{Id: 1, Replicas: names[:replicas]}}}
		for _, name := range names[:replicas] {
			status.Nodes = append(status.Nodes, &api.NodeStatus{Name: name, Up: true, Ready: true})
		}
		if err := unsound(status); (err == nil) != safe {
			t.Errorf("with %d replicas: %v", replicas, err)
		}
	}
}

func TestItIsNotSafeToStopTheOnlyWayRoundACutLink(t *testing.T) {
	status := &api.StatusResponse{CutLinks: []*api.CutLink{{From: "a", To: "b", Via: "c"}}}
	for _, name := range []string{"a", "b", "c", "d"} {
		status.Nodes = append(status.Nodes, &api.NodeStatus{Name: name, Up: true, Ready: true})
		if err := unsound(status); (err == nil) != (name == "d") {
			t.Errorf("with %d nodes: %v", len(status.Nodes), err)
		}
	}
}

func TestStatusSaysWhileOneZoneHasMostOfAShard(t *testing.T) {
	for _, c := range []struct {
		zones    string // of the nodes a, b, c and d
		replicas string
		warns    bool
	}{{"xxyz", "a b c", true}, {"xxyz", "a c d", false}, {"xxyy", "a b c", false}, {"xxyz", "a", false}} {
		status := &api.StatusResponse{Shards: []*api.ShardStatus{{Id: 1, Replicas: strings.Fields(c.replicas)}}}
		for i, name := range []string{"a", "b", "c", "d"} {
			status.Nodes = append(status.Nodes, &api.NodeStatus{Name: name, Zone: c.zones[i : i+1], Up: true})
		}
		if advice := healthOf(status, false).Advice; (len(advice) > 0) != c.warns {
			t.Errorf("%+v: the advice is %q", c, advice)
		}
	}
}
