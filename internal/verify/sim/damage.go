package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

// damageStores harms the stores of a healthy cluster under load, in two seeds of three.
// It has its own dice, and comes after the other faults, so they do not depend on it.
func (w *world) damageStores(seed uint64, load *workload.Workload) error {
	rng := dice(seed, "damage")
	drawn := rng.IntN(len(workload.DamageKinds) + 1)
	if drawn == len(workload.DamageKinds) {
		return nil
	}
	named := func(name string) *machine {
		return w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.name == name })]
	}
	trial := workload.DamageTrial{
		Admin: w.operator, Nodes: w.probes, Dir: "damage", Whole: w.awaitHealth,
		Down: func(name string) func() {
			named(name).crash(kill)
			return named(name).release
		},
		Disk: func(name string) (vfs.FS, string) {
			w.alarms.excuseDamage(name)
			return named(name).disk, dataDir
		},
		Logf: func(format string, args ...any) { w.log.Info("fault", "what", fmt.Sprintf(format, args...)) },
	}
	loading, stop := context.WithCancel(context.Background())
	var agents sync.WaitGroup
	agents.Go(func() { load.Run(loading) })
	err := demand("recovery from "+workload.DamageKinds[drawn], func(ctx context.Context) error { return trial.Run(ctx, rng, workload.DamageKinds[drawn]) })
	stop()
	if agents.Wait(); err != nil {
		return err
	}
	return demand("outcomes after damage", load.Settle)
}
