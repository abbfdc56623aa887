package replica

import (
	"context"
	"errors"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// chronicle reads the change index, which lacks whatever is still an intent. A watcher
// stops below those: it asks so often that settling them would slow every commit down.
func (s *Server) chronicle(ctx context.Context, r replica, span keys.Span, c *peerpb.Chronicle, small bool) (*peerpb.Response, error) {
	after, until := workspace.Timestamp(c.GetAfter()), workspace.Timestamp(c.GetUntil())
	if c.GetFromFloor() {
		after = max(after, r.View().Floor)
	}
	through := until
	reader, err := s.read(ctx, r, reading{span, after, claim{at: until}, func(v *shard.View, found *shard.Obstacles) {
		if c.StopShort {
			through = v.Settled(span, until)
		} else {
			v.Hiding(found, span, until, anyWrite)
		}
	}})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if small {
		reader.LimitChanges(peerpb.SmallBytes)
	} else {
		leave, err := s.largeChronicles.Take(ctx)
		if err != nil {
			return nil, err
		}
		defer leave()
	}
	_, done := s.CPU.Measure(ctx)
	defer done()
	var commits []*api.Commit
	if c.Newest > 0 {
		commits, through, err = reader.Newest(span, after, until, int(c.Newest))
	} else {
		commits, through, err = reader.Chronicle(span, after, through)
	}
	if errors.Is(err, mvcc.ErrTooManyChanges) {
		return &peerpb.Response{TooLarge: true}, nil
	}
	return &peerpb.Response{Commits: commits, Timestamp: uint64(through)}, err
}

func anyWrite(*statepb.Write) bool { return true }

func (s *Server) recall(ctx context.Context, r replica, span keys.Span, recall *peerpb.Recall, small bool) (*peerpb.Response, error) {
	if err := r.group.CatchUp(ctx); err != nil {
		return nil, err
	}
	response, size := new(peerpb.Response), 0
	for _, txn := range recall.GetTxns() {
		record, err := r.Recall(statepb.TxnID(txn))
		if err != nil {
			return nil, err
		}
		if size += record.SizeVT(); small && size > peerpb.SmallBytes {
			return &peerpb.Response{TooLarge: true}, nil
		}
		response.Outcomes = append(response.Outcomes, record)
	}
	if !r.View().Span.Covers(span) {
		return nil, shard.ErrNotOwned
	}
	return response, nil
}
