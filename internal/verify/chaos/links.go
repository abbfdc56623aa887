package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

// linkInterval is the length of a round that earns it one link fault.
const linkInterval = 30 * time.Second

// cutLinks ends a round with link faults. Each comes alone, on a whole cluster, because the cluster
// must keep working while it is in force. If the round has had no other faults, they last until its end.
func (r *run) cutLinks(ctx context.Context, length time.Duration, end time.Time) error {
	rng := rand.New(rand.NewPCG(r.Seed, uint64(r.report.Rounds)))
	for i, first := 0, rng.IntN(len(workload.LinkKinds)); len(r.linkKinds) > 0; i++ {
		if i >= max(1, int(length/linkInterval)) && !time.Now().Before(end) {
			break
		}
		s := &strike{run: r, name: r.linkKinds[(first+i)%len(r.linkKinds)], rng: rng}
		if err := r.demand(ctx, "progress during "+s.name, s.cutLink); err != nil {
			return err
		}
	}
	return nil
}

// cutLink reports the longest gap between commits, but leaves it to the simulation to bound that: here it depends on the machine.
func (s *strike) cutLink(ctx context.Context) error {
	status, err := s.admin.Status(ctx)
	if err != nil {
		return err
	}
	f := workload.DrawLinkFault(s.rng, s.name, status)
	trial := workload.LinkTrial{Admin: s.admin, Nodes: s.probes, Lasts: s.between(2*time.Second, 5*time.Second), Aftermath: 3 * time.Second}
	s.begin("%v, for %v", f, trial.Lasts)
	gap, err := trial.Run(ctx, f, func() func() { return s.impose(s.orderFor(f)) })
	s.logf("%s: the longest gap between a client's commits was %v", s.name, gap.Round(time.Millisecond))
	s.report.LinkGapSeconds = max(s.report.LinkGapSeconds, gap.Seconds())
	return err
}

func (c *cluster) orderFor(f workload.LinkFault) order {
	named := func(names []string) []*member {
		return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return !slices.Contains(names, m.Name) })
	}
	from, to := named(f.From), named(f.To)
	return func(whose *member, c *conditions) {
		c.Detours = true
		switch f.How {
		case workload.CannotDial:
			dialling(from, to, silent)(whose, c)
		case workload.OneWay:
			dialling(from, to, link{Mute: true})(whose, c)
			dialling(to, from, link{Deaf: true})(whose, c)
		default:
			sever(from, to, silent)(whose, c)
		}
	}
}
