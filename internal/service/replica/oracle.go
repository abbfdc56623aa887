package replica

import (
	"context"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

func (s *Server) timestamps(ctx context.Context, r replica, n uint32) (*peerpb.Response, error) {
	if n == 0 || r.View().Map == nil {
		return nil, errMalformed
	}
	first, err := s.oracle.Issue(ctx, int(n))
	if err == nil {
		s.duty.count.Add(dutyLoad)
		s.clock.Observe(first + workspace.Timestamp(n) - 1)
	}
	return &peerpb.Response{Timestamp: uint64(first)}, err
}

// ceiling is the oracle's state, if this node leads the system shard.
type ceiling struct{ *Server }

func (c ceiling) Confirm(ctx context.Context) (workspace.Timestamp, error) {
	r, err := c.owner(keys.System)
	if err != nil || !r.group.Leads() {
		return 0, shard.ErrNotOwned
	}
	if err := r.group.CatchUp(ctx); err != nil {
		return 0, err
	}
	view := r.View()
	if view.Span != keys.System {
		return 0, shard.ErrNotOwned
	}
	return view.Ceiling, nil
}

func (c ceiling) Raise(ctx context.Context, from, to workspace.Timestamp) (bool, error) {
	r, err := c.owner(keys.System)
	if err != nil {
		return false, err
	}
	result, err := r.propose(ctx, &statepb.Command{Span: statepb.FromSpan(keys.System), Op: &statepb.Command_RaiseCeiling{
		RaiseCeiling: &statepb.RaiseCeiling{From: uint64(from), To: uint64(to)},
	}})
	return result.GetRaised(), err
}
