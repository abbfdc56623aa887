package sim

import (
	"slices"
	"sync"

	"github.com/kestrel-works/mews/internal/service/commit"
)

// traps lie in wait for coordinators, each at one step of a commit.
type traps struct {
	mu    sync.Mutex
	armed []*trap
}

type trap struct {
	step commit.Step
	// catch runs on the coordinator's own goroutine, so the commit goes no further until it returns.
	catch func(*machine)
}

// arm sets a trap for the next coordinator to reach step. disarm reports whether none did.
func (ts *traps) arm(step commit.Step, catch func(*machine)) (disarm func() bool) {
	t := &trap{step, catch}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.armed = append(ts.armed, t)
	return func() bool { return ts.remove(func(other *trap) bool { return other == t }) != nil }
}

func (ts *traps) spring(step commit.Step, m *machine, p *port) {
	if p.severed() {
		return // only a ghost of a process
	}
	if t := ts.remove(func(t *trap) bool { return t.step == step }); t != nil {
		t.catch(m)
	}
}

func (ts *traps) remove(match func(*trap) bool) *trap {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	i := slices.IndexFunc(ts.armed, match)
	if i < 0 {
		return nil
	}
	t := ts.armed[i]
	ts.armed = slices.Delete(ts.armed, i, i+1)
	return t
}
