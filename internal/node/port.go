package node

import (
	"context"
	"errors"
	"io"
	"net"
	"time"
)

// A port deals the connections of one listener to gRPC and to HTTP/1, by how they
// open. gRPC then runs on its own transport, which is far cheaper than net/http's.
type port struct {
	listener   net.Listener
	grpc, http *lane
	ctx        context.Context
	cancel     context.CancelFunc
}

func share(listener net.Listener) *port {
	p := &port{listener: listener}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.grpc, p.http = &lane{p, make(chan net.Conn)}, &lane{p, make(chan net.Conn)}
	go p.accept()
	return p
}

func (p *port) close() {
	p.cancel()
	_ = p.listener.Close()
}

func (p *port) accept() {
	for p.ctx.Err() == nil {
		conn, err := p.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors, most likely
			continue
		}
		go p.deal(conn)
	}
}

func (p *port) deal(conn net.Conn) {
	const http2 = "PRI "
	abandon := context.AfterFunc(p.ctx, func() { _ = conn.Close() })
	defer abandon()
	opening := make([]byte, len(http2))
	_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := io.ReadFull(conn, opening); err != nil || conn.SetReadDeadline(time.Time{}) != nil {
		_ = conn.Close()
		return
	}
	to := p.http
	if string(opening) == http2 {
		to = p.grpc
	}
	select {
	case to.conns <- &reopened{conn, opening}:
	case <-p.ctx.Done():
		_ = conn.Close()
	}
}

// A lane is a net.Listener for one protocol.
type lane struct {
	port  *port
	conns chan net.Conn
}

func (l *lane) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.port.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *lane) Close() error   { l.port.close(); return nil }
func (l *lane) Addr() net.Addr { return l.port.listener.Addr() }

// A reopened connection gives back the bytes that were read to tell its protocol.
type reopened struct {
	net.Conn
	opening []byte
}

func (c *reopened) Read(b []byte) (int, error) {
	if len(c.opening) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.opening)
	c.opening = c.opening[n:]
	return n, nil
}
