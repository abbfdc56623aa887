package node

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
)

// A corked connection sends all the TLS records of one Write with one system call.
// Package tls makes one for each 16 KiB, and each of those wakes the other end.
type corked struct {
	*tls.Conn
	under   *cork
	writing sync.Mutex
	sending atomic.Bool
}

// A cork lies under TLS, which also writes of its own accord. It keeps the order of all.
type cork struct {
	net.Conn
	mu   sync.Mutex
	held *[]byte // nil unless it is holding back
}

var records = sync.Pool{New: func() any { return new([]byte) }}

// corkedTLS takes tls.Client or tls.Server.
func corkedTLS(side func(net.Conn, *tls.Config) *tls.Conn, raw net.Conn, config *tls.Config) *corked {
	under := &cork{Conn: raw}
	return &corked{Conn: side(under, config), under: under}
}

// Write must follow the handshake, whose messages cannot be held back.
func (c *corked) Write(b []byte) (written int, err error) {
	const mostAtOnce = 256 << 10
	c.writing.Lock()
	defer c.writing.Unlock()
	c.sending.Store(true)
	defer c.sending.Store(false)
	for written < len(b) && err == nil {
		piece := b[written:min(written+mostAtOnce, len(b))]
		c.under.hold()
		_, err = c.Conn.Write(piece)
		if failed := c.under.release(); failed != nil {
			_ = c.under.Close() // TLS counts records as sent that were not
			return written, failed
		} else if err == nil {
			written += len(piece)
		}
	}
	return written, err
}

// Close breaks off a Write, as that of package tls does, and does not queue its farewell behind it.
func (c *corked) Close() error {
	if c.sending.Load() {
		return c.under.Close()
	}
	return c.Conn.Close()
}

func (c *cork) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(b)
	}
	*c.held = append(*c.held, b...)
	return len(b), nil
}

func (c *cork) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = records.Get().(*[]byte)
}

func (c *cork) release() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.Conn.Write(*c.held)
	*c.held = (*c.held)[:0]
	records.Put(c.held)
	c.held = nil
	return err
}
