package membership

import (
	"testing"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

func TestADamagedNodeKeepsItsStoreForTheHalfOfASplitThatItHasNotApplied(t *testing.T) {
	const self, parent, child = 1, 4, 9
	members := []*statepb.Member{{Id: self}, {Id: 2}, {Id: 3}}
	voters := []statepb.ReplicaID{self, 2, 3}
	replica := func(shard uint64, id statepb.ReplicaID, leads bool) *peerpb.ReplicaStatus {
		return &peerpb.ReplicaStatus{Shard: &statepb.Descriptor{Id: shard, Voters: voters}, VotesAs: id, Leads: leads}
	}
	for _, childIsLed := range []bool{true, false} {
		said := []*peerpb.Description{
			{Replicas: []*peerpb.ReplicaStatus{replica(parent, self, false)}},
			{Replicas: []*peerpb.ReplicaStatus{replica(parent, 2, true), replica(child, 2, childIsLed)}},
			{Replicas: []*peerpb.ReplicaStatus{replica(parent, 3, false)}},
		}
		if childIsLed {
			said[2].Replicas = append(said[2].Replicas, replica(child, 3, false))
		}
		if spared := shardsCanSpare(self, []uint64{parent}, members, said); spared != childIsLed {
			t.Errorf("the new shard has a majority without it: %v; it may go: %v", childIsLed, spared)
		}
	}
}
