package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A mistaken confirmation starts a second history of the cluster, and new nodes may join that. Both
// then use the same terms, shard generations and node IDs for different things, and must never mix.
//
// So each node goes by one confirmation, the latest that it has accepted, and nodes that go by different
// ones tell each other nothing else. A confirmation says that some shards have never had a second voter.
// A node accepts a later one unless it knows better. If it does, it says so, and all who go by that one stop.
//
// A wrong clock can only change which of two histories stops.

// recordConfirmation comes before the node serves on an operator's word. Members that are up may refute it at once.
func (s *Service) recordConfirmation(ctx context.Context) error {
	if err := s.newConfirmation(); err != nil {
		return err
	}
	s.describeAll(ctx, s.Directory.Members(), &peerpb.DescribeRequest{})
	return s.refutation()
}

// RecordRestart is called once the replicas are loaded, and before any can be moved. A sole voter that goes on at
// once takes its machine's word for its disk, and that is mistaken too if a copy has run on another machine.
func (s *Service) RecordRestart() error {
	if s.Directory.Confirmed() || !s.Host.ServesAlone() {
		return nil
	}
	return s.newConfirmation()
}

func (s *Service) newConfirmation() error {
	next := s.Directory.Confirmation().GetAt() + 1 + rand.Uint64N(1<<30) // two copies of one disk must not pick the same
	c := &peerpb.Confirmation{At: max(uint64(max(s.Wall().UnixNano(), 0)), next)}
	for _, span := range s.Host.NeverShared() {
		c.Alone = append(c.Alone, statepb.FromSpan(span))
	}
	return s.Directory.Accept(c)
}

func (s *Service) history() *peerpb.History {
	return &peerpb.History{Confirmation: s.Directory.Confirmation(), Refuted: s.refuted.Load()}
}

// meet takes in another node's history, and reports whether the two now go by the same confirmation.
func (s *Service) meet(other *peerpb.History) (same bool, err error) {
	ours, theirs := s.Directory.Confirmation().GetAt(), other.GetConfirmation()
	switch {
	case s.refutation() != nil:
	case ours != 0 && other.GetRefuted() == ours:
		s.refuted.Store(ours)
	case theirs.GetAt() <= ours || theirs.At == other.Refuted:
	case s.knowsBetterThan(theirs):
		if s.refuted.Swap(theirs.At) != theirs.At {
			s.Log.Warn("the founder has been serving from an old copy of its disk; it and the nodes that have joined it will stop")
		}
	default:
		err = s.Directory.Accept(theirs)
	}
	return s.Directory.Confirmation().GetAt() == theirs.GetAt(), err
}

// knowsBetterThan reports whether a shard that c takes to have had one voter is known to have had more.
func (s *Service) knowsBetterThan(c *peerpb.Confirmation) bool {
	return slices.ContainsFunc(s.everything().Shards, func(d *statepb.Descriptor) bool {
		shared := d.Span.Keys()
		return len(d.Electors()) > 1 && slices.ContainsFunc(c.Alone, func(alone *statepb.Span) bool {
			return alone.Keys().Start < shared.End && shared.Start < alone.Keys().End
		})
	})
}

// ask calls Describe. If the node has another history it calls again, to say what it has made of that.
func (s *Service) ask(ctx context.Context, peer peerpb.MembersClient, m *statepb.Member, r *peerpb.DescribeRequest, options ...grpc.CallOption) (*peerpb.Description, error) {
	for range 2 {
		description, err := peer.Describe(ctx, s.addressed(m, r), options...)
		if description.GetOtherHistory() == nil {
			return description, err
		} else if _, err := s.meet(description.OtherHistory); err != nil {
			return nil, err
		}
	}
	return nil, workspace.Errorf(workspace.Unavailable, "the node at %s has another history of the cluster", m.Addr)
}

func (s *Service) refutation() error {
	if at := s.refuted.Load(); at != 0 && at == s.Directory.Confirmation().GetAt() {
		return replication.ErrTwoHistories
	}
	return nil
}

// stopIfRefuted first tells the node's fellow members, whom the other history may never call.
func (s *Service) stopIfRefuted(ctx context.Context) error {
	for s.refutation() == nil {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil
		}
	}
	s.describeAll(ctx, s.Directory.Members(), &peerpb.DescribeRequest{})
	return replication.ErrTwoHistories
}
