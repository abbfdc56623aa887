package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A claim is what someone needs of the intents in their way.
type claim struct {
	// at is a reader's snapshot: it needs to know only whether they land at or
	// below that. It is zero for a writer, who needs them gone.
	at workspace.Timestamp
	// by is the commit on whose behalf, if any.
	by *statepb.Attempt
	// onPatch says that the intent is a patch, and so most likely one of a stream.
	onPatch bool
}

// The settler gets requests past intents. It never needs their coordinator,
// which may be dead: it deals only with the outcome record. What it learns about
// an attempt serves all that attempt's intents on this node.
type settler struct {
	ctx     context.Context
	router  *router.Router
	watches *lru.Cache[uint64, *watch]
}

func newSettler(ctx context.Context, r *router.Router) *settler {
	watches, _ := lru.New[uint64, *watch](4096) // it fails only for a size below one
	return &settler{ctx, r, watches}
}

// A watch follows one attempt.
type watch struct {
	mu sync.Mutex
	findings
	asking    bool
	news      chan struct{} // closed when a question has been answered
	resolving map[*machine]bool
}

func (s *settler) watch(attempt *statepb.Attempt) *watch {
	if w, ok := s.watches.Get(attempt.Id); ok {
		return w
	}
	now := time.Now()
	w := &watch{findings: findings{attempt: attempt, met: now, renewed: now}, news: make(chan struct{})}
	if earlier, ok, _ := s.watches.PeekOrAdd(attempt.Id, w); ok {
		return earlier
	}
	return w
}

func (s *settler) settle(ctx context.Context, r replica, obstacles shard.Obstacles, c claim) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, intent := range obstacles {
		if intent.Attempt.Id != c.by.GetId() {
			group.Go(func() error { return s.await(ctx, r, intent, c) })
		}
	}
	return group.Wait()
}

// await returns once the intent has been resolved on this replica, or is known not to matter.
func (s *settler) await(ctx context.Context, r replica, intent shard.Intent, c claim) error {
	w := s.watch(intent.Attempt)
	c.onPatch = intent.IsPatch()
	for {
		view := r.View()
		if !view.Holds(intent) {
			return nil
		}
		w.mu.Lock()
		w.wanted = max(w.wanted, c.at)
		next, news := w.next(c, time.Now()), w.news
		if next.ask != nil && !w.asking {
			w.asking = true
			go s.ask(w, next.ask)
		}
		if next.resolve && !w.resolving[r.machine] {
			s.resolve(w, r, intent)
		}
		w.mu.Unlock()
		if next.pass {
			return nil
		}
		select {
		case <-view.Stale:
		case <-news:
		case <-time.After(next.wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

const settleTimeout = 5 * time.Second

func (s *settler) ask(w *watch, amend *statepb.Amend) {
	ctx, cancel := context.WithTimeout(s.ctx, settleTimeout)
	defer cancel()
	record, err := s.router.Amend(ctx, amend)
	forgotten := errors.Is(err, workspace.Forgotten)
	if err != nil && !forgotten {
		_ = router.Pause(context.Background(), 8)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.forgotten = forgotten; err == nil {
		w.learn(record, time.Now())
	}
	close(w.news)
	w.asking, w.news = false, make(chan struct{})
}

// resolve does the coordinator's last step for it, on one shard. The caller holds w.mu.
func (s *settler) resolve(w *watch, r replica, intent shard.Intent) {
	if w.resolving == nil {
		w.resolving = map[*machine]bool{}
	}
	w.resolving[r.machine] = true
	at, _ := w.record.Fate(intent.Attempt.Id)
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, settleTimeout)
		defer cancel()
		_, err := s.router.Command(ctx, intent.Key.Only(), &statepb.Command{Op: &statepb.Command_Resolve{
			Resolve: &statepb.Resolve{Attempt: intent.Attempt.Id, At: uint64(at)},
		}})
		if err == nil {
			_ = r.group.CatchUp(ctx) // if this fails, whoever still waits starts over
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.resolving, r.machine)
	}()
}

// Sweep finishes, until ctx ends, the commits whose intents nobody has come across.
func (s *Server) Sweep(ctx context.Context) {
	const interval = 500 * time.Millisecond
	type sighting struct {
		*machine
		attempt uint64
	}
	var sweeping sync.Map
	for last, ticker := map[sighting]bool{}, time.NewTicker(interval); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		seen := map[sighting]bool{}
		for _, g := range s.host.Groups() {
			r, ok := replicaOf(g)
			if !ok || !g.Leads() {
				continue
			}
			for _, intent := range r.View().Unresolved() {
				it := sighting{r.machine, intent.Attempt.Id}
				if seen[it] = true; !last[it] {
					continue
				}
				if _, busy := sweeping.LoadOrStore(it, true); !busy {
					go func() {
						defer sweeping.Delete(it)
						_ = s.settler.await(ctx, r, intent, claim{}) // it fails only when the node stops
					}()
				}
			}
		}
		last = seen
	}
}
