// Package router takes a request to a replica that can serve it, wherever that
// now is. It retries until the caller's context ends, so every request must be
// safe to repeat, and even to have in flight at two replicas at once.
package router

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/shield"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// ErrSplit says that a span has turned out to lie in more than one shard.
var ErrSplit = errors.New("the keys are in more than one shard")

// A Router is safe for concurrent use.
type Router struct {
	Directory *directory.Directory
	// Local is this node's own replicas, which are called without the network.
	Local peerpb.ShardsServer
	// Silent, if set, knows of nodes that are dead. Without it, each shard that one of them led would cost a hedge to find that out.
	Silent func(statepb.NodeID) bool
	// Log is told of the panics in the goroutines that work for a call.
	Log *slog.Logger

	shunned shunned
	reads   latency
}

// Command has the shard that owns span apply a command.
func (r *Router) Command(ctx context.Context, span keys.Span, c *statepb.Command) (*statepb.Result, error) {
	c.Span = statepb.FromSpan(span)
	if c.GetPrepare() != nil || c.GetPutChunk() != nil || c.GetTouch() != nil || c.GetAmend() != nil {
		c.Payer = account.Of(ctx)
	}
	response, err := r.Send(ctx, span, &peerpb.Request{Op: &peerpb.Request_Command{Command: c}})
	return response.GetResult(), err
}

// Amend makes a conditional write to a transaction's outcome record, and returns the record after it.
func (r *Router) Amend(ctx context.Context, a *statepb.Amend) (*statepb.Outcome, error) {
	result, err := r.Command(ctx, keys.Outcome(statepb.TxnID(a.Txn)).Only(), &statepb.Command{Op: &statepb.Command_Amend{Amend: a}})
	return result.GetOutcome(), err
}

// RoomForOutcome fails if the caller may not store a transaction's outcome, with a message of so many bytes. It is
// asked first because the write that decides a transaction is never refused: a copy of it may already be in the log.
// It waits for the answer, or whoever kept the shard busy would pass unasked. It also reports whether the record is known to name any attempts.
func (r *Router) RoomForOutcome(ctx context.Context, txn workspace.TxnID, messageBytes int) (attempted bool, _ error) {
	return r.askForRoom(ctx, txn, &peerpb.Request{Op: &peerpb.Request_RoomForOutcome{RoomForOutcome: uint32(messageBytes)}})
}

// RoomToSettle is [Router.RoomForOutcome] for one who only asks how a transaction ended.
func (r *Router) RoomToSettle(ctx context.Context, txn workspace.TxnID) error {
	_, err := r.askForRoom(ctx, txn, &peerpb.Request{Op: &peerpb.Request_RoomToSettle{RoomToSettle: true}})
	return err
}

func (r *Router) askForRoom(ctx context.Context, txn workspace.TxnID, question *peerpb.Request) (attempted bool, _ error) {
	response, err := r.Send(ctx, keys.Outcome(txn).Only(), question)
	if err != nil && !errors.Is(err, workspace.Invalid) { // which is what an earlier version makes of the question
		return false, err
	}
	return len(response.GetResult().GetOutcome().GetStandings()) > 0, nil
}

// First is the part of span that lies in its first shard.
func (r *Router) First(ctx context.Context, span keys.Span) (keys.Span, error) {
	route, err := r.route(ctx, span.Start)
	if err != nil {
		return keys.Span{}, err
	}
	return span.Clip(route.Span), nil
}

func (r *Router) route(ctx context.Context, k keys.Key) (*directory.Route, error) {
	for round := 0; ; round++ {
		if route := r.Directory.Route(k); route != nil {
			return route, nil
		}
		r.Directory.Doubt()
		if Pause(ctx, round) != nil {
			return nil, workspace.Errorf(workspace.Unavailable, "this node has yet to learn where the shards are")
		}
	}
}

// Scatter calls fn, in parallel, for each shard that holds any of the items, with
// that shard's span and those items. If fn returns ErrSplit, they are dealt out again.
func Scatter[T any](ctx context.Context, r *Router, items []T, spanOf func(T) keys.Span, fn func(context.Context, keys.Span, []T) error) error {
	return scatter(ctx, r, keys.Span{End: "\xff"}, items, spanOf, fn)
}

func scatter[T any](ctx context.Context, r *Router, within keys.Span, items []T, spanOf func(T) keys.Span, fn func(context.Context, keys.Span, []T) error) error {
	const parallel = 32
	dealt := map[keys.Span][]T{}
	for _, item := range items {
		for rest := spanOf(item).Clip(within); !rest.Empty(); {
			route, err := r.route(ctx, rest.Start)
			if err != nil {
				return err
			}
			span := route.Span.Clip(within)
			dealt[span], rest.Start = append(dealt[span], item), span.End
		}
	}
	one := func(ctx context.Context, span keys.Span) error {
		if err := fn(ctx, span, dealt[span]); !errors.Is(err, ErrSplit) {
			return err
		}
		return scatter(ctx, r, span, dealt[span], spanOf, fn)
	}
	if len(dealt) == 1 {
		for span := range dealt {
			return one(ctx, span)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for span := range dealt {
		group.Go(func() error { return shield.Run(r.Log, func() error { return one(ctx, span) }) })
	}
	return group.Wait()
}

// Pause waits before a retry: longer with each round, up to a tenth of a second.
func Pause(ctx context.Context, round int) error {
	longest := min(2*time.Millisecond<<min(round, 8), 100*time.Millisecond)
	select {
	case <-time.After(longest/2 + rand.N(longest/2)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
