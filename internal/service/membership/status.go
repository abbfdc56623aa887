package membership

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/placement"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Describe implements peerpb.MembersServer.
func (s *Service) Describe(ctx context.Context, r *peerpb.DescribeRequest) (*peerpb.Description, error) {
	cluster, self := s.Directory.Self()
	ours := cluster != 0 && r.Cluster == cluster
	if ours {
		if same, err := s.meet(r.History); err != nil || !same {
			return &peerpb.Description{OtherHistory: s.history()}, err
		}
	}
	if ours && r.CallerNode != self {
		s.Directory.Hint(r.CallerNode, r.Caller)
	}
	if (cluster == 0 || ours) && r.Name == s.Self.Name && r.Caller != s.Self.Addr && s.Directory.Member(r.CallerNode) == nil {
		s.caller.Store(&r.Caller)
		s.calledByStranger.Store(ours)
	}
	switch {
	case r.Everything && ours:
		return &peerpb.Description{Map: s.everything(), Node: self, Addr: s.Self.Addr}, nil
	case r.Everything:
		return &peerpb.Description{}, nil
	case !ours || r.Node != self:
		return nil, workspace.Errorf(workspace.Unavailable, "this is not that node")
	case r.Confirm:
		return &peerpb.Description{}, s.confirm(ctx, r.Force)
	}
	if m := s.Directory.Member(r.Lost); m != nil {
		if err := s.Directory.Learn(&statepb.Map{Members: []*statepb.Member{lost(m)}}); err != nil {
			return nil, err
		}
	}
	if r.Version > s.Directory.Version() && r.Replicas {
		s.Directory.Doubt()
	}
	if r.Map && r.Digest != s.Directory.Digest() {
		return &peerpb.Description{Map: s.Directory.Essentials()}, nil
	} else if r.Pulse {
		return &peerpb.Description{Pulse: s.Meter.Pulse()}, nil
	} else if r.Links {
		return &peerpb.Description{CutLinks: s.ownCutLinks(ctx)}, nil
	} else if !r.Replicas {
		return &peerpb.Description{}, nil
	}
	cpu, memory := usage()
	description := &peerpb.Description{
		GivingUpStore: s.givingUp.Load(),
		Status: s.Space.Describe(&api.NodeStatus{
			Up: true, Ready: s.Replicas.Ready(), Unconfirmed: s.unconfirmed.Load(),
			CpuSeconds: cpu.Seconds(), MemoryBytes: memory, DiskBytes: shard.DiskBytes(s.DB.Metrics()),
		}),
		Replicas: s.Replicas.Describe(), Duty: float32(s.Replicas.Duty()), Awaits: s.Host.AwaitedRegistrars(),
	}
	s.DescribeStore(description.Status)
	s.scrubFor(r.ScrubFor, description.Replicas)
	return description, nil
}

// usage is the process's CPU time, and its resident memory where the system tells it.
func usage() (cpu time.Duration, memory uint64) {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it cannot fail for the process itself
	if statm, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(statm), new(uint64), &memory)
	}
	return time.Duration(self.Utime.Nano() + self.Stime.Nano()), memory * uint64(os.Getpagesize())
}

func (s *Service) describe(ctx context.Context, m *statepb.Member, r *peerpb.DescribeRequest) (*peerpb.Description, error) {
	// The call may be one of a survey, which has a connection to open to every member.
	ctx, cancel := context.WithTimeout(ctx, s.scaled(callTimeout/2, 4*time.Millisecond))
	defer cancel()
	addr := s.Directory.Addr(m)
	if _, self := s.Directory.Self(); m.Id == self { // the map may not have its new address yet
		addr = s.Self.Addr
	}
	peer, err := s.call(addr)
	if err != nil {
		return nil, err
	}
	description, err := s.ask(ctx, peer, m, r)
	if err != nil && s.Directory.Pool.Mesh.Path(addr).Rerouted(ctx) { // the link failed, and not the node
		return s.ask(ctx, peer, m, r, grpc.WaitForReady(true))
	}
	return description, err
}

// addressed is a copy of r that says who is asking whom.
func (s *Service) addressed(m *statepb.Member, r *peerpb.DescribeRequest) *peerpb.DescribeRequest {
	cluster, self := s.Directory.Self()
	return &peerpb.DescribeRequest{
		Cluster: cmp.Or(r.Cluster, cluster), Node: m.Id, Name: m.Name, Caller: s.Self.Addr, CallerNode: self, Force: r.Force,
		Lost: r.Lost, Replicas: r.Replicas, Map: r.Map, Pulse: r.Pulse, Everything: r.Everything, Confirm: r.Confirm, Links: r.Links,
		Digest: s.Directory.Digest(), Version: s.Directory.Version(), ScrubFor: r.ScrubFor, History: s.history(),
	}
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

// Survey asks every member how it is, and how its replicas are.
func (s *Service) Survey(ctx context.Context) (*placement.Cluster, error) {
	members := s.Directory.Members()
	descriptions := s.describeAll(ctx, members, &peerpb.DescribeRequest{Replicas: true})
	seen := new(statepb.Map)
	for _, d := range descriptions {
		for _, r := range d.GetReplicas() {
			seen.Shards = append(seen.Shards, r.Shard)
		}
	}
	if err := s.learn(seen); err != nil {
		return nil, err
	}
	return placement.Survey(s.Directory.Settings(), members, descriptions, s.Directory.Routes()), nil
}

// Status implements api.AdminServer.
func (s *Service) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	cutLinks := make(chan []*api.CutLink, 1)
	go func() { cutLinks <- s.cutLinks(ctx) }()
	c, err := s.Survey(ctx)
	if err != nil {
		return nil, err
	}
	cluster, _ := s.Directory.Self()
	status := &api.StatusResponse{Cluster: fmt.Sprintf("%016x", cluster), Settings: s.Directory.Settings(), Advice: c.Advice()}
	status.CutLinks = <-cutLinks
	for _, n := range c.Nodes {
		if !n.Lost || len(n.Shards) > 0 {
			status.Nodes = append(status.Nodes, n.Status)
		}
	}
	for _, one := range c.Shards {
		line := &api.ShardStatus{
			Id: one.Id, Start: one.Span.Start.String(), Bytes: uint64(one.Bytes), Load: one.Load,
			UnderReplicated: !c.Whole(one), Unavailable: one.Healthy <= len(one.Nodes)/2,
		}
		if one.Leader != nil {
			line.Leader = one.Leader.Name
		}
		for _, n := range one.Nodes {
			line.Replicas = append(line.Replicas, n.Name)
		}
		slices.Sort(line.Replicas)
		status.Shards = append(status.Shards, line)
	}
	return status, nil
}
