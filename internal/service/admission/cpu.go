package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/internal/service/account"
)

const (
	// A piece of work that takes no longer than this is free, which keeps ordinary calls out of debt however many there are.
	freeTime = 500 * time.Microsecond
	// An identity may owe this much for each core before it waits, so that an occasional search or commit never does.
	creditPerCore = 100 * time.Millisecond
	// Each call adds this much to its identity's share and credit. So a fleet under one name, whose heavy work
	// is a small part of all that it does, is not slowed because somebody else has turned up.
	earnedPerCall = 200 * time.Microsecond
	// The largest commits need this many cores to land before their deadline, which is more than a share of a small node.
	largeRate = 0.4
	// The node is contended for an identity if others have made this many calls within the last two periods.
	period, contendedFrom = 500 * time.Millisecond, 8
	// No debt takes longer than this to pay down to the credit.
	longestDebt = 10 * time.Second
	// Even within its credit, an identity runs at only twice its share once it has run flat out for this long.
	sprint = 20 * time.Millisecond
)

// CPU shares a node's cores among the identities that ask for heavy work.
//
// An identity that has the node to itself is never held back. While others are calling, the time that its work
// takes is added to its debt, which is paid off at an eighth of the cores that ordinary work leaves idle.
// Once the debt is over its credit, its heavy work waits to begin, and rests as it goes (see work.go).
type CPU struct {
	cores int
	// The clocks of the calling thread and of the process.
	threadTime, processTime func() time.Duration
	measured                atomic.Int32

	mu     sync.Mutex
	shares map[string]*share
	// Of the current period: its start, the process's time then, and the time charged since.
	began         time.Time
	used, charged time.Duration
	calls         [2]int  // in this period and the last
	rate          float64 // the cores at which each debt is paid off, besides what its identity earns
}

type share struct {
	calls [2]int
	debt  time.Duration
	paid  time.Time // when the debt was last brought up to date
	// due is when its work so far would have ended, at twice its share.
	due time.Time
	// On a contended node, each piece of heavy work needs a slot. Once half the credit is
	// spent, each heavy call needs a pass too, or all those that wait would set off together.
	slots, passes chan struct{}
	users         int // of either
	large         int // its requests that have their turn among the large ones
}

func newCPU(cores int) *CPU {
	clock := func(id int32) func() time.Duration {
		return func() time.Duration {
			var t unix.Timespec
			_ = unix.ClockGettime(id, &t) // it fails only for an unknown clock
			return time.Duration(t.Nano())
		}
	}
	return &CPU{
		cores: cores, threadTime: clock(unix.CLOCK_THREAD_CPUTIME_ID), processTime: clock(unix.CLOCK_PROCESS_CPUTIME_ID),
		shares: map[string]*share{}, began: time.Now(), rate: float64(cores) / 8,
	}
}

// Note says that an identity has asked something of this node.
func (c *CPU) Note(identity string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.share(identity).calls[0]++
	c.calls[0]++
}

// admit waits until a heavy call may begin. It refuses only after waiting,
// because a client that tries again at once would spend the node's CPU on refusals.
func (c *CPU) admit(ctx context.Context, patience time.Duration) (leave func(), err error) {
	identity := account.Of(ctx)
	if now := c.standing(identity); !now.busy {
		return func() {}, nil
	}
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if leave, err = c.enter(waiting, func(s *share) chan struct{} { return s.passes }); err != nil && ctx.Err() == nil {
		err = overLimit(ctx, "cpu", time.Second,
			"%s has had its share of this node's CPU while others are using it; make fewer or smaller searches, listings, checks and commits", identity)
	}
	return leave, err
}

// Start is Pace for work that first waits until its identity is within its share.
// The work takes one of the identity's slots, so it must not wait for other such work in turn.
func (c *CPU) Start(ctx context.Context) (_ context.Context, done func(), err error) {
	if !c.contended(ctx) {
		return ctx, func() {}, nil
	}
	leave, err := c.enter(ctx, func(s *share) chan struct{} { return s.slots })
	if err != nil {
		return nil, nil, err
	}
	ctx, stop := c.measure(ctx, true)
	return ctx, func() { stop(); leave() }, nil
}

// Pace charges ctx's identity for what the calling goroutine does until it calls done.
// Whenever it asks the returned context for Err, it may be made to rest, to keep within that identity's share.
func (c *CPU) Pace(ctx context.Context) (_ context.Context, done func()) {
	if !c.contended(ctx) {
		return ctx, func() {}
	}
	return c.measure(ctx, true)
}

// Measure is Pace for work that must not rest, because others may be waiting for it.
func (c *CPU) Measure(ctx context.Context) (_ context.Context, done func()) {
	if !c.contended(ctx) {
		return ctx, func() {}
	}
	return c.measure(ctx, false)
}

func (c *CPU) contended(ctx context.Context) bool {
	identity := account.Of(ctx)
	return identity != "" && c.standing(identity).contended
}

// enter waits for a place in one of the identity's queues, and then for its debt.
func (c *CPU) enter(ctx context.Context, queueOf func(*share) chan struct{}) (leave func(), err error) {
	c.mu.Lock()
	s := c.share(account.Of(ctx))
	s.users++
	c.mu.Unlock()
	forget := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.users--
	}
	name := time.AfterFunc(period, func() { account.Limited(ctx, "cpu") })
	select {
	case queueOf(s) <- struct{}{}:
		name.Stop()
	case <-ctx.Done():
		name.Stop()
		forget()
		return nil, context.Cause(ctx)
	}
	leave = func() { <-queueOf(s); forget() }
	if err := c.await(ctx); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}

// await returns once the identity's debt is within its credit.
func (c *CPU) await(ctx context.Context) error {
	for first := true; ; first = false {
		wait := c.standing(account.Of(ctx)).wait
		if wait <= 0 {
			return nil
		} else if first {
			account.Limited(ctx, "cpu")
		}
		select {
		case <-time.After(min(wait+time.Millisecond, period)):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// spend charges for a slice of work, and rests until the identity may do the next.
func (c *CPU) spend(ctx context.Context, took time.Duration) {
	identity := account.Of(ctx)
	due := c.add(identity, took)
	now := c.standing(identity)
	if now.wait > 0 {
		account.Limited(ctx, "cpu")
	}
	if rest := max(now.wait, time.Until(due)); now.contended && rest > 0 {
		select {
		case <-time.After(rest):
		case <-ctx.Done():
		}
	}
}

// charge is for a whole piece of work.
func (c *CPU) charge(identity string, took time.Duration) {
	if took > freeTime {
		c.add(identity, took)
	}
}

func (c *CPU) add(identity string, took time.Duration) (due time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.share(identity)
	s.debt, c.charged = s.debt+took, c.charged+took
	ahead := max(time.Until(s.due), -sprint) + time.Duration(float64(took)/(2*c.rateOf(s)))
	s.due = time.Now().Add(min(ahead, longestDebt))
	return s.due
}

type standing struct {
	// contended says that others want the node, and busy that the identity has also spent half its credit, or has much work waiting.
	contended, busy bool
	wait            time.Duration
}

func (c *CPU) standing(identity string) standing {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.share(identity)
	if c.calls[0]+c.calls[1]-s.calls[0]-s.calls[1] < contendedFrom {
		s.debt, s.due = 0, time.Time{}
		return standing{}
	}
	credit, rate := time.Duration(c.cores)*creditPerCore+c.earned(s), c.rateOf(s)
	s.debt = min(s.debt, credit+time.Duration(float64(longestDebt)*rate))
	return standing{true, s.debt > credit/2 || s.users > 4*c.cores, time.Duration(float64(s.debt-credit) / rate)}
}

// earned is the time that an identity's calls are earning it each second, up to half of the cores.
func (c *CPU) earned(s *share) time.Duration {
	perSecond := time.Duration(max(s.calls[0], s.calls[1])) * (time.Second / period)
	return min(perSecond*earnedPerCall, time.Duration(c.cores)*time.Second/2)
}

func (c *CPU) rateOf(s *share) float64 {
	rate := c.rate + c.earned(s).Seconds()
	if s.large > 0 {
		return max(rate, largeRate)
	}
	return rate
}

// allowLarge raises an identity's share to largeRate until done is called.
func (c *CPU) allowLarge(identity string) (done func()) {
	add := func(n int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.share(identity).large += n
	}
	add(1)
	return func() { add(-1) }
}

// share returns an identity's share as of now. It needs the lock.
func (c *CPU) share(identity string) *share {
	now := time.Now()
	if now.Sub(c.began) >= period {
		c.nextPeriod(now)
	}
	s := c.shares[identity]
	if s == nil {
		s = &share{slots: make(chan struct{}, max(c.cores/4, 1)), passes: make(chan struct{}, c.cores)}
		c.shares[identity] = s
	}
	c.pay(s, now)
	return s
}

func (c *CPU) pay(s *share, now time.Time) {
	if s.debt > 0 {
		s.debt = max(s.debt-time.Duration(float64(now.Sub(s.paid))*c.rateOf(s)), 0)
	}
	s.paid = now
}

// nextPeriod sets the rate by what the last period left idle, and forgets the identities that have gone.
func (c *CPU) nextPeriod(now time.Time) {
	elapsed, used := now.Sub(c.began), c.processTime()
	shift := func(calls *[2]int) {
		if *calls = [2]int{0, calls[0]}; elapsed >= 2*period {
			calls[1] = 0
		}
	}
	shift(&c.calls)
	debtors := 0
	for identity, s := range c.shares {
		shift(&s.calls)
		if c.pay(s, now); s.debt > creditPerCore {
			debtors++
		} else if s.debt == 0 && s.users+s.large == 0 && s.calls[1] == 0 {
			delete(c.shares, identity)
		}
	}
	// All debtors together get half of the idle cores, and one gets an eighth. On a busy node, one still gets a sixteenth of the whole.
	cores := float64(c.cores)
	idle := cores - float64(used-c.used-c.charged)/float64(elapsed)
	c.rate = min(max(idle, cores/2), cores) / 2 / float64(max(debtors, 4))
	c.began, c.used, c.charged = now, used, 0
}
