package node

import (
	"net"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
)

func TestStrangersDisplaceOnlyCostlyConnections(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := share(listener, nil, newConnections(100, func(string, string) {}))
	defer p.close()
	p.costly.mu.Lock()
	p.costly.limit = 3
	p.costly.mu.Unlock()
	open := func(opening string, to *lane) net.Conn {
		conn, err := net.DialTimeout("tcp", listener.Addr().String(), time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = conn.Write([]byte(opening))
		dealt, _ := to.Accept()
		t.Cleanup(func() { _ = dealt.Close() })
		return dealt
	}
	isOpen := func(conn net.Conn) bool { return conn.SetDeadline(time.Time{}) == nil }
	line, first := open(api.LineOpening, p.lines), open("POST", p.http)
	for range 3 {
		open("POST", p.http)
	}
	if !isOpen(line) || isOpen(first) {
		t.Errorf("the line is open: %v; the quietest HTTP connection is open: %v", isOpen(line), isOpen(first))
	}
}
