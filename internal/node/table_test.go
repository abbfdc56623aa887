package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestADamagedTableIsNeverServedFrom(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Configure: func(_ int, c *node.Config) { c.CacheBytes = 8 << 20 }})
	files := map[string]string{}
	tx, err := c.Client().Begin(t.Context())
	must(t, err)
	for i := range 100 {
		name, data := fmt.Sprint("file-", i), make([]byte, 8<<10) // it does not compress, so damage still decodes
		rand.Read(data)
		files[name] = string(data)
		must(t, tx.WriteFile(name, data, 0o644))
	}
	_, err = tx.Commit("")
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
	tables, _ := filepath.Glob(filepath.Join(config.Dir, "store", "*.sst"))
	contents, _ := filepath.Glob(filepath.Join(config.Dir, "store", "*.blob"))
	for _, table := range append(tables, contents...) {
		data, err := os.ReadFile(table)
		must(t, err)
		for i := 1000; i < len(data)-16<<10; i += 8 << 10 { // sparing the index at the end, so that it still opens
			data[i] ^= 0x55
		}
		must(t, os.WriteFile(table, data, 0o600))
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- node.Run(ctx, config) }()
	defer func() { stop(); must(t, <-stopped) }()

	awaitWhole(t, c.Client(1))
	readAll()
	awaitWhole(t, c.Client(1))
	if aside, _ := filepath.Glob(filepath.Join(config.Dir, "damaged-*")); len(aside) != 1 {
		t.Errorf("set aside: %v", aside)
	}
}
