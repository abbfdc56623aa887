package sim

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/verify/workload"
)

// longestGap is the longest that a client may go without a commit while one link is cut, or heals.
const longestGap = 3 * time.Second

// cutLink cuts one link of a healthy cluster under load. It has its own dice, so a seed's storms do not depend on it.
func (w *world) cutLink(seed uint64, load *workload.Workload) error {
	loading, stop := context.WithCancel(context.Background())
	var agents sync.WaitGroup
	agents.Go(func() { load.Run(loading) })
	err := demand("progress with a link cut", func(ctx context.Context) error {
		return w.tryLink(ctx, seed, workload.LinkKinds[seed%uint64(len(workload.LinkKinds))])
	})
	stop()
	if agents.Wait(); err != nil {
		return err
	}
	return demand("outcomes after a cut link", load.Settle)
}

func (w *world) tryLink(ctx context.Context, seed uint64, kind string) error {
	status, err := w.operator.Status(ctx)
	if err != nil {
		return err
	}
	f := workload.DrawLinkFault(dice(seed, "link"), kind, status)
	trial := workload.LinkTrial{Admin: w.operator, Nodes: w.probes, Lasts: longestGap + time.Second, Aftermath: longestGap + time.Second}
	w.log.Info("fault", "what", f)
	gap, err := trial.Run(ctx, f, func() func() { return w.net.cut(f) })
	w.log.Info("healed", "what", f, "longest_gap", gap)
	if w.linkGap = gap; err == nil && gap > longestGap {
		err = fmt.Errorf("a client went %v without a commit", gap)
	}
	if err != nil {
		return fmt.Errorf("when %v: %w", f, err)
	}
	return nil
}

// addDetours cuts one more link through each storm, which the nodes may route around, so that
// the other faults strike tunnels and their relays too. It has its own dice, and leaves those faults as they were.
func (p *Plan) addDetours() {
	rng := dice(p.Seed, "detours")
	for i := range p.Storms {
		storm, ends := &p.Storms[i], rng.Perm(p.Nodes)
		manners := []workload.Manner{workload.BothWays, workload.OneWay, workload.CannotDial}
		link := workload.LinkFault{From: []string{nodeName(ends[0])}, To: []string{nodeName(ends[1])}, How: manners[rng.IntN(len(manners))]}
		f := fault(func(w *world) func() { return w.net.cut(link) }, "%v, with a way round", link)
		f.For = storm.Faults[len(storm.Faults)-1].At
		storm.Faults = append([]Fault{f}, storm.Faults...)
	}
}

func (n *network) cut(f workload.LinkFault) (heal func()) {
	from, to := hostsOf(f.From), hostsOf(f.To)
	switch f.How {
	case workload.CannotDial:
		return n.hold(n.firewalled, routesFrom(from, to))
	case workload.OneWay:
		return n.hold(n.cutOff, routesFrom(from, to))
	default:
		return n.hold(n.cutOff, routesBetween(from, to))
	}
}

func hostsOf(names []string) (hosts []host) {
	for _, name := range names {
		hosts = append(hosts, hostOf(name))
	}
	return hosts
}
