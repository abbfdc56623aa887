package client_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func requestOf(t *testing.T, c *client.Client, changes ...*api.Change) *api.CommitRequest {
	tx := begin(t, c)
	return &api.CommitRequest{Txn: tx.ID().String(), Snapshot: uint64(tx.Snapshot()), Changes: changes}
}

func patchOf(path, old, text string) *api.Change {
	return &api.Change{Path: path, Op: &api.Change_Patches{Patches: &api.Patches{List: []*api.Patch{{Old: []byte(old), New: []byte(text)}}}}}
}

// Patches do not conflict with what they themselves have landed, so a repeat gets as far as any refusal.
func TestARepeatOfACommitThatLandedIsNeverRefused(t *testing.T) {
	t.Parallel()
	onOneAndThree(t, repeatLandedCommits)
}

func repeatLandedCommits(t *testing.T, cluster *nodetest.Cluster, c *client.Client, single bool) {
	node := api.NewMewsClient(connect(t, cluster.Addrs()[0]))
	wantCommitted := func(what string, req *api.CommitRequest) {
		t.Helper()
		if resp, err := node.Commit(t.Context(), req); resp.GetOutcome().GetState() != api.Outcome_COMMITTED {
			t.Errorf("%s: got %v, %v", what, resp, err)
		}
	}

	land(t, c, "a/x", "0")
	holder, err := c.Begin(t.Context(), client.Reserving(1), client.Follow())
	check(t, err)
	appended := requestOf(t, c, patchOf("a/x", "", "1"))
	wantCommitted("an append", appended)
	_, err = holder.Advance() // a replica that lags would give it no hint to follow
	check(t, err)
	holder.Doomed()
	wantFile(t, holder, "a/x", "01")
	for !reserved(t, cluster, c) {
		time.Sleep(20 * time.Millisecond) // a hub that is kept busy is moved
	}
	wantCommitted("the append again, once the file is reserved", appended)
	if single {
		_, err = node.Commit(t.Context(), requestOf(t, c, patchOf("a/x", "", "2")))
		wantError(t, api.FromStatus(err), workspace.Reserved)
	}

	land(t, c, "b/full", "old"+strings.Repeat(".", workspace.MaxSwapFileBytes-3))
	swapped := requestOf(t, c, patchOf("b/full", "old", "longer"))
	wantCommitted("a swap", swapped)
	wantCommitted("the swap again, once the file is too large for one", swapped)
}

func TestAMessageMustBeText(t *testing.T) {
	t.Parallel()
	cluster, c := start(t)
	node := api.NewMewsClient(connect(t, cluster.Addrs()[0]))
	for _, spoil := range []func(*api.CommitRequest){
		func(r *api.CommitRequest) { r.Message = "na\xefve" },
		func(r *api.CommitRequest) { r.Author = "Ren\xe9" },
	} {
		req := requestOf(t, c, put("a/x", "1"))
		spoil(req)
		_, err := node.Commit(t.Context(), req, grpc.ForceCodecV2(api.Codec{}))
		wantError(t, api.FromStatus(err), workspace.Invalid, "UTF-8")
	}
}
