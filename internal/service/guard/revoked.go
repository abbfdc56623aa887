package guard

import (
	"context"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

const (
	// A node trusts its list of revocations for a lease after asking for it, so whoever revokes need only wait that long.
	// The lease outlasts an election, and is renewed only while tokens are arriving.
	lease, renewAfter = 3 * time.Second, time.Second
	// A call that can do without a current list waits no longer than this for one.
	briefWait = 500 * time.Millisecond
)

// A blacklist is the revocations as of one moment. It never changes.
type blacklist struct {
	version    uint64
	tokens     map[uint64]bool
	identities map[string]uint64 // up to when their tokens were issued
	asked      time.Time
	// now is a timestamp from about then.
	now workspace.Timestamp
}

func (b *blacklist) names(c *Caller) bool {
	issued, named := b.identities[c.grant.Identity]
	return b.tokens[c.grant.Id] || named && c.grant.Issued <= issued
}

// A renewal is the search for a newer list. It goes on until it has one.
type renewal struct {
	began time.Time
	done  chan struct{}
}

// current returns a list whose lease runs. If there is none to be had, it returns
// the last one: at once if that will do for the caller, and otherwise when ctx ends.
func (g *Guard) current(ctx context.Context, willDo func(*blacklist) bool) (_ *blacklist, ok bool) {
	for {
		list := g.revoked.Load()
		age := time.Since(list.asked)
		if age < renewAfter {
			return list, true
		}
		r := g.renew()
		if age < lease {
			return list, true
		}
		var enough <-chan time.Time
		if willDo(list) {
			enough = time.After(briefWait - time.Since(r.began))
		}
		select {
		case <-r.done:
		case <-enough:
			return list, true
		case <-ctx.Done():
			return list, false
		case <-g.ctx.Done():
			return list, false
		}
	}
}

func (g *Guard) renew() *renewal {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.renewal != nil {
		return g.renewal
	}
	r := &renewal{began: time.Now(), done: make(chan struct{})}
	g.renewal = r
	go func() {
		for g.fetch() != nil && g.ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		g.renewal = nil
		close(r.done)
	}()
	return r
}

func (g *Guard) fetch() (err error) {
	ctx, cancel := context.WithTimeout(g.ctx, lease)
	defer cancel()
	next := *g.revoked.Load()
	if next.now, err = g.clock.Now(ctx); err != nil {
		return err
	}
	next.asked = time.Now()
	response, err := g.router.Send(ctx, keys.System, &peerpb.Request{Op: &peerpb.Request_RevokedSince{RevokedSince: next.version}})
	if err != nil {
		return err
	}
	if news := response.Revoked; news != nil {
		next.learn(news)
	}
	g.revoked.Store(&next)
	return nil
}

func (b *blacklist) learn(all *statepb.Revocations) {
	b.version, b.tokens, b.identities = all.Version, map[uint64]bool{}, map[string]uint64{}
	for _, r := range all.List {
		if r.Token != 0 {
			b.tokens[r.Token] = true
		} else {
			b.identities[r.Identity] = max(b.identities[r.Identity], r.Issued)
		}
	}
}
