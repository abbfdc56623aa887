package sim

import (
	"bytes"
	"io"
	"net"
	"slices"
	"syscall"
	"time"
)

// A conn is one end of a connection.
type conn struct {
	port, peer *port
	dialled    route
	in, out    *pipe
	closed     bool
}

// A pipe is one direction of a connection. It has no bound of its own.
type pipe struct {
	route
	segments []segment
	err      error
	changed  chan struct{}
	timer    *time.Timer // the reader's
}

// A segment is bytes on their way, or the news that no more will come.
type segment struct {
	due  time.Time
	data []byte
	err  error
}

func newPipe(r route) *pipe {
	return &pipe{route: r, changed: make(chan struct{}, 1), timer: time.NewTimer(0)}
}

func (p *pipe) wake() {
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func (p *pipe) fail(err error) {
	p.segments, p.err = nil, err
	p.wake()
}

func (n *network) send(p *pipe, s segment) {
	if p.err == nil {
		s.due = time.Now().Add(n.delay(p.route))
		if p.segments = append(p.segments, s); len(p.segments) == 1 {
			p.wake()
		}
	}
}

func (c *conn) Write(b []byte) (int, error) {
	n := c.port.net
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case c.in.err != nil:
		return 0, c.in.err
	case c.peer.silent && n.ports[c.peer.host] != c.peer: // it has rebooted, and knows no such connection
		n.send(c.in, segment{err: syscall.ECONNRESET})
	default:
		n.send(c.out, segment{data: bytes.Clone(b)})
	}
	return len(b), nil
}

func (c *conn) Read(b []byte) (int, error) {
	for {
		n, wait, err := c.take(b)
		if n > 0 || err != nil {
			return n, err
		}
		if wait > 0 {
			c.in.timer.Reset(wait)
		}
		select {
		case <-c.in.changed:
		case <-c.in.timer.C:
		}
	}
}

// take copies what has arrived. If nothing has, it may know how long until something will.
func (c *conn) take(b []byte) (n int, wait time.Duration, err error) {
	net, p := c.port.net, c.in
	net.mu.Lock()
	defer net.mu.Unlock()
	for n < len(b) && len(p.segments) > 0 && !net.stalls(p.route) && net.firewalled[c.dialled] == 0 {
		s := &p.segments[0]
		if wait = time.Until(s.due); wait > 0 {
			break
		}
		if s.err != nil {
			p.fail(s.err)
			break
		}
		copied := copy(b[n:], s.data)
		if n, s.data = n+copied, s.data[copied:]; len(s.data) == 0 {
			p.segments = p.segments[1:]
		}
	}
	if n > 0 {
		return n, 0, nil
	}
	return 0, wait, p.err
}

func (c *conn) Close() error {
	c.port.net.mu.Lock()
	defer c.port.net.mu.Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	n := c.port.net
	if !c.closed && !c.port.silent {
		n.send(c.out, segment{err: io.EOF})
	}
	c.closed = true
	c.in.fail(net.ErrClosed)
	n.conns = slices.DeleteFunc(n.conns, func(other *conn) bool { return other == c })
}

func (c *conn) LocalAddr() net.Addr  { return c.out.from }
func (c *conn) RemoteAddr() net.Addr { return c.out.to }

// Deadlines are ignored. Servers set them only to shed a caller that never says hello.
func (*conn) SetDeadline(time.Time) error      { return nil }
func (*conn) SetReadDeadline(time.Time) error  { return nil }
func (*conn) SetWriteDeadline(time.Time) error { return nil }
