package node_test

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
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

// copyDisk restarts a node, and copies its directory meanwhile. The function that it returns gives the stopped node that copy.
func copyDisk(t *testing.T, c *nodetest.Cluster, i int) (restore func()) {
	c.Stop(i)
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(c.Config(i).Dir)))
	c.Restart(i)
	return func() { c.Config(i).Dir = old }
}

// rebootFounder stops n1, and clears its machine's memory.
func rebootFounder(c *nodetest.Cluster) {
	c.Stop(0)
	c.Config(0).World.Memory = vfs.NewMem()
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

// expectUnconfirmed checks that n1 tells both operators and agents what to do.
func expectUnconfirmed(t *testing.T, c *nodetest.Cluster) {
	t.Helper()
	const remedy = "mews node confirm n1"
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for admin, poll := c.Client(0), time.Tick(50*time.Millisecond); ; <-poll {
		status, err := admin.Status(ctx)
		must(t, err)
		if status.Nodes[0].Unconfirmed && strings.Contains(strings.Join(status.Advice, "\n"), remedy) {
			break
		}
	}
	agent, err := client.Dial(c.Addrs()[:1], client.WithToken(c.Token), client.WithTimeout(2*time.Second))
	must(t, err)
	defer agent.Close()
	if _, err := agent.Begin(ctx); !errors.Is(err, workspace.Unavailable) || !strings.Contains(err.Error(), remedy) {
		t.Fatalf("got %v, want a refusal that names the remedy", err)
	}
}

// expectSilence outlasts several rounds of calls between nodes.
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

// A member that knows nothing new proves nothing: the shards may have gone to nodes that joined while it was away.
func TestASoleVoterIsNotConfirmedByAMemberThatWasAway(t *testing.T) {
	t.Parallel()
	c := withUnreachable(t)
	c.Stop(1)
	restore := copyDisk(t, c, 0)
	later := []int{c.Grow(), c.Grow(), c.Grow()} // the last is in the zone of the one that is away
	awaitShards(t, c.Client(0), func(shards []*api.ShardStatus) bool {
		return !slices.ContainsFunc(shards, func(s *api.ShardStatus) bool { return len(s.Replicas) < 3 })
	})
	put(t, c.Client(0), "present")
	for _, i := range later {
		c.Stop(i)
	}
	rebootFounder(c)
	restore()
	c.Config(1).Addr = c.Config(1).Listen
	c.Restart(1)
	c.Restart(0)
	expectSilence(t, c.Client(0, 1))

	for _, i := range later {
		c.Restart(i)
	}
	expect(t, c.Client(0), "past", "present")
}

func TestASoleVoterIsConfirmedThroughAMemberAtANewAddress(t *testing.T) {
	t.Parallel()
	c := withUnreachable(t)
	rebootFounder(c)
	c.Restart(0)
	c.Config(1).Addr = c.Config(1).Listen
	c.Restart(1)
	expectUnconfirmed(t, c)
	must(t, c.Client(1).ConfirmDisk(t.Context(), "n1"))
	expect(t, c.Client(0), "past")
}

// The second node has missed the last commit, so the two of them are a majority that knows nothing of it.
func TestADiskFromWhenThereWereTwoNodesWaitsForTheThird(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	put(t, c.Client(), "past")
	c.Grow()
	awaitShards(t, c.Client(0), everyShardHas(2))
	restore := copyDisk(t, c, 0)
	c.Grow()
	awaitShards(t, c.Client(0), everyShardHas(3))
	c.Stop(1)
	put(t, c.Client(0), "present")
	c.Stop(2)
	rebootFounder(c)
	restore()
	c.Restart(0)
	c.Restart(1)
	expectSilence(t, c.Client(0, 1))

	c.Restart(2)
	expect(t, c.Client(0), "past", "present")
}

func TestAFoundersOldDiskWaitsHoweverLongNobodyAnswers(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testing.T, *nodetest.Cluster, vfs.FS){
		"after a reboot":   func(*testing.T, *nodetest.Cluster, vfs.FS) {},
		"without a reboot": func(_ *testing.T, c *nodetest.Cluster, memory vfs.FS) { c.Config(0).World.Memory = memory },
		"with a seed in another cluster": func(t *testing.T, c *nodetest.Cluster, _ vfs.FS) {
			c.Config(0).Join = nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, restore := outgrow(t, false)
			put(t, c.Client(), "present")
			c.Stop(1)
			c.Stop(2)
			memory := c.Config(0).World.Memory
			restore()
			prepare(t, c, memory)
			c.Restart(0)
			c.Restart(0) // which the machine can vouch for, though not for what came before
			expectSilence(t, c.Client(0))
			expectUnconfirmed(t, c)

			c.Restart(1)
			c.Restart(2)
			expect(t, c.Client(0), "past", "present")
			awaitWhole(t, c.Client(0))
		})
	}
}

func TestAnOldDiskThatCanReachItsClusterCannotBeConfirmed(t *testing.T) {
	t.Parallel()
	c, restore := outgrow(t, false)
	put(t, c.Client(), "present")
	restore()
	c.Restart(0)
	if err := c.Client(1).ConfirmDisk(t.Context(), "n1"); !errors.Is(err, workspace.Invalid) {
		t.Fatalf("got %v, want a refusal", err)
	}
	expect(t, c.Client(0), "past", "present")
}

func TestALoneNodeNeedsConfirmingAfterEachRebootOnly(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: true})
	put(t, c.Client(), "past")
	keyHolder, err := client.Dial(c.Addrs(), client.WithToken(c.Authority.ProveKey())) // no token can be checked until the node serves
	must(t, err)
	defer keyHolder.Close()
	for range 2 {
		rebootFounder(c)
		c.Restart(0)
		expectUnconfirmed(t, c)
		must(t, keyHolder.ConfirmDisk(t.Context(), "n1"))
		expect(t, c.Client(), "past")
		c.Restart(0)
		expect(t, c.Client(), "past")
	}
}

func startSingle(t *testing.T) *nodetest.Cluster {
	return nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}})
}

func TestASingleNodeServesAfterAReboot(t *testing.T) {
	t.Parallel()
	c := startSingle(t)
	put(t, c.Client(), "f")
	rebootFounder(c)
	c.Restart(0)
	expect(t, c.Client(), "f")
}

func TestASingleNodeRefusesJoins(t *testing.T) {
	t.Parallel()
	c := startSingle(t)
	for _, name := range []string{"n2", "n1"} {
		joiner := *c.Config(0)
		joiner.Name, joiner.Dir, joiner.Addr, joiner.Listen = name, t.TempDir(), "127.0.0.1:1", "127.0.0.1:0"
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := node.Run(ctx, joiner); err == nil || !strings.Contains(err.Error(), "founded with --single") {
			t.Errorf("%s got %v, want a refusal that says why", name, err)
		}
	}
}

// A node's --join often names the node itself, and its request may arrive just after it has been founded.
func TestASingleNodeIsNotStoppedByRefusingItself(t *testing.T) {
	t.Parallel()
	founded := make(chan struct{})
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}, Configure: func(_ int, config *node.Config) {
		const slowAlias = "127.0.0.1:1"
		self := config.Addr
		config.Join = []string{slowAlias}
		config.World.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == slowAlias {
				select {
				case <-founded:
				case <-ctx.Done():
				}
			}
			return new(net.Dialer).DialContext(ctx, "tcp", self)
		}
	}})
	close(founded)
	for admin, poll := c.Client(), time.Tick(50*time.Millisecond); ; <-poll {
		status, err := admin.Status(t.Context())
		if must(t, err); status.Nodes[0].Ready { // which it is only once it has stopped trying to join
			return
		}
	}
}

func TestASingleNodeGoesBackToACopyOnlyWhenTold(t *testing.T) {
	t.Parallel()
	c := startSingle(t)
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

// A replica's first start is like one after a reboot: it must hear from all its peers, and cannot once one of them has died.
func TestANewClusterCanLoseANodeAsSoonAsItIsFounded(t *testing.T) {
	t.Parallel()
	for range 10 {
		c := nodetest.Start(t, nodetest.Options{})
		for i := range 3 {
			for _, g := range c.Node(i).Host().Groups() {
				if g.VotesAs() == 0 {
					t.Fatalf("node %d does not yet vote in shard %d", i, g.Descriptor().Id)
				}
			}
		}
		for i := range 3 {
			c.Stop(i)
		}
	}
}
