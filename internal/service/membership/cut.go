package membership

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

// Cut implements api.AdminServer.
func (s *Service) Cut(ctx context.Context, r *api.CutRequest) (*api.CutResponse, error) {
	const mostCuts = 10_000
	if len(r.Paths) > mostCuts {
		return nil, workspace.Errorf(workspace.TooLarge, "%d cuts are over the limit of %d in one call", len(r.Paths), mostCuts)
	}
	var cuts []keys.Key
	for _, path := range r.Paths {
		p, err := api.ParsePath(path)
		if err != nil {
			return nil, err
		}
		at := keys.Subtree(p).Start
		if route := s.Directory.Route(at); p != workspace.Root && (route == nil || route.Span.Start != at) {
			cuts = append(cuts, at)
		}
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	if err := s.split(ctx, cuts); err != nil {
		return nil, err
	}
	return &api.CutResponse{}, s.spread(ctx, cuts)
}

// split cuts in the middle, and then both halves at once.
func (s *Service) split(ctx context.Context, cuts []keys.Key) error {
	if len(cuts) == 0 {
		return nil
	}
	middle := len(cuts) / 2
	if err := s.Router.Split(ctx, cuts[middle]); err != nil {
		return err
	}
	var halves errgroup.Group
	halves.Go(func() error { return s.split(ctx, cuts[:middle]) })
	halves.Go(func() error { return s.split(ctx, cuts[middle+1:]) })
	return halves.Wait()
}

// spread deals the new shards out now, while they are empty and cheap to move.
func (s *Service) spread(ctx context.Context, cuts []keys.Key) error {
	if len(cuts) == 0 {
		return nil
	}
	survey, err := s.Survey(ctx)
	if err != nil {
		return err
	}
	moves, ctx := errgroup.WithContext(ctx)
	moves.SetLimit(8)
	for _, order := range survey.Spread(cuts) {
		moves.Go(func() error { return s.Router.Move(ctx, order.Start, order.Nodes) })
	}
	if err := moves.Wait(); !errors.Is(err, workspace.KindOf(replication.ErrVoterDown)) {
		return err
	}
	return nil // a node has gone down meanwhile
}
