package membership

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Describe implements peerpb.MembersServer.
func (s *Service) Describe(_ context.Context, r *peerpb.DescribeRequest) (*peerpb.Description, error) {
	if s.blank() && r.Name == s.Self.Name {
		s.caller.Store(&r.Caller)
	}
	if cluster, self := s.Directory.Self(); cluster == 0 || r.Cluster != cluster || r.Node != self {
		return nil, workspace.Errorf(workspace.Unavailable, "this is not that node")
	}
	if m := s.Directory.Member(r.Lost); m != nil {
		if err := s.Directory.Learn(&statepb.Map{Members: []*statepb.Member{lost(m)}}); err != nil {
			return nil, err
		}
	}
	if r.Map {
		return &peerpb.Description{Map: s.Directory.Essentials()}, nil
	} else if !r.Replicas {
		return &peerpb.Description{}, nil
	}
	d := &peerpb.Description{Status: &api.NodeStatus{Up: true, CpuSeconds: cpuTime().Seconds(), DiskBytes: s.DB.Metrics().DiskSpaceUsage()}}
	for _, g := range s.Host.Groups() {
		r := &peerpb.ReplicaStatus{Shard: g.Descriptor(), Leads: g.Leads(), Awaits: g.Awaits()}
		if d.Status.Replicas++; r.Leads {
			d.Status.Leaders++
			r.Healthy = uint32(g.Health().Healthy)
		}
		d.Replicas = append(d.Replicas, r)
	}
	return d, nil
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail for the process itself
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (s *Service) describe(ctx context.Context, m *statepb.Member, r *peerpb.DescribeRequest) (*peerpb.Description, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	peer, err := s.call(m.Addr)
	if err != nil {
		return nil, err
	}
	cluster, _ := s.Directory.Self()
	return peer.Describe(ctx, &peerpb.DescribeRequest{
		Cluster: cmp.Or(r.Cluster, cluster), Node: m.Id, Name: m.Name, Caller: s.Self.Addr,
		Lost: r.Lost, Replicas: r.Replicas, Map: r.Map,
	})
}

// describeAll has nil for each member that did not answer.
func (s *Service) describeAll(ctx context.Context, members []*statepb.Member, r *peerpb.DescribeRequest) []*peerpb.Description {
	descriptions := make([]*peerpb.Description, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		if !m.Lost {
			calls.Go(func() { descriptions[i], _ = s.describe(ctx, m, r) })
		}
	}
	calls.Wait()
	return descriptions
}

// Status implements api.AdminServer.
func (s *Service) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	cluster, _ := s.Directory.Self()
	status := &api.StatusResponse{Cluster: fmt.Sprintf("%016x", cluster), Settings: s.Directory.Settings()}
	members := s.Directory.Members()
	v := survey{leaders: map[uint64]leader{}, awaited: map[statepb.NodeID]int{}, knowing: map[edition]int{}}
	for i, d := range s.describeAll(ctx, members, &peerpb.DescribeRequest{Replicas: true}) {
		m, node := members[i], cmp.Or(d.GetStatus(), new(api.NodeStatus))
		node.Name, node.Zone, node.Addr, node.Lost = m.Name, m.Zone, m.Addr, m.Lost
		status.Nodes = append(status.Nodes, node)
		v.add(m, d)
	}
	if err := s.Directory.Learn(&statepb.Map{Shards: v.shards}); err != nil {
		return nil, err
	}
	wanted := min(int(status.Settings.Replicas), v.members)
	for _, route := range s.Directory.Routes() {
		d, leader := route.Shard, v.leaders[route.Shard.Id]
		shard := &api.ShardStatus{
			Id: d.Id, Start: route.Span.Start.String(), Leader: leader.name,
			// Until its voters have all applied a change, they still count on the ones that it replaced.
			UnderReplicated: min(leader.healthy, v.knowing[edition{d.Id, d.Generation}]) < max(wanted, len(d.Voters)) || len(d.Outgoing) > 0,
			Unavailable:     leader.healthy <= len(d.Voters)/2,
		}
		for _, voter := range d.Voters {
			shard.Replicas = append(shard.Replicas, s.Directory.Member(statepb.NodeOf(voter)).GetName())
		}
		slices.Sort(shard.Replicas)
		status.Shards = append(status.Shards, shard)
	}
	for _, id := range slices.Sorted(maps.Keys(v.awaited)) {
		status.Advice = append(status.Advice, fmt.Sprintf(
			"%d restarted replicas cannot take part until they hear from %[2]s. Bring it back, or if its disk is gone for good: mews node lost %[2]s",
			v.awaited[id], s.Directory.Member(id).GetName()))
	}
	return status, nil
}

// A survey sums up what the nodes said.
type survey struct {
	members int
	shards  []*statepb.Descriptor
	leaders map[uint64]leader
	awaited map[statepb.NodeID]int
	knowing map[edition]int // how many replicas have each descriptor
}

type edition struct{ shard, generation uint64 }

type leader struct {
	name    string
	healthy int
}

func (v *survey) add(m *statepb.Member, d *peerpb.Description) {
	if !m.Lost {
		v.members++
	}
	for _, r := range d.GetReplicas() {
		v.shards = append(v.shards, r.Shard)
		v.knowing[edition{r.Shard.Id, r.Shard.Generation}]++
		if r.Leads && int(r.Healthy) > v.leaders[r.Shard.Id].healthy {
			v.leaders[r.Shard.Id] = leader{m.Name, int(r.Healthy)}
		}
		for _, node := range r.Awaits {
			v.awaited[node]++
		}
	}
}

// DeclareLost implements api.AdminServer. It tells each node directly, because
// the system shard may be one of those that are waiting for the lost node.
func (s *Service) DeclareLost(ctx context.Context, r *api.DeclareLostRequest) (*api.DeclareLostResponse, error) {
	m := s.Directory.Named(r.Node)
	if m == nil {
		return nil, workspace.Errorf(workspace.NotExist, "no node is named %q; see mews status", r.Node)
	}
	if _, err := s.describe(ctx, m, &peerpb.DescribeRequest{}); err == nil {
		return nil, workspace.Errorf(workspace.Invalid, "node %s is up, so it is not lost; stop it first", m.Name)
	}
	s.describeAll(ctx, s.Directory.Members(), &peerpb.DescribeRequest{Lost: m.Id})
	_, err := s.enrol(ctx, lost(m))
	return &api.DeclareLostResponse{}, err
}

func lost(m *statepb.Member) *statepb.Member {
	m = m.Edit()
	m.Lost = true
	return m
}
