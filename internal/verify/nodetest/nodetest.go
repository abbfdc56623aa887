// Package nodetest runs a cluster inside a test's process, on real sockets and directories. See also [OnVirtualTime].
package nodetest

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/guard"
)

// Options describes a cluster.
type Options struct {
	Nodes int // 3 by default, dealt over three zones
	// Cuts are the directories at which shards start.
	Cuts     []string
	Settings *api.Settings
	// Secure gives it TLS and tokens. Its clients are then admins.
	Secure bool
	// Configure, if set, may change each node's configuration before it starts.
	Configure func(i int, c *node.Config)
}

// A Cluster lasts until its test ends.
type Cluster struct {
	// Authority, and Token, which is an admin's, are set if it is secured.
	Authority *guard.Authority
	Token     string

	t         testing.TB
	configs   []node.Config
	nodes     []*node.Node
	configure func(int, *node.Config)
}

// Start returns a cluster that is serving.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, configure: o.Configure}
	if o.Secure {
		var err error
		if c.Authority, err = guard.NewAuthority(); err == nil {
			c.Token, err = c.Authority.Issue(&api.Grant{Identity: "admin", Admin: true}, time.Now(), 24*time.Hour, 0)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for range cmp.Or(o.Nodes, 3) {
		c.prepare()
	}
	for i := range c.nodes {
		c.first(i)
	}
	admin := c.Client()
	founder := admin
	if o.Secure {
		founder = c.dial(c.Addrs(), c.Authority.ProveKey())
	}
	if err := founder.Init(t.Context(), c.Addrs(), o.Settings); err != nil {
		t.Fatal(err)
	}
	if err := admin.Cut(t.Context(), o.Cuts...); err != nil {
		t.Fatal(err)
	}
	return c
}

// Grow starts one more node, in the next zone, and returns its number.
func (c *Cluster) Grow() int {
	c.t.Helper()
	c.prepare()
	c.first(len(c.nodes) - 1)
	return len(c.nodes) - 1
}

func (c *Cluster) prepare() {
	t, i := c.t, len(c.nodes)
	world, addr := node.World{Memory: vfs.NewMem()}, ""
	if virtual != nil {
		world.Disk, world.Dial = vfs.NewMem(), virtual.dial // on a real disk, a node pauses while Pebble holds a mutex
		world.Listener, addr = virtual.listen("")
	} else if listener, err := listen(); err != nil {
		t.Fatal(err)
	} else {
		world.Listener, addr = listener, listener.Addr().String()
	}
	name := fmt.Sprint("n", i+1)
	c.configs = append(c.configs, node.Config{
		Name: name, Zone: string(rune('a' + i%3)), Addr: addr, Dir: t.TempDir(), CacheBytes: 64 << 20,
		Log:   slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", name),
		World: world,
	})
	if c.Authority != nil {
		if err := node.SaveAuthority(cmp.Or(world.Disk, vfs.Default), c.configs[i].Dir, c.Authority); err != nil {
			t.Fatal(err)
		}
	}
	c.nodes = append(c.nodes, nil)
	t.Cleanup(func() { c.Stop(i) })
}

func (c *Cluster) first(i int) {
	if c.configs[i].Join = c.Addrs(); c.configure != nil {
		c.configure(i, &c.configs[i])
	}
	c.Restart(i)
}

// Addrs is where the nodes listen.
func (c *Cluster) Addrs() (addrs []string) {
	for _, config := range c.configs {
		addrs = append(addrs, config.Addr)
	}
	return addrs
}

// Client is a new client of these nodes, or of all.
func (c *Cluster) Client(nodes ...int) *client.Client {
	c.t.Helper()
	var addrs []string
	for _, i := range nodes {
		addrs = append(addrs, c.configs[i].Addr)
	}
	if len(nodes) == 0 {
		addrs = c.Addrs()
	}
	return c.dial(addrs, c.Token)
}

func (c *Cluster) dial(addrs []string, token string) *client.Client {
	c.t.Helper()
	cl, err := client.Dial(addrs, client.WithToken(token), Network())
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = cl.Close() })
	return cl
}

// Node is a running node, or nil.
func (c *Cluster) Node(i int) *node.Node { return c.nodes[i] }

// Config is how a node will next be started.
func (c *Cluster) Config(i int) *node.Config { return &c.configs[i] }

// Stop stops a node, if it is running.
func (c *Cluster) Stop(i int) {
	if n := c.nodes[i]; n != nil {
		if err := n.Stop(); err != nil && !errors.Is(err, node.ErrRemoved) {
			c.t.Errorf("node %s had failed: %v", c.configs[i].Name, err)
		}
		c.nodes[i] = nil
	}
}

// Restart starts a node again, stopping it first if need be.
func (c *Cluster) Restart(i int) {
	c.t.Helper()
	c.Stop(i)
	if config := &c.configs[i]; virtual != nil && config.World.Listener == nil {
		config.World.Listener, _ = virtual.listen(config.Addr)
	}
	n, err := node.Start(c.configs[i])
	if err != nil {
		c.t.Fatal(err)
	}
	c.nodes[i], c.configs[i].World.Listener = n, nil
}

// listen takes a loopback address of its own where the system has more than one. While
// a node is stopped, no other test's listener or connection can then take its port.
func listen() (net.Listener, error) {
	if l, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(254), rand.N(256), 1+rand.N(254))); err == nil {
		return l, nil
	}
	return net.Listen("tcp", "127.0.0.1:0")
}
