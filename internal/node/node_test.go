package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func content(name string) string { return strings.Repeat(name+"\n", 500) }

func put(t *testing.T, c *client.Client, name string) {
	t.Helper()
	tx, err := c.Begin(t.Context())
	must(t, err)
	must(t, tx.WriteFile(name, []byte(content(name)), 0o644))
	_, err = tx.Commit("")
	must(t, err)
}

func expect(t *testing.T, c *client.Client, names ...string) {
	t.Helper()
	tx, err := c.Begin(t.Context())
	must(t, err)
	for _, name := range names {
		if got, err := tx.ReadFile(name); err != nil || string(got) != content(name) {
			t.Fatalf("%s: got %.20q, %v", name, got, err)
		}
	}
}

// awaitWhole returns once every shard has all its replicas.
func awaitWhole(t *testing.T, c *client.Client) {
	t.Helper()
	for poll := time.Tick(100 * time.Millisecond); ; <-poll {
		status, err := c.Status(t.Context())
		must(t, err)
		if !slices.ContainsFunc(status.Shards, (*api.ShardStatus).GetUnderReplicated) &&
			!slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return int(n.Replicas) < len(status.Shards) }) {
			return
		}
	}
}

func TestAWipedNodeComesBackEvenWithoutJoin(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Cuts: []string{"b"}, Configure: func(_ int, c *node.Config) { c.Join = nil }})
	put(t, c.Client(), "b/f")
	for i := range 3 { // in the end, no first copy is left
		c.Stop(i)
		must(t, os.RemoveAll(c.Config(i).Dir))
		c.Restart(i)
		awaitWhole(t, c.Client((i+1)%3))
	}
	expect(t, c.Client(), "b/f")
}

// Pebble takes a bad record for the end of its manifest, and opens without complaint.
func TestADamagedManifestIsNeverServedFrom(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Configure: func(_ int, c *node.Config) { c.CacheBytes = 8 << 20 }})
	var names []string
	for writer := c.Client(); len(names) < 150; put(t, writer, names[len(names)-1]) {
		names = append(names, fmt.Sprint("file-", len(names)))
	}
	c.Stop(0)
	manifests, _ := filepath.Glob(filepath.Join(c.Config(0).Dir, "store", "MANIFEST-*"))
	manifest := slices.Max(manifests)
	data, err := os.ReadFile(manifest)
	must(t, err)
	data[len(data)-10] ^= 0x55
	must(t, os.WriteFile(manifest, data, 0o600))
	must(t, os.WriteFile(strings.Replace(manifest, "MANIFEST-", "spare-MANIFEST-", 1), data, 0o600))

	c.Restart(0)
	if aside, _ := filepath.Glob(filepath.Join(c.Config(0).Dir, "damaged-*")); len(aside) != 1 {
		t.Fatalf("set aside: %v", aside)
	}
	awaitWhole(t, c.Client(1))
	c.Stop(1)
	expect(t, c.Client(0), names...)
}

func TestATornManifestIsNoDamage(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	put(t, c.Client(), "f")
	c.Stop(0)
	manifests, _ := filepath.Glob(filepath.Join(c.Config(0).Dir, "store", "MANIFEST-*"))
	file, err := os.OpenFile(slices.Max(manifests), os.O_APPEND|os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteString("\x01\x02\x03\x04\x40\x00\x01 the start of 64 bytes")
	must(t, errors.Join(err, file.Close()))
	c.Restart(0)
	expect(t, c.Client(), "f")
}

func TestMistakenNodesAreRefused(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{})
	refused := func(config node.Config, want string) {
		t.Helper()
		config.Addr, config.Listen = "127.0.0.1:1", "127.0.0.1:0"
		err := node.Run(t.Context(), config)
		if _, ok := errors.AsType[*workspace.Error](err); !ok || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error that says %q", err, want)
		}
	}
	refused(*c.Config(0), "already in use")

	twin := *c.Config(0)
	twin.Dir = t.TempDir()
	refused(twin, "already has a node named n1")

	c.Stop(0)
	renamed := *c.Config(0)
	renamed.Name = "other"
	refused(renamed, "holds the data of node n1")
}
