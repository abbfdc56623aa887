package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/placement"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Init implements api.AdminServer. It first makes sure that every founder is
// blank, and changes nothing unless they all are.
func (s *Service) Init(ctx context.Context, r *api.InitRequest) (*api.InitResponse, error) {
	settings, err := withDefaults(r.Settings)
	if err != nil {
		return nil, err
	}
	if !s.blank() {
		return nil, s.errFounded()
	}
	if settings.Single && len(r.Addrs) > 1 {
		return nil, workspace.Errorf(workspace.Invalid, "a single-node cluster cannot be founded on %d nodes; give one address", len(r.Addrs))
	}
	founding := &peerpb.Founding{Cluster: rand.Uint64() | 1, Born: uint64(s.Wall().UnixMicro())}
	members, err := s.reserveAll(ctx, r.Addrs, founding)
	if err != nil {
		return nil, err
	}
	founding = &peerpb.Founding{Cluster: founding.Cluster, Born: founding.Born, Map: firstMap(members, settings)}

	// From here on, stopping half way would leave a cluster that cannot serve.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reservation)
	defer cancel()
	if err := s.onEach(ctx, r.Addrs, func(_ int, founder peerpb.MembersClient) error {
		_, err := founder.Found(ctx, founding)
		return err
	}); err != nil {
		return nil, err
	}
	for round := 0; !s.running(ctx, founding); round++ {
		if router.Pause(ctx, round) != nil {
			return nil, workspace.Errorf(workspace.Invalid, "the cluster is founded, but its nodes cannot reach each other; check each one's --addr")
		}
	}
	return &api.InitResponse{Cluster: fmt.Sprintf("%016x", founding.Cluster)}, nil
}

func withDefaults(asked *api.Settings) (*api.Settings, error) {
	ms := func(d time.Duration) uint64 { return uint64(d.Milliseconds()) }
	s := &api.Settings{
		Replicas:           cmp.Or(asked.GetReplicas(), 3),
		RetentionMs:        cmp.Or(asked.GetRetentionMs(), ms(30*time.Minute)),
		RepairAfterMs:      cmp.Or(asked.GetRepairAfterMs(), ms(5*time.Minute)),
		OutcomeRetentionMs: cmp.Or(asked.GetOutcomeRetentionMs(), ms(30*24*time.Hour)),
		Single:             asked.GetSingle(),
	}
	if s.Single {
		s.Replicas = 1
	}
	switch {
	case s.Single && asked.Replicas > 1:
		return nil, workspace.Errorf(workspace.Invalid, "a single node holds one replica of each shard, not %d", asked.Replicas)
	case !s.Single && s.Replicas != 3 && s.Replicas != 5:
		return nil, workspace.Errorf(workspace.Invalid, "a shard has 3 or 5 replicas, not %d", s.Replicas)
	case s.OutcomeRetentionMs < s.RetentionMs:
		return nil, workspace.Errorf(workspace.Invalid, "outcomes must be kept at least as long as snapshots")
	case max(s.OutcomeRetentionMs, s.RepairAfterMs) > ms(10*365*24*time.Hour):
		return nil, workspace.Errorf(workspace.Invalid, "no setting may be longer than ten years")
	}
	return s, nil
}

func (s *Service) reserveAll(ctx context.Context, addrs []string, founding *peerpb.Founding) ([]*statepb.Member, error) {
	const mostFounders = 1000
	if len(addrs) == 0 || len(addrs) > mostFounders {
		return nil, workspace.Errorf(workspace.Invalid, "give the addresses of 1 to %d founding nodes", mostFounders)
	}
	ctx, cancel := context.WithTimeout(ctx, reservation/4)
	defer cancel()
	members := make([]*statepb.Member, len(addrs))
	if err := s.onEach(ctx, addrs, func(i int, founder peerpb.MembersClient) (err error) {
		members[i], err = founder.Reserve(ctx, founding)
		return err
	}); err != nil {
		return nil, err
	}
	for i, m := range members {
		m.Id, m.Version = statepb.NodeID(i+1), replication.FirstGeneration
		if j := slices.IndexFunc(members[:i], func(o *statepb.Member) bool { return o.Name == m.Name || o.Addr == m.Addr }); j >= 0 {
			return nil, workspace.Errorf(workspace.Invalid, "%s and %s have the same --name or --addr; each founder needs its own", addrs[j], addrs[i])
		}
	}
	return members, nil
}

// onEach calls all the founders at once, each until it answers.
func (s *Service) onEach(ctx context.Context, addrs []string, fn func(int, peerpb.MembersClient) error) error {
	var group errgroup.Group
	for i, addr := range addrs {
		group.Go(func() error {
			founder, err := s.call(addr)
			for round := 0; err == nil; round++ {
				if err = api.FromStatus(fn(i, founder)); !errors.Is(err, workspace.Unavailable) {
					return err
				}
				if router.Pause(ctx, round) == nil {
					err = nil
				}
			}
			return workspace.Errorf(workspace.Invalid, "founder %s cannot be reached; start it, or correct its address (%v)", addr, err)
		})
	}
	return group.Wait()
}

// firstMap cuts the sections that are keyed by hash evenly, and leaves the tree whole.
func firstMap(members []*statepb.Member, settings *api.Settings) *statepb.Map {
	m := &statepb.Map{Version: replication.FirstGeneration, Members: members, Settings: settings}
	cluster := placement.Survey(settings, members, slices.Repeat([]*peerpb.Description{{}}, len(members)), nil)
	add := func(section keys.Span, shards int) {
		for i := range shards {
			span := section
			if i > 0 {
				span.Start = section.Start + keys.Key([]byte{byte(256 * i / shards)})
			}
			if i+1 < shards {
				span.End = section.Start + keys.Key([]byte{byte(256 * (i + 1) / shards)})
			}
			d := &statepb.Descriptor{Id: uint64(len(m.Shards) + 1), Span: statepb.FromSpan(span), Generation: m.Version, Version: m.Version}
			for _, node := range cluster.Place(span) {
				d.Voters = append(d.Voters, statepb.NewReplicaID(node))
			}
			m.Shards = append(m.Shards, d)
		}
	}
	add(keys.System, 1)
	add(keys.Tree, 1)
	add(keys.Outcomes, min(max(2, len(members)/3), 256))
	add(keys.Chunks, min(max(2, len(members)), 256))
	return m
}

// running reports whether every shard has a leader, and every voter takes part. One that has yet
// to hear from both its peers never will if one of them dies, and then the shard has no majority.
func (s *Service) running(ctx context.Context, founding *peerpb.Founding) bool {
	leaders := 0
	for _, d := range s.describeAll(ctx, founding.Map.Members, &peerpb.DescribeRequest{Cluster: founding.Cluster, Replicas: true}) {
		for _, r := range d.GetReplicas() {
			if r.VotesAs == 0 && r.Shard.Generation == replication.FirstGeneration {
				return false
			} else if r.Leads {
				leaders++
			}
		}
	}
	return leaders >= len(founding.Map.Shards)
}

// reservation is how long a founder holds itself ready.
const reservation = 20 * time.Second

func (s *Service) reserved() bool {
	return s.reservedFor != 0 && time.Since(s.reservedAt) < reservation
}

func (s *Service) errFounded() error {
	cluster, _ := s.Directory.Self()
	return workspace.Errorf(workspace.Exist, "node %s is already in cluster %016x, which needs no init; new nodes start with --join, and if it does not serve, see mews status", s.Self.Name, cluster)
}

// Reserve implements peerpb.MembersServer. The latest founding wins.
func (s *Service) Reserve(_ context.Context, f *peerpb.Founding) (*statepb.Member, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.blank() {
		return nil, s.errFounded()
	} else if former := s.FormerStores(); former != "" {
		return nil, workspace.Errorf(workspace.Invalid, "%s", former)
	}
	s.reservedFor, s.reservedAt = f.Cluster, time.Now()
	return s.Self.Edit(), nil
}

// Found implements peerpb.MembersServer. A reservation is kept only in memory, so
// a repeat of this call cannot give a node its first replicas again after a wipe.
func (s *Service) Found(_ context.Context, f *peerpb.Founding) (*peerpb.Done, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cluster, _ := s.Directory.Self(); cluster == f.Cluster && cluster != 0 {
		return &peerpb.Done{}, nil
	}
	i := slices.IndexFunc(f.Map.GetMembers(), func(m *statepb.Member) bool { return m.Name == s.Self.Name })
	if !s.blank() || !s.reserved() || s.reservedFor != f.Cluster || i < 0 {
		return nil, workspace.Errorf(workspace.Invalid, "node %s restarted or was claimed by another init; empty every founder's directory, and init again", s.Self.Name)
	}
	self := f.Map.Members[i].Id
	batch := s.DB.NewBatch()
	defer batch.Close()
	for _, d := range f.Map.Shards {
		for _, voter := range d.Voters {
			if statepb.NodeOf(voter) == self {
				replication.Found(batch, d.Edit(), voter)
				shard.Found(batch, d, f.Map, workspace.Timestamp(f.Born))
			}
		}
	}
	return &peerpb.Done{}, s.become(&peerpb.Identity{Cluster: f.Cluster, Node: self, Map: f.Map}, batch)
}
