package guard

import (
	"context"
	"sync"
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
	all        *statepb.Revocations
	tokens     map[uint64]bool
	identities map[string]*statepb.Revocation // the latest of each
	asked      time.Time
	// now is a timestamp from about then.
	now workspace.Timestamp
}

// names does not go by timestamps alone, since a cluster that has been put back to an old copy issues them again.
// A token outlives the revocation of its name only if it was made by a node that knew of that very revocation.
func (b *blacklist) names(c *Caller) bool {
	r := b.identities[c.grant.Identity]
	return b.tokens[c.grant.Id] || r != nil && (c.grant.Issued <= r.Issued || r.Id != 0 && r.Id != c.grant.AfterRevocation)
}

// mayLag reports whether a token is newer than the revocation of its name that the list has, and knows of another, which may be a later one.
func (b *blacklist) mayLag(c *Caller) bool {
	r := b.identities[c.grant.Identity]
	return r != nil && c.grant.Issued > r.Issued && c.grant.AfterRevocation != 0 && c.grant.AfterRevocation != r.Id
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

func (g *Guard) fetch() error {
	ctx, cancel := context.WithTimeout(g.ctx, lease)
	defer cancel()
	now, err := g.clock.Now(ctx)
	if err != nil {
		return err
	}
	asked := time.Now()
	news, err := g.revokedSince(ctx, g.revoked.Load().version)
	if err != nil {
		return err
	}
	g.Learn(news)
	g.change(func(b *blacklist) { b.now, b.asked = now, asked })
	return nil
}

// revokedSince is nil if no revocation is newer than version.
func (g *Guard) revokedSince(ctx context.Context, version uint64) (*statepb.Revocations, error) {
	response, err := g.router.Send(ctx, keys.System, &peerpb.Request{Op: &peerpb.Request_RevokedSince{RevokedSince: version}})
	return response.GetRevoked(), err
}

func (g *Guard) change(edit func(*blacklist)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	next := *g.revoked.Load()
	edit(&next)
	g.revoked.Store(&next)
}

// Restore starts from the revocations that the node last saved, and has save called with each newer list.
// The cluster's own list replaces them whatever its version, since the directory may have served another cluster.
func (g *Guard) Restore(saved *statepb.Revocations, save func(*statepb.Revocations)) {
	g.save = save
	g.change(func(b *blacklist) { b.learn(&statepb.Revocations{List: saved.GetList()}) })
}

// CatchUp has a node that has just started fetch the revocations that it missed, though no token may come for a long time.
func (g *Guard) CatchUp() {
	if g.authority != nil {
		g.renew()
	}
}

// Learn takes a list of all revocations, if it is newer than the node's own, and saves it.
func (g *Guard) Learn(all *statepb.Revocations) {
	newer := false
	g.change(func(b *blacklist) {
		if newer = all.GetVersion() > b.version; newer {
			b.learn(all)
		}
	})
	if newer && g.save != nil {
		g.saving.Lock()
		defer g.saving.Unlock()
		g.save(g.revoked.Load().all)
	}
}

// spread gives every node that it can reach the list. Nodes ask for it only while tokens arrive,
// and one that was idle would otherwise know nothing of a revocation when it is next cut off.
func (g *Guard) spread(ctx context.Context) {
	all, err := g.revokedSince(ctx, 0)
	if err != nil || all == nil {
		return
	}
	var calls sync.WaitGroup
	for _, m := range g.router.Directory.Members() {
		if !m.Lost {
			calls.Go(func() { g.router.TellRevoked(ctx, m.Id, all) })
		}
	}
	calls.Wait()
}

func (b *blacklist) learn(all *statepb.Revocations) {
	b.version, b.all, b.tokens, b.identities = all.Version, all, map[uint64]bool{}, map[string]*statepb.Revocation{}
	for _, r := range all.List {
		if r.Token != 0 {
			b.tokens[r.Token] = true
		} else if r.Issued >= b.identities[r.Identity].GetIssued() {
			b.identities[r.Identity] = r
		}
	}
}
