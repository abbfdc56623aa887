package admission

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/internal/service/account"
)

const (
	// So much of each piece of work is free, which keeps ordinary calls out of debt however many there are.
	freeTime = time.Millisecond
	// An identity may owe this much for each core before it waits, so that an occasional search or commit never does.
	creditPerCore = 250 * time.Millisecond
	// The node is contended for an identity if others have made this many calls within the last two periods.
	period, contendedFrom = 500 * time.Millisecond, 8
	// A request that has not begun is refused if it would wait longer than this. No debt takes longer than longestDebt to clear.
	longestPace, longestDebt = 2 * time.Second, 10 * time.Second
	// Measuring ties a goroutine to a thread, so only this many are measured at once. The rest are charged their elapsed time.
	mostMeasured = 256
)

// CPU shares a node's cores among the identities that ask for heavy work.
//
// An identity that has the node to itself is never held back. While others are calling, the time that its work
// takes is added to its debt, which is paid off at a quarter of the cores that ordinary work leaves idle.
// Once the debt is over its credit, its heavy work waits.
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
	rate          float64 // the cores at which each debt is paid off
}

type share struct {
	calls [2]int
	debt  time.Duration
	paid  time.Time // when the debt was last brought up to date
	// slots has a place for each piece of heavy work that may run at once on a contended node.
	slots chan struct{}
	users int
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
		shares: map[string]*share{}, began: time.Now(), rate: float64(cores) / 4,
	}
}

// Note says that an identity has asked something of this node.
func (c *CPU) Note(identity string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.share(identity).calls[0]++
	c.calls[0]++
}

// Start waits until ctx's identity is within its share, and charges it for what the calling goroutine does until it calls done.
// Heavy work also waits for one of the identity's slots, so it must not wait for other heavy work in turn.
func (c *CPU) Start(ctx context.Context, heavy bool) (done func(), err error) {
	identity := account.Of(ctx)
	if identity == "" {
		return func() {}, nil
	}
	leave := func() {}
	if contended, _ := c.standing(identity); !contended {
		return leave, nil
	} else if heavy {
		if leave, err = c.takeSlot(ctx, identity); err != nil {
			return nil, err
		}
	}
	if err := c.await(ctx, longestDebt+period); err != nil {
		leave()
		return nil, err
	}
	stop := c.measure(identity)
	return func() { stop(); leave() }, nil
}

// Measure is Start for work that must not wait, because others may be waiting for it.
func (c *CPU) Measure(ctx context.Context) (done func()) {
	if identity := account.Of(ctx); identity != "" {
		if contended, _ := c.standing(identity); contended {
			return c.measure(identity)
		}
	}
	return func() {}
}

func (c *CPU) takeSlot(ctx context.Context, identity string) (leave func(), err error) {
	c.mu.Lock()
	s := c.share(identity)
	s.users++
	c.mu.Unlock()
	forget := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.users--
	}
	select {
	case s.slots <- struct{}{}:
		return func() { <-s.slots; forget() }, nil
	case <-ctx.Done():
		forget()
		return nil, context.Cause(ctx)
	}
}

// await returns once the identity's debt is within its credit. It refuses if that would take longer than patience.
func (c *CPU) await(ctx context.Context, patience time.Duration) error {
	identity := account.Of(ctx)
	for first, began := true, time.Now(); ; first = false {
		_, wait := c.standing(identity)
		switch {
		case wait <= 0:
			return nil
		case wait > patience || patience == longestPace && time.Since(began) > patience:
			return overLimit(ctx, "cpu", time.Second,
				"%s has had its share of this node's CPU while others are using it; make fewer or smaller searches, listings, checks and commits", identity)
		case first:
			account.Limited(ctx, "cpu")
		}
		select {
		case <-time.After(min(wait+time.Millisecond, period)):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// measure charges for the calling goroutine's time on a core, which leaves out its waits.
func (c *CPU) measure(identity string) (stop func()) {
	if c.measured.Add(1) > mostMeasured {
		c.measured.Add(-1)
		began := time.Now()
		return func() { c.charge(identity, time.Since(began)) }
	}
	runtime.LockOSThread()
	began := c.threadTime()
	return func() {
		c.charge(identity, c.threadTime()-began)
		runtime.UnlockOSThread()
		c.measured.Add(-1)
	}
}

func (c *CPU) charge(identity string, took time.Duration) {
	if took -= freeTime; took <= 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.share(identity)
	s.debt, c.charged = s.debt+took, c.charged+took
}

// standing says whether others want the node, and how long the identity must wait.
func (c *CPU) standing(identity string) (contended bool, wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.share(identity)
	if c.calls[0]+c.calls[1]-s.calls[0]-s.calls[1] < contendedFrom {
		s.debt = 0
		return false, 0
	}
	credit := time.Duration(c.cores) * creditPerCore
	s.debt = min(s.debt, credit+time.Duration(float64(longestDebt)*c.rate))
	return true, time.Duration(float64(s.debt-credit) / c.rate)
}

// share returns an identity's share as of now. It needs the lock.
func (c *CPU) share(identity string) *share {
	now := time.Now()
	if now.Sub(c.began) >= period {
		c.nextPeriod(now)
	}
	s := c.shares[identity]
	if s == nil {
		s = &share{slots: make(chan struct{}, max(c.cores/4, 1))}
		c.shares[identity] = s
	}
	c.pay(s, now)
	return s
}

func (c *CPU) pay(s *share, now time.Time) {
	if s.debt > 0 {
		s.debt = max(s.debt-time.Duration(float64(now.Sub(s.paid))*c.rate), 0)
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
		} else if s.debt == 0 && s.users == 0 && s.calls[1] == 0 {
			delete(c.shares, identity)
		}
	}
	// All debtors together get half of the idle cores, and one gets a quarter. On a busy node, one still gets a tenth of the whole.
	cores := float64(c.cores)
	idle := cores - float64(used-c.used-c.charged)/float64(elapsed)
	c.rate = min(max(idle, 0.4*cores), cores) / 2 / float64(max(debtors, 2))
	c.began, c.used, c.charged = now, used, 0
}
