package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestOnlySoManyLightFilesWaitToBeFolded(t *testing.T) {
	t.Parallel()
	const most, files, perCommit = 1024, 1100, 100
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	n := c.Node(0)
	conn, err := grpc.NewClient(c.Addrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	raw := api.NewMewsClient(conn)
	add := func(first, count int, list []*api.Patch) {
		begun, err := raw.Begin(t.Context(), &api.BeginRequest{})
		must(t, err)
		commit := &api.CommitRequest{Txn: begun.Txn, Snapshot: begun.Snapshot}
		for i := range count {
			commit.Changes = append(commit.Changes, &api.Change{Path: fmt.Sprint(first + i), Op: &api.Change_Patches{Patches: &api.Patches{List: list}}})
		}
		_, err = raw.Commit(t.Context(), commit)
		must(t, err)
		eventually(t, "the intents are resolved", func() bool { return n.Intents() == 0 })
	}
	resume := sync.OnceFunc(n.PauseFolds())
	defer resume()
	// A commit sets off the folding of the patches before it.
	for first := 0; first < files; first += perCommit {
		for range 2 {
			add(first, perCommit, slices.Repeat([]*api.Patch{{New: []byte("x")}}, 64))
		}
	}
	eventually(t, "the files that are too many are left", func() bool { return n.Folding() <= most })

	add(files, 1, []*api.Patch{{New: bytes.Repeat([]byte("x"), 2<<20)}})
	resume()
	for left := n.Folding(); left > 0; left = n.Folding() { // however long they all take
		eventually(t, "a fold ends", func() bool { return n.Folding() < left })
	}
	eventually(t, "a heavy file is folded all the same", func() (folded bool) {
		must(t, statepb.Each(n.Store(), keys.Records(keys.Chunks), func(_, _ []byte) error { folded = true; return nil }))
		return folded
	})
}
