package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A network is the client's side of its connections to real nodes, with faults.
type network struct {
	sent atomic.Int64
	// A fault is set off by its trigger's bytes in what the client sends, and
	// then holds on that connection. Each firing uses up one of the charges.
	trigger []byte
	fault   fault
	charges atomic.Int32
	fired   chan struct{}
}

type fault int32

const (
	none        fault = iota
	loseRequest       // from here on the node hears nothing, as if it had paused
	loseReply         // the node gets it all, and the client hears nothing
	garbleReply       // the word "precious" arrives changed
)

func faulty(f fault, trigger string, charges int32) *network {
	n := &network{fault: f, trigger: []byte(trigger), fired: make(chan struct{}, charges)}
	n.charges.Store(charges)
	return n
}

func (n *network) option() client.Option {
	return client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		open, closed := context.WithCancel(context.Background())
		return &faultyConn{Conn: conn, network: n, open: open, closed: closed}, err
	})
}

func (n *network) wantFired(t *testing.T) {
	t.Helper()
	if len(n.fired) == 0 {
		t.Fatal("the fault never fired")
	}
}

type faultyConn struct {
	net.Conn
	network *network
	fault   atomic.Int32
	open    context.Context
	closed  context.CancelFunc
}

func (c *faultyConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

func (c *faultyConn) Write(p []byte) (int, error) {
	n := c.network
	n.sent.Add(int64(len(p)))
	if fault(c.fault.Load()) == none && bytes.Contains(p, n.trigger) && n.charges.Add(-1) >= 0 {
		c.fault.Store(int32(n.fault))
		n.fired <- struct{}{}
	}
	switch fault(c.fault.Load()) {
	case loseReply:
		_, _ = c.Conn.Write(p)
		return len(p), nil
	case loseRequest:
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *faultyConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		switch f := fault(c.fault.Load()); {
		case f == garbleReply:
			copy(p, bytes.ReplaceAll(p[:n], []byte("precious"), []byte("spurious")))
		case f == loseReply && err == nil:
			continue
		case f != none && err != nil: // the client must not be rescued by the node hanging up
			<-c.open.Done()
		}
		return n, err
	}
}

func TestEveryNodeMayStop(t *testing.T) {
	t.Parallel()
	cluster, _ := startNodes(t, 3, 0) // a commit must not wait long for a hub that has stopped
	c := dial(t, cluster.Addrs())     // failing over must fit in the default timeout
	plant(t, c, "a/x=1", "b/y=2")
	for i, name := range numbered("c/%d", 3) {
		var txs []*client.Txn // one at home on each node
		for range 3 {
			txs = append(txs, begin(t, c))
		}
		cluster.Stop(i)
		for j, tx := range txs {
			wantFile(t, tx, "a/x", "1")
			check(t, tx.WriteFile(name+"/"+string(rune('a'+j)), noise(byte(j), 100_000), 0o644))
			commit(t, tx)
		}
		cluster.Restart(i)
		wantFile(t, begin(t, c), name+"/c", string(noise(2, 100_000)))
	}
}

// Addresses are often listed zone by zone. Waiting for each silent one in turn would outlast the timeout.
func TestALongRunOfSilentNodesIsSteppedOver(t *testing.T) {
	cluster, _ := start(t)
	addrs := slices.Concat(numbered("silent:%d", 40), slices.Repeat(cluster.Addrs(), 7))
	dialer := client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if strings.HasPrefix(addr, "silent:") {
			<-ctx.Done()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	var newcomers errgroup.Group
	for range 20 { // each starts at a node picked at random
		c := dial(t, addrs, dialer)
		newcomers.Go(func() error {
			_, err := c.Begin(t.Context())
			return err
		})
	}
	check(t, newcomers.Wait())
}

func TestFaultyConnections(t *testing.T) {
	t.Parallel()
	cluster, direct := start(t)
	through := func(t *testing.T, n *network, opts ...client.Option) *client.Client {
		plant(t, direct, "a/n=0", "b/n=0", "c/n=0", "small=precious")
		return dial(t, cluster.Addrs(), append(opts, n.option())...)
	}

	t.Run("a silent node is passed over", func(t *testing.T) {
		n := faulty(loseRequest, "small", 1)
		c := through(t, n)
		wantFile(t, begin(t, c), "small", "precious")
		n.wantFired(t)
	})

	for name, f := range map[string]fault{"request": loseRequest, "reply": loseReply} {
		t.Run("a commit lands once if its "+name+" is lost", func(t *testing.T) {
			n := faulty(f, "the message", 1)
			tx := begin(t, through(t, n))
			check(t, addOne(t.Context(), tx))
			at, err := tx.Commit("the message")
			check(t, err)
			n.wantFired(t)
			wantFile(t, begin(t, direct), "a/n", "1")
			if outcome, err := direct.Outcome(t.Context(), tx.ID()); !outcome.Committed || outcome.At != at {
				t.Errorf("the outcome is %+v (%v), want committed at %d", outcome, err, at)
			}
		})
	}

	t.Run("a conflict is named even if that reply is lost", func(t *testing.T) {
		n := faulty(loseReply, "the message", 1)
		tx := begin(t, through(t, n))
		wantFile(t, tx, "a/n", "0")
		check(t, tx.WriteFile("out", nil, 0o644))
		check(t, direct.Transact(t.Context(), addOne))
		_, err := tx.Commit("the message")
		wantError(t, err, workspace.Conflicted, "a/n: modified")
		n.wantFired(t)
	})

	t.Run("a cancelled commit is settled by its outcome", func(t *testing.T) {
		n := faulty(loseRequest, "the message", 1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		tx, err := through(t, n).Begin(ctx)
		check(t, err)
		check(t, addOne(ctx, tx))
		go func() { <-n.fired; cancel() }()
		_, err = tx.Commit("the message")
		wantError(t, err, workspace.Fenced, tx.ID().String())
	})

	t.Run("a cancelled commit still names its conflicts", func(t *testing.T) {
		n := faulty(none, "", 0)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		tx, err := through(t, n).Begin(ctx)
		check(t, err)
		check(t, addOne(ctx, tx))
		check(t, direct.Transact(t.Context(), addOne))
		_, err = tx.Commit("")
		wantError(t, err, workspace.Conflicted, "a/n: modified")
		cancel() // so the next learns of the abort from the outcome, which has no names
		_, err = tx.Commit("")
		wantError(t, err, workspace.Conflicted, "a/n: modified")
	})

	t.Run("with no answer at all the outcome is unknown", func(t *testing.T) {
		n := faulty(loseRequest, "the message", 1)
		plant(t, direct, "a/n=0", "b/n=0", "c/n=0")
		tx := begin(t, dial(t, cluster.Addrs()[:1], n.option(), client.WithTimeout(2*time.Second)))
		check(t, addOne(t.Context(), tx))
		_, err := tx.Commit("the message")
		wantError(t, err, workspace.Unknown, tx.ID().String())
		wantError(t, tx.Mkdir("more"), workspace.Invalid, "no more changes")
	})

	t.Run("damaged content is fetched from another node", func(t *testing.T) {
		n := faulty(garbleReply, "small", 1)
		wantFile(t, begin(t, through(t, n)), "small", "precious")
		n.wantFired(t)
	})

	t.Run("damaged content is never returned", func(t *testing.T) {
		tx := begin(t, through(t, faulty(garbleReply, "", 3)))
		_, err := tx.ReadFile("small")
		wantError(t, err, workspace.Corrupt, "small")
		_, err = scan(tx, ".")
		wantError(t, err, workspace.Corrupt)

		content, err := direct.Upload(t.Context(), bytes.NewReader(bytes.Repeat([]byte("precious"), 20_000)))
		check(t, err)
		var got bytes.Buffer
		wantError(t, dial(t, cluster.Addrs(), faulty(garbleReply, "", 3).option()).Download(t.Context(), content, &got), workspace.Corrupt)
		if got.Len() > 0 {
			t.Errorf("%d damaged bytes were passed on", got.Len())
		}
	})

	t.Run("what is known or stored is not sent", func(t *testing.T) {
		n := faulty(none, "", 0)
		c := through(t, n)
		data := noise(1, 2*workspace.MaxChunkBytes)
		_, err := direct.Upload(t.Context(), bytes.NewReader(data))
		check(t, err)
		_, err = c.Upload(t.Context(), bytes.NewReader(data))
		check(t, err)
		if sent := n.sent.Load(); sent > 10_000 {
			t.Errorf("uploading chunks that were there sent %d bytes", sent)
		}

		tx := begin(t, c)
		wantFile(t, tx, "a/n", "0")
		check(t, c.Close()) // so any further request would fail
		check(t, tx.WriteFile("a/n", []byte("1"), 0o644))
		check(t, tx.MkdirAll("a"))
		wantFile(t, tx, "a/n", "1")
	})
}

// These run on virtual time, which also shows that the SDK works in a simulation.
func TestWrongAddress(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		dial   func(context.Context, string) (net.Conn, error)
		within time.Duration
	}{
		"refused": {func(context.Context, string) (net.Conn, error) { return nil, errors.New("refused") }, 4 * time.Second},
		"silent":  {func(ctx context.Context, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() }, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				_, err := dial(t, []string{"here:1", "there:2"}, client.WithDialer(test.dial)).Begin(t.Context())
				wantError(t, err, workspace.Unavailable, "here:1, there:2", "check the address")
				if took := time.Since(began); took > test.within {
					t.Errorf("it gave up after %v, want at most %v", took, test.within)
				}
			})
		})
	}
	_, err := client.Dial([]string{"localhost"})
	wantError(t, err, workspace.Invalid, "HOST:PORT")
}
