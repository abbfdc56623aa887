package node_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// Small contents are kept in tables, and the rest in files of their own. Damage to either must be found by itself.
func TestADamagedTableIsNeverServedFrom(t *testing.T) { damageContents(t, "*.sst", 400, speckle) }

func TestADamagedFileOfContentsIsNeverServedFrom(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"contents":  speckle,
		"index":     func(data []byte) []byte { data[len(data)-50] ^= 0x55; return data },
		"footer":    func(data []byte) []byte { data[len(data)-30] ^= 0x55; return data },
		"cut short": func(data []byte) []byte { return data[:len(data)/2] },
		"gone":      func(data []byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) { damageContents(t, "*.blob", 8<<10, damage) })
	}
}

// speckle spares the index at the end, so that the file still opens.
func speckle(data []byte) []byte {
	for i := 1000; i < len(data)-16<<10; i += 8 << 10 {
		data[i] ^= 0x55
	}
	return data
}

// damageContents removes a file that damage makes nil.
func damageContents(t *testing.T, pattern string, size int, damage func([]byte) []byte) {
	c := nodetest.Start(t, nodetest.Options{Configure: func(_ int, c *node.Config) { c.CacheBytes = 8 << 20 }})
	files := map[string]string{}
	tx, err := c.Client().Begin(t.Context())
	must(t, err)
	for i := range 800 << 10 / size {
		name, data := fmt.Sprint("file-", i), make([]byte, size) // it does not compress, so damage still decodes
		rand.Read(data)
		files[name] = string(data)
		must(t, tx.WriteFile(name, data, 0o644))
	}
	landed, err := tx.Commit("")
	must(t, err)
	readAll := func() {
		tx, err := c.Client(0).Begin(t.Context())
		must(t, err)
		for name, want := range files {
			if got, err := tx.ReadFile(name); err != nil || string(got) != want {
				t.Fatalf("%s: got %d other bytes, %v", name, len(got), err)
			}
		}
	}
	readAll()
	c.Restart(0) // which moves all that it has into tables
	c.Stop(0)

	config := *c.Config(0)
	stored, _ := filepath.Glob(filepath.Join(config.Dir, "store", pattern))
	for _, name := range stored {
		data, err := os.ReadFile(name)
		must(t, errors.Join(err, os.Remove(name)))
		if data = damage(data); data != nil {
			must(t, os.WriteFile(name, data, 0o600))
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- node.Run(ctx, config) }()
	defer func() { stop(); must(t, <-stopped) }()

	awaitWhole(t, c.Client(1))
	readAll()
	expectOfReplica(t, c, landed, files)
	awaitWhole(t, c.Client(1))
	if aside := setAside(config); len(aside) != 1 {
		t.Errorf("set aside: %v", aside)
	}
}

// expectOfReplica has every file from node 0's own replica. A client's reads may never touch
// that one: while it is slow or has no leader, the node's router takes them to the others.
// After a read that fails it asks nothing until the store is set aside, so that one must suffice.
func expectOfReplica(t *testing.T, c *nodetest.Cluster, at workspace.Timestamp, files map[string]string) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	poll := time.Tick(10 * time.Millisecond)
	pause := func(why string, err error) {
		if <-poll; ctx.Err() != nil {
			t.Fatalf("%s: %v", why, err)
		}
	}
	get := dialReplica(t, c)
	for name, want := range files {
		response, err := get(ctx, at, name)
		for ; err != nil || response.Redirect != nil; response, err = get(ctx, at, name) {
			for err != nil && len(setAside(*c.Config(0))) == 0 {
				pause("a read failed, and nothing was set aside", err)
			}
			pause("the replica does not serve", err)
		}
		if got := response.Items[0].GetContent().GetData(); string(got) != want {
			t.Fatalf("%s: the replica served %d other bytes", name, len(got))
		}
	}
}

// dialReplica returns a way to read from node 0 as another node does, which passes by its router.
func dialReplica(t *testing.T, c *nodetest.Cluster) func(context.Context, workspace.Timestamp, string) (*peerpb.Response, error) {
	status, err := c.Client(1).Status(t.Context())
	must(t, err)
	cluster, err := strconv.ParseUint(status.Cluster, 16, 64)
	must(t, err)
	conn, err := directory.Connect(c.Config(0).Addr, func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return func(ctx context.Context, at workspace.Timestamp, name string) (*peerpb.Response, error) {
		k := keys.Entry(workspace.Path(name))
		get := &peerpb.Get{At: uint64(at), Keys: [][]byte{[]byte(k)}, Detail: api.ListRequest_CONTENT}
		return peerpb.NewShardsClient(conn).Call(ctx, &peerpb.Request{Cluster: cluster, Span: statepb.FromSpan(k.Only()), Op: &peerpb.Request_Get{Get: get}})
	}
}

func setAside(c node.Config) []string {
	stores, _ := filepath.Glob(filepath.Join(c.Dir, "damaged-*")) // the pattern is sound
	return stores
}
