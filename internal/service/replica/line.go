package replica

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// prepare proposes a Prepare once it is its turn, and the intents in its way are gone.
// However many want one file, only one at a time troubles the log.
func (s *Server) prepare(ctx context.Context, r replica, c *statepb.Command) (*statepb.Result, error) {
	p := c.GetPrepare()
	mine := r.line.join(p)
	defer r.line.leave(mine)
	for contended := false; ; contended = true {
		if contended {
			// Whoever went first has most likely doomed it, and versions that have landed are final.
			if conflicts, err := r.Overwritten(c.Span.Keys(), p); err != nil || len(conflicts) > 0 {
				return &statepb.Result{Conflicts: api.FromConflicts(conflicts)}, err
			}
		}
		obstacles := r.View().Blocking(p)
		if ahead := r.line.ahead(mine, len(obstacles) == 0); ahead != nil {
			select {
			case <-ahead:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		} else if len(obstacles) > 0 {
			if err := s.settler.settle(ctx, r, obstacles, claim{by: p.Attempt}); err != nil {
				return nil, err
			}
		} else if result, err := r.propose(ctx, c); !result.GetBlocked() {
			return result, err
		} else {
			r.line.standBack(mine)
		}
	}
}

// A line is the prepares that a leader has taken in and not yet answered, oldest first.
// Each waits for its elders that it could not share a key with, which closes no circle,
// and for one that is already on its way through the log, which takes a moment.
type line struct {
	mu     sync.Mutex
	places []*place
}

type place struct {
	*statepb.Prepare
	proposing bool
	moved     chan struct{} // closed when it leaves, or stands back
}

func (l *line) join(p *statepb.Prepare) *place {
	mine := &place{Prepare: p, moved: make(chan struct{})}
	l.mu.Lock()
	defer l.mu.Unlock()
	i := len(l.places)
	for i > 0 && p.Attempt.SeniorTo(l.places[i-1].Attempt) {
		i--
	}
	l.places = slices.Insert(l.places, i, mine)
	return mine
}

// ahead is what mine must wait for, or nil. Then, if it is ready, it is taken to be proposing.
func (l *line) ahead(mine *place, ready bool) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	elder := false
	var patches api.PatchComparer
	for _, other := range slices.Backward(l.places) { // the nearest elder, so that each who leaves wakes only one
		if other == mine {
			elder = true
		} else if (elder || other.proposing) && other.clashes(mine, &patches) {
			return other.moved
		}
	}
	mine.proposing = ready
	return nil
}

func (l *line) standBack(mine *place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(mine.moved)
	mine.proposing, mine.moved = false, make(chan struct{})
}

func (l *line) leave(mine *place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.places = slices.DeleteFunc(l.places, func(other *place) bool { return other == mine })
	close(mine.moved)
}

// clashes relies on writes being in the order of their keys. If they are not, the shard still keeps them apart.
func (p *place) clashes(q *place, patches *api.PatchComparer) bool {
	if p.Attempt.Id == q.Attempt.Id {
		return false
	}
	for a, b := p.Writes, q.Writes; len(a) > 0 && len(b) > 0; {
		switch order := bytes.Compare(a[0].GetKey(), b[0].GetKey()); {
		case order == 0 && !a[0].Shares(b[0], patches):
			return true
		case order <= 0:
			a = a[1:]
		default:
			b = b[1:]
		}
	}
	return false
}
