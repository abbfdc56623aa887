// Package guard decides who may do what on a secured cluster.
//
// It stores nothing but revocations. A token carries its own grant, a transaction's ID its
// owner, and a chunk's seal the right to fetch it, each proved by the one key that all nodes have.
//
//	authority.go  that key, and what it signs
//	caller.go     the bearer of a token
//	rules.go      what they may ask, and what they are told
//	revoked.go    how a node knows which tokens are no longer good
//	tokens.go     the calls that hand out and take back tokens
//
// It leaves out protection from a node: whoever has one's disk has the key.
package guard

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/oracle"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Guard stands before one node's public API. Without an authority, it lets everything through.
type Guard struct {
	// Founding reports whether a join token was made for a founding that this node is waiting for.
	// There is no cluster yet that could have revoked it. It must be set before Confirm is called.
	Founding func(token uint64) bool

	ctx       context.Context
	authority *Authority
	router    *router.Router
	clock     *oracle.Clock
	wall      func() time.Time

	callers *lru.Cache[string, *Caller] // by authorization header
	revoked atomic.Pointer[blacklist]

	mu      sync.Mutex // is also held to replace revoked
	renewal *renewal

	saving sync.Mutex
	save   func(*statepb.Revocations)
}

// New returns a guard whose background work ends with ctx.
func New(ctx context.Context, a *Authority, r *router.Router, clock *oracle.Clock, wall func() time.Time) *Guard {
	g := &Guard{ctx: ctx, authority: a, router: r, clock: clock, wall: wall}
	g.callers, _ = lru.New[string, *Caller](1 << 14) // it fails only for a size below one
	g.revoked.Store(new(blacklist))
	return g
}

// Identify returns a context for [CallerOf], if the header holds a genuine token. It never waits.
func (g *Guard) Identify(ctx context.Context, authorization string) (context.Context, error) {
	if g.authority == nil {
		return ctx, nil
	}
	c, known := g.callers.Get(authorization)
	if !known {
		scheme, token, _ := strings.Cut(authorization, " ")
		if !strings.EqualFold(scheme, "Bearer") || len(token) > longestToken {
			return nil, ErrNoToken
		}
		var err error
		if c, err = g.authority.verify(token); err != nil {
			return nil, err
		}
		g.callers.Add(authorization, c)
	}
	// What can be refused already is, before its request has been read.
	list := g.revoked.Load()
	if list.mayLag(c) { // Confirm judges that by a list that is current
		list = &blacklist{tokens: list.tokens, asked: list.asked, now: list.now}
	}
	return context.WithValue(ctx, callerKey{}, c), g.good(c, list)
}

// ErrNoToken refuses a call that came without one, or without TLS.
var ErrNoToken = workspace.Errorf(workspace.Unauthenticated, "this cluster takes only calls with a token, over TLS; set MEWS_TOKEN to one from: mews token create")

// good takes a token for expired if either this node's clock or the cluster's says so. A node cannot tell
// its clock running ahead from the cluster's lagging, as that does after an outage, so clients ask another.
// A token that has just been made from the key knows nothing of cluster time, and must work however wrong that is.
func (g *Guard) good(c *Caller, list *blacklist) error {
	expires := time.Unix(c.grant.Expires, 0).UTC()
	switch cluster := list.now.Time().Add(time.Since(list.asked)); {
	case c.grant.KeyInHand: // whoever has the key can make any token
	case list.names(c) && c.offline() && !list.tokens[c.grant.Id]:
		return workspace.Errorf(workspace.Unauthenticated, "the tokens of %s have been revoked, with any that --dir makes later; use another name", c.Identity())
	case list.names(c):
		return workspace.Errorf(workspace.Unauthenticated, "the token of %s has been revoked; ask for another", c.Identity())
	case !g.wall().Before(expires), list.now != 0 && cluster.After(c.clusterExpiry()) && !c.madeWithin(justMade, g.wall()):
		return workspace.Errorf(workspace.Unauthenticated, "the token of %s expired at %s; ask for another", c.Identity(), expires.Format(time.RFC3339))
	}
	return nil
}

// Confirm fails unless the caller's token is still good. The request is nil for what is not part of the API.
//
// A node that is cut off cannot know. It goes on serving the snapshots that there were when it last
// knew, and its operators, who may be there to mend the cluster. All else needs the cluster anyway.
// What cannot be undone it does for no token that may have been revoked, but only for one who proves to have the key.
func (g *Guard) Confirm(ctx context.Context, request any) error {
	c := CallerOf(ctx)
	if c == nil {
		if g.authority != nil {
			return ErrNoToken
		}
		return nil
	}
	list, ok := g.current(ctx, func(last *blacklist) bool {
		switch r := request.(type) {
		case *api.ReadRequest, *api.ListRequest, *api.SearchRequest:
			return r.(interface{ GetSnapshot() uint64 }).GetSnapshot() <= uint64(last.now.Add(lease)) && last.now != 0
		case *api.GetChunkRequest:
			return last.now != 0
		case nil, *api.InitRequest, *api.StatusRequest, *api.PulseRequest, *api.DeclareLostRequest, *api.ConfirmDiskRequest, *api.EnlistRequest:
			return true
		}
		return false
	})
	if !ok {
		return workspace.Errorf(workspace.Unavailable, "the token cannot be checked: a majority of the system shard cannot be reached; see mews status")
	}
	if err := g.good(c, list); err != nil || time.Since(list.asked) < lease || c.grant.KeyInHand {
		return err
	}
	const unchecked = "the token cannot be checked without a majority of the system shard; "
	cluster, _ := g.router.Directory.Self()
	switch request.(type) {
	case *api.DeclareLostRequest, *api.ConfirmDiskRequest:
		return workspace.Errorf(workspace.Unavailable, unchecked+"run the command on a node's machine, and give it that node's --dir")
	case *api.EnlistRequest:
		if cluster != 0 || !g.Founding(c.grant.Id) {
			return workspace.Errorf(workspace.Unavailable, unchecked+"wait for one, or to found a cluster, name the node of mews init --dir in --join")
		}
	case *api.InitRequest: // a new cluster would have the same key, and none of the revocations
		if cluster == 0 {
			return workspace.Errorf(workspace.Denied, "founding a secured cluster takes its key; run mews init on the first node's machine, with that node's --dir")
		}
	}
	return nil
}

// Allow fails unless the caller may make a request.
func (g *Guard) Allow(ctx context.Context, request any) error {
	if err := g.Confirm(ctx, request); err != nil || g.authority == nil {
		return err
	}
	CallerOf(ctx).checkAges(ctx, request)
	return CallerOf(ctx).may(request)
}

// Sees says which paths the caller may read in full, for now. It is nil if that would take waiting, or the token is no longer good.
func (g *Guard) Sees(ctx context.Context) func(workspace.Path) bool {
	if g.authority == nil {
		return func(workspace.Path) bool { return true }
	}
	c, list := CallerOf(ctx), g.revoked.Load()
	age := time.Since(list.asked)
	if age >= renewAfter {
		g.renew()
	}
	if c == nil || age >= lease || g.good(c, list) != nil {
		return nil
	}
	return c.read.cover
}

// Serve runs a call if it is allowed, and returns as much of the answer as the caller may see.
func (g *Guard) Serve(ctx context.Context, request any, run func(request any) (any, error)) (any, error) {
	if err := g.Allow(ctx, request); err != nil {
		return nil, err
	}
	if c := CallerOf(ctx); c != nil && !c.seesAll() {
		return c.censor(request, run)
	}
	return run(request)
}
