package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/mvcc"
	"github.com/kestrel-works/mews/workspace"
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

// A gathering is the shards' answers for one page. Each shard may have large commits of its own,
// so it keeps only the parts of those that are nearest to where the page starts.
type gathering struct {
	asked *peerpb.Chronicle

	mu      sync.Mutex
	parts   []*api.Commit
	reaches []uint64
	bytes   int // of the parts
}

func (g *gathering) add(answers []*peerpb.Response) {
	const pageBytes = 16 << 20 // and then the rest of a commit
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, answer := range answers {
		g.parts, g.reaches = append(g.parts, answer.Commits...), append(g.reaches, answer.Timestamp)
		g.bytes += answer.SizeVT()
	}
	if g.bytes <= pageBytes {
		return
	}
	backwards := g.asked.Newest > 0
	if slices.SortFunc(g.parts, func(a, b *api.Commit) int { return cmp.Compare(a.At, b.At) }); backwards {
		slices.Reverse(g.parts)
	}
	g.bytes = 0
	for i, part := range g.parts {
		if g.bytes > pageBytes && part.At != g.parts[i-1].At {
			reach := g.parts[i-1].At // as a shard would say it: the last that is whole, or going backwards, the first that is not
			if backwards {
				reach = part.At
			}
			g.parts, g.reaches = slices.Delete(g.parts, i, len(g.parts)), append(g.reaches, reach)
			return
		}
		g.bytes += part.SizeVT()
	}
}

// stillWanted is the question without the time that the page cannot reach.
func (g *gathering) stillWanted() *peerpb.Chronicle {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := proto.CloneOf(g.asked)
	for _, reach := range g.reaches {
		if c.Newest > 0 {
			c.After = min(max(c.After, reach), c.Until)
		} else {
			c.Until = max(min(c.Until, reach), c.After)
		}
	}
	return c
}

// largePages is the latest large pages of commits, by the path that they are for. What has been committed
// never changes, so the watchers of a path share the work of making one, for as long as they may be queueing for it.
type largePages struct {
	mu    sync.Mutex
	pages []*largePage // oldest first
}

// A largePage is all the commits that changed a path after a timestamp, up to the last of them.
type largePage struct {
	path    workspace.Path
	after   uint64
	commits []*api.Commit
}

func (ps *largePages) keep(page *largePage) {
	const leastChanges, mostPages, keptFor = 1000, 2, time.Minute
	changes := 0
	for _, c := range page.commits {
		changes += len(c.Changes)
	}
	if changes < leastChanges {
		return
	}
	page.commits = page.upTo(page.after, math.MaxUint64).Commits
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.pages = append(ps.pages, page); len(ps.pages) > mostPages {
		ps.pages = slices.Delete(ps.pages, 0, 1)
	}
	gone := weak.Make(page)
	time.AfterFunc(keptFor, func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.pages = slices.DeleteFunc(ps.pages, func(p *largePage) bool { return p == gone.Value() })
	})
}

// next is the page for p that starts earliest, of those with a commit after a timestamp.
func (ps *largePages) next(p workspace.Path, after uint64) (first *largePage) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, page := range ps.pages {
		if page.path == p && page.last() > after && (first == nil || page.after < first.after) {
			first = page
		}
	}
	return first
}

func (page *largePage) last() uint64 { return page.commits[len(page.commits)-1].At }

// upTo returns commits that the caller may add messages to, and take changes out of.
func (page *largePage) upTo(after, until uint64) *api.WatchResponse {
	response := &api.WatchResponse{Through: max(min(page.last(), until), after)}
	for _, c := range page.commits {
		if after < c.At && c.At <= until {
			response.Commits = append(response.Commits, &api.Commit{Txn: c.Txn, At: c.At, Changes: slices.Clone(c.Changes)})
		}
	}
	return response
}
