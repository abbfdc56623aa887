package mcp

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

const (
	methodCall      = "tools/call"
	methodCancelled = "notifications/cancelled"
)

// inOrder lets a tool call in only once the one before it has been answered. A model may send two
// writes and a commit together, and the SDK would run them at once. If the commit overtook a write,
// half the change would land without the other. A lock in the handlers could not tell which came first.
type inOrder struct {
	sdk.Transport
	// answered is called after each answer to a tool call, before the next call is let in. What it returns is called once
	// the model can be taken to have the answer. That is not while another call is waiting: the model made that
	// one without the answer, and a cancellation may be queued behind it.
	answered func(delivered bool) (given func())
}

func (t inOrder) Connect(ctx context.Context) (sdk.Connection, error) {
	conn, err := t.Transport.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return &orderedConn{Connection: conn, answered: t.answered, turn: make(chan struct{}, 1), closed: make(chan struct{})}, nil
}

type orderedConn struct {
	sdk.Connection
	answered func(delivered bool) (given func())
	turn     chan struct{} // full while a call is running
	running  atomic.Pointer[jsonrpc.ID]
	closed   chan struct{}
	closing  sync.Once
	waiting  atomic.Bool // a call has been read, and not let in

	mu   sync.Mutex
	held []heldAnswer
}

// A heldAnswer has been sent, and does not yet count as given.
type heldAnswer struct {
	id    jsonrpc.ID
	given func()
}

// Read makes the end of the input wait its turn too, so that it does not cancel the last call.
func (c *orderedConn) Read(ctx context.Context) (jsonrpc.Message, error) {
	msg, err := c.Connection.Read(ctx)
	req, _ := msg.(*jsonrpc.Request)
	if req != nil && req.Method == methodCancelled {
		c.forget(req.Params)
	}
	if err == nil && (req == nil || req.Method != methodCall || !req.IsCall()) {
		return msg, nil
	}
	c.waiting.Store(err == nil)
	defer c.waiting.Store(false)
	select {
	case c.turn <- struct{}{}:
	case <-c.closed:
		return nil, sdk.ErrConnectionClosed
	}
	if err == nil {
		c.running.Store(new(req.ID))
	}
	return msg, err
}

func (c *orderedConn) Write(ctx context.Context, msg jsonrpc.Message) error {
	overtaken := c.waiting.Load() // asked first, since a call that follows the answer may come at once
	err := c.Connection.Write(ctx, msg)
	if resp, ok := msg.(*jsonrpc.Response); ok {
		if id := c.running.Load(); id != nil && *id == resp.ID && c.running.CompareAndSwap(id, nil) {
			c.hold(heldAnswer{resp.ID, c.answered(err == nil && resp.Error == nil)}, overtaken)
			<-c.turn
		}
	}
	return err
}

// hold adds an answer to those held, and unless a call was waiting, lets them all count.
func (c *orderedConn) hold(answer heldAnswer, overtaken bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held = append(c.held, answer); overtaken {
		return
	}
	for _, a := range c.held {
		a.given()
	}
	c.held = nil
}

// forget lets go of the answer to a call that has been cancelled, which the client will not look at.
func (c *orderedConn) forget(params json.RawMessage) {
	var cancelled sdk.CancelledParams
	if json.Unmarshal(params, &cancelled) != nil {
		return
	}
	id, _ := jsonrpc.MakeID(cancelled.RequestID) // a malformed one matches nothing
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = slices.DeleteFunc(c.held, func(a heldAnswer) bool { return a.id == id })
}

func (c *orderedConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Connection.Close()
}
