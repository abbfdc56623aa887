package replica

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Ready reports whether, since the node started, it has been up to date with every shard of
// which it is a voter. Until then it cannot be counted on, though its leaders may think so:
// a replica that is asking its peers to vouch for it looks to them like one that is idle.
//
// It never turns false again, or the loss of one shard would make unready all the nodes that have it.
func (s *Server) Ready() bool { return s.ready.Load() }

// GetReady returns once the node is Ready, or ctx ends.
func (s *Server) GetReady(ctx context.Context) {
	caughtUp := map[uint64]bool{}
	for tick := time.Tick(100 * time.Millisecond); !s.ready.Load(); {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		ready := s.router.Directory.Version() != 0 // until then it knows only of the system shard
		for _, route := range s.router.Directory.Routes() {
			if id := route.Shard.Id; !caughtUp[id] && slices.ContainsFunc(route.Shard.Voters, s.isHere) {
				caughtUp[id] = s.catchUpWith(ctx, route)
				ready = ready && caughtUp[id]
			}
		}
		s.ready.Store(ready)
	}
}

// catchUpWith fails while the replica is missing, or is still being rebuilt after the loss of a disk.
func (s *Server) catchUpWith(ctx context.Context, route *directory.Route) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	r, err := s.owner(route.Span)
	return err == nil && !slices.ContainsFunc(r.group.Descriptor().Learners, s.isHere) && r.group.CatchUp(ctx) == nil
}

func (s *Server) isHere(id statepb.ReplicaID) bool {
	_, self := s.router.Directory.Self()
	return statepb.NodeOf(id) == self
}
