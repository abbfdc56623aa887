package membership

import (
	"context"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/placement"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// named returns a copy of a member's record, to be changed. It fetches the map
// first, because a new member may have taken the name of one that has just left.
func (s *Service) named(ctx context.Context, name string) (*statepb.Member, error) {
	s.refresh(ctx)
	if m := s.Directory.Named(name); m != nil {
		return m.Edit(), nil
	}
	return nil, workspace.Errorf(workspace.NotExist, "no node is named %q; see mews status", name)
}

// surveyed is a member, and the cluster around it, as they are now.
func (s *Service) surveyed(ctx context.Context, m *statepb.Member) (*placement.Cluster, *placement.Node, error) {
	c, err := s.Survey(ctx)
	if err != nil {
		return nil, nil, err
	}
	return c, c.Nodes[slices.IndexFunc(c.Nodes, func(n *placement.Node) bool { return n.Id == m.Id })], nil
}

// Drain implements api.AdminServer.
func (s *Service) Drain(ctx context.Context, r *api.DrainRequest) (*api.DrainResponse, error) {
	m, err := s.named(ctx, r.Node)
	if err != nil || m.Lost {
		return &api.DrainResponse{}, err
	}
	begins := !m.Draining && !r.Cancel
	if m.Draining = !r.Cancel; m.Draining {
		c, n, err := s.surveyed(ctx, m)
		if err != nil {
			return nil, err
		} else if !c.CanSpare(n) {
			return nil, workspace.Errorf(workspace.Invalid, "the replicas of node %s would have nowhere to go; first add a node in zone %s", m.Name, m.Zone)
		}
	}
	marked, err := s.enrol(ctx, m)
	if err == nil && begins && marked.Id == m.Id {
		err = s.undoIfNotSpare(ctx, marked)
	}
	return &api.DrainResponse{}, err
}

// undoIfNotSpare checks a drain again once it is in the map. Two that begin together have
// each counted on the other's node, and at least the later one now sees that it cannot.
func (s *Service) undoIfNotSpare(ctx context.Context, marked *statepb.Member) error {
	for round := 0; s.Directory.Version() < marked.Version; round++ { // a replica that lags may answer
		if err := router.Pause(ctx, round); err != nil {
			return err
		}
		s.refresh(ctx)
	}
	staying, members := marked.Edit(), slices.Clone(s.Directory.Members())
	at := slices.IndexFunc(members, func(m *statepb.Member) bool { return m.Id == marked.Id })
	staying.Draining, members[at] = false, staying
	if c := placement.Survey(s.Directory.Settings(), members, make([]*peerpb.Description, len(members)), nil); c.CanSpare(c.Nodes[at]) {
		return nil
	} else if _, err := s.enrol(ctx, staying); err != nil {
		return err
	}
	return workspace.Errorf(workspace.Invalid, "another node has begun to leave, so the replicas of node %s would have nowhere to go; "+
		"see mews status, and try again or first add a node in zone %s", marked.Name, marked.Zone)
}

// Remove implements api.AdminServer.
func (s *Service) Remove(ctx context.Context, r *api.RemoveRequest) (*api.RemoveResponse, error) {
	m, err := s.named(ctx, r.Node)
	if err != nil || m.Lost {
		return &api.RemoveResponse{}, err
	}
	c, n, err := s.surveyed(ctx, m)
	if err != nil {
		return nil, err
	} else if !m.Draining || len(n.Shards) > 0 || n.Up && n.Status.Replicas > 0 {
		return nil, workspace.Errorf(workspace.NotEmpty, "node %[1]s may still hold replicas; first run: mews node drain %[1]s", m.Name)
	} else if why := c.StillNeeds(n); why != "" {
		return nil, workspace.Errorf(workspace.NotEmpty, "%s", why)
	}
	if _, err := s.enrol(ctx, lost(m)); err != nil {
		return nil, err
	}
	// Otherwise the others would show it as down, until they next fetch the map.
	s.describeAll(ctx, s.Directory.Members(), &peerpb.DescribeRequest{Lost: m.Id})
	return &api.RemoveResponse{}, nil
}

// DeclareLost implements api.AdminServer. It tells each node directly, because
// the system shard may be one of those that are waiting for the lost node.
func (s *Service) DeclareLost(ctx context.Context, r *api.DeclareLostRequest) (*api.DeclareLostResponse, error) {
	m, err := s.named(ctx, r.Node)
	if err != nil {
		return nil, err
	}
	cutOff := make(chan error, 1)
	go func() { cutOff <- s.checkNotCutOff(ctx, m) }() // each may wait for a silent node, and the client is timing the call
	_, silence := s.describe(ctx, m, &peerpb.DescribeRequest{})
	isolated := <-cutOff
	if s.Directory.Named(r.Node).Id != m.Id { // the others know of a later member of that name
		return s.DeclareLost(ctx, r)
	} else if silence == nil && !m.Lost {
		return nil, workspace.Errorf(workspace.Invalid, "node %[1]s is up, so it is not lost; to take it out, run: mews node remove %[1]s", m.Name)
	} else if isolated != nil && !m.Lost {
		return nil, isolated
	}
	if err := s.Directory.Learn(&statepb.Map{Members: []*statepb.Member{lost(m)}}); err != nil {
		return nil, err
	}
	// Nothing takes the mark back, so the command has now succeeded, even if the system shard is still waiting for some other node.
	s.unrecorded.Store(m.Id, true)
	s.describeAll(ctx, s.Directory.Members(), &peerpb.DescribeRequest{Lost: m.Id})
	if latest, err := s.recordLost(ctx, m); err != nil && isolated != nil { // an earlier mark, but a new member may have the name by now
		return nil, workspace.Errorf(workspace.Unavailable, "a node named %s has been declared lost already, and node %s reaches too few others "+
			"to tell whether a new one has taken that name; see mews status", m.Name, s.Self.Name)
	} else if err == nil && latest.Id != m.Id { // the map was out of date after all
		return s.DeclareLost(ctx, r)
	}
	return &api.DeclareLostResponse{}, nil
}

// recordLost tells the system shard of a mark, and returns the latest member of that name. It does not wait for the shard to serve.
func (s *Service) recordLost(ctx context.Context, m *statepb.Member) (*statepb.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	latest, err := s.enrol(ctx, lost(m))
	if err == nil {
		s.unrecorded.Delete(m.Id)
	}
	return latest, err
}

// recordMarks makes up for declarations that the system shard missed, so that nodes that were down hear of them with the map.
func (s *Service) recordMarks(ctx context.Context) {
	for id := range s.unrecorded.Range {
		_, _ = s.recordLost(ctx, s.Directory.Member(id.(statepb.NodeID))) // or next time
	}
}

// checkNotCutOff refuses unless most of the system shard's voters answer, though they need not be serving. Otherwise it may be
// this node that is cut off, and the declaration, which nothing takes back, would spread although the command had failed.
func (s *Service) checkNotCutOff(ctx context.Context, m *statepb.Member) error {
	silent, err := s.AskEveryone(ctx)
	if err != nil {
		return err
	}
	mostAnswer := func(voters []statepb.ReplicaID) bool {
		answering := slices.DeleteFunc(slices.Clone(voters), func(id statepb.ReplicaID) bool {
			node := statepb.NodeOf(id)
			return node == m.Id || s.Directory.Lost(node) || slices.Contains(silent, node)
		})
		return 2*len(answering) > len(voters)
	}
	if system := s.Directory.Newest(keys.System.Start); mostAnswer(system.GetVoters()) || mostAnswer(system.GetOutgoing()) {
		return ctx.Err()
	}
	return workspace.Errorf(workspace.Unavailable, "node %s reaches too few others to tell whether %s is down, and has not declared it lost; "+
		"ask another node, or first bring back those that are not lost", s.Self.Name, m.Name)
}

func lost(m *statepb.Member) *statepb.Member {
	m = m.Edit()
	m.Lost = true
	return m
}
