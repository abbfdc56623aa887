package node_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestAPageOfASearchHasOneLargeResultAtMost(t *testing.T) {
	t.Parallel()
	const lines = 750 // of 4 KiB
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Cuts: []string{"logs/b", "logs/c"}})
	cl := c.Client()
	content, err := cl.Upload(t.Context(), bytes.NewReader(bytes.Repeat(append(bytes.Repeat([]byte("x"), 4095), '\n'), lines)))
	must(t, err)
	var want []string
	must(t, cl.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		want = nil
		for i := range 12 {
			name := fmt.Sprintf("logs/%c/%d", 'a'+i/4, i%4)
			must(t, tx.WriteContent(name, content, 0o644))
			must(t, tx.WriteFile(name+".txt", []byte("x"), 0o644))
			want = append(append(want, slices.Repeat([]string{name}, lines)...), name+".txt")
		}
		return nil
	}))

	mews := rawClient(t, c)
	began, err := mews.Begin(t.Context(), &api.BeginRequest{})
	must(t, err)
	request := &api.SearchRequest{Snapshot: began.Snapshot, Path: "logs", Query: &api.Query{Pattern: "x"}}
	var got []string
	for more := true; more; {
		page, err := mews.Search(t.Context(), request)
		must(t, err)
		if len(page.Matches) >= 2*lines {
			t.Fatalf("a page has %d MiB", page.SizeVT()>>20)
		}
		for _, m := range page.Matches {
			got = append(got, m.Path)
		}
		request.After, more = page.Next, len(page.Next) > 0
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %d matches, in %v, want %d", len(got), slices.Compact(got), len(want))
	}
}

// rawClient calls the first node of an open cluster without the SDK.
func rawClient(t *testing.T, c *nodetest.Cluster) api.MewsClient {
	conn, err := grpc.NewClient(c.Addrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return api.NewMewsClient(conn)
}
