package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestTheFoldsOfOneCommitStopAtTheQuota(t *testing.T) {
	t.Parallel()
	const files, fileBytes, quota, foldsAtOnce = 48, 128 << 10, 1 << 20, 8
	const swaps = 130
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: true, Configure: func(_ int, c *node.Config) { c.DiskQuota = quota }})
	admin, text := c.Client(), append([]byte("<a>"), bytes.Repeat([]byte("x"), fileBytes)...)
	must(t, admin.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		for i := range files { // they share one chunk
			must(t, tx.WriteFile(fmt.Sprint(i), text, 0o644))
		}
		return nil
	}))
	chunks := func() (n int) {
		must(t, statepb.Each(c.Node(0).Store(), keys.Records(keys.Chunks), func(_, _ []byte) error { n++; return nil }))
		return n
	}
	conn, err := grpc.NewClient(c.Addrs()[0], grpc.WithTransportCredentials(credentials.NewTLS(c.Authority.Pin().TLS())))
	must(t, err)
	defer conn.Close()
	raw := api.NewMewsClient(conn)
	// swap leaves each file with a content of its own and enough patches to be folded, and counts the folds that it set off.
	swap := func(identity string) int {
		before := chunks()
		token, err := c.Authority.Issue(&api.Grant{Identity: identity, Write: []string{"."}}, time.Now(), time.Hour, 0)
		must(t, err)
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
		begun, err := raw.Begin(ctx, &api.BeginRequest{})
		must(t, err)
		commit := &api.CommitRequest{Txn: begun.Txn, Snapshot: begun.Snapshot}
		for i := range files {
			patches := &api.Patches{List: slices.Repeat([]*api.Patch{{Old: []byte("<a>"), New: fmt.Append(nil, "<a>", i, ",")}}, swaps)}
			commit.Changes = append(commit.Changes, &api.Change{Path: fmt.Sprint(i), Op: &api.Change_Patches{Patches: patches}})
		}
		if _, err = raw.Commit(ctx, commit); !errors.Is(api.FromStatus(err), workspace.NoSpace) { // its folds begin at once
			must(t, err)
		}
		// A commit is answered before its intents have become versions, and only versions are folded. A read waits for that.
		_, err = readFile(t, admin, "0")
		must(t, err)
		eventually(t, "the folds are over", func() bool { return c.Node(0).Folding() == 0 })
		return chunks() - before
	}

	// A commit sets off the folding of the patches before it. Those that one identity cannot pay for are left to the next.
	const most = quota/fileBytes + foldsAtOnce
	for i, identity := range []string{"first", "second", "third"} {
		if folded := swap(identity); folded > most || folded == 0 && i > 0 {
			t.Fatalf("with a quota of %d files, the %s identity had %d written again", quota/fileBytes, identity, folded)
		}
	}
}

func TestAFullBacklogStillHoldsPatchesBackAfterAnUnpaidFold(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: true, Configure: func(_ int, c *node.Config) { c.DiskQuota = 1 << 20 }})
	conn, err := grpc.NewClient(c.Addrs()[0], grpc.WithTransportCredentials(credentials.NewTLS(c.Authority.Pin().TLS())))
	must(t, err)
	defer conn.Close()
	raw := api.NewMewsClient(conn)
	add := func(identity string, size int) error {
		token, err := c.Authority.Issue(&api.Grant{Identity: identity, Write: []string{"."}}, time.Now(), time.Hour, 0)
		must(t, err)
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
		begun, err := raw.Begin(ctx, &api.BeginRequest{})
		must(t, err)
		list := []*api.Patch{{New: bytes.Repeat([]byte("x"), size)}}
		_, err = raw.Commit(ctx, &api.CommitRequest{Txn: begun.Txn, Snapshot: begun.Snapshot, Changes: []*api.Change{
			{Path: "log", Op: &api.Change_Patches{Patches: &api.Patches{List: list}}},
		}})
		return api.FromStatus(err)
	}
	chunks := func() (n int) {
		must(t, statepb.Each(c.Node(0).Store(), keys.Records(keys.Chunks), func(_, _ []byte) error { n++; return nil }))
		return n
	}
	// Eight patches are just within the bound, and a smaller ninth just passes it.
	for landed, writer := 0, 0; landed < 9; writer++ {
		resume := c.Node(0).PauseFolds() // until its own patch has put the writer over its quota
		err := add(fmt.Sprint("writer", writer), min(4_000_000, 34_000_000-landed*4_000_000))
		resume()
		// On a machine so slow that an attempt loses its lease, the writer cannot pay for another. The next takes its place.
		if !errors.Is(err, workspace.NoSpace) || writer > 50 {
			must(t, err)
			landed++
		}
		// An intent that became a version while the next writer's backlog was being weighed would count twice.
		eventually(t, "the intent is resolved", func() bool { return c.Node(0).Intents() == 0 })
		eventually(t, "the fold is left", func() bool { return c.Node(0).Folding() == 0 })
	}
	if chunks() > 0 {
		t.Fatal("a fold was made that nobody could pay for")
	}
	if err := add("next", 1); !errors.Is(err, workspace.NoSpace) { // it pays for the fold
		must(t, err)
	}
	if chunks() == 0 {
		t.Error("a patch was let in while 34 MB of them were not folded")
	}
}
