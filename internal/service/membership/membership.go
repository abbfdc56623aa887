// Package membership is how nodes come to form a cluster, keep up with its map,
// and answer an operator's questions about it.
//
// A blank node never founds a cluster by itself, because it may be an old member
// whose disk was wiped. It waits to be founded by Init, or asks to join.
package membership

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/meter"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/replica"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/service/space"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Service implements peerpb.MembersServer and api.AdminServer.
type Service struct {
	// Self is the node as it was configured: its name, zone and address.
	Self *statepb.Member
	// Seeds are the addresses through which a blank node asks to join, and an old disk finds its cluster (confirm.go).
	Seeds     []string
	DB        *pebble.DB
	Directory *directory.Directory
	Router    *router.Router
	Host      *replication.Host
	Replicas  *replica.Server
	Meter     *meter.Meter
	Space     *space.Keeper
	Wall      func() time.Time
	Log       *slog.Logger
	// Serve starts the node's work, once it is a member.
	Serve func() error
	// DescribeStore adds what is wrong with the store to the node's status.
	DescribeStore func(*api.NodeStatus)
	// FormerStores says why a blank node may not be founded, or is empty.
	FormerStores func() string

	// mu orders the two ways of becoming a member.
	mu          sync.Mutex
	reservedFor uint64
	reservedAt  time.Time
	// givingUp is described in damage.go.
	givingUp atomic.Bool
	// caller is the address of a member that has been looking for this node, and that the map lacked.
	caller           atomic.Pointer[string]
	calledByStranger atomic.Bool
	// unanswered is set while the system shard does not answer for the map.
	unanswered atomic.Bool
	// unrecorded has the IDs of the members that this node has declared lost, until the system shard knows of it too.
	unrecorded sync.Map
	// unconfirmed is described in confirm.go. reviewing orders those who set it.
	unconfirmed atomic.Bool
	reviewing   sync.Mutex
	// refuted is the time of a confirmation that is known to be mistaken (fork.go).
	refuted atomic.Uint64
}

// ErrRemoved stops a node that is no longer a member.
var ErrRemoved = workspace.Errorf(workspace.Invalid, "this node has been removed or declared lost; to bring it back as a new node, empty its directory")

const callTimeout = 2 * time.Second

func (s *Service) blank() bool {
	cluster, _ := s.Directory.Self()
	return cluster == 0
}

func (s *Service) call(addr string) (peerpb.MembersClient, error) {
	conn, err := s.Directory.Pool.Conn(addr, directory.Calls)
	return peerpb.NewMembersClient(conn), err
}

// become is called with s.mu held.
func (s *Service) become(identity *peerpb.Identity, batch *pebble.Batch) error {
	if err := s.Directory.Become(identity, batch); err != nil {
		return err
	}
	s.Directory.Confirm() // a blank disk has no past to be wrong about
	return s.Serve()
}

// Run makes the node a member, and then keeps its map fresh until ctx ends.
// An error means that the cluster will not have this node.
func (s *Service) Run(ctx context.Context) error {
	for began := time.Now(); s.blank(); {
		if err := s.join(ctx); err != nil {
			return err
		}
		if !PauseToJoin(ctx, began) {
			return nil
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.seekCluster(ctx) })
	group.Go(func() error { return s.keepUp(ctx) })
	group.Go(func() error { return s.stopIfRefuted(ctx) })
	group.Go(func() error { return s.keepInTouch(ctx) })
	return group.Wait()
}

// PauseToJoin waits between one try to get in and the next, and returns false if ctx ends first.
// The pause grows with the wait so far, because a thousand nodes may be asking the same seed.
func PauseToJoin(ctx context.Context, began time.Time) bool {
	longest := min(max(time.Since(began)/4, 10*time.Millisecond), time.Second)
	select {
	case <-time.After(longest/2 + rand.N(longest/2)):
		return true
	case <-ctx.Done():
		return false
	}
}

// leads is where the cluster may be found without a map.
func (s *Service) leads() []string {
	if caller := s.caller.Load(); caller != nil {
		return append(slices.Clip(s.Seeds), *caller)
	}
	return s.Seeds
}

// join asks one of the seeds. It fails only for a refusal that asking again will not change.
func (s *Service) join(ctx context.Context) error {
	seeds := s.leads()
	if len(seeds) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	seed, err := s.call(seeds[rand.N(len(seeds))])
	if err != nil {
		return err
	}
	identity, err := seed.Join(ctx, &peerpb.JoinRequest{Member: s.Self})
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.blank() || s.reserved() { // founded meanwhile, so even a refusal is of no account
		return nil
	} else if err = api.FromStatus(err); errors.Is(err, workspace.Exist) {
		return err
	} else if err != nil {
		return nil
	}
	batch := s.DB.NewBatch()
	defer batch.Close()
	return s.become(identity, batch)
}

// Join implements peerpb.MembersServer. A node that has lost its disk gets its old
// ID back, which needs no quorum and gives it no say: its replicas are gone for
// good, and each comes back under a new ID, as a learner.
func (s *Service) Join(ctx context.Context, r *peerpb.JoinRequest) (*peerpb.Identity, error) {
	if s.blank() || r.Member == nil {
		return nil, workspace.Errorf(workspace.Unavailable, "this node is not in a cluster yet")
	}
	if s.Directory.Settings().GetSingle() {
		return nil, workspace.Errorf(workspace.Exist, "the cluster at %s was founded with --single, so no node can join it; "+
			"to have more, found another cluster without --single, and restore a backup into it", s.Self.Addr)
	}
	if member := s.Directory.Named(r.Member.Name); member != nil && member.Draining {
		s.refresh(ctx) // it may have been removed by now
	}
	member := s.Directory.Named(r.Member.Name)
	if member.GetLost() { // the system shard may have missed that, and would hand out the lost member's ID
		if _, err := s.recordLost(ctx, member); err != nil {
			return nil, err
		}
	}
	if member == nil || member.Lost || member.Admits(r.Member) != nil { // a refusal is final, so it must not rest on this node's map
		var err error
		if member, err = s.enrol(ctx, &statepb.Member{Name: r.Member.Name, Zone: r.Member.Zone, Addr: r.Member.Addr}); err != nil {
			return nil, err
		}
	}
	return s.Directory.IdentityFor(member.Id), nil
}

func (s *Service) enrol(ctx context.Context, m *statepb.Member) (*statepb.Member, error) {
	result, err := s.Router.Command(ctx, keys.System, &statepb.Command{Op: &statepb.Command_Enrol{Enrol: m}})
	if err != nil {
		return nil, err
	}
	return result.Member, s.Directory.Learn(&statepb.Map{Members: []*statepb.Member{result.Member}})
}

// checkSelf tells the cluster if the node has been started with a new address or zone, or its disk has been confirmed.
func (s *Service) checkSelf(ctx context.Context) error {
	_, id := s.Directory.Self()
	known := s.Directory.Member(id)
	if confirmed := s.confirmedAt(); known.Addr != s.Self.Addr || known.Zone != s.Self.Zone || known.Confirmed < confirmed {
		s.describeAll(ctx, s.Directory.Members(), &peerpb.DescribeRequest{}) // the system shard may be waiting to hear from this node (confirm.go)
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		moved := known.Edit()
		moved.Zone, moved.Addr, moved.Confirmed = s.Self.Zone, s.Self.Addr, confirmed
		_, _ = s.enrol(ctx, moved) // or next time
	}
	if known.Lost {
		return ErrRemoved
	}
	return nil
}
