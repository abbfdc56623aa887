package node_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// outgrow founds a cluster on n1 alone, writes "past", copies n1's directory, and adds two nodes.
// The function that it returns stops n1, and leaves it that copy, on a rebooted machine.
func outgrow(t *testing.T, secure bool) (c *nodetest.Cluster, restore func()) {
	c = nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: secure})
	put(t, c.Client(), "past")
	c.Stop(0)
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(c.Config(0).Dir)))
	c.Restart(0)
	must(t, c.Client().Cut(t.Context(), "m")) // a child that the copy lacks, and that began with one voter
	c.Grow()
	c.Grow()
	awaitShards(t, c.Client(0), everyShardHas(3))
	return c, func() {
		c.Stop(0)
		c.Config(0).Dir, c.Config(0).World.Memory = old, vfs.NewMem()
	}
}

func everyShardHas(replicas int) func([]*api.ShardStatus) bool {
	return func(shards []*api.ShardStatus) bool {
		for _, s := range shards {
			if len(s.Replicas) != replicas {
				return false
			}
		}
		return true
	}
}

// expectSilence outlasts the time for which a node waits for callers.
func expectSilence(t *testing.T, c *client.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
	defer cancel()
	if tx, err := c.Begin(ctx); err == nil {
		if _, err = tx.Stat("past"); err == nil {
			t.Fatal("the node answered from an old disk")
		}
	}
}

func TestAFoundersOldDiskWaitsForItsSeeds(t *testing.T) {
	t.Parallel()
	c, restore := outgrow(t, true)
	put(t, c.Client(), "a")
	put(t, c.Client(), "z")
	restore()
	c.Stop(1)
	c.Stop(2)
	c.Config(0).Join = c.Addrs()
	c.Restart(0)
	expectSilence(t, c.Client(0))

	c.Restart(1)
	c.Restart(2)
	expect(t, c.Client(0), "past", "a", "z")
	awaitWhole(t, c.Client(0))
}

func TestAFoundersOldDiskIsFoundByItsPeers(t *testing.T) {
	t.Parallel()
	c, restore := outgrow(t, false)
	put(t, c.Client(), "a")
	put(t, c.Client(), "z")
	restore()
	c.Restart(0) // its only seed is itself
	expect(t, c.Client(0), "past", "a", "z")
	awaitWhole(t, c.Client(0))
}

func TestAFoundersOldDiskGivesUpShardsThatHaveLeft(t *testing.T) {
	t.Parallel()
	c, restore := outgrow(t, false)
	c.Grow()
	admin := c.Client(1)
	awaitShards(t, admin, someOn("n4"))
	must(t, admin.Drain(t.Context(), "n1", true))
	awaitBareFounder(t, admin)
	put(t, admin, "a")
	put(t, admin, "z")
	restore()
	c.Restart(0)
	expect(t, c.Client(0), "past", "a", "z")
	awaitBareFounder(t, admin)
}

// awaitBareFounder returns once n1 is up, and has removed all its replicas.
func awaitBareFounder(t *testing.T, admin *client.Client) {
	t.Helper()
	for poll := time.Tick(100 * time.Millisecond); ; <-poll {
		status, err := admin.Status(t.Context())
		must(t, err)
		if n1 := status.Nodes[0]; n1.Up && n1.Replicas == 0 {
			return
		}
	}
}

// withUnreachable founds a cluster on n1, with a second member whose wrong address keeps it from getting any replica.
func withUnreachable(t *testing.T) *nodetest.Cluster {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: func(i int, config *node.Config) {
		if i == 1 {
			config.Listen, config.Addr = config.Addr, "127.0.0.1:1"
		}
	}})
	put(t, c.Client(0), "past")
	c.Grow()
	second, err := client.Dial([]string{c.Config(1).Listen})
	must(t, err)
	defer second.Close()
	expect(t, second, "past") // so it has joined
	return c
}

func TestALostMemberIsNoCompanyForAnOldDisk(t *testing.T) {
	t.Parallel()
	c := withUnreachable(t)
	c.Stop(1)
	must(t, c.Client(0).DeclareLost(t.Context(), "n2"))
	c.Stop(0)
	c.Config(0).Join, c.Config(0).World.Memory = []string{"127.0.0.1:2"}, vfs.NewMem()
	c.Restart(0)
	expectSilence(t, c.Client(0))
}

func TestASoleVoterHearsFromAMemberAtANewAddress(t *testing.T) {
	t.Parallel()
	c := withUnreachable(t)
	c.Stop(1)
	c.Config(0).World.Memory = vfs.NewMem()
	c.Restart(0)
	c.Config(1).Addr = c.Config(1).Listen
	c.Restart(1)
	expect(t, c.Client(0), "past")
}

func TestALoneNodeServesAfterAReboot(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	put(t, c.Client(), "f")
	c.Config(0).World.Memory = vfs.NewMem()
	c.Restart(0)
	expect(t, c.Client(), "f")
}

func TestALoneNodeGoesBackToACopyOnlyWhenTold(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	put(t, c.Client(), "past")
	c.Stop(0)
	config, old := c.Config(0), t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(config.Dir)))
	c.Restart(0)
	put(t, c.Client(), "present")
	c.Stop(0)

	config.Dir = old
	var witness string
	for range 2 { // a second try changes nothing
		n, err := node.Start(*config)
		if err == nil {
			t.Fatal("it started", n.Stop())
		}
		_, witness, _ = strings.Cut(err.Error(), "remove ")
	}
	must(t, config.World.Memory.Remove(witness))
	c.Restart(0)
	expect(t, c.Client(), "past")
}
