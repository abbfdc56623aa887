package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// A wiretap notes where the latest question about a path has gone on a line. It can make that node fall silent.
type wiretap struct {
	path   []byte
	calls  bool // it is to look at ordinary calls instead
	asked  atomic.Pointer[string]
	silent sync.Map
}

type tapped struct {
	net.Conn
	*wiretap
	addr   string
	isLine bool
}

func (w *wiretap) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return &tapped{Conn: conn, wiretap: w, addr: addr}, err
}

func (c *tapped) Write(p []byte) (int, error) {
	if bytes.HasPrefix(p, []byte(api.LineOpening)) {
		c.isLine = true
	} else if c.isLine != c.calls && bytes.Contains(p, c.path) {
		c.asked.Store(&c.addr)
	}
	if _, silent := c.silent.Load(c.addr); silent {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestReadsGoToAReplicaUntilItFallsSilent(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 6, Cuts: cuts, Configure: func(_ int, c *node.Config) { c.World.Disk = vfs.NewMem() }})
	tap := &wiretap{path: []byte("c/steered")}
	c := dial(t, cluster.Addrs(), client.WithDialer(tap.dial))
	plant(t, c, "c/steered=1")
	// Each transaction has another home, so a run of them that ask one node have been steered.
	steered := func() string {
		last, run := "", 0
		for range 5000 {
			tap.asked.Store(new(string))
			wantFile(t, begin(t, c), "c/steered", "1")
			if asked := *tap.asked.Load(); asked == "" || asked != last {
				last, run = asked, 0
			} else if run++; run == 20 {
				return last
			}
		}
		t.Fatal("the reads never settle on one node")
		return ""
	}
	first := steered()
	tap.silent.Store(first, true)
	if steered() == first {
		t.Error("the reads still go to the silent node first")
	}
}

func TestChunksGoStraightToANodeThatHasThem(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 9, Configure: func(_ int, c *node.Config) { c.World.Disk = vfs.NewMem() }})
	data := noise(7, 100<<10)
	hash := workspace.HashOf(data)
	tap := &wiretap{path: hash[:], calls: true}
	c := dial(t, cluster.Addrs(), client.WithDialer(tap.dial))
	content, err := c.Upload(t.Context(), bytes.NewReader(data))
	check(t, err)
	// Unsteered, each download would go to the next node.
	for last, run, tries := "", 0, 0; run < 20; tries++ {
		check(t, c.Download(t.Context(), content, io.Discard))
		if asked := *tap.asked.Load(); asked == last {
			run++
		} else if last, run = asked, 0; tries > 5000 {
			t.Fatal("the downloads never settle on one node")
		}
	}
}
