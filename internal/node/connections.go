package node

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/internal/service/account"
)

// connections keeps clients from using up the node's memory and its file descriptors, without which the store would fail.
//
// It refuses nobody, since the newcomer may be another node or an operator. When there are too many, it closes a quiet
// connection of whoever has the most. A connection belongs to its host until it has shown a token, and then to that identity.
type connections struct {
	limit   int
	limited account.Recorder

	mu      sync.Mutex
	count   int
	byOwner map[string]map[*countedConn]struct{}
}

// mostConnections leaves a quarter of the process's file descriptors to the store and to other nodes.
func mostConnections() int {
	const most = 16 << 10 // at some tens of KiB each
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return most
	}
	return int(min(files.Cur/4*3, most))
}

// mostCostly bounds the connections that can make a node hold much that nobody is charged for: those of
// strangers, with their handshakes, and those that speak HTTP/1, with the headers of their next request.
const mostCostly = 4 << 10 // at up to 150 KiB each

// longestHandshake is several times what TLS needs. Left to itself, it would buffer a message of 256 KiB.
const longestHandshake = 24 << 10

var errLongHandshake = errors.New("the TLS handshake is too long")

// A handshakeConn fails once it has read too much, until the handshake is done.
type handshakeConn struct {
	net.Conn
	left int
	done bool
}

func (c *handshakeConn) Read(b []byte) (int, error) {
	if c.done {
		return c.Conn.Read(b)
	} else if c.left <= 0 {
		return 0, errLongHandshake
	}
	n, err := c.Conn.Read(b[:min(len(b), c.left)])
	c.left -= n
	return n, err
}

func newConnections(limit int, limited account.Recorder) *connections {
	return &connections{limit: limit, limited: limited, byOwner: map[string]map[*countedConn]struct{}{}}
}

type countedConn struct {
	net.Conn
	all *connections
	// heard is when it last sent something, in Unix nanoseconds.
	heard atomic.Int64
	// identified says that it has its final owner.
	identified atomic.Bool
	owner      string // guarded by the lock of all; empty once it is no longer counted
	// costly, if set, counts the same connection among the costly ones. Unless it speaks HTTP/1, that ends once it is identified.
	costly *countedConn
	http   bool
}

// admit counts a new connection, and closes another if that makes too many.
func (all *connections) admit(conn net.Conn) *countedConn {
	c := &countedConn{Conn: conn, all: all}
	c.heard.Store(time.Now().UnixNano())
	all.mu.Lock()
	var victim *countedConn
	var owner string
	if all.count >= all.limit {
		victim = all.mostExpendable()
		owner = victim.owner
		all.assign(victim, "")
	}
	all.assign(c, hostOf(conn.RemoteAddr().String()))
	all.mu.Unlock()
	if victim != nil {
		all.limited(owner, "connections")
		_ = victim.Close()
	}
	return c
}

// mostExpendable looks at only a sample of the owner's connections, so that a flood costs little. It needs the lock.
func (all *connections) mostExpendable() (quietest *countedConn) {
	var most map[*countedConn]struct{}
	for _, owned := range all.byOwner {
		if len(owned) > len(most) {
			most = owned
		}
	}
	sample := 32
	for c := range most {
		if quietest == nil || c.heard.Load() < quietest.heard.Load() {
			quietest = c
		}
		if sample--; sample == 0 {
			break
		}
	}
	return quietest
}

// assign moves a connection to an owner, or with none, stops counting it. It needs the lock.
func (all *connections) assign(c *countedConn, owner string) {
	if owned := all.byOwner[c.owner]; owned != nil {
		all.count--
		if delete(owned, c); len(owned) == 0 {
			delete(all.byOwner, c.owner)
		}
	}
	if c.owner = owner; owner != "" {
		if all.byOwner[owner] == nil {
			all.byOwner[owner] = map[*countedConn]struct{}{}
		}
		all.byOwner[owner][c] = struct{}{}
		all.count++
	}
}

// identify gives the connection to the first identity that uses it. With none, it is another node's, and is not counted.
func (c *countedConn) identify(identity string) {
	if c.identified.Load() || c.identified.Swap(true) {
		return
	}
	if c.costly != nil && c.http {
		c.costly.identify(identity)
	} else if c.costly != nil {
		c.costly.identify("")
	}
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	if c.owner != "" {
		c.all.assign(c, identity)
	}
}

func (c *countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.heard.Store(time.Now().UnixNano())
	return n, err
}

func (c *countedConn) Close() error {
	c.all.mu.Lock()
	c.all.assign(c, "")
	c.all.mu.Unlock()
	return c.Conn.Close()
}

func hostOf(addr string) string {
	if host, _, _ := net.SplitHostPort(addr); host != "" {
		return host
	}
	return addr
}
