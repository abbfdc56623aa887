package mcp

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

const (
	methodCall      = "tools/call"
	methodCancelled = "notifications/cancelled"

	// mostAhead is how many messages are read before their turn.
	mostAhead = 1024
	// longestBatch is how long a change waits for a client that never pauses.
	longestBatch = time.Second
	// lateCancel is how long a cancellation may take to cross an answer, if no further call says that there is none.
	lateCancel = 500 * time.Millisecond
)

// inOrder lets a tool call in only once the one before it has been answered. A model may send two
// writes and a commit together, and the SDK would run them at once. If the commit overtook a write,
// half the change would land without the other. A lock in the handlers could not tell which came first.
//
// It also works out which answers the client had when it made each call: those that were sent before the call
// arrived, and were not cancelled. So it reads ahead, and an answer counts only once such a call is let in.
// For the sake of other processes in the same transaction, it also counts once the client has gone quiet, or has left.
type inOrder struct {
	sdk.Transport
	// answered is called after each answer to a tool call, before the next call is let in. What it returns
	// is called between calls, once the client can be taken to have the answer or to have given up on it.
	answered func(delivered bool) (settle func(heard bool))
}

func (t inOrder) Connect(ctx context.Context) (sdk.Connection, error) {
	conn, err := t.Transport.Connect(ctx)
	if err != nil {
		return nil, err
	}
	c := &orderedConn{Connection: conn, answered: t.answered, ahead: make(chan arrival, mostAhead), turn: make(chan struct{}, 1), closed: make(chan struct{})}
	go c.readAhead(context.WithoutCancel(ctx))
	return c, nil
}

type orderedConn struct {
	sdk.Connection
	answered func(delivered bool) (settle func(heard bool))
	ahead    chan arrival
	turn     chan struct{} // full while a call is running
	closed   chan struct{}
	closing  sync.Once

	mu      sync.Mutex
	calls   []*call // in order, from their arrival until they are settled
	running *call
	sent    int  // counts the answers that have begun to be written
	ended   bool // the input has
}

// An arrival is a message, or the end of the input.
type arrival struct {
	msg  jsonrpc.Message
	err  error
	call *call // if it is a tool call
	// after is how many answers had been sent when it came.
	after int
}

type call struct {
	id        jsonrpc.ID
	request   *jsonrpc.Request
	arrived   time.Time
	cancelled bool
	ahead     *batched         // nil unless it has been made ahead of its turn
	answer    int              // its number among those sent, from one
	settle    func(heard bool) // nil until the answer has been written
}

func (c *orderedConn) readAhead(ctx context.Context) {
	for a := (arrival{}); a.err == nil; {
		a = c.note(c.Connection.Read(ctx))
		select {
		case c.ahead <- a:
		case <-c.closed:
			return
		}
	}
}

func (c *orderedConn) note(msg jsonrpc.Message, err error) arrival {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := arrival{msg: msg, err: err, after: c.sent}
	c.ended = err != nil
	switch req, _ := msg.(*jsonrpc.Request); {
	case req == nil:
	case req.Method == methodCall && req.IsCall():
		a.call = &call{id: req.ID, request: req, arrived: time.Now()}
		c.calls = append(c.calls, a.call)
	case req.Method == methodCancelled:
		var params sdk.CancelledParams
		_ = json.Unmarshal(req.Params, &params) // a malformed one matches nothing
		id, _ := jsonrpc.MakeID(params.RequestID)
		for _, earlier := range c.calls {
			earlier.cancelled = earlier.cancelled || earlier.id == id
		}
	}
	return a
}

// Connect lets a server run on a connection that has been made already.
func (c *orderedConn) Connect(context.Context) (sdk.Connection, error) { return c, nil }

func (c *orderedConn) current() *call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.running
}

func (c *orderedConn) isCancelled(which *call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return which.cancelled
}

// sentTogether returns a call that has yet to be answered and those behind it, once no more are arriving.
func (c *orderedConn) sentTogether(ctx context.Context, first *call) []*call {
	for began := time.Now(); ; {
		c.mu.Lock()
		calls, ended := append([]*call{first}, c.calls[slices.Index(c.calls, first)+1:]...), c.ended
		c.mu.Unlock()
		left := straggle - time.Since(calls[len(calls)-1].arrived)
		if left <= 0 || ended || ctx.Err() != nil || time.Since(began) > longestBatch {
			return calls
		}
		time.Sleep(left)
	}
}

// Read makes the end of the input wait its turn too, so that it does not cancel the last call.
func (c *orderedConn) Read(context.Context) (jsonrpc.Message, error) {
	var a arrival
	select {
	case a = <-c.ahead:
	case <-c.closed:
		return nil, sdk.ErrConnectionClosed
	}
	if a.call == nil && a.err == nil {
		return a.msg, nil
	}
	select {
	case c.turn <- struct{}{}:
	case <-c.closed:
		return nil, sdk.ErrConnectionClosed
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running = a.call; a.call == nil {
		a.after = c.sent
	}
	c.settleUpTo(a.after)
	return a.msg, a.err
}

func (c *orderedConn) Write(ctx context.Context, msg jsonrpc.Message) error {
	resp, _ := msg.(*jsonrpc.Response)
	done := c.finish(resp) // first, since a call that follows the answer may come at once
	err := c.Connection.Write(ctx, msg)
	if done != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		done.settle = c.answered(err == nil && resp.Error == nil)
		time.AfterFunc(lateCancel, func() { c.settleIfLast(done) })
		<-c.turn
	}
	return err
}

// finish returns the running call, if resp is its answer.
func (c *orderedConn) finish(resp *jsonrpc.Response) *call {
	c.mu.Lock()
	defer c.mu.Unlock()
	done := c.running
	if resp == nil || done == nil || done.id != resp.ID {
		return nil
	}
	c.sent++
	c.running, done.answer = nil, c.sent
	return done
}

// settleUpTo needs the lock, and that no call is running.
func (c *orderedConn) settleUpTo(answer int) {
	for len(c.calls) > 0 && c.calls[0].settle != nil && c.calls[0].answer <= answer {
		c.calls[0].settle(!c.calls[0].cancelled)
		c.calls = slices.Delete(c.calls, 0, 1)
	}
}

// settleIfLast lets all the answers count, unless another call has come since one. With nil, that is whichever came last.
func (c *orderedConn) settleIfLast(done *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.calls); n > 0 && c.calls[n-1].settle != nil && (done == nil || c.calls[n-1] == done) {
		c.settleUpTo(c.sent)
	}
}

func (c *orderedConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	c.settleIfLast(nil)
	return c.Connection.Close()
}
