// Package local runs a cluster of real node processes on this machine, for
// development, the demo and fault tests.
//
// A cluster lives in one directory:
//
//	cluster.json   the running nodes, for scripts; written once the cluster serves
//	layout.json    names and addresses, from which a later Start resumes
//	n1/  n1.log    each node's data and log
//
// A node that dies stays dead until Restart.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
)

// Options describe a cluster. Only Dir is required.
type Options struct {
	Binary string // of mews; by default, this program
	Dir    string
	// Nodes is 3 by default. Port is the first of as many consecutive ports; by
	// default any free ones serve. A cluster that resumes keeps what it had.
	Nodes, Port int
	// Settings apply when the cluster is founded.
	Settings *api.Settings
	// Secure founds a cluster with TLS and tokens: see Cluster.Token.
	Secure bool
	// Cuts are directories at which shards should start.
	Cuts []string
	// Share gives each node only its part of the machine's cores. CacheBytes is then
	// the size of each one's cache, if it is not to be a share too.
	Share      bool
	CacheBytes int64
	// Command, if set, replaces a node's command line, which it finds in Node.Command.
	Command func(Node) []string
	// Exited, if set, hears of each node that ends before Close, and how it ended.
	Exited func(Node, *os.ProcessState)
}

// A Node is one member of the cluster, as cluster.json shows it.
type Node struct {
	Name    string   `json:"name"`
	Zone    string   `json:"zone"`
	Addr    string   `json:"addr"`
	PID     int      `json:"pid"` // of its latest process
	Dir     string   `json:"dir"`
	Log     string   `json:"log"`
	Command []string `json:"command"` // starts it again
}

// A Cluster is a set of running nodes. Its methods are safe for concurrent use.
type Cluster struct {
	dir     string
	lock    *os.File
	opts    Options
	resumed bool
	// admin is a token, if the cluster is secured.
	admin    string
	keyProof string // founds it, if it is secured, and is never printed

	mu     sync.Mutex
	plan   *layout
	nodes  []Node
	procs  []*process // by node; nil if it never started
	closed bool
}

// Start starts the nodes, founds the cluster if Dir holds none, and returns once
// it serves. ctx bounds only that wait.
func Start(ctx context.Context, opts Options) (_ *Cluster, err error) {
	c := &Cluster{opts: opts}
	if c.dir, err = filepath.Abs(opts.Dir); err != nil {
		return nil, err
	}
	if c.lock, err = lockDir(c.dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	plan, err := loadLayout(c.dir, opts.Nodes, opts.Port)
	if err != nil {
		return nil, err
	}
	c.resumed = plan.Founded
	if err := c.secure(); err != nil {
		return nil, err
	}
	// Scripts wait for this file, so an earlier run's must not be there to mislead them.
	if err := os.Remove(c.manifest()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if err := c.launch(plan); err != nil {
		return nil, err
	}
	if err := c.awaitService(ctx, plan, opts); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c, c.publish()
}

// secure keeps the authority beside the nodes' directories, so that it outlasts them all. Each takes it from there.
func (c *Cluster) secure() error {
	authority, err := node.LoadAuthority(vfs.Default, c.dir)
	switch {
	case err != nil || authority == nil && !c.opts.Secure:
		return err
	case authority == nil && c.resumed:
		return fmt.Errorf("%s holds an open cluster; resume it as it is, or choose another directory", c.dir)
	case authority == nil:
		if authority, err = node.FoundAuthority(c.dir); err != nil {
			return err
		}
	}
	const ttl = 30 * 24 * time.Hour
	c.keyProof = authority.ProveKey()
	c.admin, err = authority.Issue(&api.Grant{Identity: "admin", Admin: true, KeyDir: []byte(c.dir)}, time.Now(), ttl, 0)
	return err
}

// Token is an admin's, or empty if the cluster is open.
func (c *Cluster) Token() string { return c.admin }

// KeyProof is what a command that is given --dir uses for a token, or empty if the cluster is open.
func (c *Cluster) KeyProof() string { return c.keyProof }

// launch starts the plan's nodes that are new.
func (c *Cluster) launch(plan *layout) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.plan = plan
	for _, n := range plan.nodes(cmp.Or(c.opts.Binary, self), c.dir)[len(c.nodes):] {
		if c.opts.Share {
			n.Command = append(n.Command, plan.share(c.opts.CacheBytes)...)
		}
		if usage, err := vfs.Default.GetDiskUsage(c.dir); err == nil {
			n.Command = append(n.Command, diskReserve(usage)...)
		}
		if c.admin != "" { // every user of the machine can see a command line, so it has no token
			n.Command = append(n.Command, "--authority-from", c.dir)
		}
		if c.opts.Command != nil {
			n.Command = c.opts.Command(n)
		}
		c.nodes, c.procs = append(c.nodes, n), append(c.procs, nil)
		if err := c.spawn(len(c.nodes) - 1); err != nil {
			return err
		}
	}
	return nil
}

// Grow starts one more node, on the next port, and waits until it has joined.
// Calls of Grow must not overlap.
func (c *Cluster) Grow(ctx context.Context) error {
	plan := *c.plan
	plan.Nodes++
	if err := c.launch(&plan); err != nil {
		return err
	}
	if err := c.AwaitHealthy(ctx, plan.Nodes-1); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(writeJSON(layoutFile(c.dir), plan), c.publish())
}

// spawn needs c.mu.
func (c *Cluster) spawn(i int) error {
	p, err := startProcess(c.nodes[i].Command, c.nodes[i].Log)
	if err != nil {
		return fmt.Errorf("start node %s: %w", c.nodes[i].Name, err)
	}
	c.procs[i], c.nodes[i].PID = p, p.os.Pid
	if n := c.nodes[i]; c.opts.Exited != nil {
		go func() {
			<-p.done
			if !c.isClosed() {
				c.opts.Exited(n, p.end)
			}
		}()
	}
	return nil
}

func (c *Cluster) manifest() string { return filepath.Join(c.dir, "cluster.json") }

// publish needs c.mu.
func (c *Cluster) publish() error {
	return writeJSON(c.manifest(), map[string][]Node{"nodes": c.nodes})
}

// Resumed reports whether an earlier Start had founded the cluster.
func (c *Cluster) Resumed() bool { return c.resumed }

// Nodes describes every node, dead or alive.
func (c *Cluster) Nodes() []Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Addrs lists every node's address.
func (c *Cluster) Addrs() []string {
	var addrs []string
	for _, n := range c.Nodes() {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

func (c *Cluster) process(i int) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.procs[i]
}

func (c *Cluster) isClosed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closed
}

// Signal sends sig to node i.
func (c *Cluster) Signal(i int, sig os.Signal) error { return c.process(i).os.Signal(sig) }

// Kill ends node i as a crash would, and returns once it is gone. It may be gone already.
func (c *Cluster) Kill(i int) error { return c.process(i).kill() }

// Ended says how node i's latest process ended, and what it logged. It is nil while that runs.
func (c *Cluster) Ended(i int) (end *os.ProcessState, output string) {
	p := c.process(i)
	select {
	case <-p.done:
		return p.end, p.output()
	default:
		return nil, ""
	}
}

// Restart starts node i again, killing it first if it runs. It does not wait for
// the node to serve, which may take other nodes: see AwaitHealthy.
func (c *Cluster) Restart(i int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return errors.New("the cluster is closed")
	}
	if err := c.procs[i].kill(); err != nil {
		return err
	}
	if err := c.spawn(i); err != nil {
		return err
	}
	return c.publish()
}

// Close stops the nodes, and kills any that dawdles. Their data stays.
func (c *Cluster) Close() error {
	const grace = 5 * time.Second
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil
	}
	c.closed = true
	errs := make([]error, len(c.procs))
	var stopping sync.WaitGroup
	for i, p := range c.procs {
		if p != nil {
			stopping.Go(func() { errs[i] = p.stop(grace) })
		}
	}
	if stopping.Wait(); c.plan != nil {
		c.plan.release()
	}
	return errors.Join(append(errs, c.lock.Close())...)
}

// lockDir makes dir, and keeps other clusters out of it until the file is closed.
func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("%s is already in use by another local cluster; stop that one, or choose another directory", dir)
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return f, nil
}
