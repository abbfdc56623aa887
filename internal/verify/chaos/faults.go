package chaos

import (
	"context"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// A fault is one kind of trouble. To add a kind, add a row to faults.
type fault struct {
	name string
	// destroys says that it makes a node lose state, which only one may have done at a time.
	destroys bool
	// inject returns once the fault has come and gone. It calls [strike.begin] as it takes effect.
	inject func(*strike, context.Context)
}

var faults = []fault{
	{"kill", false, func(s *strike, ctx context.Context) { s.kill(ctx, s.someNodes()) }},
	{"kill-all", false, func(s *strike, ctx context.Context) { s.kill(ctx, s.members) }},
	{"restart", false, (*strike).restart},
	{"pause", false, (*strike).pause},
	{"reboot", false, func(s *strike, ctx context.Context) { s.reboot(ctx, s.someNodes()) }},
	{"reboot-all", false, func(s *strike, ctx context.Context) { s.reboot(ctx, s.members) }},
	{"zone-loss", false, (*strike).loseZone},
	{"crash-at-step", false, (*strike).crashAtStep},
	{"partition", false, (*strike).partition},
	{"one-way", false, (*strike).oneWay},
	{"slow-links", false, (*strike).slowLinks},
	{"clock-jump", false, (*strike).jumpClock},
	{"cut", false, (*strike).cut},
	{"shuffle", false, (*strike).shuffle},
	{"full-disk", false, (*strike).fillDisk},
	{"empty-disk", true, (*strike).emptyDisk},
	{"old-disk", true, func(s *strike, ctx context.Context) { s.oldDisk(ctx, false) }},
	{"old-disk-reboot", true, func(s *strike, ctx context.Context) { s.oldDisk(ctx, true) }},
	{"corruption", true, (*strike).corrupt},
	{"drain", true, (*strike).drain},
	{"destroy", true, func(s *strike, ctx context.Context) { s.destroy(ctx, true) }},
	{"lost", true, func(s *strike, ctx context.Context) { s.destroy(ctx, false) }},
}

// FaultNames lists the kinds of fault.
func FaultNames() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return slices.Concat(names, workload.LinkKinds, workload.DamageKinds, []string{workload.OldCopyKind})
}

func (s *strike) kill(ctx context.Context, victims []*member) {
	defer s.down(victims...)()
	s.last(ctx, "%v", victims)
}

// restart is over before the others can notice.
func (s *strike) restart(ctx context.Context) {
	m := s.anyNode()
	s.begin("%v", m)
	for range 1 + s.rng.IntN(3) {
		s.down(m)()
		workload.Sleep(ctx, s.between(0, 500*time.Millisecond)) // so the next may find it starting
	}
}

func (s *strike) pause(ctx context.Context) {
	victims := s.someNodes()
	for _, m := range victims {
		// Another fault may kill it, before or between.
		_ = s.Signal(m.index, syscall.SIGSTOP)
		defer func() { _ = s.Signal(m.index, syscall.SIGCONT) }()
	}
	s.last(ctx, "%v", victims)
}

func (s *strike) reboot(ctx context.Context, victims []*member) {
	defer s.down(victims...)()
	s.forget(victims...)
	s.last(ctx, "%v", victims)
}

// forget empties the memory of machines whose nodes are down.
func (c *cluster) forget(members ...*member) {
	for _, m := range members {
		c.must(os.RemoveAll(memoryDir(m.Dir)))
	}
}

// loseZone is a power cut, so not even a refusal comes from there.
func (s *strike) loseZone(ctx context.Context) {
	zone := s.anyZone()
	defer s.impose(sever(zone, append(s.others(zone), clients), silent))()
	s.reboot(ctx, zone)
}

func (s *strike) crashAtStep(ctx context.Context) {
	m, step := s.anyNode(), commit.Steps[s.nextStep()]
	before := m.crashes.Load()
	defer s.impose(on(m, func(c *conditions) { c.CrashAt = step }))()
	const patience = 10 * time.Second // for it to coordinate a commit
	for waited := time.Duration(0); m.crashes.Load() == before; waited += pollInterval {
		if waited > patience || !workload.Sleep(ctx, pollInterval) {
			return
		}
	}
	s.name += ":" + string(step)
	s.last(ctx, "%v", m)
}

// partition cuts some nodes off from all the others, or from only some of them.
// Half the time the clients still reach both sides, and so can be misled by either.
func (s *strike) partition(ctx context.Context) {
	near := s.someNodes()
	far := s.others(near)
	if s.oneIn(3) {
		far = s.some(far)
	}
	if s.oneIn(2) {
		far = append(far, clients)
	}
	how := pick(s, silent, silent, link{Reset: true})
	defer s.impose(sever(near, far, how))()
	s.last(ctx, "%v from %v, %+v", near, far, how)
}

// oneWay loses all bytes in one direction, or, like a firewall, the connections dialled in it.
func (s *strike) oneWay(ctx context.Context) {
	from := s.someNodes()
	to := append(s.others(from), clients)
	if s.oneIn(2) {
		from, to = to, from
	}
	if s.oneIn(2) {
		defer s.impose(dialling(from, to, silent))()
		s.last(ctx, "%v cannot dial %v", from, to)
		return
	}
	defer s.impose(dialling(from, to, link{Mute: true}))()
	defer s.impose(dialling(to, from, link{Deaf: true}))()
	s.last(ctx, "nothing from %v reaches %v", from, to)
}

func (s *strike) slowLinks(ctx context.Context) {
	near, delay := s.someNodes(), s.between(5*time.Millisecond, pick(s, 50*time.Millisecond, 600*time.Millisecond))
	defer s.impose(sever(near, append(s.others(near), clients), link{Delay: delay}))()
	s.last(ctx, "%v, by %v", near, delay)
}

// jumpClock jumps twice: away, and back.
func (s *strike) jumpClock(ctx context.Context) {
	victims, skew := pick(s, s.someNodes(), s.members), s.between(-6*time.Hour, 6*time.Hour)
	for _, m := range victims {
		defer s.impose(on(m, func(c *conditions) { c.Skew += skew }))()
	}
	s.last(ctx, "%v, by %v", victims, skew)
}

func (s *strike) fillDisk(ctx context.Context) {
	victims := s.someNodes()
	for _, m := range victims {
		m.starved.Store(true)
		defer s.impose(on(m, func(c *conditions) { c.DiskFull = true }))()
	}
	s.last(ctx, "%v", victims)
}

// cut splits shards where the agents are busiest, and moves the new ones.
func (s *strike) cut(ctx context.Context) {
	var dirs []string
	for range 2 {
		dirs = append(dirs, pick(s, workload.Cuts(s.root)...)+pick(s, "/wide", "/hot", "/hot/d0", "/hot/d1", "/hot/x"))
	}
	s.begin("%v", dirs)
	err := s.admin.Cut(ctx, dirs...)
	if err != nil && ctx.Err() == nil && !refused(err) {
		s.fail(violationf("no fault excuses this answer to a cut: %w", err))
	}
}

// clients stands for all of them, among the ends of a link.
var clients *member

var silent = link{Mute: true, Deaf: true}

func (m *member) String() string {
	if m == clients {
		return "clients"
	}
	return m.Name
}

// on changes the conditions of one member.
func on(m *member, change func(*conditions)) order {
	return func(whose *member, c *conditions) {
		if whose == m {
			change(c)
		}
	}
}

// dialling afflicts the connections that one side makes to the other.
func dialling(from, to []*member, how link) order {
	return func(whose *member, c *conditions) {
		for _, m := range to {
			if m != clients && slices.Contains(from, whose) {
				c.Links[m.Addr] = c.Links[m.Addr].and(how)
			}
		}
	}
}

// sever afflicts all connections between two sides.
func sever(near, far []*member, how link) order {
	return func(whose *member, c *conditions) {
		dialling(near, far, how)(whose, c)
		dialling(far, near, how)(whose, c)
	}
}
