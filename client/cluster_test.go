package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// cuts put the tests' directories on different shards, and some of them on several.
var cuts = []string{"a", "a/b", "a/sub", "b", "b/a", "b/sub", "c"}

func start(t *testing.T) (*nodetest.Cluster, *client.Client) {
	t.Helper()
	return startNodes(t, 3, time.Minute)
}

// startSingle is for a test that keeps the hub busy, and counts on what it remembers.
// In a larger cluster, a busy hub is moved to another node, which knows nothing at first.
func startSingle(t *testing.T) (*nodetest.Cluster, *client.Client) {
	t.Helper()
	return startNodes(t, 1, time.Minute)
}

// onOneAndThree runs a test both ways. Only on one node may it count on what the hub remembers.
func onOneAndThree(t *testing.T, test func(t *testing.T, cluster *nodetest.Cluster, c *client.Client, single bool)) {
	for _, nodes := range []int{1, 3} {
		t.Run(strconv.Itoa(nodes), func(t *testing.T) {
			t.Parallel()
			run := func(t *testing.T) {
				cluster, c := startNodes(t, nodes, time.Minute)
				test(t, cluster, c, nodes == 1)
			}
			if nodes == 1 {
				nodetest.OnVirtualTime(t, run) // or a stall would end the lease of a reservation
			} else {
				run(t)
			}
		})
	}
}

func startNodes(t *testing.T, nodes int, hubPatience time.Duration) (*nodetest.Cluster, *client.Client) {
	t.Helper()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: nodes, Cuts: cuts, Configure: func(_ int, c *node.Config) {
		c.World.Disk = vfs.NewMem() // these tests make thousands of commits, and none is about disks
		c.World.HubPatience = hubPatience
	}})
	return cluster, dial(t, cluster.Addrs(), client.WithTimeout(5*time.Minute)) // nor about speed
}

func dial(t *testing.T, addrs []string, opts ...client.Option) *client.Client {
	t.Helper()
	c, err := client.Dial(addrs, append(opts, nodetest.Network())...)
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// A failer is a testing.T or a rapid.T.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
	Context() context.Context
}

func check(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// wantError checks the kind of err, and that its message mentions each of words.
func wantError(t failer, err error, kind workspace.ErrorKind, words ...string) {
	t.Helper()
	if !errors.Is(err, kind) {
		t.Fatalf("got the error %v, want one of the kind %s", err, kind)
	}
	for _, word := range words {
		if !strings.Contains(err.Error(), word) {
			t.Fatalf("the error %q does not mention %q", err, word)
		}
	}
}

func begin(t failer, c *client.Client) *client.Txn {
	t.Helper()
	tx, err := c.Begin(t.Context())
	check(t, err)
	return tx
}

func commit(t failer, tx *client.Txn) workspace.Timestamp {
	t.Helper()
	at, err := tx.Commit("")
	check(t, err)
	return at
}

// plant makes the tree hold just the given entries: "dir/", "file=content" or "link->target".
func plant(t failer, c *client.Client, entries ...string) {
	t.Helper()
	tx := begin(t, c)
	old, err := tx.ReadDir(".")
	check(t, err)
	for _, e := range old {
		check(t, tx.RemoveAll(e.Name()))
	}
	commit(t, tx)

	tx = begin(t, c)
	for _, e := range entries {
		if dir, ok := strings.CutSuffix(e, "/"); ok {
			check(t, tx.MkdirAll(dir))
		} else if link, target, ok := strings.Cut(e, "->"); ok {
			check(t, tx.Symlink(target, link))
		} else {
			file, content, _ := strings.Cut(e, "=")
			check(t, tx.WriteFile(file, []byte(content), 0o644))
		}
	}
	commit(t, tx)
}

// scan shows what tx sees under dir as plant takes it, with * after an executable's name.
func scan(tx *client.Txn, dir string) (string, error) {
	var entries []string
	err := tx.Scan(dir, true, func(path string, e *api.Entry, c *api.Content) error {
		entries = append(entries, describe(path, workspace.Kind(e.Kind), e.Executable, string(c.GetData())))
		return nil
	})
	slices.Sort(entries)
	return strings.Join(entries, " "), err
}

func describe(path string, kind workspace.Kind, executable bool, content string) string {
	switch {
	case kind == workspace.Dir:
		return path + "/"
	case kind == workspace.Symlink:
		return path + "->" + content
	case executable:
		path += "*"
	}
	return strings.TrimSuffix(path+"="+content, "=")
}

func wantTree(t failer, tx *client.Txn, want string) {
	t.Helper()
	got, err := scan(tx, ".")
	check(t, err)
	if got != want {
		t.Fatalf("the tree is %q, want %q", got, want)
	}
}

func wantFile(t failer, tx *client.Txn, name, want string) {
	t.Helper()
	got, err := tx.ReadFile(name)
	check(t, err)
	if string(got) != want {
		t.Fatalf("%s holds %d bytes, %.40q; want %d bytes, %.40q", name, len(got), got, len(want), want)
	}
}

// conflictPaths lists the distinct paths that are named.
func conflictPaths(conflicts []workspace.Conflict) string {
	var paths []string
	for _, c := range conflicts {
		paths = append(paths, string(c.Path))
	}
	slices.Sort(paths)
	return strings.Join(slices.Compact(paths), " ")
}

func wantAbort(t failer, tx *client.Txn, paths string) {
	t.Helper()
	_, err := tx.Commit("")
	abort, ok := errors.AsType[*workspace.AbortError](err)
	if !ok || abort.Reason != workspace.Conflicted || conflictPaths(abort.Conflicts) != paths {
		t.Fatalf("commit returned %v, want a conflict on %s", err, paths)
	}
}

// noise is content that neither compresses nor repeats.
func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func kindOfMode(mode fs.FileMode) workspace.Kind {
	switch {
	case mode.IsDir():
		return workspace.Dir
	case mode&fs.ModeSymlink != 0:
		return workspace.Symlink
	}
	return workspace.File
}

func numbered(format string, n int) []string {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprintf(format, i)
	}
	return names
}
