package membership

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A replica whose disk may be an old copy asks its shard's other voters what it has forgotten.
// If the disk names no others, it may be from before the cluster grew, and then so is the
// node's map. So the replica waits until the node has vetted that: until every other member has
// told it of all the members and shards that it knows. A shard may have left this node altogether.
//
// If the map names no other member either, all that is left is the seeds, and whoever calls.

// vet works only while a replica is waiting for it, which on most nodes is never.
func (s *Service) vet(ctx context.Context) error {
	const (
		callersWithin = 5 * time.Second // a calm steward's round, or two visits, and time to reconnect
		logInterval   = 10 * time.Second
	)
	heard := map[string]*peerpb.Description{} // by address
	for began, logged := time.Now(), (time.Time{}); ; {
		select {
		case <-s.Directory.Unvetted:
		case <-ctx.Done():
			return nil
		}
		if err := s.canvass(ctx, heard); err != nil {
			return err
		}
		members, leads := s.unheard(heard)
		solitary := s.Directory.Solitary()
		switch {
		case len(members) == 0 && (!solitary || len(leads) == 0 && time.Since(began) > callersWithin):
			s.Directory.MarkVetted()
			return nil
		case time.Since(began) < callersWithin || time.Since(logged) < logInterval:
		case solitary:
			logged = time.Now()
			s.Log.Warn("this disk knows no other node, and may be a copy from before the cluster grew, so it serves nothing until "+
				"a member answers; if this node really is the whole cluster, start it without --join", "waiting_for", leads)
		default:
			logged = time.Now()
			s.Log.Warn("this disk may be an old copy, so shards that have no other replica wait until every member has answered; "+
				"bring these back, or if their disks are gone for good, run mews node lost", "waiting_for", members)
		}
		if !PauseToJoin(ctx, began) {
			return nil
		}
	}
}

// unheard is the addresses that have yet to answer. A member must answer with a map; for a lead it is enough to be blank.
func (s *Service) unheard(heard map[string]*peerpb.Description) (members, leads []string) {
	_, self := s.Directory.Self()
	answered := map[string]bool{} // by name, for the map cannot learn a new address while the system shard waits
	for _, answer := range heard {
		answered[answer.GetStatus().GetName()] = true
	}
	for _, m := range s.Directory.Members() {
		if m.Id != self && !m.Lost && !answered[m.Name] {
			members = append(members, m.Addr)
		}
	}
	return members, slices.DeleteFunc(slices.Clone(s.leads()), func(addr string) bool { return addr == s.Self.Addr || heard[addr] != nil })
}

// canvass asks all who are unheard, once, and learns what they know.
func (s *Service) canvass(ctx context.Context, heard map[string]*peerpb.Description) error {
	var asked []*statepb.Member
	for _, addr := range slices.Concat(s.unheard(heard)) {
		asked = append(asked, &statepb.Member{Addr: addr})
	}
	for i, answer := range s.describeAll(ctx, asked, &peerpb.DescribeRequest{Everything: true}) {
		if answer == nil {
			continue
		}
		if err := s.Directory.Learn(answer.Map); err != nil {
			return err
		}
		heard[asked[i].Addr] = answer
	}
	return nil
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
