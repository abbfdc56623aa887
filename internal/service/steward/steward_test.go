package steward

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/placement"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

func TestOnlyACalmClusterIsSurveyedLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var surveys atomic.Int64
		var down atomic.Bool
		r := newRig(t)
		r.Log, r.InOffice = slog.New(slog.DiscardHandler), func() bool { return true }
		r.Survey = func(context.Context) (*placement.Cluster, error) {
			surveys.Add(1)
			return &placement.Cluster{Nodes: []*placement.Node{{Member: &statepb.Member{Id: 1}, Up: !down.Load()}}}, nil
		}
		go r.Steward.Run(t.Context())
		expect := func(when string, interval time.Duration) {
			time.Sleep(calmAfter + calmInterval + time.Millisecond)
			surveys.Store(0)
			time.Sleep(time.Minute)
			if got, want := surveys.Load(), int64(time.Minute/interval); got != want {
				t.Errorf("%s: %d surveys in a minute, want %d", when, got, want)
			}
		}
		expect("calm", calmInterval)
		down.Store(true)
		expect("with a node down", roundInterval)
		down.Store(false)
		expect("calm again", calmInterval)
	})
}

// threeToRepair has three shards that must leave node 3, and only node 4 to take them, two at a time.
func threeToRepair() *placement.Cluster {
	members := []*statepb.Member{{Id: 1, Zone: "a"}, {Id: 2, Zone: "b"}, {Id: 3, Zone: "c", Lost: true}, {Id: 4, Zone: "c"}}
	said := []*peerpb.Description{{}, {}, nil, {}}
	var routes []*directory.Route
	for i, span := range []keys.Span{left, right, keys.Chunks} {
		d := &statepb.Descriptor{Id: uint64(i + 1), Span: statepb.FromSpan(span)}
		for node := range statepb.NodeID(3) {
			d.Voters = append(d.Voters, statepb.NewReplicaID(node+1))
		}
		routes = append(routes, &directory.Route{Span: span, Shard: d})
		said[0].Replicas = append(said[0].Replicas, &peerpb.ReplicaStatus{Shard: d, Leads: true, Healthy: 2})
	}
	return placement.Survey(&api.Settings{Replicas: 3}, members, said, routes)
}

func TestRepairsThatCopyNothingMakeWayForOthers(t *testing.T) {
	for name, tc := range map[string]struct {
		age                 time.Duration
		copying, targetDown bool
		started, cancelled  int
	}{
		"just begun":         {},
		"copying":            {age: time.Minute, copying: true},
		"stalled":            {age: time.Minute, started: 1},
		"stalled, node down": {age: time.Minute, targetDown: true, cancelled: 2},
	} {
		var underWay []*errand
		cancelled := 0
		for _, order := range threeToRepair().Plan() {
			underWay = append(underWay, &errand{order, time.Now().Add(-tc.age), func() { cancelled++ }})
		}
		c := threeToRepair()
		c.Shards[0].Busy, c.Shards[1].Busy, c.Nodes[3].Up = tc.copying, tc.copying, !tc.targetDown
		if orders := planAround(c, underWay); len(underWay) != 2 || len(orders) != tc.started || cancelled != tc.cancelled {
			t.Errorf("%s: beside %d errands, it starts %v and cancels %d", name, len(underWay), orders, cancelled)
		}
	}
}
