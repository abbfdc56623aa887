package router

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/shield"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// A silent replica cannot be told from a slow one, so a request is never taken
	// away from it. After a while another is asked as well, and the first answer wins.
	hedgeCommand, hedgeChore = 300 * time.Millisecond, 5 * time.Second
	hedgeSearch              = 500 * time.Millisecond
	maxHedges                = 2
	// heavyBytes is the size from which a command costs far more to send than to ask about.
	heavyBytes = 64 << 10
)

// Send returns the answer of a replica that owns all of span, or ErrSplit.
func (r *Router) Send(ctx context.Context, span keys.Span, request *peerpb.Request) (*peerpb.Response, error) {
	return (&call{Router: r, span: span, request: request}).send(ctx)
}

func (c *call) send(ctx context.Context) (*peerpb.Response, error) {
	r, span, request := c.Router, c.span, c.request
	request.Span, request.Account = statepb.FromSpan(span), account.Of(ctx)
	request.Cluster, c.self = r.Directory.History()
	delay := hedgeCommand
	switch request.Op.(type) {
	case *peerpb.Request_Get:
		delay = r.reads.hedgeAfter()
		defer r.reads.observe(time.Now())
	case *peerpb.Request_Scan, *peerpb.Request_GetChunk:
		delay = longestHedge
	case *peerpb.Request_Validate:
		if isLight(request.GetValidate()) {
			delay = 3 * r.reads.hedgeAfter()
		}
	case *peerpb.Request_Chronicle, *peerpb.Request_Recall:
	case *peerpb.Request_MapSince:
		c.anyOne = true // the nearest may have been removed, which only a newer map would tell it
	case *peerpb.Request_Search:
		delay, c.anyOne = hedgeSearch, true // it is work for many cores
	case *peerpb.Request_Census:
		delay = hedgeChore
	case *peerpb.Request_Move:
		delay, c.needsLeader = hedgeChore, true
	default:
		c.needsLeader = true
	}

	ctx, c.cancel = context.WithCancel(ctx)
	defer c.cancel()
	defer c.hedge(ctx, delay, maxHedges).Stop()
	c.run(ctx)

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answered {
		return c.response, c.err
	}
	if errors.Is(c.err, workspace.Corrupt) || errors.Is(c.err, workspace.Overloaded) {
		return nil, c.err
	}
	reason := "it has no leader, or no majority of its replicas can be reached"
	if c.err != nil {
		reason = c.err.Error()
	}
	return nil, workspace.Errorf(workspace.Unavailable, "no answer from %s (%s); see mews status", r.shardName(span.Start), reason)
}

// shardName names the shard that holds k. In the tree, k may be where a shard starts, which is a path that the caller may not see.
func (r *Router) shardName(k keys.Key) string {
	if !keys.Tree.Contains(k) {
		return "the shard of " + k.String()
	} else if route := r.Directory.Route(k); route != nil {
		return fmt.Sprintf("shard %d, of the tree", route.Shard.Id)
	}
	return "a shard of the tree"
}

// isLight reports whether a validation costs about as little as a read, and so may as well be asked twice.
func isLight(v *peerpb.Validate) bool {
	return len(v.Guards) < 1000 && !slices.ContainsFunc(v.Guards, func(g *statepb.Guard) bool { return g.Query != nil })
}

// A call is one request, with up to three goroutines looking for its answer.
type call struct {
	*Router
	self        statepb.NodeID
	span        keys.Span
	request     *peerpb.Request
	needsLeader bool
	anyOne      bool           // ask a replica picked at random
	except      statepb.NodeID // is not to be asked
	cancel      context.CancelFunc

	mu       sync.Mutex
	inFlight []statepb.NodeID // oldest first
	answered bool
	answerer statepb.NodeID
	response *peerpb.Response
	err      error // the answer, or until there is one, the latest failure
}

func (c *call) hedge(ctx context.Context, delay time.Duration, more int) *time.Timer {
	return time.AfterFunc(delay, func() {
		if more > 1 {
			defer c.hedge(ctx, delay, more-1).Stop()
		}
		c.run(ctx)
	})
}

// run asks one replica after another, until the call is over.
func (c *call) run(ctx context.Context) {
	var tried []statepb.NodeID
	for round := 0; ctx.Err() == nil; {
		route, err := c.route(ctx, c.span.Start)
		if err != nil {
			return
		}
		// No node will take the request now. It is not sent under the new number, since it may rest on a history that was refuted.
		if cluster, _ := c.Directory.History(); cluster != c.request.Cluster {
			c.finish(0, nil, workspace.Errorf(workspace.Unavailable, "the founder has restarted or been confirmed meanwhile; try again"))
			return
		}
		if !route.Span.Covers(c.span) {
			c.finish(0, nil, ErrSplit)
			return
		}
		if node := c.claim(route, tried); node != 0 {
			tried = append(tried, node)
			c.ask(ctx, node, route)
			continue
		}
		if round > 0 {
			c.Directory.Doubt()
		}
		_ = Pause(ctx, round)
		tried, round = tried[:0], round+1
	}
}

// claim picks the best node that this round has not tried, and nobody is waiting on.
func (c *call) claim(route *directory.Route, tried []statepb.NodeID) (best statepb.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lowest := 0
	for _, replica := range route.Shard.Electors() {
		node := statepb.NodeOf(replica)
		if node == c.except || slices.Contains(tried, node) || slices.Contains(c.inFlight, node) {
			continue
		}
		if cost := c.cost(node, route); best == 0 || cost < lowest {
			best, lowest = node, cost
		}
	}
	if best != 0 {
		c.inFlight = append(c.inFlight, best)
	}
	return best
}

func (c *call) cost(node statepb.NodeID, route *directory.Route) int {
	switch {
	case c.Silent != nil && c.Silent(node):
		return 5
	case c.shunned.has(node):
		return 4
	case c.anyOne:
		return rand.N(4)
	case c.needsLeader && node == route.Leader.Load():
		return 0
	case node == c.self:
		return 1
	case c.Directory.Zone(node) == c.Directory.Zone(c.self):
		return 2
	}
	return 3
}

func (c *call) ask(ctx context.Context, node statepb.NodeID, route *directory.Route) {
	response, err := c.deliver(ctx, node, route)
	switch kind := workspace.KindOf(err); {
	case ctx.Err() != nil && err != nil:
	case kind == workspace.Corrupt && len(route.Shard.Electors()) == 1: // there is no other copy to try
		c.finish(node, nil, err)
	case kind == workspace.Unavailable || kind == workspace.Overloaded || kind == workspace.Corrupt || kind == workspace.Internal:
		c.shunned.add(node)
	case response.GetRedirect() != nil:
		c.follow(response.Redirect)
	default:
		if c.needsLeader && err == nil && route.Leader.Load() != node {
			route.Leader.Store(node)
		}
		c.finish(node, response, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inFlight = slices.DeleteFunc(c.inFlight, func(n statepb.NodeID) bool { return n == node })
	if err != nil && !c.answered && ctx.Err() == nil {
		c.err = err
	}
}

// deliver sends a heavy command to a node that is not known to lead only once that has taken an empty one.
// The hedges go round the followers for as long as the leader is slow, and with a chunk in hand they would keep it slow.
func (c *call) deliver(ctx context.Context, node statepb.NodeID, route *directory.Route) (*peerpb.Response, error) {
	if node != route.Leader.Load() && c.request.GetCommand().SizeVT() >= heavyBytes {
		empty := &statepb.Command{Span: c.request.Span, Op: &statepb.Command_Touch{Touch: new(statepb.Touch)}}
		knock := &peerpb.Request{Cluster: c.request.Cluster, Span: c.request.Span, Op: &peerpb.Request_Command{Command: empty}}
		if response, err := c.invoke(ctx, node, knock); err != nil || response.GetRedirect() != nil {
			return response, err
		}
	}
	return c.invoke(ctx, node, c.request)
}

func (c *call) invoke(ctx context.Context, node statepb.NodeID, request *peerpb.Request) (response *peerpb.Response, err error) {
	if node == c.self {
		err = shield.Run(c.Log, func() (err error) {
			response, err = c.Local.Call(ctx, request)
			return err
		})
		return response, err
	}
	conn, err := c.Directory.Dial(node, directory.Calls)
	if err != nil {
		return nil, err
	}
	response, err = peerpb.NewShardsClient(conn).Call(ctx, request)
	return response, api.FromStatus(err)
}

func (c *call) follow(redirect *peerpb.Redirect) {
	if len(redirect.Shards) == 0 {
		c.Directory.Doubt()
		return
	}
	_ = c.Directory.Learn(&statepb.Map{Shards: redirect.Shards}) // if the store has failed, the node is stopping
	if route := c.Directory.Route(c.span.Start); route != nil && redirect.Leader != 0 {
		route.Leader.Store(redirect.Leader)
	}
}

func (c *call) finish(node statepb.NodeID, response *peerpb.Response, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answered {
		return
	}
	c.answered, c.answerer, c.response, c.err = true, node, response, err
	c.cancel()
	if response.GetOutdated() {
		return // every replica may have been waiting for the same commit
	}
	for _, outrun := range c.inFlight[:max(0, slices.Index(c.inFlight, node))] {
		c.shunned.add(outrun)
	}
}
