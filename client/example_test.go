package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/workspace"
)

// Transact lands several changes at once, and redoes them if a teammate gets in the way.
func Example() {
	ctx := context.Background()
	c, stop := exampleCluster(ctx)
	defer stop()

	must(c.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
		return tx.WriteFile("util/doc.go", []byte("package util"), 0o644)
	}))
	must(c.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
		if err := tx.Rename("util", "text"); err != nil {
			return err
		}
		source, err := tx.ReadFile("text/doc.go")
		if err != nil {
			return err
		}
		return tx.WriteFile("text/doc.go", bytes.ReplaceAll(source, []byte("util"), []byte("text")), 0o644)
	}))

	tx, err := c.Begin(ctx)
	must(err)
	source, err := tx.ReadFile("text/doc.go")
	must(err)
	fmt.Printf("%s\n", source)
	// Output: package text
}

// A commit that relied on something stale aborts, and says what that was.
func ExampleTxn_Commit() {
	ctx := context.Background()
	c, stop := exampleCluster(ctx)
	defer stop()

	tx, err := c.Begin(ctx)
	must(err)
	if _, err := tx.Stat("FROZEN"); errors.Is(err, os.ErrNotExist) {
		must(tx.WriteFile("feature.go", []byte("package main"), 0o644))
	}

	must(c.Transact(ctx, func(_ context.Context, teammate *client.Txn) error {
		return teammate.WriteFile("FROZEN", nil, 0o644)
	}))

	_, err = tx.Commit("add a feature")
	if abort, ok := errors.AsType[*workspace.AbortError](err); ok {
		for _, conflict := range abort.Conflicts {
			fmt.Println(conflict.Path, "was", conflict.Why, "and has been", conflict.Effect)
		}
	}
	// Output: FROZEN was absent and has been created
}

// exampleCluster stands in for client.Dial with the addresses of a running cluster.
func exampleCluster(ctx context.Context) (c *client.Client, stop func()) {
	dir, err := os.MkdirTemp("", "mews-example")
	must(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	addrs := []string{listener.Addr().String()}
	n, err := node.Start(node.Config{
		Name: "n1", Zone: "a", Addr: addrs[0], Dir: dir, CacheBytes: 8 << 20,
		Log: slog.New(slog.DiscardHandler), World: node.World{Listener: listener, Memory: vfs.NewMem()},
	})
	must(err)
	c, err = client.Dial(addrs)
	must(err)
	must(c.Init(ctx, addrs, nil))
	return c, func() { must(errors.Join(c.Close(), n.Stop(), os.RemoveAll(dir))) }
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
