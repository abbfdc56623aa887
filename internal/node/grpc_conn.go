package node

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/mem"

	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/admission"
)

// An unsentReply is in gRPC's queue, where it stays after its handler has returned, for as long as the client
// does not read. It stands in for the pool of its buffer, since being handed the buffer back is the only sign that it has gone.
type unsentReply struct {
	mem.BufferPool
	ctx         context.Context
	hold        *admission.Hold
	conn        *grpcConn
	queued, due time.Time
	// abandoned says that the call was cancelled while the reply was being queued. gRPC may then drop it, and never hand the buffer back.
	abandoned atomic.Bool
}

func (r *unsentReply) Put(buffer *[]byte) {
	r.conn.remove(r)
	r.BufferPool.Put(buffer)
}

// A grpcConn is a connection that knows its unsent replies. It hangs up on a client that leaves one unread for too long.
type grpcConn struct {
	net.Conn
	from     origin
	refusals *rate.Limiter
	// lapsed, if set, reports whether the token of a call is no longer good.
	lapsed  func(context.Context) bool
	writing atomic.Bool

	mu     sync.Mutex
	unsent map[*unsentReply]struct{} // nil once it is closed
	review *time.Timer               // set while there may be any
}

const reviewUnsentEvery = 5 * time.Second

func (c *grpcConn) RemoteAddr() net.Addr { return c.from }

func (c *grpcConn) Write(b []byte) (int, error) {
	c.writing.Store(true)
	defer c.writing.Store(false)
	return c.Conn.Write(b)
}

// paceRefusals slows a connection that keeps calling without a good token. It is called by the goroutine that reads the connection.
func (c *grpcConn) paceRefusals() { time.Sleep(c.refusals.Reserve().Delay()) }

func (c *grpcConn) add(r *unsentReply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unsent == nil {
		r.hold.Close()
		return
	}
	if c.unsent[r] = struct{}{}; c.review == nil {
		c.review = time.AfterFunc(reviewUnsentEvery, c.hangUpIfOverdue)
	}
}

func (c *grpcConn) remove(r *unsentReply) {
	c.mu.Lock()
	delete(c.unsent, r)
	c.mu.Unlock()
	r.hold.Close()
}

func (c *grpcConn) hangUpIfOverdue() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for r := range c.unsent {
		if r.abandoned.Load() && !c.writing.Load() { // nothing holds up gRPC's queue, so the reply has left it
			delete(c.unsent, r)
			r.hold.Close()
		} else if time.Now().After(r.due) || time.Since(r.queued) > time.Second && c.lapsed != nil && c.lapsed(r.ctx) {
			account.Limited(r.ctx, "slow-client")
			go c.Close()
			return
		}
	}
	if c.review = nil; len(c.unsent) > 0 {
		c.review = time.AfterFunc(reviewUnsentEvery, c.hangUpIfOverdue)
	}
}

// Close ends the charges itself, because gRPC leaves the queue of a broken connection to the garbage collector.
func (c *grpcConn) Close() error {
	c.mu.Lock()
	for r := range c.unsent {
		r.hold.Close()
	}
	c.unsent = nil
	c.mu.Unlock()
	return c.Conn.Close()
}

// A grpcLane gives each connection's calls a way to it, through their peer's address.
type grpcLane struct {
	net.Listener
	lapsed func(context.Context) bool
}

func (l grpcLane) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &grpcConn{Conn: conn, from: conn.RemoteAddr().(origin), lapsed: l.lapsed, refusals: rate.NewLimiter(100, 100), unsent: map[*unsentReply]struct{}{}}
	c.from.conn = c
	return c, nil
}
