package membership

import (
	"context"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
)

// cutLinks asks every member for its own. A link to a node that does not answer is not among them: that node is down.
func (s *Service) cutLinks(ctx context.Context) (links []*api.CutLink) {
	members, running := s.Directory.Members(), map[string]bool{}
	for i, d := range s.describeAll(ctx, members, &peerpb.DescribeRequest{Links: true}) {
		if d != nil {
			running[members[i].Name] = true
			links = append(links, d.CutLinks...)
		}
	}
	return slices.DeleteFunc(links, func(l *api.CutLink) bool { return !running[l.To] })
}

func (s *Service) ownCutLinks(ctx context.Context) (links []*api.CutLink) {
	for _, cut := range s.Directory.Pool.Mesh.Cuts(ctx) {
		links = append(links, &api.CutLink{From: s.Self.Name, To: cut.To, Via: cut.Via})
	}
	return links
}
