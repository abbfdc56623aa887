package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

func (s *Server) split(ctx context.Context, r replica, at keys.Key) (*peerpb.Response, error) {
	if !at.IsBoundary() {
		return nil, errMalformed
	}
	if r.group.Span().Start != at {
		if !r.group.Leads() {
			return nil, replication.ErrElsewhere
		}
		if err := s.admitSplit(r, at); err != nil {
			return nil, err
		}
		id, err := s.clock.Now(ctx) // no other shard can have this for a name
		if err == nil {
			err = r.group.Split(ctx, at, keys.ShardID(id))
		}
		if err != nil {
			return nil, err
		}
	}
	return &peerpb.Response{Map: &statepb.Map{Shards: s.redirect(keys.Span{Start: r.group.Span().Start, End: at.Only().End}).Shards}}, nil
}

// admitSplit puts off a split that some replica could not apply. Once it is in the log, each must, at every start until it has.
func (s *Server) admitSplit(r replica, at keys.Key) error {
	most := s.space.RoomToSplit(r.group.Descriptor())
	if bytes, err := r.SplitBytes(at, most); err != nil || bytes <= most {
		return err
	}
	return workspace.Errorf(workspace.NoSpace, "the shard has changed too much lately to be split in the memory and disk space that its nodes have; "+
		"try again after the retention time (%v), or add disk space", s.router.Directory.Retention())
}

func (s *Server) move(ctx context.Context, r replica, nodes []statepb.NodeID) (*peerpb.Response, error) {
	if len(nodes) == 0 {
		return nil, errMalformed
	}
	if slices.ContainsFunc(nodes, func(n statepb.NodeID) bool { return s.router.Directory.Member(n) == nil }) {
		s.router.Directory.Doubt()
		return nil, replication.ErrElsewhere // the caller asks again, and by then this node may have heard of it
	}
	if err := r.group.Move(ctx, nodes); err != nil {
		return nil, err
	}
	return &peerpb.Response{Map: &statepb.Map{Shards: []*statepb.Descriptor{r.group.Descriptor()}}}, nil
}

// Tend looks after this node's replicas until ctx ends. Each leader keeps the
// map's descriptor of its shard up to date, and rebuilds a voter that has lost
// its state. Each replica that the map no longer names is removed.
func (s *Server) Tend(ctx context.Context) {
	const interval = 250 * time.Millisecond
	var chores sync.WaitGroup
	defer chores.Wait()
	chores.Go(func() { s.reportLag(ctx) })
	publishing := make(chan struct{}, 1)
	outlived := map[*replication.Group]*lingering{}
	for ticker := time.NewTicker(interval); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		news := new(statepb.Map)
		for _, g := range s.host.Groups() {
			d, route := g.Descriptor(), s.router.Directory.Route(g.Span().Start)
			switch {
			case g.Leads():
				if route == nil || !route.Published() || route.Shard.Generation < d.Generation {
					news.Shards = append(news.Shards, d)
					if d.Span.Keys() == keys.System { // the news goes to this very shard, and the map may name only voters that are gone
						_ = s.router.Directory.Learn(&statepb.Map{Shards: []*statepb.Descriptor{d}}) // if the store has failed, the node is stopping
					}
				}
				if g.Health().Broken {
					chores.Go(func() { s.mend(ctx, g) })
				}
			case g.Abandoned():
				_ = g.Destroy(d) // if it is busy, next time
			case g.Newcomer() || route == nil || !g.Outlived(route.Shard):
			case outlived[g] == nil:
				outlived[g] = &lingering{since: time.Now()}
			case outlived[g].needless.Load():
				if g.Destroy(route.Shard) == nil {
					delete(outlived, g)
				}
			case time.Since(outlived[g].since) > linger:
				l := outlived[g]
				l.since = time.Now()
				chores.Go(func() { s.askIfNeeded(ctx, l, route.Span) })
			}
		}
		if len(news.Shards) > 0 && len(publishing) == 0 {
			publishing <- struct{}{}
			chores.Go(func() { s.publish(ctx, news); <-publishing })
		}
	}
}

// A removed replica lingers, in case the others need its vote to learn that they have removed it.
type lingering struct {
	since    time.Time
	needless atomic.Bool
}

const linger = 3 * time.Second

// askIfNeeded has the shard commit a command that does nothing. Whoever syncs that also syncs how much is committed before it.
func (s *Server) askIfNeeded(ctx context.Context, l *lingering, span keys.Span) {
	ctx, cancel := context.WithTimeout(ctx, linger)
	defer cancel()
	if _, err := s.router.Command(ctx, span, &statepb.Command{Op: &statepb.Command_Touch{Touch: new(statepb.Touch)}}); err == nil {
		l.needless.Store(true)
	}
}

func (s *Server) publish(ctx context.Context, news *statepb.Map) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if _, err := s.router.Command(ctx, keys.System, &statepb.Command{Op: &statepb.Command_Publish{Publish: news}}); err == nil {
		s.router.Directory.Doubt()
	}
}

func (s *Server) mend(ctx context.Context, g *replication.Group) {
	_, self := s.router.Directory.Self()
	nodes := []statepb.NodeID{self}
	for _, voter := range g.Descriptor().Voters {
		if node := statepb.NodeOf(voter); !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	if err := g.Move(ctx, nodes); err != nil {
		s.log.Debug("shard not mended yet", "shard", g.Descriptor().Id, "err", err)
	} else {
		s.log.Info("shard mended", "shard", g.Descriptor().Id, "start", g.Span().Start.String())
	}
}
