package client_test

import (
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestARevertThatFailsHalfwayStagesNothing(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: true})
	admin, dir := cluster.Client(), t.TempDir()
	plant(t, admin, "a/x=1", "m/x=1", "z/x=1")
	mistake := made(t, admin, "put a/x 2; put a/new/f 2; put m/x 2; rm z/x; put z/x/f 2")
	token, err := admin.CreateToken(t.Context(), &api.Grant{Identity: "narrow", Read: []string{"."}, Write: []string{"a", "z"}}, time.Hour)
	check(t, err)
	tx := beginKept(t, dial(t, cluster.Addrs(), client.WithToken(token)), dir)
	_, err = tx.Revert(mistake)
	wantError(t, err, workspace.Denied, "m/x")
	if staged := tx.Changes(); len(staged) > 0 {
		t.Errorf("it has staged %v", staged)
	}

	tx = beginKept(t, admin, dir)
	_, err = tx.Revert(mistake)
	check(t, err)
	tx, err = admin.Resume(t.Context(), dir, tx.ID())
	check(t, err)
	commit(t, tx)
	wantTree(t, begin(t, admin), "a/ a/x=1 m/ m/x=1 z/ z/x=1")
}
