package node_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// missesPresent is an error if the node serves a tree with "past" and without "present".
func missesPresent(t *testing.T, c *client.Client) error {
	t.Helper()
	expectSoon(t, c, "past")
	tx, err := c.Begin(t.Context())
	must(t, err)
	if _, err = tx.ReadFile("present"); errors.Is(err, workspace.NotExist) {
		return errors.New("an acknowledged file is absent")
	}
	return err
}

// growElsewhere moves a lone founder to another machine, grows the cluster there, and stops it. Then it gives n1 its first machine back.
func growElsewhere(t *testing.T) *nodetest.Cluster {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	put(t, c.Client(), "past")
	c.Stop(0)
	config := c.Config(0)
	home := *config
	config.Dir, config.World.Memory = t.TempDir(), vfs.NewMem()
	must(t, os.CopyFS(config.Dir, os.DirFS(home.Dir)))
	c.Restart(0)
	expectUnconfirmed(t, c)
	must(t, c.Client().ConfirmDisk(t.Context(), "n1")) // rightly, for this copy is the latest
	c.Grow()
	c.Grow()
	awaitShards(t, c.Client(0), everyShardHas(3))
	put(t, c.Client(), "present")
	for i := range 3 {
		c.Stop(i)
	}
	*c.Config(0) = home
	return c
}

// The first machine has seen every write to its own directory, and that names nobody to ask.
func TestALoneFounderStartedAtHomeAfterItsCopyGrewElsewhere(t *testing.T) {
	t.Parallel()
	c := growElsewhere(t)
	c.Restart(0)
	knownbug.Expect(t, "a-directory-that-ran-elsewhere-is-trusted-at-home", missesPresent(t, c.Client(0)), "an acknowledged file is absent")
}

func TestALoneFounderThatAlwaysAsksWaitsAtHome(t *testing.T) {
	t.Parallel()
	c := growElsewhere(t)
	c.Config(0).AlwaysAskPeers = true
	c.Restart(0)
	expectUnconfirmed(t, c)
	c.Restart(1)
	c.Restart(2)
	expectSoon(t, c.Client(0), "past", "present")
}

// It knows that its own shards have grown, which must not pass for a refutation of the copy's confirmation.
func TestALoneFounderThatHasGrownAtHomeStopsWhenItMeetsItsCluster(t *testing.T) {
	t.Parallel()
	c := growElsewhere(t)
	c.Restart(0)
	joiner := c.Grow()
	awaitShards(t, c.Client(0), everyShardHas(2))
	c.Stop(joiner)
	c.Stop(0)

	wait := startToFail(t, *c.Config(0))
	c.Restart(1)
	c.Restart(2)
	if err := wait(); !errors.Is(err, replication.ErrTwoHistories) {
		t.Fatalf("the founder ended with %v", err)
	}
	expectSoon(t, c.Client(1, 2), "past", "present")
}

// forkAndGrow confirms n1's old copy while n2 and n3 are down, and has new nodes join it. It returns with all of them stopped.
func forkAndGrow(t *testing.T, joiners int) (c *nodetest.Cluster, astray []int) {
	c, restore := outgrow(t, false)
	put(t, c.Client(), "present")
	awaitWhole(t, c.Client())
	c.Stop(1)
	c.Stop(2)
	restore()
	c.Restart(0)
	expectUnconfirmed(t, c)
	must(t, c.Client(0).ConfirmDisk(t.Context(), "n1"))
	astray = []int{0}
	for range joiners {
		astray = append(astray, c.Grow())
	}
	awaitShards(t, c.Client(0), func(shards []*api.ShardStatus) bool {
		return !slices.ContainsFunc(shards, func(s *api.ShardStatus) bool { return len(s.Replicas) < len(astray) })
	})
	put(t, c.Client(0), "astray")
	for _, i := range astray {
		c.Stop(i)
		c.Config(i).Join = nil // so only n1 ever meets the cluster
	}
	return c, astray
}

func TestAWronglyConfirmedFounderThatHasGainedVotersStopsWithThem(t *testing.T) {
	t.Parallel()
	for _, joiners := range []int{1, 2} {
		t.Run(fmt.Sprint(joiners), func(t *testing.T) {
			t.Parallel()
			c, astray := forkAndGrow(t, joiners)
			var waits []func() error
			for _, i := range astray {
				waits = append(waits, startToFail(t, *c.Config(i)))
			}
			expectSoon(t, c.Client(astray[1]), "past", "astray")
			c.Restart(1)
			c.Restart(2)
			for i, wait := range waits {
				if err := wait(); !errors.Is(err, replication.ErrTwoHistories) || !strings.Contains(err.Error(), "two histories") {
					t.Fatalf("n%d ended with %v", astray[i]+1, err)
				}
				if n, err := node.Start(*c.Config(astray[i])); err == nil {
					t.Fatal("it started again", n.Stop())
				}
			}
			expectSoon(t, c.Client(1, 2), "past", "present")

			c.Config(0).Dir = t.TempDir()
			c.Restart(0)
			expectSoon(t, c.Client(0), "past", "present")
			status, err := c.Client(0).Status(t.Context())
			must(t, err)
			slices.SortFunc(status.Nodes, func(a, b *api.NodeStatus) int { return strings.Compare(a.Name, b.Name) }) // they join in any order
			for i, n := range status.Nodes {
				if n.Addr != c.Config(i).Addr {
					t.Errorf("the cluster has taken in %s at %s", n.Name, n.Addr)
				}
			}
		})
	}
}

// The member has missed the confirmation, and meets shards that have grown since.
func TestAMemberThatWasAwayAcceptsARightConfirmation(t *testing.T) {
	t.Parallel()
	c := withUnreachable(t)
	c.Stop(1)
	rebootFounder(c)
	c.Restart(0)
	expectUnconfirmed(t, c)
	must(t, c.Client(0).ConfirmDisk(t.Context(), "n1"))
	c.Grow()
	for poll := time.Tick(50 * time.Millisecond); c.Node(0).Host().Alone(); {
		<-poll
	}
	put(t, c.Client(0), "present")
	c.Config(1).Addr = c.Config(1).Listen
	c.Restart(1)
	expectSoon(t, c.Client(1), "past", "present")
	awaitShards(t, c.Client(0), everyShardHas(3))
}

// No other node is up to tell it, and the only voter that its map names is one of those.
func TestANodeFindsTheSystemShardByItsOwnReplica(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	awaitWhole(t, c.Client())
	for i := range 3 {
		c.Stop(i)
	}
	must(t, node.ForgetGrowth(*c.Config(2)))
	c.Restart(2)
	eventually(t, "its map has all three voters", func() bool {
		return len(c.Node(2).Router().Directory.Essentials().Shards[0].Voters) == 3
	})
}
