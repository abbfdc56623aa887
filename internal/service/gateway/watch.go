package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

// Watch implements api.MewsServer. Notices only say when to look. What it returns
// comes from the shards' own records, so a lost notice delays a commit and never hides it.
//
// The watchers of a large commit may take longer to serve than their timeouts allow. So one that is still
// in the queue is given an empty page, which tells its client that the node is at work, and it asks again.
func (g *Gateway) Watch(ctx context.Context, r *api.WatchRequest) (*api.WatchResponse, error) {
	admission.HoldOf(ctx).LeaveQueueAfter(patienceOf(ctx))
	response, err := g.watch(ctx, r)
	if errors.Is(err, admission.ErrQueueMoves) {
		return &api.WatchResponse{Through: r.After}, nil
	}
	return response, err
}

// patienceOf is how long a watch may wait before it answers with nothing.
func patienceOf(ctx context.Context) time.Duration {
	const longest = 3 * time.Second
	if deadline, ok := ctx.Deadline(); ok {
		return min(longest, time.Until(deadline)/2)
	}
	return longest
}

func (g *Gateway) watch(ctx context.Context, r *api.WatchRequest) (*api.WatchResponse, error) {
	p, _, err := g.locate(ctx, r.Path, max(r.After, r.Until, 1))
	if err != nil {
		return nil, err
	}
	c := &peerpb.Chronicle{After: r.After, Until: r.Until, FromFloor: r.After == 0, StopShort: r.Until == 0}
	if c.FromFloor {
		now, err := g.Clock.Now(ctx)
		if err != nil {
			return nil, err
		}
		c.After = uint64(now.Add(-g.Router.Directory.Retention()))
	}
	var response *api.WatchResponse
	if r.Until != 0 {
		response, _, err = g.chronicle(ctx, p, c)
	} else {
		response, err = g.awaitCommits(ctx, p, c)
	}
	if err != nil {
		return nil, err
	}
	var tooOld bool
	if response.Commits, tooOld, err = g.withMessages(ctx, response.Commits, c.FromFloor); tooOld && !c.FromFloor {
		return nil, workspace.Errorf(workspace.Expired, "snapshot %d is older than the cluster keeps; begin again from a new one", r.After)
	}
	return response, err
}

func (g *Gateway) awaitCommits(ctx context.Context, p workspace.Path, c *peerpb.Chronicle) (*api.WatchResponse, error) {
	patience := patienceOf(ctx)
	changed, stop, err := g.Relay.Await(ctx, p, workspace.Timestamp(c.After))
	if err != nil {
		return nil, err
	}
	defer stop()
	for end := time.Now().Add(patience); ; {
		now, err := g.Clock.Now(ctx)
		if err != nil {
			return nil, err
		}
		response, shards, err := g.chronicle(ctx, p, &peerpb.Chronicle{After: c.After, Until: uint64(now), FromFloor: c.FromFloor, StopShort: true})
		if err != nil {
			return nil, err
		}
		if time.Sleep(time.Duration(shards-1) * time.Millisecond); len(response.Commits) > 0 || time.Now().After(end) {
			return response, nil // having slept, so that a watcher of many shards asks them less often
		}
		admission.HoldOf(ctx).Keep(0) // it holds nothing, and no turn, while it waits
		wait := time.Until(end)
		c = &peerpb.Chronicle{After: response.Through, FromFloor: c.FromFloor}
		if response.Through < uint64(now) {
			wait = 20 * time.Millisecond // a commit is on its way
		}
		select {
		case <-changed:
		case <-time.After(wait):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// chronicle joins what each shard knows, as far as all of them are complete.
func (g *Gateway) chronicle(ctx context.Context, p workspace.Path, c *peerpb.Chronicle) (response *api.WatchResponse, shards int, err error) {
	hold := admission.HoldOf(ctx)
	err = g.inTurnIfLarge(ctx, func(ask asker) (err error) {
		part := proto.CloneOf(c)
		switch page := g.largePages.next(p, c.After); {
		case page == nil:
		case c.After < page.after: // it will take that page next
			part.Until = min(c.Until, page.after)
		case !hold.HasTurn():
			return errLargePage
		default:
			response, shards = page.upTo(c.After, c.Until), 1
			return nil
		}
		response, shards, err = g.chronicleWith(ctx, ask, p, part)
		if err == nil && hold.HasTurn() && !c.FromFloor {
			g.largePages.keep(&largePage{p, c.After, response.Commits})
		}
		return err
	})
	return response, shards, err
}

func (g *Gateway) chronicleWith(ctx context.Context, ask asker, p workspace.Path, c *peerpb.Chronicle) (_ *api.WatchResponse, shards int, err error) {
	parts, reaches, err := g.gatherWith(ctx, ask, p, c)
	if err != nil {
		return nil, 0, err
	}
	through := max(min(slices.Min(reaches), c.Until), c.After)
	parts = slices.DeleteFunc(parts, func(part *api.Commit) bool { return part.At > through })
	slices.SortFunc(parts, func(a, b *api.Commit) int { return cmp.Compare(a.At, b.At) })
	commits, more := joined(parts, pageCommits)
	if more {
		through = commits[len(commits)-1].At
	}
	return &api.WatchResponse{Commits: commits, Through: through}, len(reaches), nil
}

// gather asks each shard that has any of p for its parts of commits, and for how far it got.
func (g *Gateway) gather(ctx context.Context, p workspace.Path, c *peerpb.Chronicle) (parts []*api.Commit, reaches []uint64, err error) {
	err = g.inTurnIfLarge(ctx, func(ask asker) (err error) {
		if parts, reaches, err = g.gatherWith(ctx, ask, p, c); err != nil {
			parts = nil // or they would be held while it waits
		}
		return err
	})
	return parts, reaches, err
}

func (g *Gateway) gatherWith(ctx context.Context, ask asker, p workspace.Path, c *peerpb.Chronicle) (parts []*api.Commit, reaches []uint64, err error) {
	spans := []keys.Span{keys.Subtree(p)}
	if p != workspace.Root {
		spans = append(spans, keys.Entry(p).Only())
	}
	all := &gathering{asked: c}
	var large sync.Mutex // one large answer comes at a time, and narrows the next question
	err = router.Scatter(ctx, g.Router, spans, func(s keys.Span) keys.Span { return s }, func(ctx context.Context, shard keys.Span, spans []keys.Span) error {
		var answers []*peerpb.Response // kept back until all have come, since a split has them asked for again
		locked := false
		for _, span := range spans {
			answer, err := ask(ctx, span.Clip(shard), &peerpb.Request{Small: true, Op: &peerpb.Request_Chronicle{Chronicle: c}})
			if answer.GetTooLarge() { // so the call has a turn
				if !locked {
					large.Lock()
					defer large.Unlock()
					locked = true
				}
				answer, err = ask(ctx, span.Clip(shard), &peerpb.Request{Op: &peerpb.Request_Chronicle{Chronicle: all.stillWanted()}})
			}
			if err != nil {
				return err
			}
			answers = append(answers, answer)
		}
		all.add(answers)
		return nil
	})
	return all.parts, all.reaches, err
}

const pageCommits, pageChanges = 500, 20_000

// joined makes whole commits of their sorted parts, up to a limit or as many as make a page.
func joined(parts []*api.Commit, limit int) (commits []*api.Commit, more bool) {
	var last *api.Commit
	changes := 0
	for _, part := range parts {
		if part.At == last.GetAt() {
			last.Changes = append(last.Changes, part.Changes...)
		} else if more = changes >= pageChanges || len(commits) >= limit; more {
			break
		} else {
			last, commits = part, append(commits, part)
		}
		changes += len(part.Changes)
	}
	for _, commit := range commits {
		slices.SortFunc(commit.Changes, func(a, b *api.Commit_Changed) int { return cmp.Compare(a.Path, b.Path) })
	}
	return commits, more
}

// withMessages adds them to commits that have just been read. If the call has been held up, or they are from a kept page, some may have
// been collected in part: a message that has gone looks like an empty one, and a shard that is asked from its floor passes over what is below that.
// Where either may be so, it leaves out the commits that are by now too old to be kept, and reports whether there were any.
func (g *Gateway) withMessages(ctx context.Context, commits []*api.Commit, fromFloor bool) (kept []*api.Commit, tooOld bool, _ error) {
	err := g.inTurnIfLarge(ctx, func(ask asker) error { return g.addMessagesWith(ctx, ask, commits) })
	if err != nil || !slices.ContainsFunc(commits, func(c *api.Commit) bool { return fromFloor || c.Message == "" }) {
		return commits, false, err
	}
	if _, err := g.Clock.Now(ctx); err != nil { // so that this floor is no lower than any shard's
		return nil, false, err
	}
	floor := uint64(g.Clock.Floor(g.Router.Directory.Retention()))
	kept = slices.DeleteFunc(commits, func(c *api.Commit) bool { return c.At <= floor })
	return kept, len(kept) < len(commits), nil
}

func (g *Gateway) addMessagesWith(ctx context.Context, ask asker, commits []*api.Commit) error {
	txnOf := func(c *api.Commit) workspace.TxnID {
		id, _ := workspace.ParseTxnID(c.Txn) // a replica wrote it
		return id
	}
	spanOf := func(c *api.Commit) keys.Span { return keys.Outcome(txnOf(c)).Only() }
	return router.Scatter(ctx, g.Router, commits, spanOf, func(ctx context.Context, span keys.Span, commits []*api.Commit) error {
		recall := new(peerpb.Recall)
		for _, c := range commits {
			id := txnOf(c)
			recall.Txns = append(recall.Txns, id[:])
		}
		response, err := ask(ctx, span, &peerpb.Request{Op: &peerpb.Request_Recall{Recall: recall}})
		for i, record := range response.GetOutcomes() {
			c, d := commits[i], record.GetDecision()
			// Earlier versions stored any bytes, which JSON cannot carry.
			c.Message, c.Author = strings.ToValidUTF8(d.GetMessage(), "\uFFFD"), strings.ToValidUTF8(d.GetAuthor(), "\uFFFD")
			c.Identity = d.GetIdentity()
		}
		return err
	})
}
