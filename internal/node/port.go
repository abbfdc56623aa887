package node

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/mesh"
)

// A port deals the connections of one listener to gRPC, to lines, to wires, to the mesh and to HTTP/1, by how
// they open. gRPC then runs on its own transport, which is far cheaper than net/http's.
type port struct {
	listener                              net.Listener
	connections, costly                   *connections
	secure                                *tls.Config // nil on an open node
	grpc, peers, lines, wires, mesh, http *lane
	ctx                                   context.Context
	cancel                                context.CancelFunc
}

func share(listener net.Listener, secure *tls.Config, all *connections) *port {
	p := &port{listener: listener, connections: all, costly: newConnections(mostCostly, all.limited), secure: secure}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	newLane := func() *lane { return &lane{p, make(chan net.Conn)} }
	p.grpc, p.peers, p.lines, p.wires, p.mesh, p.http = newLane(), newLane(), newLane(), newLane(), newLane(), newLane()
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
		go p.deal(p.admit(conn))
	}
}

// admit counts a new connection among all, and among the costly ones.
func (p *port) admit(conn net.Conn) *countedConn {
	costly := p.costly.admit(conn)
	counted := p.connections.admit(costly)
	counted.costly = costly
	return counted
}

func (p *port) deal(raw *countedConn) {
	const http2, tlsHello = "PRI ", 0x16
	abandon := context.AfterFunc(p.ctx, func() { _ = raw.Close() })
	defer abandon()
	_ = raw.SetDeadline(time.Now().Add(10 * time.Second))
	conn, err := reopen(raw, len(http2))
	if err == nil && conn.opening[0] == tlsHello && p.secure != nil {
		opening := &handshakeConn{Conn: conn, left: longestHandshake}
		secured := tls.Server(opening, p.secure)
		opening.done = secured.HandshakeContext(p.ctx) == nil // if not, the next read says why
		if conn, err = reopen(secured, len(http2)); len(secured.ConnectionState().PeerCertificates) > 0 {
			conn.from.trust = fellow // only a node is asked for a certificate, and the handshake has checked it
			raw.identify("")
		} else {
			conn.from.trust = private
		}
	}
	if err != nil || raw.SetDeadline(time.Time{}) != nil {
		_ = raw.Close()
		return
	}
	conn.from.counted = raw
	to := p.http
	switch string(conn.opening) {
	case http2:
		if to = p.grpc; conn.from.trust == fellow {
			to = p.peers
		}
	case api.LineOpening:
		to = p.lines
	case replication.WireOpening:
		to = p.wires
	case mesh.Opening:
		to = p.mesh
	}
	if raw.http = to == p.http; !raw.http && p.secure == nil && raw.costly != nil {
		raw.costly.identify("") // an open node has no strangers, and cannot tell its peers from them
	}
	select {
	case to.conns <- conn:
	case <-p.ctx.Done():
		_ = raw.Close()
	}
}

// trust is how much a connection vouches for what comes over it.
type trust int

const (
	exposed trust = iota // others may have seen it
	private              // it came over TLS
	fellow               // and from a node of this cluster
)

// An origin is the remote address of a connection that a port has dealt.
type origin struct {
	net.Addr
	trust   trust
	counted *countedConn
	conn    *grpcConn // if it is one
}

// trustIn takes the remote address of a connection that a port has dealt.
func trustIn(addr net.Addr) trust {
	from, _ := addr.(origin)
	return from.trust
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
	from    origin
}

func reopen(conn net.Conn, n int) (*reopened, error) {
	c := &reopened{conn, make([]byte, n), origin{Addr: conn.RemoteAddr()}}
	_, err := io.ReadFull(conn, c.opening)
	return c, err
}

func (c *reopened) RemoteAddr() net.Addr { return c.from }

func (c *reopened) Read(b []byte) (int, error) {
	if len(c.opening) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.opening)
	c.opening = c.opening[n:]
	return n, nil
}
