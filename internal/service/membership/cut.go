package membership

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/placement"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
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
	if err := s.reshape(ctx, cuts[middle], &peerpb.Request{Op: &peerpb.Request_Split{Split: &peerpb.Split{}}}); err != nil {
		return err
	}
	var halves errgroup.Group
	halves.Go(func() error { return s.split(ctx, cuts[:middle]) })
	halves.Go(func() error { return s.split(ctx, cuts[middle+1:]) })
	return halves.Wait()
}

// spread moves the new shards to the nodes that have least of the tree. While
// any node is down it leaves them be, since its zone might end up with none.
func (s *Service) spread(ctx context.Context, cuts []keys.Key) error {
	members := slices.DeleteFunc(s.Directory.Members(), (*statepb.Member).GetLost)
	if len(cuts) == 0 || slices.Contains(s.describeAll(ctx, members, &peerpb.DescribeRequest{}), nil) {
		return nil
	}
	spread := placement.NewSpread(members)
	for _, route := range s.Directory.Routes() {
		if _, isNew := slices.BinarySearch(cuts, route.Span.Start); !isNew && keys.Tree.Covers(route.Span) {
			spread.Count(route.Nodes())
		}
	}
	moves, ctx := errgroup.WithContext(ctx)
	moves.SetLimit(8)
	for _, at := range cuts {
		move := &peerpb.Move{Nodes: spread.Place(int(s.Directory.Settings().Replicas))}
		moves.Go(func() error { return s.reshape(ctx, at, &peerpb.Request{Op: &peerpb.Request_Move{Move: move}}) })
	}
	return moves.Wait()
}

func (s *Service) reshape(ctx context.Context, at keys.Key, request *peerpb.Request) error {
	response, err := s.Router.Send(ctx, keys.Span{Start: at, End: at + "\x00"}, request)
	if err != nil {
		return err
	}
	return s.Directory.Learn(response.Map)
}
