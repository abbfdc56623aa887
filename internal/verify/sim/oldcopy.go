package sim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// putBackOldCopy does that to a healthy cluster under load, in half the seeds. The copy is
// new, or any that was made in the storms. It has its own dice, so the other faults do not depend on it.
func (w *world) putBackOldCopy(p *Plan, load *workload.Workload) error {
	rng := dice(p.Seed, "old copy")
	if rng.IntN(2) == 0 || time.Since(w.began) > 2*time.Minute { // a run has only so long
		return nil
	}
	trial := workload.OldCopyTrial{
		Admin: w.operator, Nodes: map[string]*client.Client{},
		Down: func(name string) func() {
			w.named(name).crash(kill)
			return w.named(name).release
		},
		Copy: func(name string) func() {
			m := w.named(name)
			m.backUp()
			old, reboot := m.backups[max(rng.IntN(2)*(len(m.backups)-1), rng.IntN(len(m.backups)))], rng.IntN(4) > 0
			return func() {
				m.backup = old
				if m.forget(false); reboot {
					m.memory = vfs.NewCrashableMem()
				}
			}
		},
		Dismiss: func(name string) { w.named(name).dismissed.Store(true) },
		Erase:   func(name string) { w.named(name).forget(true) },
		Logf:    func(format string, args ...any) { w.log.Info("fault", "what", fmt.Sprintf(format, args...)) },
	}
	var zones []string
	for _, m := range w.machines {
		if m.running() {
			trial.Nodes[m.name], zones = w.probes[m.name], append(zones, m.zone)
		}
	}
	if len(zones) == 3 { // a node can leave only if another is in its zone
		spare := w.newMachine(p, zones[rng.IntN(len(zones))])
		w.machines = append(w.machines, spare)
		spare.release()
		if err := demand("a spare node", func(ctx context.Context) error {
			return errors.Join(insist(ctx, func(ctx context.Context) error { return trial.Admin.Drain(ctx, spare.name, false) }), w.awaitHealth(ctx))
		}); err != nil {
			return err
		}
	}

	loading, stop := context.WithCancel(context.Background())
	var agents sync.WaitGroup
	agents.Go(func() { load.Run(loading) })
	leaver, err := trial.Strike(loading, rng)
	stop()
	if agents.Wait(); err != nil {
		return err
	}
	return demand("recovery from an old copy", func(ctx context.Context) error {
		return errors.Join(insist(ctx, func(ctx context.Context) error { return trial.Finish(ctx, leaver) }), w.awaitHealth(ctx), load.Settle(ctx))
	})
}

func (m *machine) running() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process != nil
}
