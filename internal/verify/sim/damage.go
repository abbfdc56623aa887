package sim

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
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
	trial := workload.DamageTrial{
		Admin: w.operator, Nodes: w.probes, Dir: "damage", Whole: w.awaitHealth,
		Down: func(name string) func() {
			w.named(name).crash(kill)
			return w.named(name).release
		},
		Disk: func(name string) (vfs.FS, string) { return w.named(name).presentDisk(), dataDir },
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

// unlessHarmed passes on the errors of one process, but for its two reports of damage to a store that a fault has harmed.
type unlessHarmed struct {
	disk   vfs.FS
	alarms *alarms
}

var reportOfSettingAside = regexp.MustCompile(`msg="the store is damaged, so the node will get its replicas again.* aside=(\S+)\n$`)

func (u unlessHarmed) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(`msg="the store is damaged; the node goes on`)) && workload.Harmed(u.disk, storeDir) {
		return len(line), nil
	} else if found := reportOfSettingAside.FindSubmatch(line); found != nil && workload.Harmed(u.disk, string(found[1])) {
		return len(line), nil
	}
	return u.alarms.Write(line)
}
