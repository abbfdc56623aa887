package mesh

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A wrong suspicion costs one probe, and no connection is closed until another route has
// answered where the present one has not. So these can be short, whatever the network's latency.
const (
	dialPatience = 150 * time.Millisecond
	callPatience = 300 * time.Millisecond

	// The present route is probed headStart before the others, which follow at intervals of stagger.
	headStart, stagger = 100 * time.Millisecond, 40 * time.Millisecond
	searchTimeout      = 2 * time.Second
	// Once another has answered, the present route has a grace in which to answer too. That is
	// counted in steps, so that it stretches if this node is itself paused or short of CPU.
	shortestGrace, longestGrace, graceSteps = 100 * time.Millisecond, time.Second, 5
	// The pause after a search that finds nothing doubles each time, up to longestPause.
	shortestPause, longestPause = 250 * time.Millisecond, 4 * time.Second

	// A path returns to the direct route after so many good probes in a row. If
	// that route fails again within relapseWindow, it takes twice as many the next time.
	recheckInterval          = 500 * time.Millisecond
	fewestProofs, mostProofs = 4, 64
	relapseWindow            = time.Minute
)

// A route is a way to open a connection. The zero route is the direct one.
type route struct {
	// via is the address of the member that relays, if any.
	via string
	// reverseFirst and reverseLast mark a hop whose far end is asked to dial its near end.
	reverseFirst, reverseLast bool
}

var direct route

type searchState struct {
	searching chan struct{} // closed when the search under way ends, and nil if there is none
	failedAt  time.Time
	pause     time.Duration

	cut        bool // the latest direct probe has failed, while another route works
	proofs     int
	returnedAt time.Time
	slowness   time.Duration // of the direct probe that ended the last detour
}

// suspect starts a search, unless the path has just answered or been searched in vain.
func (p *Path) suspect() {
	p.mesh.mu.Lock()
	defer p.mesh.mu.Unlock()
	p.startSearch()
}

// startSearch needs the lock.
func (p *Path) startSearch() {
	if p.silence() < time.Since(p.failedAt) {
		p.pause = 0 // it has come back since
	}
	if p.searching != nil || p.silence() < callPatience || time.Since(p.failedAt) < p.pause || p.addr == p.mesh.config.Self {
		return
	}
	if present := p.route; p.mesh.spawn(func() { p.search(present) }) {
		p.searching = make(chan struct{})
	}
}

func (p *Path) search(present route) {
	m, best, found := p.mesh, direct, false
	if m.member(p.addr) != nil {
		best, found = p.race(present)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	close(p.searching)
	if p.searching = nil; found {
		p.answered()
	} else {
		p.failedAt, p.pause = time.Now(), min(max(2*p.pause, shortestPause), longestPause)
	}
	if best != present && p.route == present {
		p.switchTo(best)
	}
}

// race is the present route if that answers, and otherwise the first that does.
func (p *Path) race(present route) (best route, found bool) {
	ctx, cancel := context.WithCancel(p.mesh.ctx)
	defer cancel()
	type result struct {
		route
		answered bool
		took     time.Duration
	}
	results, pending := make(chan result), 0
	enter := func(r route, delay time.Duration) {
		pending++
		go func() {
			start := time.Now().Add(delay)
			answered := sleep(ctx, delay) && p.mesh.probe(ctx, p.addr, r) == nil
			select {
			case results <- result{r, answered, time.Since(start)}:
			case <-ctx.Done():
			}
		}()
	}
	enter(present, 0)
	clock, steps := time.NewTicker(searchTimeout), 1
	defer clock.Stop()
	for others := time.After(headStart); steps > 0 && (pending > 0 || others != nil); {
		select {
		case <-others:
			others = nil
			for i, r := range slices.DeleteFunc(p.routes(), func(r route) bool { return r == present }) {
				enter(r, time.Duration(i)*stagger)
			}
		case r := <-results:
			if pending--; r.answered && r.route == present {
				return present, true
			} else if r.answered && !found {
				best, found, steps = r.route, true, graceSteps
				enter(present, 0) // the node may have come back only since the first probe
				clock.Reset(p.grace(r.took) / graceSteps)
			}
		case <-clock.C:
			steps--
		case <-ctx.Done():
			return present, false
		}
	}
	return best, found
}

// grace is longer if the node itself seems slow, because the other route was slow too
// or the last search found nothing, and if this link is known to be slow.
func (p *Path) grace(other time.Duration) time.Duration {
	p.mesh.mu.Lock()
	defer p.mesh.mu.Unlock()
	return min(max(shortestGrace, other, p.pause, 2*p.slowness), longestGrace)
}

// routes is the few that are worth a probe, the best first. Their number does not grow with the cluster.
func (p *Path) routes() []route {
	m, routes := p.mesh, []route{direct}
	if m.config.Unroutable != nil && m.config.Unroutable(p.addr) {
		return routes
	}
	for _, relay := range p.relays() {
		routes = append(routes, route{via: relay.Addr})
	}
	for _, holder := range m.after(p.addr, 1) { // in case nobody can dial the other node
		if holder.Addr != m.config.Self {
			routes = append(routes, route{via: holder.Addr, reverseLast: true})
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for addr := range m.standbys { // in case this node can dial nobody
		if addr == p.addr {
			routes = append(routes, route{reverseLast: true})
		} else {
			routes = append(routes, route{via: addr, reverseFirst: true})
		}
	}
	return routes
}

// relays is two members picked at random, from a third zone if there is one, since the cut may be between zones.
func (p *Path) relays() []*statepb.Member {
	m := p.mesh
	near, far := m.member(m.config.Self).GetZone(), m.member(p.addr).GetZone()
	shared := func(relay *statepb.Member) int {
		if relay.Zone == near || relay.Zone == far {
			return 1
		}
		return 0
	}
	relays := slices.DeleteFunc(m.members(), func(relay *statepb.Member) bool { return relay.Addr == p.addr || relay.Addr == m.config.Self })
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	slices.SortStableFunc(relays, func(a, b *statepb.Member) int { return cmp.Compare(shared(a), shared(b)) })
	return relays[:min(2, len(relays))]
}

// switchTo closes the connections on the old route, so that their users open new ones. It needs the lock.
func (p *Path) switchTo(r route) {
	m, wasDirect := p.mesh, p.route == direct
	p.endTenure()
	p.tenure, p.endTenure = context.WithCancel(m.ctx)
	for _, conn := range p.conns {
		hangUp(conn)
	}
	clear(p.conns)
	if p.route, p.cut = r, r != direct; r == direct {
		p.returnedAt = time.Now()
		m.config.Log.Info("no longer routing around a link", "peer", m.member(p.addr).GetName())
		return
	}
	m.config.Log.Warn("routing around a cut link", "peer", m.member(p.addr).GetName(), "via", m.member(r.via).GetName())
	if wasDirect && time.Since(p.returnedAt) < relapseWindow {
		p.proofs = min(2*p.proofs, mostProofs)
	} else if wasDirect {
		p.proofs = fewestProofs
	}
	tenure, proofs := p.tenure, p.proofs
	m.spawn(func() { p.awaitRepair(tenure, proofs) })
	m.sweep()
}

// sweep doubts every direct path in use, because links often fail together, and a commit
// that came upon them one after another would wait for each in turn. It needs the lock.
func (m *Mesh) sweep() {
	if time.Since(m.sweptAt) < longestPause {
		return
	}
	m.sweptAt = time.Now()
	for _, p := range m.paths {
		if p.route == direct && len(p.conns) > 0 {
			p.startSearch()
		}
	}
}

// awaitRepair returns the path to the direct route once that has proved itself, or the member has gone.
func (p *Path) awaitRepair(tenure context.Context, proofs int) {
	m := p.mesh
	for good := 0; sleep(tenure, recheckInterval); {
		ctx, cancel := context.WithTimeout(tenure, searchTimeout/2)
		start := time.Now()
		if good++; m.probe(ctx, p.addr, direct) != nil {
			good = 0
		}
		cancel()
		m.mu.Lock()
		if tenure.Err() == nil {
			if p.cut = good == 0; good == proofs || m.member(p.addr) == nil {
				p.slowness = time.Since(start)
				p.switchTo(direct)
			}
		}
		m.mu.Unlock()
	}
}

// Rerouted waits for any search under way, and reports whether the path goes round a cut link.
func (p *Path) Rerouted(ctx context.Context) bool {
	p.mesh.mu.Lock()
	searching := p.searching
	p.mesh.mu.Unlock()
	if searching != nil {
		select {
		case <-searching:
		case <-ctx.Done():
		}
	}
	p.mesh.mu.Lock()
	defer p.mesh.mu.Unlock()
	return p.route != direct
}

// A Cut is a link over which this node cannot reach a member that is running.
type Cut struct {
	// To and Via are members' names. Via is empty if To dials this node instead.
	To, Via string
}

// Cuts is the cut links that this node has come upon. It first tests those to the next few members,
// which in a small cluster is all of them, so that a link is found even if nothing uses it.
func (m *Mesh) Cuts(ctx context.Context) (cuts []Cut) {
	const tested, patience = 16, 600 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	next := m.after(m.config.Self, tested)
	for _, member := range next {
		m.Path(member.Addr).suspect()
	}
	for _, member := range next {
		m.Path(member.Addr).Rerouted(ctx)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, member := range m.members() {
		if p := m.paths[member.Addr]; p != nil && p.cut {
			cuts = append(cuts, Cut{member.Name, m.member(p.route.via).GetName()})
		}
	}
	return cuts
}
