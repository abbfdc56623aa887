package shard

import (
	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// maxAttempts bounds an outcome record. A transaction that needs more is aborted.
const maxAttempts = 64

// ShortMessageBytes is the longest message that is kept in an outcome record, and so for weeks.
// A longer one is stored beside it, and only for as long as the log shows the commit.
const ShortMessageBytes = 256

// amend is the only way to touch an outcome record, so the order of this
// shard's log settles every race between a commit and those who would stop it.
func (s *step) amend(a *statepb.Amend) (*statepb.Result, error) {
	txn := statepb.TxnID(a.Txn)
	k := keys.Outcome(txn)
	if !s.span.Contains(k) {
		return nil, malformed("transaction")
	}
	if txn.Birth() < s.next.Floor {
		return nil, workspace.Errorf(workspace.Forgotten, "transaction %s is older than the outcomes that the cluster keeps", txn)
	}
	record := new(statepb.Outcome)
	if _, err := statepb.Load(s.db, keys.Record(k), record); err != nil {
		return nil, err
	}
	if !record.Decided() && txn.Birth() < s.next.Closed {
		record = &statepb.Outcome{State: api.Outcome_ABORTED, Reason: string(workspace.Expired)}
	} else if !record.Decided() && a.Op != nil {
		record = amended(record, a)
		if d := record.Decision; len(d.GetMessage()) > ShortMessageBytes {
			_ = s.batch.Set(keys.Message(k, d.At), []byte(d.Message), nil)
			s.cost.Stored, d.Message = int64(len(d.Message)), ""
		}
		statepb.Store(s.batch, keys.Record(k), record)
		s.cost.Recorded = int64(len(k) + record.SizeVT())
		s.Written.Add(s.cost.Recorded)
	}
	return &statepb.Result{Outcome: record}, nil
}

// amended is an undecided record after a.
func amended(record *statepb.Outcome, a *statepb.Amend) *statepb.Outcome {
	if op, ok := a.Op.(*statepb.Amend_Abort); ok {
		return &statepb.Outcome{State: api.Outcome_ABORTED, Reason: op.Abort}
	}
	standing := record.Standing(a.Attempt)
	if standing == nil {
		if len(record.Standings) == maxAttempts {
			return &statepb.Outcome{State: api.Outcome_ABORTED, Reason: string(workspace.Fenced)}
		}
		standing = &statepb.Standing{Attempt: a.Attempt}
		record.Standings = append(record.Standings, standing)
	}
	if standing.Fenced {
		return record
	}
	switch op := a.Op.(type) {
	case *statepb.Amend_Decide:
		if op.Decide.At > standing.Above {
			return &statepb.Outcome{State: api.Outcome_COMMITTED, Decision: op.Decide}
		}
		if op.Decide.At > standing.Refused {
			standing.Refused = op.Decide.At
			standing.Setbacks++
		}
	case *statepb.Amend_Push:
		if op.Push.Senior || !standing.Protected() {
			standing.Above = max(standing.Above, op.Push.Above)
		}
	case *statepb.Amend_Fence:
		standing.Fenced = op.Fence.Senior || op.Fence.Beats == standing.Beats
	case *statepb.Amend_Renew:
		standing.Beats, standing.Preparing = standing.Beats+1, a.Preparing
	}
	return record
}

// Recall is a transaction's record as this replica has it, and empty if it has none.
func (s *Shard) Recall(txn workspace.TxnID) (*statepb.Outcome, error) {
	k, record := keys.Outcome(txn), new(statepb.Outcome)
	_, err := statepb.Load(s.db, keys.Record(k), record)
	if d := record.Decision; err == nil && d != nil && d.Message == "" {
		_, err = statepb.Get(s.db, keys.Message(k, d.At), func(message []byte) error { d.Message = string(message); return nil })
	}
	return record, err
}
