package main

import (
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
