package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// keepUp costs a node the same in a cluster of any size. It fetches the map when it has
// cause to, as when the steward's survey shows that there is a newer one. Otherwise it does so
// only now and then: all the members together ask the system shard about ten times a second.
func (s *Service) keepUp(ctx context.Context) error {
	const interval, leastInterval = 2 * time.Second, 50 * time.Millisecond
	var due time.Time
	for steps := 1; ; {
		if wanted := !time.Now().Before(due) || s.Replicas.LeadsSystem(); wanted && s.refresh(ctx) {
			due = time.Now().Add(s.scaled(interval, 50*time.Millisecond+rand.N(100*time.Millisecond))) // or all would ask at once
			s.recordMarks(ctx)
		}
		if err := s.checkSelf(ctx); err != nil {
			return err
		}
		time.Sleep(leastInterval)
		select {
		case <-s.Directory.Doubts:
			due = time.Time{}
		case <-time.After(interval):
			steps = s.visit(ctx, steps)
			if rand.N(30) == 0 { // in case the system shard's answers come from a replica that is out of touch
				s.compare(ctx)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// scaled is so long for each member, and no less than least.
func (s *Service) scaled(least, each time.Duration) time.Duration {
	return max(least, time.Duration(len(s.Directory.Members()))*each)
}

// refresh fetches what is new in the map. If the system shard is not where it
// was, or cannot answer, any member may know better.
func (s *Service) refresh(ctx context.Context) (answered bool) {
	soon, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	response, err := s.Router.Send(soon, keys.System, &peerpb.Request{Op: &peerpb.Request_MapSince{MapSince: s.Directory.Version()}})
	_ = s.Directory.Learn(response.GetMap()) // if the store has failed, the node is stopping
	// The answer may have come from our own replica, which cannot catch up without the very node that it lacks.
	if s.unanswered.Store(err != nil); s.Directory.Stranger.Swap(false) || err != nil {
		s.learnFromOwnReplica()
		s.compare(ctx)
	}
	return err == nil
}

// learnFromOwnReplica is for when the system shard has moved to this node and others, and all whom the map names for it are gone.
func (s *Service) learnFromOwnReplica() {
	for _, r := range s.Replicas.Describe() {
		if r.Shard.GetSpan().Keys() == keys.System {
			_ = s.Directory.Learn(&statepb.Map{Shards: []*statepb.Descriptor{r.Shard}}) // if the store has failed, the node is stopping
		}
	}
}

// keepInTouch asks at the addresses that the map lacks, whenever the node may have lost touch with its cluster.
// Every member that it knows may be gone, have moved, or be as far behind as it is, while its own replica of
// the system shard still answers. A node that is alone with a shard cannot tell, so it always asks (confirm.go).
func (s *Service) keepInTouch(ctx context.Context) error {
	for {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil
		}
		// A replica may be waiting for a node that was declared lost while this one was down. The system shard
		// may not have recorded that, for want of that very replica, and still answer for the map.
		if slices.ContainsFunc(s.Host.Groups(), func(g *replication.Group) bool { return len(g.Awaits()) > 0 }) {
			s.compare(ctx)
		}
		leaderless := slices.ContainsFunc(s.Host.Overlapping(keys.System), func(g *replication.Group) bool { return g.Leader() == 0 })
		if s.calledByStranger.Swap(false) || s.unanswered.Load() || leaderless || !s.Replicas.Ready() || s.Host.Alone() {
			if _, err := s.askAt(ctx, s.unknownLeads()); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
}

// unknownLeads is the leads at which the map has no member that is still in the cluster.
func (s *Service) unknownLeads() []string {
	return slices.DeleteFunc(slices.Clone(s.leads()), func(addr string) bool {
		return addr == s.Self.Addr || slices.ContainsFunc(s.Directory.Members(), func(m *statepb.Member) bool { return m.Addr == addr && !m.Lost })
	})
}

// compare learns the essentials of a member picked at random, if they differ from this node's.
func (s *Service) compare(ctx context.Context) {
	members := s.Directory.Members()
	if m := members[rand.N(len(members))]; !m.Lost {
		description, _ := s.describe(ctx, m, &peerpb.DescribeRequest{Map: true})
		_ = s.Directory.Learn(description.GetMap())
	}
}

// visit calls on the member so many steps round the ring of IDs, and returns the steps for next time: one more
// if there was no answer. So a wiped node is found by the nearest live one before it, and a node has one peer to call.
func (s *Service) visit(ctx context.Context, steps int) int {
	_, self := s.Directory.Self()
	members := s.Directory.Members()
	at := slices.IndexFunc(members, func(m *statepb.Member) bool { return m.Id == self })
	for ; steps < len(members); steps++ {
		if m := members[(at+steps)%len(members)]; !m.Lost {
			if _, err := s.describe(ctx, m, &peerpb.DescribeRequest{}); err != nil {
				return steps + 1
			}
			break
		}
	}
	return 1
}
