package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// wouldWait asks until a new task would have to wait to make some changes, or the time is up.
func wouldWait(t *testing.T, node api.MewsClient, c *client.Client, patience time.Duration, changes ...*api.Change) bool {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		now := uint64(begin(t, c).Snapshot())
		resp, err := node.Check(t.Context(), &api.CheckRequest{Txn: workspace.TxnID{}.String(), Snapshot: now, Age: now, Changes: changes})
		if check(t, err); resp.Reserved || time.Now().After(deadline) {
			return resp.Reserved
		}
	}
}

// holdsAlone asks until tx is the only holder, or a minute is up. The reservations of a task's earlier attempt linger for a moment.
func holdsAlone(t *testing.T, c *client.Client, tx *client.Txn) bool {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		status, err := c.Status(t.Context())
		if check(t, err); len(status.Holders) == 1 && status.Holders[0].Txn == tx.ID().String() {
			return true
		}
	}
	return false
}

func TestATaskHoldsWhatItSearchesWalksOrRenamesAgainstOnlyThoseWhoWouldChangeIt(t *testing.T) {
	t.Parallel()
	remove := func(path string) *api.Change { return &api.Change{Path: path, Op: &api.Change_Remove_{}} }
	grep := func(q client.Query) func(*client.Txn) error {
		return func(tx *client.Txn) error { return tx.Grep(".", q, func(client.Match) error { return nil }) }
	}
	for name, scene := range map[string]struct {
		rely       func(*client.Txn) error
		wait, pass []*api.Change
	}{
		"grep": {
			grep(client.Query{Pattern: "Open"}),
			[]*api.Change{put("b/new", "Open()"), put("a/sub/use", "gone"), remove("a/sub/use"), move("a/sub", "c"), patchOf("a/board", "", "Open\n"), patchOf("a/board", "row 1", "Open")},
			[]*api.Change{put("b/new", "Close()"), put("a/sub/use", "above\nOpen()\n"), remove("a/board"), patchOf("a/board", "", "row 3\n"), patchOf("a/board", "row 1", "taken")},
		},
		"grep with line numbers": {
			grep(client.Query{Pattern: "Open", LineNumbers: true}),
			[]*api.Change{put("a/sub/use", "above\nOpen()\n")},
			[]*api.Change{put("a/sub/use", "Open()\nbelow\n")},
		},
		"glob": {
			func(tx *client.Txn) error {
				return tx.Glob("**/use", func(string, workspace.Kind) error { return nil })
			},
			[]*api.Change{put("b/deep/use", ""), remove("a/sub/use")},
			[]*api.Change{put("b/new", ""), put("a/sub/use", "edited")},
		},
		"walk": {
			func(tx *client.Txn) error { _, err := perform(tx, "walk a"); return err },
			[]*api.Change{put("a/sub/new", ""), remove("a/sub/use")},
			[]*api.Change{put("b/new", ""), put("a/sub/use", "edited")},
		},
		"rename": {
			func(tx *client.Txn) error { return tx.Rename("a", "c") },
			[]*api.Change{put("a/sub/new", ""), put("a/sub/use", "edited")},
			[]*api.Change{put("b/new", "")},
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, c := start(t)
			node := api.NewMewsClient(connect(t, cluster.Addrs()[0]))
			plant(t, c, "a/sub/use=Open()\n", "a/board=row 1\nrow 2\n"+strings.Repeat("filler\n", 20_000), "b/")
			holder, err := c.Begin(t.Context(), client.Reserving(1))
			check(t, err)
			holder.Doomed()
			check(t, scene.rely(holder))
			for _, change := range scene.wait {
				if !wouldWait(t, node, c, time.Minute, change) {
					t.Fatalf("%v need not wait", change)
				}
			}
			for _, change := range scene.pass {
				if wouldWait(t, node, c, 0, change) {
					t.Errorf("%v must wait", change)
				}
			}
			commit(t, holder)
		})
	}
}

func TestATaskThatSearchesFromTheRootLandsBesideWritersOfWhatItFinds(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		cluster, c := startSingle(t)
		node := api.NewMewsClient(connect(t, cluster.Addrs()[0]))
		land(t, c, "a/use", "Open()")
		attempt, rival := 0, make(chan error, 1)
		check(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
			attempt++
			check(t, tx.Grep(".", client.Query{Pattern: "Open"}, func(client.Match) error { return nil }))
			if attempt < 3 {
				land(t, c, fmt.Sprint("b/", attempt), "Open()")
			} else if attempt > 3 || !holdsAlone(t, c, tx) || !wouldWait(t, node, c, time.Minute, put("b/probe", "Open()")) {
				return errors.New("its third attempt is not protected")
			} else {
				waiting := make(chan error, 100)
				other := begin(t, dial(t, cluster.Addrs(), client.WithTimeout(5*time.Minute), client.WithWaiting(func(err error) { waiting <- err })))
				check(t, other.WriteFile("b/late", []byte("Open()"), 0o644))
				go func() { _, err := other.Commit(""); rival <- err; waiting <- err }()
				wantError(t, <-waiting, workspace.Reserved, "b/late")
				land(t, c, "b/unrelated", "Close()")
			}
			return tx.WriteFile("c/out", nil, 0o644)
		}))
		check(t, <-rival)
	})
}

func TestEveryPathOfALargeCommitWaitsForAReservation(t *testing.T) {
	t.Parallel()
	cluster, c := start(t)
	land(t, c, "a/x", "0")
	hold(t, cluster, c)
	changes := []*api.Change{put("a/x", "last")}
	for _, name := range numbered("a/%d", 5500) {
		changes = append(changes, put(name, ""))
	}
	if !wouldWait(t, api.NewMewsClient(connect(t, cluster.Addrs()[0])), c, time.Minute, changes...) {
		t.Error("it need not wait")
	}
}

func TestAPlainRenameThatKeepsLosingCanReserve(t *testing.T) {
	t.Parallel()
	cluster, c := start(t)
	node := api.NewMewsClient(connect(t, cluster.Addrs()[0]))
	land(t, c, "a/0", "")
	attempt := 0
	check(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		check(t, tx.Rename("a", "b"))
		if attempt++; attempt < 3 {
			land(t, c, fmt.Sprint("a/", attempt), "")
		} else if !wouldWait(t, node, c, time.Minute, put("a/late", "")) {
			return errors.New("its third attempt is not protected")
		}
		return nil
	}, client.Plain(), client.Reserving(3)))
}

func TestATaskThatHasLostBeforeItListensStillAsksForItsTurn(t *testing.T) {
	t.Parallel()
	cluster, other := start(t)
	n := faulty(none, "a starving task", 1) // only a reservation, or a commit, names its author
	c := dial(t, cluster.Addrs(), n.option(), client.WithAuthor("a starving task"), client.WithTimeout(5*time.Minute))
	for range 10 {
		tx := begin(t, c)
		for range 2 {
			var err error
			tx, err = tx.Restart()
			check(t, err)
		}
		_, _ = tx.ReadFile("hot")
		rival := begin(t, other)
		check(t, rival.Append("hot", []byte("x")))
		_, err := rival.Commit("")
		check(t, err)
		n.charges.Store(1)
		<-tx.Doomed()
		n.wantFired(t)
		<-n.fired
	}
}
