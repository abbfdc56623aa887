package node_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// awaitAdvice returns all the advice, once some of it has this text.
func awaitAdvice(t *testing.T, admin *client.Client, text string) string {
	t.Helper()
	for began, poll := time.Now(), time.Tick(50*time.Millisecond); ; <-poll {
		status, err := admin.Status(t.Context())
		must(t, err)
		if advice := strings.Join(status.Advice, "\n"); strings.Contains(advice, text) {
			return advice
		} else if time.Since(began) > time.Minute {
			t.Fatalf("the advice is %q, want %q in it", advice, text)
		}
	}
}

// n3 still takes n1 for a voter. Were n1 erased, n3 and an old copy of n2 could not tell that it had left.
func TestANodeIsNotRemovedWhileAnotherIsAway(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Settings: &api.Settings{RepairAfterMs: 500}})
	admin, ctx := c.Client(1), t.Context()
	put(t, admin, "f")
	c.Stop(2)
	for range 3 {
		c.Grow()
	}
	awaitShards(t, admin, noneOn("n3"))
	must(t, admin.Drain(ctx, "n1", true))
	awaitAdvice(t, admin, "mews node lost n3")
	c.Grow() // without which the system shard has nowhere to put its fifth voter
	awaitBareFounder(t, admin)
	awaitShards(t, admin, noneOn("n1"))
	if err := admin.Remove(ctx, "n1"); !errors.Is(err, workspace.NotEmpty) || !strings.Contains(err.Error(), "while n3 is down") {
		t.Fatalf("got %v, want a refusal that names n3", err)
	}

	c.Restart(2)
	for poll := time.Tick(100 * time.Millisecond); ; <-poll {
		if err := admin.Remove(ctx, "n1"); !errors.Is(err, workspace.NotEmpty) {
			must(t, err)
			break
		}
	}
	expect(t, admin, "f")
}

func TestAnAdminsTokenDeclaresANodeLostWhileThereIsAMajority(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Secure: true})
	admin := c.Client(0, 1)
	var err error
	c.Token, err = c.Authority.Issue(&api.Grant{Identity: "agent", Write: []string{"f"}}, time.Now(), time.Hour, 0)
	must(t, err)
	agent := c.Client(0, 1)
	awaitShards(t, admin, someOn("n3"))
	c.Stop(2)
	put(t, agent, "f") // so the other two have a leader

	if err := agent.DeclareLost(t.Context(), "n3"); !errors.Is(err, workspace.Denied) {
		t.Errorf("a token that is no admin's got %v", err)
	}
	must(t, admin.DeclareLost(t.Context(), "n3"))
	eventually(t, "n3 is shown as lost", func() bool {
		status, err := admin.Status(t.Context())
		must(t, err)
		return slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Name == "n3" && n.Lost })
	})
	expect(t, admin, "f")
}

// A lateContext ends once late says so. It is asked whenever a context is made from this one.
type lateContext struct {
	context.Context
	cancel func()
	late   func() bool
}

func (c lateContext) Done() <-chan struct{} {
	if c.late() {
		c.cancel()
	}
	return c.Context.Done()
}

func TestADeclarationThatTheSystemShardMissedIsRecordedLater(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	awaitShards(t, c.Client(), someOn("n3"))
	c.Stop(2)
	n := c.Node(0)
	// The call's time is up as soon as the node has marked n3, and so before it has told anyone.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	late := lateContext{ctx, cancel, func() bool { return n.Router().Directory.Named("n3").GetLost() }}
	eventually(t, "n3 is declared lost", func() bool {
		_, err := n.Admin().DeclareLost(late, &api.DeclareLostRequest{Node: "n3"})
		return err == nil
	})
	eventually(t, "the system shard knows", func() bool {
		response, _ := n.Router().Send(t.Context(), keys.System, &peerpb.Request{Op: &peerpb.Request_MapSince{}})
		return slices.ContainsFunc(response.GetMap().GetMembers(), func(m *statepb.Member) bool { return m.Name == "n3" && m.Lost })
	})
}

// Zone a has n1 and n4, and can spare either.
func TestTwoDrainsAtOnceDoNotEmptyAZone(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 4})
	drain := func(through int, name string, cancel bool) error {
		_, err := c.Node(through).Admin().Drain(t.Context(), &api.DrainRequest{Node: name, Cancel: cancel})
		return err
	}
	draining := func(through int, name string) bool { return c.Node(through).Router().Directory.Named(name).Draining }
	for range 5 {
		var first, second error
		var both sync.WaitGroup
		both.Go(func() { first = drain(1, "n1", false) })
		both.Go(func() { second = drain(2, "n4", false) })
		if both.Wait(); first == nil && second == nil {
			t.Fatal("both nodes of a zone are being drained")
		} else if draining(1, "n1") != (first == nil) || draining(2, "n4") != (second == nil) {
			t.Fatalf("the map does not agree with the answers: %v, and %v", first, second)
		}
		must(t, errors.Join(drain(1, "n1", true), drain(2, "n4", true)))
	}
	eventually(t, "one alone is drained", func() bool { return drain(1, "n1", false) == nil })
	must(t, drain(1, "n1", false))
}

// It can never remove its own replicas, which takes a write.
func TestANodeWhoseDiskHasStalledIsRemoved(t *testing.T) {
	t.Parallel()
	var stalled atomic.Bool
	resume := make(chan struct{})
	defer close(resume)
	c := nodetest.Start(t, nodetest.Options{Nodes: 4, Configure: func(i int, config *node.Config) {
		config.World.Disk = errorfs.Wrap(node.Disk(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == 0 && stalled.Load() && op.Kind == errorfs.OpFileWrite {
				<-resume
			}
			return nil
		}))
	}})
	admin := c.Client(1, 2, 3)
	awaitShards(t, admin, someOn("n1"))
	stalled.Store(true)
	must(t, admin.Drain(t.Context(), "n1", true))
	for began, poll := time.Now(), time.Tick(100*time.Millisecond); ; <-poll {
		put(t, admin, "f")
		if err := admin.Remove(t.Context(), "n1"); !errors.Is(err, workspace.NotEmpty) || time.Since(began) > time.Minute {
			must(t, err)
			break
		}
	}
}

func TestStatusDoesNotAdviseGivingUpTheOnlyCopyOfACommit(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "past")
	c.Stop(1)
	newest, old := c.Config(1).Dir, t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(newest)))
	c.Restart(1)
	c.Stop(2)
	put(t, c.Client(0, 1), "present")
	c.Stop(0)
	c.Stop(1)
	c.Config(1).Dir = old
	c.Restart(1)
	c.Restart(2)
	admin := c.Client(2)
	if advice := awaitAdvice(t, admin, "The disk of n2 is older"); strings.Contains(advice, "node lost") {
		t.Errorf("the advice is %q", advice)
	}

	// The machine has now seen the copy run, so the newest data needs an operator's word.
	c.Stop(1)
	c.Config(1).Dir = newest
	c.Restart(1)
	awaitAdvice(t, admin, "mews node confirm n2")
	must(t, admin.ConfirmDisk(t.Context(), "n2"))
	awaitAdvice(t, admin, "mews node lost n1")
	for poll := time.Tick(50 * time.Millisecond); admin.DeclareLost(t.Context(), "n1") != nil; <-poll {
		status, err := admin.Status(t.Context())
		if must(t, err); slices.ContainsFunc(status.Nodes, (*api.NodeStatus).GetLost) {
			break
		}
	}
	expect(t, admin, "past", "present")
}

func TestStatusSaysHowToGoOnFromTheThirdOfTwoOldDisks(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "past")
	restores := []func(){copyDisk(t, c, 0), copyDisk(t, c, 1)}
	c.Stop(1) // so that n3 must have the commit; a read through it could be answered by another replica
	put(t, c.Client(0, 2), "present")
	c.Restart(1)
	c.Stop(2)
	put(t, c.Client(0, 1), "given up")
	c.Stop(0)
	c.Stop(1)
	for i, restore := range restores {
		restore()
		c.Restart(i)
	}
	c.Restart(2)
	admin := c.Client(2)
	advice := awaitAdvice(t, admin, "The disks of n1 and n2 are older")
	if !strings.Contains(advice, "commits there without n3") || !strings.Contains(advice, "mews node confirm n1") || strings.Contains(advice, "node lost") {
		t.Errorf("the advice is %q", advice)
	}
	must(t, admin.ConfirmDisk(t.Context(), "n1"))
	expectSoon(t, admin, "past", "present")
}

func TestARebootDoesNotHideAnOldDirectory(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Configure: func(_ int, config *node.Config) { config.World.SystemDisk = vfs.NewMem() }})
	put(t, c.Client(), "past")
	c.Stop(2) // so it never hears of n1's next run
	restore := copyDisk(t, c, 0)
	put(t, c.Client(0, 1), "present")
	c.Stop(1)
	rebootFounder(c)
	restore()
	c.Restart(0)
	c.Restart(2)
	if advice := awaitAdvice(t, c.Client(2), "The disk of n1 is older"); strings.Contains(advice, "node lost") {
		t.Errorf("the advice is %q", advice)
	}
}
