package admission

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/internal/service/account"
)

const (
	// Long work is charged, and may have to rest, each time that it has run for this long.
	slice = time.Millisecond
	// Measuring ties a goroutine to a thread, so only this many are measured at once. The rest are charged their elapsed time.
	mostMeasured = 256
)

// A work is the context of one goroutine's long work on a contended node.
//
// Go has no priorities, so a goroutine that never blocks keeps its core from the calls of everyone else.
// But all long work already asks its context for Err, to stop when its caller goes. So that is where it is
// charged, and where it rests. Contexts derived from a work do not do this, and neither do other goroutines.
type work struct {
	context.Context
	cpu      *CPU
	identity string
	mayRest  bool
	thread   int
	began    time.Time
	// sliceEnds is counted from began. Other goroutines may read it.
	sliceEnds atomic.Int64
	// used is the thread's time when the work was last charged.
	used time.Duration
	over atomic.Bool
}

type workKey struct{}

func (w *work) Value(key any) any {
	if key == (workKey{}) {
		return w
	}
	return w.Context.Value(key)
}

func (w *work) Err() error {
	if time.Since(w.began) >= time.Duration(w.sliceEnds.Load()) && w.isHere() {
		if took := w.spent(); w.mayRest {
			w.cpu.spend(w.Context, took)
		} else {
			w.cpu.add(w.identity, took)
		}
		runtime.Gosched()
		w.sliceEnds.Store(int64(time.Since(w.began) + slice))
	}
	return w.Context.Err()
}

// isHere reports whether the calling goroutine is the one that is doing the work.
func (w *work) isHere() bool { return threadID() == w.thread && !w.over.Load() }

func (w *work) spent() time.Duration {
	before := w.used
	w.used = w.cpu.threadTime()
	return w.used - before
}

// measure charges for the calling goroutine's time on a core, which leaves out its waits.
func (c *CPU) measure(ctx context.Context, mayRest bool) (_ context.Context, done func()) {
	identity := account.Of(ctx)
	if outer, ok := ctx.Value(workKey{}).(*work); ok && outer.isHere() {
		return nested{ctx, outer}, func() {}
	}
	if c.measured.Add(1) > mostMeasured {
		c.measured.Add(-1)
		began := time.Now()
		return ctx, func() { c.charge(identity, time.Since(began)) }
	}
	runtime.LockOSThread()
	w := &work{Context: ctx, cpu: c, identity: identity, mayRest: mayRest, thread: threadID(), began: time.Now(), used: c.threadTime()}
	w.sliceEnds.Store(int64(slice))
	return w, func() {
		w.over.Store(true)
		c.charge(identity, w.spent())
		runtime.UnlockOSThread()
		c.measured.Add(-1)
	}
}

// nested is the context of work that is part of other work on the same goroutine, and so is not charged twice.
type nested struct {
	context.Context
	outer *work
}

func (n nested) Err() error {
	_ = n.outer.Err() // if that has ended, so has this
	return n.Context.Err()
}

// Rests reports whether ctx is for work that is held to its identity's share. Such work
// must not take a turn that other identities need, since it would keep that while it rests.
func Rests(ctx context.Context) bool {
	w, ok := ctx.Value(workKey{}).(*work)
	return ok && w.mayRest
}

// Pace is [CPU.Pace] on the node at which ctx's call arrived.
func Pace(ctx context.Context) (_ context.Context, done func()) {
	if h := HoldOf(ctx); h != nil {
		return h.control.CPU.Pace(ctx)
	}
	return ctx, func() {}
}

// Spend charges ctx's call for work that cannot be measured, and rests as if it had done that work itself.
func Spend(ctx context.Context, estimate time.Duration) {
	if h := HoldOf(ctx); h != nil && estimate > freeTime {
		h.control.CPU.spend(ctx, estimate)
	}
}
