package backup_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/backup"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T) *nodetest.Cluster { return nodetest.Start(t, nodetest.Options{Nodes: 1}) }

func change(t *testing.T, c *client.Client, fn func(tx *client.Txn) error) {
	t.Helper()
	must(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return fn(tx) }))
}

// noise cannot be compressed, and differs with the seed.
func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// fill writes so many files of noise, each too small to be cut into chunks.
func fill(t *testing.T, c *client.Client, files int) (bytes int64) {
	const size = 60_000
	change(t, c, func(tx *client.Txn) error {
		for i := range files {
			must(t, tx.WriteFile(fmt.Sprintf("middle/%03d", i), noise(byte(i), size), 0o644))
		}
		return nil
	})
	return int64(files) * size
}

func take(t *testing.T, c *client.Client, dir string) backup.Summary {
	t.Helper()
	sum, err := backup.Take(t.Context(), c, dir, io.Discard)
	must(t, err)
	return sum
}

// A tree describes each path by its kind, its mode and a digest of the bytes that it yields.
type tree map[string]string

func treeOf(t *testing.T, c *client.Client, at workspace.Timestamp) tree {
	t.Helper()
	found := tree{}
	must(t, c.At(t.Context(), at).Scan(".", true, func(path string, e *api.Entry, content *api.Content) error {
		digest := sha256.New()
		err := c.Download(t.Context(), content, digest)
		found[path] = fmt.Sprintf("%v %v %x", e.Kind, e.Executable, digest.Sum(nil))
		return err
	}))
	return found
}

func now(t *testing.T, c *client.Client) workspace.Timestamp {
	t.Helper()
	tx, err := c.Begin(t.Context())
	must(t, err)
	return tx.Snapshot()
}

// mustRestore restores a backup into a cluster, and demands that that then holds want.
func mustRestore(t *testing.T, c *client.Client, dir, name string, want tree) {
	t.Helper()
	_, err := backup.Restore(t.Context(), c, dir, name, io.Discard)
	must(t, err)
	got := treeOf(t, c, now(t, c))
	for path := range want {
		if got[path] != want[path] {
			t.Fatalf("%q is restored as %q, want %q", path, got[path], want[path])
		}
	}
	if !maps.Equal(got, want) {
		t.Fatalf("restored %d entries, want %d", len(got), len(want))
	}
}

// move takes one from the amount in a file, and adds it to that in another. A missing file holds nothing.
func move(tx *client.Txn, from, to string) error {
	for name, by := range map[string]int{from: -1, to: 1} {
		text, err := tx.ReadFile(name)
		if err != nil && !errors.Is(err, workspace.NotExist) {
			return err
		}
		amount, _ := strconv.Atoi(string(text))
		if err := tx.WriteFile(name, fmt.Append(nil, amount+by), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// tapped is a client that calls hook, one call at a time, with the bytes that it has received and sent so far.
// While the hook runs, nothing more is received.
func tapped(t *testing.T, cluster *nodetest.Cluster, hook func(received, sent int64)) *client.Client {
	shared := &tap{hook: hook}
	c, err := client.Dial(cluster.Addrs(), client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return tappedConn{conn, shared}, err
	}))
	must(t, err)
	t.Cleanup(func() {
		c.Close()
		shared.mu.Lock()
		defer shared.mu.Unlock()
		shared.hook = func(_, _ int64) {}
	})
	return c
}

type tap struct {
	mu       sync.Mutex
	hook     func(received, sent int64)
	received int64
	sent     atomic.Int64
}

type tappedConn struct {
	net.Conn
	*tap
}

func (c tappedConn) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func (c tappedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.received += int64(n)
	c.hook(c.received, c.sent.Load())
	return n, err
}
