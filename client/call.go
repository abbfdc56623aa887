package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A pace says when to stop waiting for one node and try the next.
type pace struct {
	// patience doubles with every second node that runs out of it, so that a
	// cluster that is slow all over still gets to answer.
	patience time.Duration
	// watched calls may take any time, and patience is for the probes beside them.
	watched bool
	// extra is added to the client's timeout, for work that is known to be large.
	extra time.Duration
	// queued calls, which are also watched, may be waiting behind the client's own chunks.
	queued bool
	// growing calls, which are also watched, may stand for far more work than their size shows.
	// The node keeps the timeout for them, and starts it again whenever they make progress.
	growing bool
}

var (
	quick = pace{patience: time.Second}
	long  = pace{patience: time.Second, watched: true}
	bulk  = pace{patience: time.Second, watched: true, queued: true}
)

// longestQueue, in timeouts, ends a call that is stuck on a dead shard while other uploads come and go.
const longestQueue = 10

// wrongAddressAfter is how long nodes get to start listening, if none ever has.
const wrongAddressAfter = 3 * time.Second

// A request is one try at one node. It must be safe to repeat.
type request func(ctx context.Context, n *node) error

// call tries nodes, from the one at start, until one gives an answer or the
// client's timeout runs out. It returns the index of the last that it tried.
func (c *Client) call(ctx context.Context, start int, p pace, do request) (int, error) {
	began := time.Now()
	silences, corrupt, unwelcome := 0, 0, 0
	var lastWord string // of the latest node to give a reason, in case time runs out during a later try
	for tries, next := 1, start; ; tries++ {
		at := c.pick(next)
		n := c.nodes[at]
		silent, err := c.try(ctx, n, p.after(silences), began, do)
		switch {
		case err == nil:
			return at, nil
		case ctx.Err() != nil:
			return at, ctx.Err()
		case c.open.Err() != nil:
			return at, workspace.Errorf(workspace.Invalid, "the client is closed")
		case err.Kind == workspace.Corrupt:
			if corrupt++; corrupt >= len(c.nodes) {
				return at, err
			}
		case err.Kind == workspace.Unauthenticated: // this node's clock may be wrong
			if unwelcome++; unwelcome >= min(len(c.nodes), 3) {
				return at, err
			}
		case err.Kind == workspace.Unavailable:
			n.suspect.Store(true)
		case err.Kind == workspace.Overloaded:
			c.refusals.Add(1)
		default:
			return at, err
		}
		next = at + 1
		deadline := c.deadline(began, p)
		if silent {
			silences, next = silences+1, c.scout(ctx, at, deadline)
			err.Message += lastWord
		} else {
			lastWord = "; before that, " + n.addr + ": " + err.Message
		}
		pause := c.pauseAfter(tries, err, time.Until(deadline))
		refused := silences == 0 && !c.answered.Load() && time.Since(began) > wrongAddressAfter
		if refused || pause >= time.Until(deadline) {
			return at, c.gaveUp(time.Since(began), n, err)
		}
		if err := sleep(ctx, pause); err != nil {
			return at, err
		}
	}
}

// deadline is when a call gives up, as things stand. An import has many chunks on their way, and they
// gather at the slowest shard. So the time that one waits says little, while the cluster stores others.
func (c *Client) deadline(began time.Time, p pace) time.Time {
	allowed := c.timeout + p.extra
	if stored := c.stored.Load(); p.queued && stored != nil {
		allowed = min(allowed+max(stored.Sub(began), 0), longestQueue*c.timeout)
	}
	return began.Add(allowed)
}

func (p pace) after(silences int) pace {
	p.patience <<= min(silences/2, 5)
	return p
}

// try makes one request of one node, for a call that began at a time. It is silent if the client stopped waiting.
func (c *Client) try(ctx context.Context, n *node, p pace, began time.Time, do request) (silent bool, _ *workspace.Error) {
	deadline := c.deadline(began, p)
	if p.queued { // its deadline may yet move, so the watch keeps that
		deadline = began.Add(longestQueue * c.timeout)
	} else if left := time.Until(deadline); p.growing && left > 0 && left < api.LongestCall {
		ctx, deadline = api.WithStallTimeout(ctx, left), time.Now().Add(api.LongestCall)
	}
	if p.watched {
		var stop context.CancelFunc
		ctx, stop = c.watch(ctx, n, p, began)
		defer stop()
	} else if sooner := time.Now().Add(p.patience); sooner.Before(deadline) {
		deadline = sooner
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()

	err := do(ctx, n)
	if own, ok := err.(*workspace.Error); ok { //nolint:errorlint // a request returns these bare
		return false, own
	}
	if isAnswer(err) && !c.answered.Load() {
		c.answered.Store(true)
	}
	if err == nil {
		if n.suspect.Load() {
			n.suspect.Store(false)
		}
		return false, nil
	}
	if code := status.Code(err); code == codes.DeadlineExceeded || code == codes.Canceled {
		return true, workspace.Errorf(workspace.Unavailable, "no answer in time")
	}
	return ctx.Err() != nil, asError(api.FromStatus(err))
}

// pauseAfter is nothing while there are nodes left to try, unless one asked for it.
// A call with little time left comes back sooner than it was asked to, so the
// places that fall free go mostly to the calls that have waited longest.
func (c *Client) pauseAfter(tries int, err *workspace.Error, left time.Duration) time.Duration {
	if err.RetryAfter > 0 {
		hint := min(err.RetryAfter, max(left/20, 50*time.Millisecond))
		return hint + rand.N(hint)
	}
	rounds := tries / len(c.nodes)
	if err.Kind == workspace.Overloaded {
		rounds = tries
	} else if tries%len(c.nodes) != 0 {
		return 0
	}
	return jitter(10 * time.Millisecond << min(rounds, 5))
}

func (c *Client) gaveUp(after time.Duration, n *node, last *workspace.Error) *workspace.Error {
	if mismatch := n.mismatch.Load(); mismatch != nil && !c.answered.Load() {
		return mismatch
	}
	const shown = 10
	var addrs []string
	for _, n := range c.nodes[:min(len(c.nodes), shown)] {
		addrs = append(addrs, n.addr)
	}
	if more := len(c.nodes) - shown; more > 0 {
		addrs = append(addrs, fmt.Sprintf("and %d more", more))
	}
	format := "gave up on %s after %v (%s: %s)"
	if answered := c.answered.Load(); !answered && slices.ContainsFunc(c.nodes, (*node).isConnected) {
		format = "gave up on %s after %v: a node is running there, but too many others may be down; see mews status (%s: %s)"
	} else if !answered {
		format = "no mews node answered at %s in %v; check the address, and that the cluster is running (%s: %s)"
	}
	err := workspace.Errorf(last.Kind, format, strings.Join(addrs, ", "), after.Round(100*time.Millisecond), n.addr, last.Message)
	err.RetryAfter = last.RetryAfter
	return err
}

// jitter is between half of d and all of it.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2) }

func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return nil
	}
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
