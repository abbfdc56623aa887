package mount

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A program that has been left running may read, and write local files, but there are two times when it may not change the tree.
// After a retry it may hold what was read before, and no diff reaches it. And while the work is being verified,
// what it wrote would land untested, or be taken back with what the verifying command wrote.

// A fence is up for the programs that started between two ticks, and for their children.
type fence struct{ from, to Tick }

// Fence keeps the programs that calls have started so far from changing the tree any more. It comes before a retry.
func (m *Mount) Fence() {
	m.markLineages()
	m.fenceCalls(endOfTick())
}

func (m *Mount) fenceCalls(to Tick) {
	c := &m.calls
	c.mu.Lock()
	if c.firstCall != 0 {
		c.retried = fence{c.firstCall, max(c.retried.to, to)}
	}
	c.mu.Unlock()
	m.viewers.forget()
}

// retryOnRequest is for "mews retry". The call that has asked for it knows, and those before it do not.
func (m *Mount) retryOnRequest() error {
	m.calls.mu.Lock()
	running, since := m.calls.command != "", m.calls.since
	if m.calls.mu.Unlock(); running {
		m.markLineages()
		m.fenceCalls(since - 1)
	}
	return m.Retry(false)
}

// fenceForVerify fences all that has started up to a tick, and the children of those that are younger than the mount.
// Zero takes that fence down.
func (m *Mount) fenceForVerify(to Tick) {
	m.calls.mu.Lock()
	m.calls.verifying = fence{m.began, to}
	m.calls.mu.Unlock()
	m.viewers.forget()
}

// endOfTick returns the present tick once it is over, so that no later program is taken for one that started in it.
func endOfTick() Tick {
	now := Now()
	for now != 0 && Now() == now {
		time.Sleep(time.Millisecond)
	}
	return now
}

func (c *calls) fences() (retried, verifying fence) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.retried, c.verifying
}

// holds reports whether p or one of its ancestors, of those that count, started in the fence's time.
func (f fence) holds(p Process, counts func(Process) bool) bool {
	if since := lineageOf(p.PID).since; since != 0 && since >= f.from && since <= f.to && counts(Process{Started: since}) {
		return true
	}
	for ; f.to != 0 && p.PID != 0 && p.PID != os.Getpid() && p.Started >= f.from; p = p.Parent() {
		if p.Started <= f.to && counts(p) {
			return true
		}
	}
	return false
}

const whileVerifying = "may not change the tree while the work is being verified; wait for it before stopping"

// whyFenced is nil for a process that may change the tree.
func (c *calls) whyFenced(p Process, line string) error {
	switch retried, verifying := c.fences(); {
	case retried.holds(p, c.ofCall):
		return &fencedError{line, "was started before the tree last changed, and may hold old content, so it may not write there; start it again"}
	case verifying.holds(p, func(Process) bool { return true }), verifying.to != 0 && p.Started < verifying.from && p.PID != os.Getpid():
		return &fencedError{line, whileVerifying}
	}
	return nil
}

// checkFence is for a request that may change the tree. Like viewerOf, it comes before any lock.
func (m *Mount) checkFence(ctx context.Context) error {
	if !m.Exclusive {
		return m.checkOpenFence(ctx)
	}
	v := m.viewerOf(ctx)
	v.firstChange.Do(func() {
		m.changers.add(v.Process)
		v.stranger = m.checkTask(v.Process)
	})
	return cmp.Or(v.stranger, v.fenced)
}

// checkOpenFence is checkFence for a file that is open. Whoever opened that was of this task.
func (m *Mount) checkOpenFence(ctx context.Context) error {
	if retried, verifying := m.calls.fences(); retried.to == 0 && verifying.to == 0 {
		return nil
	}
	return m.viewerOf(ctx).fenced
}

type fencedError struct{ command, why string }

func (e *fencedError) Error() string { return fmt.Sprintf("%.100q %s", e.command, e.why) }

func (*fencedError) Unwrap() error { return workspace.Conflicted }
