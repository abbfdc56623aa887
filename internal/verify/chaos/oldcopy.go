package chaos

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

func (r *run) putsBackOldCopies() bool {
	return r.Nodes >= 3 && (len(r.Faults) == 0 || slices.Contains(r.Faults, workload.OldCopyKind))
}

// putBackOldCopies does that to a whole cluster under load: once, and again until end. It has its own dice, so the bouts do not depend on it.
func (r *run) putBackOldCopies(ctx context.Context, end time.Time) error {
	rng := rand.New(rand.NewPCG(r.Seed, 2<<32+uint64(r.report.Rounds)))
	for i := 0; r.putsBackOldCopies() && (i == 0 || time.Now().Before(end)); i++ {
		if err := r.putBackOldCopy(ctx, rng); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) putBackOldCopy(ctx context.Context, rng *rand.Rand) error {
	if err := r.demand(ctx, "full replication", r.makeWhole); err != nil {
		return err
	}
	named := func(name string) *member {
		return r.members[slices.IndexFunc(r.members, func(m *member) bool { return m.Name == name })]
	}
	s := &strike{run: r, name: workload.OldCopyKind, rng: rng}
	trial := workload.OldCopyTrial{
		Admin: r.admin, Nodes: r.probes,
		Down: func(name string) func() { return r.down(named(name)) },
		Copy: func(name string) func() {
			m, reboot := named(name), !s.oneIn(4)
			if r.copied == m { // from an earlier bout
				r.copied = nil
			} else {
				r.copyDisk(m)
			}
			return func() {
				if r.restoreDisk(m); reboot {
					r.forget(m)
				}
			}
		},
		Dismiss: func(name string) { named(name).dismissed.Store(true) },
		Erase:   func(name string) { r.must(os.RemoveAll(named(name).Dir)) },
		Logf:    func(format string, args ...any) { r.logf(s.name+": "+format, args...) },
	}
	s.begin("in round %d", r.report.Rounds)
	leaver, err := trial.Strike(ctx, s.rng)
	if err != nil {
		return err
	}
	s.insist(ctx, "return of "+leaver, func(ctx context.Context) error { return trial.Finish(ctx, leaver) })
	return r.demand(ctx, "recovery from "+s.name, r.makeWhole)
}
