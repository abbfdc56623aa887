package meter

import (
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

func TestPulse(t *testing.T) {
	birth := workspace.Timestamp(1 << 60)
	m := New(time.Now(), func() workspace.Timestamp { return birth.Add(7 * time.Second) }, nil)
	commit := func(took time.Duration, outcome *api.Outcome) {
		m.Call(api.Mews_Commit_FullMethodName, took, &api.CommitRequest{Txn: workspace.NewTxnID(birth).String()}, &api.CommitResponse{Outcome: outcome}, nil)
	}
	commit(time.Hour, &api.Outcome{State: api.Outcome_COMMITTED, At: uint64(birth.Add(3 * time.Second))})
	commit(0, &api.Outcome{State: api.Outcome_ABORTED, Reason: string(workspace.Fenced)})
	commit(0, &api.Outcome{State: api.Outcome_ABORTED, Reason: string(workspace.Conflicted)})
	m.Doomed(2 * time.Second) // the same one
	m.Call(api.Mews_Read_FullMethodName, 200*time.Microsecond, nil, nil, nil)
	m.Call(api.Mews_List_FullMethodName, 200*time.Microsecond, nil, nil, nil)
	m.Call(api.Mews_Read_FullMethodName, 0, nil, nil, api.ToStatus(workspace.Errorf(workspace.Overloaded, "busy")))

	p := m.Pulse()
	if p.Commits != 1 || p.LandedMs != 3000 || p.Aborts != 2 || p.LostMs != 9000 || p.Reads != 2 || p.Refusals != 1 ||
		p.ReadLatency[1] != 2 || p.CommitLatency[0] != 2 || p.CommitLatency[len(Bounds())] != 1 {
		t.Error(p)
	}
}

func BenchmarkRead(b *testing.B) {
	for m := New(time.Now(), nil, nil); b.Loop(); {
		m.Call(api.Mews_Read_FullMethodName, time.Since(time.Now()), nil, nil, nil)
	}
}
