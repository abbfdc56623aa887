package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

// A Turnover is a node joining, and then as a rule an older one in its zone leaving for good.
type Turnover struct {
	At, Gap          time.Duration // until the one joins, and then until the other starts to leave
	Newcomer, Leaver int
	Exit             exit
}

// An exit is a way to leave.
type exit string

const (
	stays    exit = "stays"
	drained  exit = "is drained and removed"
	repaired exit = "is destroyed, and left to be repaired"
	declared exit = "is destroyed, and declared lost"
)

func (t Turnover) String() string {
	return fmt.Sprintf("at %v %s joins, and %v later %s %s", t.At, nodeName(t.Newcomer), t.Gap, nodeName(t.Leaver), t.Exit)
}

// turnover destroys only a node that may lose its disk in this storm anyway.
func (p *planner) turnover(length time.Duration) Turnover {
	t := Turnover{
		At: p.between(0, length/2), Gap: p.between(0, length/2), Newcomer: len(p.zones), Leaver: pick(p, p.forgetful...),
		Exit: pick(p, stays, drained, drained, repaired, repaired, declared, declared),
	}
	if t.Exit == drained {
		t.Leaver = pick(p, p.members...)
	}
	p.zones = append(p.zones, p.zones[t.Leaver])
	return t
}

// turnOver does as an operator would, who keeps trying until ctx ends.
func (w *world) turnOver(ctx context.Context, t Turnover) error {
	time.Sleep(t.At)
	w.log.Info("turnover", "what", t)
	w.machines[t.Newcomer].release()
	time.Sleep(t.Gap)
	m := w.machines[t.Leaver]
	var err error
	switch t.Exit {
	case stays:
		return nil
	case drained:
		m.dismissed.Store(true)
		err = insist(ctx, func(ctx context.Context) error {
			return errors.Join(w.operator.Drain(ctx, m.name, true), w.operator.Remove(ctx, m.name))
		})
		time.Sleep(t.Gap) // it may well go on answering, until it hears
	}
	w.log.Info("gone for good", "node", m.name)
	m.crash(crash{power: true})
	if t.Exit == repaired {
		err = insist(ctx, func(ctx context.Context) error { return workload.Repaired(ctx, w.operator, m.name) })
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", m.name, t.Exit, err)
	}
	// Even if it was removed: with an empty disk it may have joined anew.
	return insist(ctx, func(ctx context.Context) error { return w.operator.DeclareLost(ctx, m.name) })
}
