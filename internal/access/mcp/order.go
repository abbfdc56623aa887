package mcp

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

const methodCall = "tools/call"

// inOrder lets a tool call in only once the one before it has been answered. A model may send two
// writes and a commit together, and the SDK would run them at once. If the commit overtook a write,
// half the change would land without the other. A lock in the handlers could not tell which came first.
type inOrder struct {
	sdk.Transport
	// answered is called after each answer to a tool call, before the next call is let in.
	answered func(delivered bool)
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
	answered func(delivered bool)
	turn     chan struct{} // full while a call is running
	running  atomic.Pointer[jsonrpc.ID]
	closed   chan struct{}
	closing  sync.Once
}

// Read makes the end of the input wait its turn too, so that it does not cancel the last call.
func (c *orderedConn) Read(ctx context.Context) (jsonrpc.Message, error) {
	msg, err := c.Connection.Read(ctx)
	req, _ := msg.(*jsonrpc.Request)
	if err == nil && (req == nil || req.Method != methodCall || !req.IsCall()) {
		return msg, nil
	}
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
	err := c.Connection.Write(ctx, msg)
	if resp, ok := msg.(*jsonrpc.Response); ok {
		if id := c.running.Load(); id != nil && *id == resp.ID && c.running.CompareAndSwap(id, nil) {
			c.answered(err == nil && resp.Error == nil)
			<-c.turn
		}
	}
	return err
}

func (c *orderedConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Connection.Close()
}
