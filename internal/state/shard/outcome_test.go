package shard

import (
	"testing"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

func decide(attempt, at uint64) *statepb.Amend {
	return &statepb.Amend{Attempt: attempt, Op: &statepb.Amend_Decide{Decide: &statepb.Decide{Attempt: attempt, At: at}}}
}

func push(above uint64, senior bool) *statepb.Amend {
	return &statepb.Amend{Attempt: 1, Op: &statepb.Amend_Push{Push: &statepb.Push{Above: above, Senior: senior}}}
}

func fence(beats uint64) *statepb.Amend {
	return &statepb.Amend{Attempt: 1, Op: &statepb.Amend_Fence{Fence: &statepb.Fence{Beats: beats}}}
}

func TestTheOutcomeRecordSettlesEveryRace(t *testing.T) {
	abort := &statepb.Amend{Op: &statepb.Amend_Abort{Abort: string(workspace.Fenced)}}
	renew := &statepb.Amend{Attempt: 1, Op: &statepb.Amend_Renew{Renew: true}}
	setBackTwice := []*statepb.Amend{push(10, false), decide(1, 10), push(20, false), decide(1, 20)}
	for name, c := range map[string]struct {
		amends []*statepb.Amend
		want   workspace.Timestamp // at which attempt 1 has committed, or zero
	}{
		"a decision stands":                      {[]*statepb.Amend{decide(1, 10), abort, fence(0), push(50, true), decide(2, 20)}, 10},
		"a commit after the outcome was asked":   {[]*statepb.Amend{abort, decide(1, 10)}, 0},
		"another attempt has won":                {[]*statepb.Amend{decide(2, 20), decide(1, 10)}, 0},
		"a push refuses a stamp, for ever":       {[]*statepb.Amend{push(10, false), push(5, false), decide(1, 10), decide(1, 10)}, 0},
		"a pushed commit lands higher":           {[]*statepb.Amend{push(10, false), decide(1, 10), decide(1, 11)}, 11},
		"a lapsed lease":                         {[]*statepb.Amend{fence(0), renew, decide(1, 10)}, 0},
		"a renewed lease":                        {[]*statepb.Amend{renew, fence(0), decide(1, 10)}, 10},
		"readers cannot push for ever":           {append(setBackTwice, push(30, false), decide(1, 30)), 30},
		"an older commit pushes past that lease": {append(setBackTwice, push(30, true), decide(1, 30)), 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, txn := newFixture(t, keys.Outcomes), workspace.NewTxnID(1)
			var record *statepb.Outcome
			for _, a := range c.amends {
				a.Txn = txn[:]
				record = f.apply(keys.Outcomes, &statepb.Command{Op: &statepb.Command_Amend{Amend: a}}).Result.Outcome
			}
			if at, _ := record.Fate(1); at != c.want {
				t.Errorf("committed at %d, want %d", at, c.want)
			}
		})
	}
}
