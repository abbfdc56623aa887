package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// abandon sends a kept transaction's commit where no node hears it, and gives up.
func abandon(t *testing.T, addrs []string, dir string, id workspace.TxnID) {
	n := faulty(loseRequest, "abandoned", 100)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := dial(t, addrs[:1], n.option(), client.WithTimeout(5*time.Minute)) // with several, it could ask one that Close has yet to reach
	tx, err := c.Resume(ctx, dir, id)
	check(t, err)
	defer tx.Close()
	go func() {
		select {
		case <-n.fired:
			c.Close() // so that it cannot ask for the outcome either
			cancel()
		case <-ctx.Done():
		}
	}()
	_, err = tx.Commit("abandoned")
	wantError(t, err, workspace.Unknown)
}

func TestACheckDoesNotSayThatACommitWhichHasLandedWouldAbort(t *testing.T) {
	t.Parallel()
	cluster, c := start(t)
	dir := t.TempDir()
	tx, err := c.BeginIn(t.Context(), dir)
	check(t, err)
	defer tx.Close()
	check(t, tx.WriteFile("f", nil, 0o644))
	abandon(t, cluster.Addrs(), dir, tx.ID())
	// The request arrives after all.
	req := &api.CommitRequest{Txn: tx.ID().String(), Snapshot: uint64(tx.Snapshot()), Changes: []*api.Change{put("f", "")}}
	_, err = api.NewMewsClient(connect(t, cluster.Addrs()[0])).Commit(t.Context(), req)
	check(t, err)
	conflicts, err := tx.Check()
	if wantError(t, err, workspace.Unknown); len(conflicts) > 0 {
		t.Errorf("it found %v", conflicts)
	}
	resp, err := api.NewMewsClient(connect(t, cluster.Addrs()[0])).Check(t.Context(), &api.CheckRequest{Txn: req.Txn, Snapshot: req.Snapshot, Changes: req.Changes})
	if err == nil || !strings.Contains(err.Error(), "has already committed") {
		t.Errorf("a node found %v (%v)", resp.GetConflicts(), err)
	}
}

func TestAChangeOverALimitCanBeDroppedAfterItsCommitWasCutOff(t *testing.T) {
	t.Parallel()
	cluster, c := start(t)
	name := strings.Repeat("n", 250)
	plant(t, c, "d/"+strings.Repeat(name+"/", 15)+name+"=1")
	dir := t.TempDir()
	tx, err := c.BeginIn(t.Context(), dir)
	check(t, err)
	defer tx.Close()
	check(t, tx.WriteFile("work", []byte("mine"), 0o644))
	check(t, tx.Rename("d", name)) // which makes a path too long
	abandon(t, cluster.Addrs(), dir, tx.ID())
	wantError(t, tx.Drop(name), workspace.Invalid) // it may yet land
	_, _, err = tx.Retry()
	wantError(t, err, workspace.TooLarge)
	check(t, tx.Drop(name))
	next, _, err := tx.Retry()
	check(t, err)
	_, err = next.Commit("")
	check(t, err)
	if data, err := c.Peek(t.Context(), "work"); string(data) != "mine" {
		t.Errorf("the work is %q (%v)", data, err)
	}
}
