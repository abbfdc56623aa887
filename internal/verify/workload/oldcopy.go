package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
)

// OldCopyKind names the fault of an OldCopyTrial.
const OldCopyKind = "old-disk-after-moves"

// An OldCopyTrial puts one node back from a copy, after shards have moved and another node may have been
// removed, and leaves it with a peer that has been down for some of that. Only one disk ever loses
// anything, and the operator erases a node only once the cluster has let it go. The load judges the answers.
type OldCopyTrial struct {
	Admin *client.Client
	// Nodes has a client of each node that may be struck.
	Nodes map[string]*client.Client
	// Down kills a node, and keeps it down until up is called.
	Down func(name string) (up func())
	// Copy copies a node's disk, or chooses a copy made earlier. PutBack gives that to the node, which is down.
	Copy func(name string) (putBack func())
	// Dismiss allows a node to stop for having been removed, and Erase empties the disk of one that is down.
	Dismiss, Erase func(name string)
	Logf           func(format string, args ...any)
}

// Strike needs a whole cluster in three zones. It returns with every node started, and the name of one that Finish must see to.
func (t OldCopyTrial) Strike(ctx context.Context, rng *rand.Rand) (leaver string, _ error) {
	status, err := t.Admin.Status(ctx)
	if err != nil {
		return "", err
	}
	leaver, old, laggard := t.cast(rng, status.Nodes)
	if laggard == "" {
		return "", nil
	}
	lagsAfter := time.Duration(rng.IntN(2) * rng.IntN(int(8*time.Second)))
	t.Logf("%s is copied, %s goes down %v later, and %q is to be removed", old, laggard, lagsAfter.Round(time.Millisecond), leaver)
	putBack := t.Copy(old)
	lagging := make(chan func(), 1)
	go func() {
		Sleep(ctx, lagsAfter)
		lagging <- t.Down(laggard)
	}()
	removed := leaver != "" && t.tryToRemove(ctx, leaver)
	if removed {
		defer t.Down(leaver)()
		t.Erase(leaver)
	}
	laggardUp := <-lagging
	Sleep(ctx, 2*time.Second) // for commits that the laggard lacks

	oldUp := t.Down(old)
	for _, n := range status.Nodes {
		if spared := rng.IntN(4) == 0; !spared && n.Name != old && n.Name != laggard {
			defer t.Down(n.Name)()
		}
	}
	t.Logf("%s is put back, and %s returns; %q has been removed: %v", old, laggard, leaver, removed)
	putBack()
	oldUp()
	laggardUp()
	Sleep(ctx, time.Second)
	if removed { // it is gone for good, so an operator may say so to whoever has not heard
		soon, cancel := context.WithTimeout(ctx, 3*time.Second)
		_ = t.Nodes[old].DeclareLost(soon, leaver)
		cancel()
	}
	Sleep(ctx, 5*time.Second)
	return leaver, nil
}

// cast picks nodes in three zones. There is a leaver only if its zone has another node.
func (t OldCopyTrial) cast(rng *rand.Rand, all []*api.NodeStatus) (leaver, old, laggard string) {
	nodes := slices.DeleteFunc(slices.Clone(all), func(n *api.NodeStatus) bool { return t.Nodes[n.Name] == nil })
	rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	take := func(suits func(*api.NodeStatus) bool) string {
		i := slices.IndexFunc(nodes, suits)
		if i < 0 {
			return ""
		}
		taken := nodes[i]
		nodes = slices.DeleteFunc(nodes, func(n *api.NodeStatus) bool { return n.Zone == taken.Zone })
		return taken.Name
	}
	leaver = take(func(n *api.NodeStatus) bool {
		return slices.ContainsFunc(all, func(other *api.NodeStatus) bool { return other != n && other.Zone == n.Zone })
	})
	old = take(func(*api.NodeStatus) bool { return true })
	return leaver, old, take(func(*api.NodeStatus) bool { return true })
}

// tryToRemove gives up after a while, since the cluster may rightly wait for the laggard.
func (t OldCopyTrial) tryToRemove(ctx context.Context, name string) (removed bool) {
	t.Dismiss(name)
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end) && Sleep(ctx, 500*time.Millisecond); {
		soon, cancel := context.WithTimeout(ctx, 5*time.Second)
		removed = t.Admin.Drain(soon, name, true) == nil && t.Admin.Remove(soon, name) == nil
		if cancel(); removed {
			break
		}
	}
	return removed
}

// Finish makes the leaver a full member again. It may have been removed without the operator hearing
// of that, or have asked a node with an old map to let it in. Call it until it succeeds.
func (t OldCopyTrial) Finish(ctx context.Context, leaver string) error {
	if leaver == "" {
		return nil
	} else if err := t.Admin.Drain(ctx, leaver, false); err != nil {
		return err
	}
	status, err := t.Admin.Status(ctx)
	if err != nil || slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Name == leaver && n.Up && !n.Lost && !n.Draining }) {
		return err
	}
	if !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Name == leaver && !n.Lost }) {
		up := t.Down(leaver)
		t.Erase(leaver)
		up()
	}
	Sleep(ctx, 2*time.Second)
	return fmt.Errorf("%s has yet to be a member again", leaver)
}
