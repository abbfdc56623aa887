package node

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/membership"
	"github.com/kestrel-works/mews/internal/service/oracle"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Clock is where the node's gateway gets its snapshots.
func (n *Node) Clock() *oracle.Clock { return n.gateway.Clock }

// Store is all that the node keeps.
func (n *Node) Store() pebble.Reader { return n.store.DB }

// Sweep is that of the node's steward, in office or not.
func (n *Node) Sweep(ctx context.Context) error { return n.steward.Sweep(ctx) }

// Router is the node's way to the shards.
func (n *Node) Router() *router.Router { return n.gateway.Router }

// TakeAllTurns keeps the node from making any large reply, until release is called.
func (n *Node) TakeAllTurns(ctx context.Context) (release func()) {
	var holds []*admission.Hold
	for _, identity := range []string{"a", "b", "c", "d"} {
		ctx, hold, _ := n.admission.Arrive(account.With(ctx, identity, n.meter.Limited), func(error) {}, false)
		_ = hold.TakeTurn(ctx)
		holds = append(holds, hold)
	}
	return func() {
		for _, hold := range holds {
			hold.Close()
		}
	}
}

// Host has the node's replicas.
func (n *Node) Host() *replication.Host { return n.host }

// Folding counts the files that the node is folding, or about to.
func (n *Node) Folding() int { return n.replicas.Folding() }

// PauseFolds keeps the node from beginning any fold, until resume is called.
func (n *Node) PauseFolds() (resume func()) { return n.replicas.PauseFolds() }

// Intents counts the attempts whose intents the node's replicas have yet to resolve.
func (n *Node) Intents() (count int) {
	for _, g := range n.host.Groups() {
		if m, ok := g.Machine().(interface{ View() *shard.View }); ok {
			count += len(m.View().Unresolved())
		}
	}
	return count
}

// Admin takes an operator's commands directly, so that no client repeats or times them.
func (n *Node) Admin() *membership.Service { return n.membership }

// TakeTurn waits for a turn at a large page, as an identity.
func (n *Node) TakeTurn(ctx context.Context, identity string) (release func()) {
	ctx, hold, _ := n.admission.Arrive(account.With(ctx, identity, n.meter.Limited), func(error) {}, false)
	_ = hold.TakeTurn(ctx)
	return hold.Close
}

// Fail stops the node, as one of its parts would.
func (n *Node) Fail(reason error) { n.cancel(reason) }

// CallContext is the context that each HTTP call's is made from.
func (n *Node) CallContext() context.Context { return n.front.http.BaseContext(nil) }

// Join asks the node, as a blank one would.
func (n *Node) Join(ctx context.Context, m *statepb.Member) error {
	_, err := n.membership.Join(ctx, &peerpb.JoinRequest{Member: m})
	return err
}

// MarkLost tells only this node that a member is lost, as a declaration does if the others are down.
func (n *Node) MarkLost(name string) error {
	m := n.membership.Directory.Named(name).Edit()
	m.Lost = true
	return n.membership.Directory.Learn(&statepb.Map{Members: []*statepb.Member{m}})
}

// ForgetGrowth makes the saved map say that the system shard has only its first voter, as if the node had not yet heard of more.
func ForgetGrowth(c Config) error {
	c.World.Disk, c.CacheBytes = vfs.Default, 64<<20
	s, err := openStore(c, func(error) {})
	if err != nil {
		return err
	}
	defer s.close(c, nil)
	identity := new(peerpb.Identity)
	if _, err := statepb.Load(s, keys.Node("identity"), identity); err != nil {
		return err
	}
	system := identity.Map.Shards[0]
	system.Voters, system.Outgoing, system.Learners, system.Generation = system.Voters[:1], nil, nil, 0
	return s.Set(keys.Node("identity"), statepb.Encode(identity), pebble.Sync)
}
