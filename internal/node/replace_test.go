package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// Two nodes each have the last good copy but one of what the other has lost, and the third is away.
func TestDamageOnTwoNodesCostsNoGoodCopy(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Cuts: []string{"a", "b"}})
	files := map[string][]byte{"a/f": noise(), "b/f": noise()}
	for name, data := range files {
		commitFile(t, c.Client(), name, data)
	}
	message := longMessage()
	tx, err := c.Client().Begin(t.Context())
	must(t, err)
	must(t, tx.WriteFile("c", nil, 0o644))
	_, err = tx.Commit(message)
	must(t, err)
	intoFiles(t, c)
	flipBit(t, c.Config(0), files["a/f"])
	flipBit(t, c.Config(0), []byte(message))
	flipBit(t, c.Config(1), files["b/f"])
	supervise(t, c, 0)
	supervise(t, c, 1)

	expectAll := func() {
		t.Helper()
		for name, want := range files {
			for i := range 2 {
				if got, err := readFile(t, c.Client(i), name); err != nil || !bytes.Equal(got, want) {
					t.Fatalf("%s through node %d: %d bytes, %v", name, i, len(got), err)
				}
			}
		}
		if outcome, err := c.Client(0, 1).Outcome(t.Context(), tx.ID()); err != nil || !outcome.Committed {
			t.Fatalf("the outcome is %+v, %v", outcome, err)
		}
	}
	untilStatus(t, c.Client(0), "both nodes report their damage", func(s *api.StatusResponse) bool {
		expectAll()
		return saysInAdvice(s, "The store of n1 is damaged") && saysInAdvice(s, "The store of n2 is damaged")
	})
	put(t, c.Client(0, 1), "a/meanwhile") // the two still make a majority
	if aside := append(setAside(*c.Config(0)), setAside(*c.Config(1))...); len(aside) > 0 {
		t.Fatalf("set aside while it was needed: %v", aside)
	}

	c.Restart(2)
	untilStatus(t, c.Client(2), "both are refilled", func(s *api.StatusResponse) bool {
		return len(s.Advice) == 2 && strings.Count(strings.Join(s.Advice, ""), "Delete that") == 2 && allWhole(s)
	})
	expectAll()
	expect(t, c.Client(), "a/meanwhile")
}

func TestAnOnlyReplicaIsNeverSetAside(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}})
	bad := noise()
	commitFile(t, c.Client(), "bad", bad)
	intoFiles(t, c)
	c.Restart(0)
	put(t, c.Client(), "good")
	c.Stop(0)
	config := c.Config(0)
	flipBit(t, config, bad)
	c.Restart(0)
	if _, err := readFile(t, c.Client(), "bad"); !errors.Is(err, workspace.Corrupt) {
		t.Errorf("reading the damaged file: %v", err)
	}
	if _, err := readFile(t, c.Client(), "bad"); err == nil || !strings.Contains(err.Error(), "has failed its checksum") {
		t.Errorf("the bad block has been read again: %v", err)
	}
	untilStatus(t, c.Client(), "status advises a backup", func(s *api.StatusResponse) bool { return saysInAdvice(s, "restore a backup") })
	put(t, c.Client(), "later")
	expect(t, c.Client(), "good", "later")
	c.Stop(0)

	for _, lost := range []string{"[ms]*MANIFEST-*", "*"} {
		names, _ := filepath.Glob(filepath.Join(config.Dir, "store", lost)) // first the marker, and the spare by which it would be made again
		for _, name := range names {
			must(t, os.Remove(name))
		}
		if n, err := node.Start(*config); err == nil {
			t.Errorf("without %s, it started", lost)
			must(t, n.Stop())
		} else if !errors.Is(err, workspace.Corrupt) || !strings.Contains(err.Error(), "left as it is") {
			t.Errorf("without %s: %v", lost, err)
		}
	}
	if aside := setAside(*config); len(aside) > 0 {
		t.Errorf("set aside: %v", aside)
	}
}

// The leader finds its bad sector as it refills another node, and so cannot be spared yet.
func TestALeaderWithABadSectorHandsOverAndIsReplaced(t *testing.T) {
	var failing atomic.Pointer[node.Config]
	c := nodetest.Start(t, nodetest.Options{Configure: func(_ int, config *node.Config) {
		config.World.Disk = errorfs.Wrap(node.Disk(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			bad := failing.Load()
			if bad != nil && op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && strings.HasPrefix(op.Path, bad.Dir) &&
				strings.HasSuffix(op.Path, ".blob") && len(setAside(*bad)) == 0 {
				return syscall.EIO
			}
			return nil
		}))
	}})
	data := noise()
	commitFile(t, c.Client(), "f", data)
	intoFiles(t, c)
	stops := []func(){supervise(t, c, 0), supervise(t, c, 1), supervise(t, c, 2)}
	var leader int
	untilStatus(t, c.Client(), "all are ready", func(s *api.StatusResponse) bool {
		tree := s.Shards[slices.IndexFunc(s.Shards, func(s *api.ShardStatus) bool { return strings.HasPrefix(s.Start, "tree") })]
		_, _ = fmt.Sscanf(tree.Leader, "n%d", &leader)
		return allWhole(s)
	})
	leader--
	wiped := (leader + 1) % 3
	stops[wiped]()
	must(t, os.RemoveAll(c.Config(wiped).Dir))
	failing.Store(new(*c.Config(leader)))
	supervise(t, c, wiped)
	untilStatus(t, c.Client(wiped), "the wiped node is refilled", allWhole)
	untilStatus(t, c.Client(wiped), "the bad disk is refilled", func(s *api.StatusResponse) bool {
		if got, err := readFile(t, c.Client(leader, wiped), "f"); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("got %d bytes, %v", len(got), err)
		}
		return saysInAdvice(s, "Delete that") && allWhole(s)
	})
}

func TestTheReplicasOnAStalledDiskAreRebuilt(t *testing.T) {
	var stalled atomic.Bool
	resume := make(chan struct{})
	defer close(resume)
	c := nodetest.Start(t, nodetest.Options{Nodes: 4, Settings: &api.Settings{RepairAfterMs: 1000}, Configure: func(i int, config *node.Config) {
		config.World.Disk = errorfs.Wrap(node.Disk(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == 0 && stalled.Load() && op.Kind == errorfs.OpFileWrite {
				<-resume
			}
			return nil
		}))
	}})
	others := c.Client(1, 2, 3)
	untilStatus(t, others, "all are ready", allWhole)
	stalled.Store(true)
	untilStatus(t, others, "the shards have left n1", func(s *api.StatusResponse) bool {
		put(t, others, "f")
		return len(s.Advice) > 0 && !slices.ContainsFunc(s.Shards, func(s *api.ShardStatus) bool { return s.UnderReplicated || slices.Contains(s.Replicas, "n1") })
	})
}

// noise does not compress, so it can be found in the store's files.
func noise() []byte {
	data := make([]byte, 40<<10)
	rand.Read(data)
	return data
}

func longMessage() (message string) {
	for len(message) < 2000 {
		message += rand.Text()
	}
	return message
}

// intoFiles leaves every node stopped, with all that has been committed in tables and files of contents.
func intoFiles(t *testing.T, c *nodetest.Cluster) {
	untilStatus(t, c.Client(), "all are ready", allWhole)
	for i := range c.Addrs() {
		c.Restart(i) // and it is ready only once it has applied everything
		untilStatus(t, c.Client(), "all are ready", allWhole)
		c.Restart(i)
	}
	for i := range c.Addrs() {
		c.Stop(i)
	}
}

// flipBit damages each copy of data in a node's files of contents.
func flipBit(t *testing.T, config *node.Config, data []byte) {
	t.Helper()
	names, _ := filepath.Glob(filepath.Join(config.Dir, "store", "*.blob"))
	part, flipped := data[len(data)/2:][:32], false
	for _, name := range names {
		stored, err := os.ReadFile(name)
		must(t, err)
		for i := bytes.Index(stored, part); i >= 0; i = bytes.Index(stored, part) {
			stored[i], flipped = stored[i]^1, true
		}
		must(t, os.WriteFile(name, stored, 0o600))
	}
	if !flipped {
		t.Fatalf("%s does not have that in a file of contents", config.Name)
	}
}

// supervise runs a stopped node as mews does, so that it starts again after it has set its store aside.
func supervise(t *testing.T, c *nodetest.Cluster, i int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	config, stopped := *c.Config(i), make(chan error, 1)
	go func() { stopped <- node.Run(ctx, config) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-stopped; err != nil {
			t.Errorf("%s had failed: %v", config.Name, err)
		}
	})
	t.Cleanup(stop)
	return stop
}

func untilStatus(t *testing.T, c *client.Client, what string, done func(*api.StatusResponse) bool) {
	t.Helper()
	for poll, end := time.Tick(100*time.Millisecond), time.Now().Add(90*time.Second); ; <-poll {
		status, err := c.Status(t.Context())
		if err == nil && done(status) {
			return
		} else if time.Now().After(end) {
			t.Fatalf("still waiting until %s: %v, %v", what, status, err)
		}
	}
}

func saysInAdvice(s *api.StatusResponse, text string) bool {
	return strings.Contains(strings.Join(s.Advice, "\n"), text)
}

func allWhole(s *api.StatusResponse) bool {
	return !slices.ContainsFunc(s.Shards, (*api.ShardStatus).GetUnderReplicated) && !slices.ContainsFunc(s.Nodes, func(n *api.NodeStatus) bool { return !n.Ready })
}
