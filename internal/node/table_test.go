package node_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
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
	awaitWhole(t, c.Client(1))
	if aside, _ := filepath.Glob(filepath.Join(config.Dir, "damaged-*")); len(aside) != 1 {
		t.Errorf("set aside: %v", aside)
	}
}
