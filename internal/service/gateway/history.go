package gateway

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
)

// A page of history has whole commits, and thousands of watchers may ask for the same one at once. Nearly all
// pages are small, and wait for nothing. One that turns out to be large is dropped, and made again in a turn.

var errLargePage = errors.New("the page is large")

// An asker sends a Chronicle or a Recall. It is safe for concurrent use.
type asker func(context.Context, keys.Span, *peerpb.Request) (*peerpb.Response, error)

// inTurnIfLarge calls collect, and if what that asks for comes to too much, calls it again once the call has a turn.
func (g *Gateway) inTurnIfLarge(ctx context.Context, collect func(asker) error) error {
	hold := admission.HoldOf(ctx)
	if !hold.HasTurn() {
		if err := collect(g.askForLittle(hold)); !errors.Is(err, errLargePage) {
			return err
		} else if err := hold.TakeTurn(ctx); err != nil {
			return err
		}
	}
	return collect(g.Router.Send)
}

func (g *Gateway) askForLittle(hold *admission.Hold) asker {
	var total atomic.Int64
	return func(ctx context.Context, span keys.Span, request *peerpb.Request) (*peerpb.Response, error) {
		request.Small = true
		answer, err := g.Router.Send(ctx, span, request)
		if err != nil {
			return nil, err
		}
		bytes := answer.SizeVT()
		for _, commit := range answer.Commits {
			bytes += len(commit.Changes) * mvcc.ChangeBytes
		}
		if answer.TooLarge || total.Add(int64(bytes)) > peerpb.SmallBytes || bytes > 4<<10 && hold.Take(bytes) != nil {
			return nil, errLargePage
		}
		return answer, nil
	}
}
