package node_test

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// elsewhere is a node's configuration on another machine, which has a new address.
func elsewhere(t *testing.T, config node.Config) node.Config {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	config.Addr, config.World.Listener, config.World.Memory = listener.Addr().String(), listener, vfs.NewMem()
	return config
}

// startToFail starts a node that is expected to stop by itself. The function that it returns waits for the reason.
func startToFail(t *testing.T, config node.Config) (wait func() error) {
	n, err := node.Start(config)
	must(t, err)
	t.Cleanup(func() { _ = n.Stop() })
	return func() error {
		defer time.AfterFunc(time.Minute, func() { _ = n.Stop() }).Stop()
		return n.Wait()
	}
}

// expectSoon is expect, for a node that may need longer than a client waits.
func expectSoon(t *testing.T, c *client.Client, names ...string) {
	t.Helper()
	for began, poll := time.Now(), time.Tick(100*time.Millisecond); ; <-poll {
		if _, err := c.Begin(t.Context()); err == nil {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
	expect(t, c, names...)
}

func TestOfTwoRunningCopiesOfANodeOneStops(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "past")
	c.Stop(1)
	twin := elsewhere(t, *c.Config(1))
	twin.Dir = t.TempDir()
	must(t, os.CopyFS(twin.Dir, os.DirFS(c.Config(1).Dir)))
	c.Restart(1)
	put(t, c.Client(1), "present")
	if err := startToFail(t, twin)(); !errors.Is(err, workspace.Invalid) || !strings.Contains(err.Error(), "in use elsewhere") {
		t.Fatalf("the copy ended with %v", err)
	}
	expectSoon(t, c.Client(1), "past", "present")
}

func TestADiskIsNotConfirmedWhileItsSeedsAreSilent(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	put(t, c.Client(), "past")
	rebootFounder(c)
	const nobody = "127.0.0.1:1"
	c.Config(0).Join = append(c.Addrs(), nobody)
	c.Restart(0)
	expectUnconfirmed(t, c)
	if err := c.Client().ConfirmDisk(t.Context(), "n1"); !errors.Is(err, workspace.Invalid) || !strings.Contains(err.Error(), nobody) {
		t.Fatalf("got %v, want a refusal that names the silent address", err)
	}
	must(t, c.Client().ForceConfirmDisk(t.Context(), "n1"))
	expect(t, c.Client(), "past")
}

func TestAWronglyConfirmedFounderStopsWhenItMeetsItsCluster(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*nodetest.Cluster){"at once": func(*nodetest.Cluster) {}, "after a reboot": rebootFounder} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, restore := outgrow(t, false)
			put(t, c.Client(), "present")
			c.Stop(1)
			c.Stop(2)
			restore()
			c.Restart(0)
			expectUnconfirmed(t, c)
			must(t, c.Client(0).ConfirmDisk(t.Context(), "n1"))
			put(t, c.Client(0), "astray")
			c.Stop(0)
			meanwhile(c)

			wait := startToFail(t, *c.Config(0))
			c.Restart(1)
			c.Restart(2)
			if err := wait(); err == nil || !strings.Contains(err.Error(), replication.ErrTwoHistories.Error()) {
				t.Fatalf("the founder ended with %v", err)
			}
			if n, err := node.Start(*c.Config(0)); err == nil {
				t.Fatal("it started again", n.Stop())
			}
			c.Config(0).Dir = t.TempDir()
			c.Restart(0)
			expectSoon(t, c.Client(0), "past", "present")
		})
	}
}

// putBackSingle reboots a single node on a copy of its directory, and returns why it would not start or what it has lost.
func putBackSingle(t *testing.T, wholeMachine bool) (refusal, loss error) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}, Configure: func(_ int, config *node.Config) {
		config.World.SystemDisk = vfs.NewMem()
	}})
	put(t, c.Client(), "past")
	rebootFounder(c)
	config, old, oldSystem := c.Config(0), t.TempDir(), vfs.NewMem()
	must(t, os.CopyFS(old, os.DirFS(config.Dir)))
	_, err := vfs.Clone(config.World.SystemDisk, oldSystem, "/", "/")
	must(t, err)
	c.Restart(0) // which nothing stands in the way of
	put(t, c.Client(), "present")
	rebootFounder(c)
	if config.Dir = old; wholeMachine {
		config.World.SystemDisk = oldSystem
	}
	n, err := node.Start(*config)
	if err != nil {
		return err, nil
	}
	defer func() { must(t, n.Stop()) }()
	tx, err := c.Client().Begin(t.Context())
	must(t, err)
	_, err = tx.ReadFile("present")
	return nil, err
}

func TestASingleNodeNoticesAnOldDirectoryAfterAReboot(t *testing.T) {
	t.Parallel()
	if refusal, loss := putBackSingle(t, false); refusal == nil || !strings.Contains(refusal.Error(), "is older than") {
		t.Fatalf("it started with %v, and read with %v", refusal, loss)
	}
}

// The copy is of the running node, as with a volume that loses its last writes.
func TestASingleNodeNoticesAnOldDirectoryAfterAPowerCut(t *testing.T) {
	t.Parallel()
	disk, system := vfs.NewCrashableMem(), vfs.NewCrashableMem()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}, Configure: func(_ int, config *node.Config) {
		config.World.Disk, config.World.SystemDisk = disk, system
	}})
	put(t, c.Client(), "past")
	old := disk.CrashClone(vfs.CrashCloneCfg{})
	put(t, c.Client(), "present")
	rebootFounder(c)
	config := c.Config(0)
	config.World.Disk, config.World.SystemDisk = old, system.CrashClone(vfs.CrashCloneCfg{})
	if n, err := node.Start(*config); err == nil {
		t.Errorf("it started, and stopped with %v", n.Stop())
	} else if !strings.Contains(err.Error(), "is older than") {
		t.Error(err)
	}
}

func TestASingleNodeWhoseWholeMachineIsPutBack(t *testing.T) {
	t.Parallel()
	_, loss := putBackSingle(t, true)
	if errors.Is(loss, workspace.NotExist) {
		loss = errors.New("an acknowledged file is absent")
	}
	knownbug.Expect(t, "a-single-node-serves-an-old-copy-of-its-machine", loss, "an acknowledged file is absent")
}

func TestMostOfAClusterMovesToNewAddresses(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "f")
	for i := 1; i < 3; i++ {
		c.Stop(i)
		*c.Config(i) = elsewhere(t, *c.Config(i))
	}
	for i := 1; i < 3; i++ {
		c.Config(i).Join = c.Addrs()
		c.Restart(i)
	}
	for i := range 3 {
		expectSoon(t, c.Client(i), "f")
	}
}

func TestANodeReturnsAfterAllItsPeersWereReplaced(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Settings: &api.Settings{RepairAfterMs: 500}})
	put(t, c.Client(), "f")
	c.Stop(2)
	admin := c.Client(c.Grow(), c.Grow(), c.Grow())
	expectSoon(t, admin, "f")
	awaitShards(t, admin, noneOn("n3"))
	for i, name := range []string{"n1", "n2"} {
		c.Stop(i)
		must(t, admin.DeclareLost(t.Context(), name))
		c.Grow() // the system shard needs five nodes
		awaitShards(t, admin, noneOn(name))
	}
	c.Restart(2) // the others call it
	expectSoon(t, c.Client(2), "f")
}

func TestAnEmptiedNodeIsNotRefusedByAMemberThatMissedItsMove(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "f")
	c.Stop(2)
	c.Stop(1)
	memory := c.Config(1).World.Memory // or it would wait for the third
	*c.Config(1) = elsewhere(t, *c.Config(1))
	c.Config(1).World.Memory, c.Config(1).Join = memory, c.Addrs()
	c.Restart(1)
	moved := &statepb.Member{Name: "n2", Zone: c.Config(1).Zone, Addr: c.Config(1).Addr}
	eventually(t, "the move is in the map", func() bool { return c.Node(0).Router().Directory.Named("n2").GetAddr() == moved.Addr })
	c.Stop(0)
	c.Stop(1)

	c.Restart(2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := c.Node(2).Join(ctx, moved); errors.Is(err, workspace.Exist) {
		t.Errorf("a map that nobody has borne out gave %v", err)
	}
}
