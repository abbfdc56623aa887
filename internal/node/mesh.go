package node

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/kestrel-works/mews/internal/service/mesh"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// newMesh makes what all connections to other nodes come from. asPeer is nil on an open node.
func (n *Node) newMesh(asPeer *tls.Config) *mesh.Mesh {
	c := mesh.Config{
		Self: n.config.Addr, Dial: n.config.World.Dial, Unroutable: n.config.World.Unroutable, Log: n.config.Log,
		Members: func() []*statepb.Member { return n.directory.Members() },
		Accept:  func(conn net.Conn) { n.front.port.deal(n.front.port.admit(conn)) },
	}
	if asPeer != nil {
		c.Secure = func(ctx context.Context, conn net.Conn) (net.Conn, error) { return handshake(ctx, conn, asPeer) }
	}
	return mesh.New(c)
}

func (n *Node) serveMesh(lane net.Listener) {
	for conn, err := lane.Accept(); err == nil; conn, err = lane.Accept() {
		n.tasks.Go(func() { n.mesh.Serve(conn, n.authority == nil || trustIn(conn.RemoteAddr()) == fellow) })
	}
}
