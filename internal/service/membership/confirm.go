package membership

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/placement"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A replica whose disk may be an old copy asks its shard's other voters what it has forgotten.
// If the disk names no other voter, the shard may have gained some since, and moved on without it.
//
// Another node can show that this has happened, but none can show that it has not: those that
// know may be cut off, and those that answer may have been away at the time. So the node is
// unconfirmed, and serves nothing, until each such replica has learnt of other voters, or
// an operator confirms that the disk is the newest. A cluster that was founded as a
// single node cannot grow, and so never waits.

// Unconfirmed is the error for clients while the node is unconfirmed or its confirmation has been refuted, and otherwise nil.
func (s *Service) Unconfirmed() error {
	if err := s.refutation(); err != nil {
		return workspace.Errorf(workspace.Unavailable, "node %s is stopping: %s", s.Self.Name, err.Error())
	} else if !s.unconfirmed.Load() {
		return nil
	}
	return workspace.Errorf(workspace.Unavailable, "%s", placement.AdviseUnconfirmed(s.Self.Name))
}

// stillUnconfirmed asks the replicas, and keeps the answer for Unconfirmed.
func (s *Service) stillUnconfirmed() bool {
	s.reviewing.Lock()
	defer s.reviewing.Unlock()
	waiting := !s.Directory.Confirmed() && slices.ContainsFunc(s.Host.Groups(), (*replication.Group).AwaitsConfirmation)
	s.unconfirmed.Store(waiting)
	return waiting
}

// seekCluster looks for other voters whenever the node is unconfirmed, until ctx ends.
// A replica may start to wait at any time, because an old log can hold a split.
func (s *Service) seekCluster(ctx context.Context) error {
	const logInterval = time.Minute
	for began, logged := time.Now(), (time.Time{}); ; {
		if s.stillUnconfirmed() {
			if _, err := s.AskEveryone(ctx); err != nil {
				return err
			}
			if s.stillUnconfirmed() && time.Since(logged) > logInterval {
				logged = time.Now()
				s.Log.Warn(placement.AdviseUnconfirmed(s.Self.Name))
			}
		}
		if !PauseToJoin(ctx, began) {
			return nil
		}
	}
}

// AskEveryone learns the members and shards that are known at every address that this node has,
// or comes to have. It returns the other members that are not lost, and did not answer.
func (s *Service) AskEveryone(ctx context.Context) (silent []statepb.NodeID, _ error) {
	_, self := s.Directory.Self()
	for asked, heard := map[string]bool{s.Self.Addr: true}, map[statepb.NodeID]bool{self: true}; ; silent = nil {
		addrs := slices.Clone(s.leads())
		for _, m := range s.Directory.Members() {
			if !m.Lost && !heard[m.Id] {
				addrs, silent = append(addrs, s.Directory.Addr(m)), append(silent, m.Id)
			}
		}
		addrs = slices.DeleteFunc(addrs, func(addr string) bool {
			defer func() { asked[addr] = true }()
			return asked[addr]
		})
		if len(addrs) == 0 {
			return silent, nil
		}
		answers, err := s.askAt(ctx, addrs)
		if err != nil {
			return nil, err
		}
		for _, answer := range answers {
			heard[answer.GetNode()] = true
		}
	}
}

// askAt learns all that is known at these addresses. It has nil for each at which nobody answered.
func (s *Service) askAt(ctx context.Context, addrs []string) ([]*peerpb.Description, error) {
	var asked []*statepb.Member
	for _, addr := range addrs {
		asked = append(asked, &statepb.Member{Addr: addr})
	}
	answers := s.describeAll(ctx, asked, &peerpb.DescribeRequest{Everything: true})
	for _, answer := range answers {
		if answer == nil {
			continue
		} else if err := s.learn(answer.Map); err != nil {
			return nil, err
		} else if _, self := s.Directory.Self(); answer.Node != self {
			s.Directory.Hint(answer.Node, answer.Addr)
		}
	}
	return answers, nil
}

// learn takes in shards that other nodes have shown, unless they show that this node's history is not the cluster's.
func (s *Service) learn(m *statepb.Map) error {
	if err := s.Host.CheckHistory(m.GetShards()); err != nil {
		return err
	}
	return s.Directory.Learn(m)
}

// awaitsSeeds refuses a confirmation while the operator's own --join names a node that could contradict it.
func (s *Service) awaitsSeeds(ctx context.Context) error {
	seeds := slices.DeleteFunc(slices.Clone(s.Seeds), func(addr string) bool { return addr == s.Self.Addr })
	answers, err := s.askAt(ctx, seeds)
	var silent []string
	for i, answer := range answers {
		if answer == nil {
			silent = append(silent, seeds[i])
		}
	}
	if err != nil || len(silent) == 0 {
		return err
	}
	return workspace.Errorf(workspace.Invalid, "the --join of node %s names %s, where nothing answers, and a node there may have newer data; "+
		"start it, or if none has ever joined from there, add --force", s.Self.Name, strings.Join(silent, " and "))
}

// everything has the node's own replicas as well as its routes, which a restart forgets.
func (s *Service) everything() *statepb.Map {
	m := &statepb.Map{Members: s.Directory.Members()}
	for _, route := range s.Directory.Routes() {
		m.Shards = append(m.Shards, route.Shard)
	}
	for _, r := range s.Replicas.Describe() {
		m.Shards = append(m.Shards, r.Shard)
	}
	return m
}

// ConfirmDisk implements api.AdminServer.
func (s *Service) ConfirmDisk(ctx context.Context, r *api.ConfirmDiskRequest) (*api.ConfirmDiskResponse, error) {
	m := s.Directory.Named(r.Node) // there may be no system shard to fetch a newer map from
	if m == nil {
		return nil, workspace.Errorf(workspace.NotExist, "no node is named %q; see mews status", r.Node)
	}
	if m.Name == s.Self.Name {
		return &api.ConfirmDiskResponse{}, s.confirm(ctx, r.Force)
	}
	peer, err := s.call(s.Directory.Addr(m))
	if err == nil {
		_, err = s.ask(ctx, peer, m, &peerpb.DescribeRequest{Confirm: true, Force: r.Force})
	}
	return &api.ConfirmDiskResponse{}, api.FromStatus(err)
}

// stranded reports whether some replica's disk is taken for an old copy, and no node that could set it right answers.
func (s *Service) stranded(ctx context.Context) (bool, error) {
	if !slices.ContainsFunc(s.Host.Groups(), (*replication.Group).Stranded) {
		return false, nil
	} else if _, err := s.AskEveryone(ctx); err != nil {
		return false, err
	}
	members, up := s.Directory.Members(), map[statepb.NodeID]bool{}
	for i, answer := range s.describeAll(ctx, members, &peerpb.DescribeRequest{}) {
		up[members[i].Id] = answer != nil
	}
	return slices.ContainsFunc(s.Host.Groups(), func(g *replication.Group) bool {
		return !slices.ContainsFunc(g.Awaits(), func(id statepb.NodeID) bool { return up[id] }) && g.Stranded()
	}), ctx.Err()
}

// confirmedKey has the node's Member.Confirmed, which the system shard may be in no state to take at the time.
var confirmedKey = keys.Node("confirmed")

func (s *Service) noteConfirmed() error {
	_, id := s.Directory.Self()
	at := max(uint64(s.Wall().UnixMilli()), s.confirmedAt()+1, s.Directory.Member(id).GetConfirmed()+1)
	return s.DB.Set(confirmedKey, statepb.Encode(&statepb.Mark{At: at}), pebble.Sync)
}

func (s *Service) confirmedAt() uint64 {
	mark := new(statepb.Mark)
	_, _ = statepb.Load(s.DB, confirmedKey, mark) // the store reports its own damage
	return mark.At
}

// confirm takes the operator's word, unless another node can show that it is mistaken.
// The word holds only for this process, since the next may be given another disk.
func (s *Service) confirm(ctx context.Context, force bool) error {
	if stranded, err := s.stranded(ctx); err != nil {
		return err
	} else if stranded {
		if err := s.noteConfirmed(); err != nil {
			return err
		}
		s.Host.ConfirmNewest()
		s.Log.Warn("an operator has confirmed that this disk is the newest, though the node has run on another since")
		if !s.stillUnconfirmed() {
			return nil
		}
	}
	if !s.Directory.Confirmed() {
		var seeds error
		if !force {
			seeds = s.awaitsSeeds(ctx)
		}
		if _, err := s.AskEveryone(ctx); err != nil {
			return err
		} else if ctx.Err() != nil {
			return ctx.Err() // the others were not given their time to answer
		} else if !s.stillUnconfirmed() {
			return workspace.Errorf(workspace.Invalid,
				"node %s is not waiting to be confirmed: it can tell for itself whether its disk is up to date; see mews status", s.Self.Name)
		} else if seeds != nil {
			return seeds
		} else if err := s.recordConfirmation(ctx); err != nil {
			return err
		}
		s.Directory.Confirm()
		s.Log.Info("an operator has confirmed that this disk is the newest")
	}
	for round := 0; slices.ContainsFunc(s.Host.Groups(), (*replication.Group).AwaitsConfirmation); round++ {
		if err := router.Pause(ctx, round); err != nil {
			return err
		}
	}
	s.stillUnconfirmed()
	return nil
}
