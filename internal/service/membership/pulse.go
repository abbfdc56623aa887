package membership

import (
	"context"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/meter"
	"github.com/kestrel-works/mews/internal/service/peerpb"
)

// Pulse implements api.AdminServer. Like Status, it needs no quorum.
func (s *Service) Pulse(ctx context.Context, _ *api.PulseRequest) (*api.PulseResponse, error) {
	members := s.Directory.Members()
	response := &api.PulseResponse{Bounds: meter.Bounds()}
	for i, d := range s.describeAll(ctx, members, &peerpb.DescribeRequest{Pulse: true}) {
		if pulse := d.GetPulse(); pulse != nil {
			pulse.Name = members[i].Name
			response.Nodes = append(response.Nodes, pulse)
		} else if !members[i].Lost {
			response.Absent = append(response.Absent, members[i].Name)
		}
	}
	return response, nil
}
