package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

// damageStores follows a round's other faults with one that needs a whole cluster, and takes nodes
// down by itself. It has its own dice. If the round has had no other faults, these last until its end.
func (r *run) damageStores(ctx context.Context, end time.Time) error {
	named := func(name string) *member {
		return r.members[slices.IndexFunc(r.members, func(m *member) bool { return m.Name == name })]
	}
	rng := rand.New(rand.NewPCG(r.Seed, 1<<32+uint64(r.report.Rounds)))
	for i := 0; len(r.damageKinds) > 0 && (i == 0 || time.Now().Before(end)); i++ {
		s := &strike{run: r, name: r.damageKinds[(int(r.Seed%64)+r.report.Rounds+i)%len(r.damageKinds)], rng: rng}
		trial := workload.DamageTrial{
			Admin: r.admin, Nodes: r.probes, Dir: fmt.Sprintf("%s-damage%d", r.root, i),
			Down:  func(name string) func() { return r.down(named(name)) },
			Disk:  func(name string) (vfs.FS, string) { return vfs.Default, named(name).Dir },
			Whole: func(ctx context.Context) error { return r.awaitReplication(ctx, r.admin) },
			Logf:  func(format string, args ...any) { r.logf(s.name+": "+format, args...) },
		}
		s.begin("in %s", trial.Dir)
		if err := r.demand(ctx, "recovery from "+s.name, func(ctx context.Context) error { return trial.Run(ctx, rng, s.name) }); err != nil {
			return err
		}
	}
	return nil
}
