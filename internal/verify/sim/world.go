package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// A world is the machines, the clients and the network of one run.
type world struct {
	log       *slog.Logger
	logFile   slog.Handler
	alarms    *alarms
	net       *network
	machines  []*machine
	addrs     []string
	traps     traps
	reshaping workload.Reshaping
	linkGap   time.Duration
	began     time.Time

	// agents reaches every node, and each of probes only one. operator is spared by partitions.
	agents, operator *client.Client
	probes           map[string]*client.Client

	processes sync.WaitGroup
}

const agentsHost, operatorHost host = "agents", "operator"

func nodeName(i int) string   { return fmt.Sprint("n", i+1) }
func nodeHost(i int) host     { return hostOf(nodeName(i)) }
func hostOf(name string) host { return host(name + ":1") }
func probeHost(i int) host    { return host("probe-" + nodeName(i)) }

// newWorld starts the founders, blank.
func newWorld(p *Plan, log io.Writer) *world {
	w := &world{began: time.Now(), net: newNetwork(dice(p.Seed, "network"), p.Latency), alarms: new(alarms), probes: map[string]*client.Client{}}
	w.logFile = slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug})
	w.log = w.logWith(w.alarms)
	for i := range p.zones {
		w.addrs = append(w.addrs, string(nodeHost(i)))
	}
	for range p.zones {
		w.addMachine(p)
	}
	for _, m := range w.machines[:p.Nodes] {
		m.release()
	}
	w.agents, w.operator = w.dial(agentsHost, w.addrs...), w.dial(operatorHost, w.addrs...)
	return w
}

// logWith also writes each error to alarms.
func (w *world) logWith(alarms io.Writer) *slog.Logger {
	return slog.New(slog.NewMultiHandler(w.logFile, slog.NewTextHandler(alarms, &slog.HandlerOptions{Level: slog.LevelError})))
}

// addMachine adds one that is switched off. Once released, it waits to be founded or else joins.
func (w *world) addMachine(p *Plan) {
	i := len(w.machines)
	m := w.newMachine(p, p.zones[i])
	w.machines, w.probes[m.name] = append(w.machines, m), w.dial(probeHost(i), string(m.host))
}

func (w *world) newMachine(p *Plan, zone string) *machine {
	i := len(w.machines)
	return &machine{
		world: w, name: nodeName(i), zone: zone, host: nodeHost(i), mu: make(bubbleMutex, 1),
		rng: dice(p.Seed, nodeName(i)), disk: vfs.NewCrashableMem(), memory: vfs.NewCrashableMem(), held: 1,
	}
}

func (w *world) dial(from host, addrs ...string) *client.Client {
	options := []client.Option{client.WithDialer(w.net.attach(from).dial)}
	if from == operatorHost {
		options = append(options, client.WithAuthor(workload.LongestAuthor))
	}
	c, err := client.Dial(addrs, options...)
	if err != nil {
		panic(err) // it has addresses, and does not yet connect
	}
	return c
}

// close returns once every node and client has stopped.
func (w *world) close() {
	for _, c := range w.probes {
		c.Close()
	}
	w.agents.Close()
	w.operator.Close()
	for _, m := range w.machines {
		m.crash(kill)
	}
	w.processes.Wait()
}

// oracle is the machine that leads the system shard, or nil if that cannot be told soon.
func (w *world) oracle() *machine {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	status, _ := w.operator.Status(ctx)
	for _, s := range status.GetShards() {
		for _, m := range w.machines {
			if s.Start == "system" && s.Leader == m.name {
				return m
			}
		}
	}
	return nil
}

// awaitHealth returns once every node is up, and every shard has all its replicas.
func (w *world) awaitHealth(ctx context.Context) error { return insist(ctx, w.health) }

// insist tries until it succeeds, or ctx ends.
func insist(ctx context.Context, try func(context.Context) error) error {
	for last := error(nil); ; {
		err := try(ctx)
		if err == nil {
			return nil
		} else if ctx.Err() == nil {
			last = err
		}
		if !workload.Sleep(ctx, 250*time.Millisecond) {
			return errors.Join(last, ctx.Err())
		}
	}
}

func (w *world) health(ctx context.Context) error {
	status, err := w.operator.Status(ctx)
	for _, n := range status.GetNodes() {
		if !n.Up {
			err = errors.Join(err, fmt.Errorf("%s is down", n.Name))
		}
	}
	for _, s := range status.GetShards() {
		if s.UnderReplicated || s.Unavailable {
			err = errors.Join(err, fmt.Errorf("shard {%v}", s))
		}
	}
	for _, advice := range status.GetAdvice() {
		err = errors.Join(err, errors.New(advice))
	}
	if err := workload.DeleteAsAdvised(status.GetAdvice(), func(name string) vfs.FS { return w.named(name).presentDisk() }); err != nil {
		w.log.Error("the advice of mews status could not be followed", "err", err)
	}
	return err
}

func (w *world) named(name string) *machine {
	return w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.name == name })]
}

// alarms collects what is logged as an error.
type alarms struct {
	mu  sync.Mutex
	err error
}

func (a *alarms) Write(line []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.err == nil {
		a.err = fmt.Errorf("a node failed: %s", line)
	}
	return len(line), nil
}

func (a *alarms) first() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.err
}
