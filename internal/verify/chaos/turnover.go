package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// All but shuffle of the faults here take a member out of the cluster for good. A blank node then
// joins in its place, under the same name, and the steward moves replicas to it.

// anySpare is a node whose zone has another, or nil.
func (s *strike) anySpare() *member {
	spares := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool {
		return !slices.ContainsFunc(s.members, func(other *member) bool { return other != m && other.Zone == m.Zone })
	})
	if len(spares) == 0 {
		return nil
	}
	return pick(s, spares...)
}

// shuffle drains a node, and soon thinks better of it. So replicas move away, and later back.
func (s *strike) shuffle(ctx context.Context) {
	m := s.anySpare()
	if m == nil {
		return
	}
	_ = s.admin.Drain(ctx, m.Name, true) // another fault may stand in the way
	s.last(ctx, "%v", m)
	s.insist(ctx, "end to the drain of "+m.Name, func(ctx context.Context) error { return s.admin.Drain(ctx, m.Name, false) })
}

func (s *strike) drain(ctx context.Context) {
	m := s.anySpare()
	if m == nil {
		return
	}
	s.begin("%v", m)
	m.dismissed.Store(true)
	var up func()
	s.insist(ctx, "drain of "+m.Name, func(ctx context.Context) error {
		if err := errors.Join(s.admin.Drain(ctx, m.Name, true), drained(ctx, s.admin, m)); err != nil {
			return err
		}
		// Or it might rejoin before we hear that it has been removed, and be drained again.
		if up == nil {
			up = s.hold(m)
		}
		return s.admin.Remove(ctx, m.Name)
	})
	if up != nil {
		defer up()
		defer s.down(m)()
		s.must(os.RemoveAll(m.Dir))
	}
}

// drained fails while any shard counts on m.
func drained(ctx context.Context, admin *client.Client, m *member) error {
	status, err := admin.Status(ctx)
	if i := slices.IndexFunc(status.GetShards(), func(s *api.ShardStatus) bool { return slices.Contains(s.Replicas, m.Name) }); i >= 0 {
		return fmt.Errorf("%v is still in shard {%v}", m, status.Shards[i])
	}
	return err
}

// destroy declares the node lost, either at once or only when its replicas have been rebuilt unaided.
func (s *strike) destroy(ctx context.Context, unaided bool) {
	m := s.anyNode()
	if unaided {
		if m = s.anySpare(); m == nil {
			return
		}
	}
	defer s.down(m)()
	s.must(os.RemoveAll(m.Dir))
	s.forget(m)
	s.last(ctx, "%v", m)
	if unaided {
		s.insist(ctx, "repair of "+m.Name, func(ctx context.Context) error { return workload.Repaired(ctx, s.admin, m.Name) })
	}
	m.dismissed.Store(true)
	s.insist(ctx, "declaration that "+m.Name+" is lost", func(ctx context.Context) error { return s.declareLost(ctx, m) })
}

// declareLost is "mews node lost --dir". A secured cluster that has no majority does that for no token, but only for the key.
func (r *run) declareLost(ctx context.Context, m *member) error {
	operator, err := client.Dial(r.cluster.Addrs(), client.WithToken(r.KeyProof()))
	if err != nil {
		return err
	}
	defer operator.Close()
	return operator.DeclareLost(ctx, m.Name)
}

// insist tries for as long as the run has patience. The rest of the bout is over long before that.
func (s *strike) insist(ctx context.Context, what string, try func(context.Context) error) {
	s.must(s.demand(ctx, what, func(ctx context.Context) error {
		for {
			if err := try(ctx); err == nil || !workload.Sleep(ctx, 25*pollInterval) {
				return err
			}
		}
	}))
}
