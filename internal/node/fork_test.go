package node_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/state/statepb"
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

// The first machine has seen every write to its own directory, and that names nobody to ask.
func TestALoneFounderStartedAtHomeAfterItsCopyGrewElsewhere(t *testing.T) {
	t.Parallel()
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
	c.Restart(0)
	knownbug.Expect(t, "a-directory-that-ran-elsewhere-is-trusted-at-home", missesPresent(t, c.Client(0)), "an acknowledged file is absent")
}

// awaitCompany returns the shards of a node once it is the sole voter of none.
func awaitCompany(n *node.Node) (shards []*statepb.Descriptor) {
	for poll := time.Tick(50 * time.Millisecond); n.Host().Alone(); {
		<-poll
	}
	for _, g := range n.Host().Groups() {
		shards = append(shards, g.Descriptor())
	}
	return shards
}

// The founder is shown the cluster's shards as it is when they meet. The other nodes
// stay down, because what Raft makes of two histories depends on timing.
func TestAWronglyConfirmedFounderThatHasGainedAVoter(t *testing.T) {
	t.Parallel()
	c, restore := outgrow(t, false)
	put(t, c.Client(), "present")
	theirs := awaitCompany(c.Node(0))
	c.Stop(1)
	c.Stop(2)
	restore()
	c.Restart(0)
	expectUnconfirmed(t, c)
	must(t, c.Client(0).ConfirmDisk(t.Context(), "n1"))
	c.Grow()
	awaitShards(t, c.Client(0), everyShardHas(2))
	awaitCompany(c.Node(0))

	var loss error
	if c.Node(0).Host().CheckHistory(theirs) == nil {
		loss = missesPresent(t, c.Client(0))
	}
	knownbug.Expect(t, "a-mistaken-confirmation-is-believed-and-never-noticed", loss, "an acknowledged file is absent")
}
