package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/service/commit"
	"github.com/kestrel-works/mews/workspace"
)

// A kind draws one fault. It rolls all its dice now, and none when the fault is injected.
type kind func(*planner) Fault

// kinds is what a seed chooses its mix from. Those named twice are chosen twice as often.
var kinds = []kind{
	partition, partition, deposeOracle, deposeOracle, brokenLink, pause, slowHost,
	crashOne, crashOne, blackout, slowDisk, clockJump,
	forgetDisk, forgetBesideLaggard, forgetBesideLaggard,
	crashAtStep, crashAtStep, stallAtStep, stallAtStep,
	cut, cut, swell,
}

func fault(inject func(*world) func(), format string, args ...any) Fault {
	return Fault{What: fmt.Sprintf(format, args...), inject: inject}
}

// partition may leave the clients out of it, so that they can see both sides.
func partition(p *planner) Fault {
	hosts := p.nodeHosts()
	n := 1 + p.IntN(len(hosts)/2)
	few, rest := slices.Clone(hosts[:n]), hosts[n:]
	if p.oneIn(3) {
		for _, h := range p.clientHosts() {
			side := pick(p, &few, &rest)
			*side = append(*side, h)
		}
	}
	return p.sever(few, rest)
}

// deposeOracle parts the system shard's leader from the other nodes, but not from
// its clients. The others learn of it at once, so for a moment there are two oracles.
func deposeOracle(p *planner) Fault {
	hosts := p.nodeHosts()
	return fault(func(w *world) func() {
		leader := w.oracle()
		if leader == nil {
			return nil
		}
		routes := routesBetween([]host{leader.host}, hosts)
		w.net.reset(routes)
		return w.net.block(routes)
	}, "reset and partition of the oracle's node")
}

// brokenLink parts two hosts that everyone else can reach.
func brokenLink(p *planner) Fault {
	hosts := p.nodeHosts()
	return p.sever([]host{hosts[0]}, []host{pick(p, hosts[1], hosts[1], agentsHost)})
}

// sever stalls the traffic between two sides, one way or both. If it also resets
// their connections, they find out at once, and need not wait for a silence.
func (p *planner) sever(a, b []host) Fault {
	if p.oneIn(2) {
		a, b = b, a
	}
	routes, how, reset := routesFrom(a, b), "one-way partition", p.oneIn(2)
	if !p.oneIn(3) {
		routes, how = append(routes, routesFrom(b, a)...), "partition"
	}
	if reset {
		how = "reset and " + how
	}
	return fault(func(w *world) func() {
		if reset {
			w.net.reset(routes)
		}
		return w.net.block(routes)
	}, "%s from %v to %v", how, a, b)
}

// pause stalls all that a node says and hears. Its timers run on.
func pause(p *planner) Fault {
	hosts := p.nodeHosts()
	routes := routesBetween(hosts[:1], slices.Concat(hosts[1:], p.clientHosts()))
	return fault(func(w *world) func() { return w.net.block(routes) }, "pause of %s", hosts[0])
}

func slowHost(p *planner) Fault {
	h, lag := p.nodeHosts()[0], p.between(10*time.Millisecond, 300*time.Millisecond)
	return fault(func(w *world) func() { return w.net.slow(h, lag) }, "%v more latency at %s", lag, h)
}

func slowDisk(p *planner) Fault {
	i, delay := pick(p, p.members...), p.between(20*time.Millisecond, time.Second)
	return fault(func(w *world) func() {
		w.machines[i].syncDelay.Add(int64(delay))
		return func() { w.machines[i].syncDelay.Add(-int64(delay)) }
	}, "syncs wait up to %v on %s", delay, nodeName(i))
}

// clockJump is never put right.
func clockJump(p *planner) Fault {
	i, jump := pick(p, p.members...), pick[time.Duration](p, 1, -1)*pick(p, time.Second, time.Hour, 365*24*time.Hour)
	return fault(func(w *world) func() {
		w.machines[i].skew.Add(int64(jump))
		return nil
	}, "the clock of %s jumps by %v", nodeName(i), jump)
}

func crashOne(p *planner) Fault {
	i, how := pick(p, p.members...), p.crash()
	return fault(func(w *world) func() {
		w.machines[i].crash(how)
		return w.machines[i].release
	}, "%s: %v", nodeName(i), how)
}

func blackout(p *planner) Fault {
	how := pick(p, p.powerLoss(), p.crash())
	return fault(func(w *world) func() {
		for _, m := range w.machines {
			m.crash(how)
		}
		return func() {
			for _, m := range w.machines {
				m.release()
			}
		}
	}, "every node: %v", how)
}

// forgetDisk brings a node back with an empty disk, or with one as old as the storm.
func forgetDisk(p *planner) Fault {
	i, how, empty := pick(p, p.forgetful...), p.crash(), p.oneIn(2)
	return fault(func(w *world) func() {
		m := w.machines[i]
		m.crash(how)
		m.forget(empty)
		return m.release
	}, "%s: %v, and %s", nodeName(i), how, diskName[empty])
}

var diskName = map[bool]string{true: "an empty disk", false: "an old disk"}

// forgetBesideLaggard sets up the one quorum that knows nothing. The others commit
// without the laggard; then it is left alone with a node that has forgotten that.
func forgetBesideLaggard(p *planner) Fault {
	i, how, empty, behind := pick(p, p.forgetful...), pick(p, kill, p.crash()), p.oneIn(4), p.between(1500*time.Millisecond, 3*time.Second)
	others := slices.DeleteFunc(p.nodeHosts(), func(h host) bool { return h == nodeHost(i) })
	laggard, rest := others[:1], others[1:]
	p.lasts += 2 * time.Second
	return fault(func(w *world) func() {
		m := w.machines[i]
		apart := routesBetween(laggard, append(slices.Clone(rest), m.host, agentsHost))
		w.net.reset(apart) // so that the others lose no time in going on without it
		rejoin := w.net.block(apart)
		m.backUp()
		time.Sleep(behind)
		m.crash(how)
		m.forget(empty)
		heal := w.net.block(routesBetween(rest, append(slices.Clone(laggard), m.host)))
		rejoin()
		m.release()
		return heal
	}, "%s lags by %v, then has only %s for company, after %v and with %s", laggard[0], behind, nodeName(i), how, diskName[empty])
}

// crashAtStep ends the next coordinator to reach a step, if any does soon.
func crashAtStep(p *planner) Fault {
	const patience = time.Second
	step, how := pick(p, commit.Steps...), p.crash()
	return fault(func(w *world) func() {
		caught := make(chan *machine, 1)
		disarm := w.traps.arm(step, func(m *machine) {
			w.log.Info("caught a coordinator", "node", m.name, "step", step)
			m.crash(how)
			caught <- m
		})
		select {
		case m := <-caught:
			return m.release
		case <-time.After(patience):
		}
		if disarm() {
			return nil
		}
		return (<-caught).release
	}, "the coordinator at step %q: %v", step, how)
}

// stallAtStep holds up the next few commits to reach a step, while their nodes run on.
func stallAtStep(p *planner) Fault {
	step, commits, stall := pick(p, commit.Steps...), pick(p, 1, 4, 16), p.between(p.lasts/20, p.lasts)
	return fault(func(w *world) func() {
		var disarm []func() bool
		for range commits {
			disarm = append(disarm, w.traps.arm(step, func(*machine) { time.Sleep(stall) }))
		}
		return func() {
			for _, d := range disarm {
				d()
			}
		}
	}, "%d commits stall for %v at step %q", commits, stall, step)
}

// cut splits shards, and moves the new ones. The operator walks away if that takes long.
func cut(p *planner) Fault {
	n, patience := min(1+p.IntN(3), len(p.uncut)), p.lasts
	dirs := p.uncut[:n]
	p.uncut = p.uncut[n:]
	return fault(func(w *world) func() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		w.log.Info("cut", "dirs", dirs, "err", w.operator.Cut(ctx, dirs...))
		return nil
	}, "cut at %v", dirs)
}

// swell makes a shard large enough for the steward to split. It writes beside the
// workload's tree, so unless that has been cut off, the shard is one that agents are using.
func swell(p *planner) Fault {
	if p.swollen {
		return cut(p)
	}
	p.swollen = true
	return fault(func(w *world) func() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		w.log.Info("swell", "err", w.operator.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
			var writes errgroup.Group
			for i := range 100 {
				content := make([]byte, workspace.MaxInlineBytes*3/4)
				writes.Go(func() error { return tx.WriteFile(fmt.Sprintf("ballast/d%d/f%d", i%4, i), content, 0o644) })
			}
			return writes.Wait()
		}))
		return nil
	}, "a shard swells")
}

func (p *planner) crash() crash     { return pick(p, kill, p.powerLoss()) }
func (p *planner) powerLoss() crash { return crash{power: true, kept: pick(p, 0, 0, 50, 90)} }

// nodeHosts is in a random order.
func (p *planner) nodeHosts() (hosts []host) {
	for _, i := range p.Perm(len(p.members)) {
		hosts = append(hosts, nodeHost(p.members[i]))
	}
	return hosts
}

func (p *planner) clientHosts() []host {
	hosts := []host{agentsHost}
	for _, i := range p.members {
		hosts = append(hosts, probeHost(i))
	}
	return hosts
}

func routesFrom(senders, receivers []host) (routes []route) {
	for _, from := range senders {
		for _, to := range receivers {
			routes = append(routes, route{from, to})
		}
	}
	return routes
}

func routesBetween(a, b []host) []route { return append(routesFrom(a, b), routesFrom(b, a)...) }
