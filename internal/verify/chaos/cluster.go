package chaos

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/local"
)

// A cluster is real processes, and the faults now in force on them. Each fault
// comes with the function that lifts it, so any number may overlap on one node.
type cluster struct {
	*local.Cluster
	members []*member
	// fail hears of a death that no fault explains, and of our own troubles.
	fail    func(error)
	clients atomic.Pointer[conditions]

	supervisors sync.WaitGroup
	closing     chan struct{}

	mu     sync.Mutex
	orders []*order
}

// A member is a node with the init system that keeps it running.
type member struct {
	local.Node
	index int

	mu    sync.Mutex
	holds int  // reasons to keep it down
	dead  bool // and its death has been judged

	starved   atomic.Bool  // its disk has been full
	dismissed atomic.Bool  // it has been removed or declared lost, or is about to be
	crashes   atomic.Int32 // at a step
}

// An order adds a fault to the conditions of a member, or of the clients if that is nil.
type order func(*member, *conditions)

func startCluster(ctx context.Context, opts local.Options, fail func(error)) (*cluster, error) {
	opts.Command = func(n local.Node) []string {
		return slices.Concat(n.Command[:1], []string{"chaos"}, n.Command[1:], []string{"--cache", "32MiB"})
	}
	processes, err := local.Start(ctx, opts)
	if err != nil {
		return nil, err
	}
	c := &cluster{Cluster: processes, fail: fail, closing: make(chan struct{})}
	c.clients.Store(new(conditions))
	c.enlist()
	return c, nil
}

// grow adds a node. No fault may be coming or going meanwhile.
func (c *cluster) grow(ctx context.Context) error {
	defer c.enlist()
	return c.Grow(ctx)
}

// enlist supervises the nodes that are new.
func (c *cluster) enlist() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.Nodes()[len(c.members):] {
		m := &member{Node: n, index: len(c.members)}
		c.members = append(c.members, m)
		c.supervisors.Go(func() {
			for {
				select {
				case <-time.After(5 * pollInterval):
					c.revive(m)
				case <-c.closing:
					return
				}
			}
		})
	}
}

func (c *cluster) close() {
	close(c.closing)
	c.supervisors.Wait()
	c.must(c.Close())
}

func (c *cluster) must(err error) {
	if err != nil {
		c.fail(err)
	}
}

// clientNetwork is subject to the faults, as the nodes' are.
func (c *cluster) clientNetwork() network {
	return network{link: func(addr string) link { return c.clients.Load().Links[addr] }, renew: func() {}}
}

// impose puts an order in force until it is lifted.
func (c *cluster) impose(o order) (lift func()) {
	c.reorder(func() { c.orders = append(c.orders, &o) })
	return func() {
		c.reorder(func() { c.orders = slices.DeleteFunc(c.orders, func(p *order) bool { return p == &o }) })
	}
}

func (c *cluster) reorder(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.clients.Store(c.conditionsOf(nil))
	for _, m := range c.members {
		c.must(c.conditionsOf(m).save(m.Dir))
	}
}

// conditionsOf needs c.mu.
func (c *cluster) conditionsOf(m *member) *conditions {
	sum := &conditions{Links: map[string]link{}}
	for _, o := range c.orders {
		(*o)(m, sum)
	}
	return sum
}

// down kills the members at one moment, and keeps them dead until up is called.
func (c *cluster) down(members ...*member) (up func()) {
	var killing sync.WaitGroup
	for _, m := range members {
		killing.Go(func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.holds++
			c.judge(m, false)
			c.must(c.Kill(m.index))
			c.judge(m, true)
		})
	}
	killing.Wait()
	return func() { c.release(members...) }
}

// hold leaves m running, but if it ends, keeps it dead until up is called.
func (c *cluster) hold(m *member) (up func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.holds++
	return func() { c.release(m) }
}

func (c *cluster) release(members ...*member) {
	for _, m := range members {
		m.mu.Lock()
		m.holds--
		m.mu.Unlock()
		c.revive(m)
	}
}

// revive starts m again, with the same command, if it is dead and nothing stands in the way.
func (c *cluster) revive(m *member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c.judge(m, false)
	c.mu.Lock()
	now := c.conditionsOf(m)
	c.mu.Unlock()
	if m.dead && m.holds == 0 && !now.DiskFull && now.CrashAt == "" {
		c.must(c.Restart(m.index))
		m.dead = false
	}
}

// judge notices if m has died, and fails the run unless a fault explains that. It needs m.mu.
func (c *cluster) judge(m *member, killed bool) {
	if m.dead {
		return
	}
	end, output := c.Ended(m.index)
	if m.dead = end != nil; !m.dead {
		return
	}
	switch cause := causeOfDeath(output); {
	case killed && end.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL:
	case end.ExitCode() == exitAtStep:
		m.crashes.Add(1)
	case m.starved.Load() && strings.Contains(cause, syscall.ENOSPC.Error()):
	case m.dismissed.Load() && strings.Contains(cause, node.ErrRemoved.Message):
		c.must(os.RemoveAll(m.Dir)) // as the message says to
	default:
		m.holds++ // leave its disk as it is
		c.fail(violationf("%s died unbidden (%s): %s\nsee %s", m.Name, end, cause, m.Log))
	}
}

var (
	bugLine = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)
	// Other goroutines may log between this and the exit.
	fatalLine = regexp.MustCompile(`the store has failed.*`)
	// A node survives these, and the caller may have been a peer who tried again.
	survivedBug = regexp.MustCompile(`(?m)^WARNING: DATA RACE|a call panicked.{0,300}`)
)

// causeOfDeath is the one line of a dead node's output that counts.
func causeOfDeath(output string) string {
	if line := cmp.Or(bugLine.FindString(output), fatalLine.FindString(output)); line != "" {
		return line
	}
	output = strings.TrimSpace(output)
	return output[strings.LastIndexByte(output, '\n')+1:]
}

// checkLogs looks for bugs that did not kill their node.
func (c *cluster) checkLogs() error {
	for _, m := range c.members {
		log, err := os.ReadFile(m.Log)
		if err != nil {
			return err
		}
		if line := survivedBug.Find(log); line != nil {
			return violationf("%s logged a bug: %s\nsee %s", m.Name, line, m.Log)
		}
	}
	return nil
}

// lastSaid is the end of each node's log. There a leader says which replicas lag, and why.
func (c *cluster) lastSaid() string {
	const shown = 4
	var said strings.Builder
	for _, m := range c.members {
		log, _ := os.ReadFile(m.Log) // or it has said nothing
		lines := slices.Collect(strings.Lines(string(log)))
		for _, line := range lines[max(len(lines)-shown, 0):] {
			fmt.Fprintf(&said, "%v: %.260s\n", m, strings.TrimSpace(line))
		}
	}
	return said.String()
}

// dumpStacks ends every node with its goroutines in its log, to explain a stall.
func (c *cluster) dumpStacks() {
	for _, m := range c.members {
		m.mu.Lock()
		m.holds, m.dead = m.holds+1, true
		m.mu.Unlock()
		_ = c.Signal(m.index, syscall.SIGQUIT) // it may be dead
	}
}

// A violation is the system's fault, where any other error is the run's own.
type violation struct{ error }

func violationf(format string, args ...any) error { return violation{fmt.Errorf(format, args...)} }
