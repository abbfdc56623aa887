// Package client is the Go SDK of mews.
//
//	c, err := client.Dial([]string{"10.0.0.1:7400", "10.0.0.2:7400"})
//	...
//	err = c.Transact(ctx, func(ctx context.Context, tx *client.Txn) error {
//		old, err := tx.ReadFile("docs/intro.md")
//		if err != nil {
//			return err
//		}
//		return tx.WriteFile("docs/intro.md", bytes.ToUpper(old), 0o644)
//	})
//
// The servers keep nothing for an open transaction, so a [Txn] is the whole of
// it: a snapshot, what was read there, and the changes staged on top. That is why
// any node can take any call, and why losing one loses no transaction.
//
// The package has three layers:
//
//   - internal/txn decides what a transaction sees and stages, with no I/O, and internal/journal keeps that on disk.
//   - read, list, search, write, patch, advance, retry and commit drive them.
//   - call, node and health get an answer out of a cluster in which some nodes are down, and
//     doom and listener hear of conflicts early.
package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Client talks to one cluster. It is safe for concurrent use, and meant to be shared.
type Client struct {
	timeout time.Duration
	author  string
	token   string
	grant   *api.Grant // what the token claims, if there is one
	dial    func(ctx context.Context, addr string) (net.Conn, error)
	waiting func(error)
	cached  func(workspace.Hash) []byte

	nodes  []*node
	byAddr map[string]int
	// Where the files are, and where the chunks.
	paths, chunks hints
	issued        atomic.Pointer[api.Issued]
	turn          atomic.Uint32         // spreads work over the nodes
	answered      atomic.Bool           // some node has, at some time: the addresses are right
	pulse         atomic.Pointer[pulse] // the latest of any node
	refusals      atomic.Int64
	stored        atomic.Pointer[time.Time] // when the cluster last took a chunk
	listener      listener

	open  context.Context // until Close
	close context.CancelFunc
}

// An Option adjusts a Client.
type Option func(*Client)

// WithTimeout gives up on a call that has made no progress for d. The default is 30 seconds.
// While the client's uploads are being stored, any one chunk may wait for up to ten times d.
func WithTimeout(d time.Duration) Option {
	const never = 10 * 365 * 24 * time.Hour // and short enough that a deadline made from it cannot overflow
	return func(c *Client) { c.timeout = min(d, never) }
}

// WithAuthor names who makes the client's commits, as "Name <address>" or in any other words,
// for [Client.Log] to show. Nothing checks it, so it proves nothing.
func WithAuthor(author string) Option {
	return func(c *Client) { c.author = strings.ToValidUTF8(author, "\uFFFD") }
}

// WithWaiting calls fn when a commit starts to wait for a reservation, and now and then while it does.
// The error is of the kind Reserved, and says whose that is.
func WithWaiting(fn func(error)) Option { return func(c *Client) { c.waiting = fn } }

// WithCache gives [Client.Cached] somewhere to look. get returns nil unless it has the content with that hash.
func WithCache(get func(workspace.Hash) []byte) Option { return func(c *Client) { c.cached = get } }

// Cached returns content that this machine happens to have, or nil. It serves for a diff once the cluster has let the old version go.
func (c *Client) Cached(hash workspace.Hash) []byte {
	if hash == (workspace.Hash{}) {
		return nil
	}
	return c.cached(hash)
}

// WithDialer opens connections through dial, in place of TCP.
func WithDialer(dial func(ctx context.Context, addr string) (net.Conn, error)) Option {
	return func(c *Client) { c.dial = dial }
}

// Dial returns a client for the cluster that has nodes at addrs. Any nodes will
// do, and more than one lets calls fail over. It connects on first use.
func Dial(addrs []string, opts ...Option) (*Client, error) {
	c := &Client{timeout: 30 * time.Second, byAddr: map[string]int{}, waiting: func(error) {}, cached: func(workspace.Hash) []byte { return nil }}
	for _, opt := range opts {
		opt(c)
	}
	if len(addrs) == 0 {
		return nil, workspace.Errorf(workspace.Invalid, "no address to dial; give HOST:PORT of one or more nodes")
	}
	if c.timeout <= 0 {
		return nil, workspace.Errorf(workspace.Invalid, "the timeout must be above zero, not %v", c.timeout)
	}
	if len(c.author) > workspace.MaxAuthorBytes {
		return nil, workspace.Errorf(workspace.TooLarge, "an author of %d bytes is over the limit of %d", len(c.author), workspace.MaxAuthorBytes)
	}
	c.open, c.close = context.WithCancel(context.Background())
	for _, addr := range addrs {
		n, err := newNode(strings.TrimSpace(addr), c.token, c.dial)
		if err != nil {
			c.Close()
			return nil, err
		}
		c.byAddr[n.addr], c.nodes = len(c.nodes), append(c.nodes, n)
	}
	c.turn.Store(rand.Uint32N(uint32(len(c.nodes))))
	return c, nil
}

// Refusals counts the times that a node has turned a call away for overload. The
// client tries again by itself, so short of its timeout, callers see only the delay.
func (c *Client) Refusals() int { return int(c.refusals.Load()) }

// Close drops the connections, and fails the calls that are under way.
func (c *Client) Close() error {
	if c.open.Err() != nil {
		return nil
	}
	c.close()
	var errs []error
	for _, n := range c.nodes {
		errs = append(errs, n.conn.Close())
	}
	return errors.Join(errs...)
}
