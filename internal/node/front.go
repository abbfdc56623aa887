package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

// The front is the node's one port, on which it serves gRPC and HTTP.
type front struct {
	port *port
	grpc *grpc.Server
	http *http.Server
	// loopback carries JSON requests into the gRPC server, so both pass the same checks.
	loopback *grpc.ClientConn
}

// maxHeaderBytes bounds what a node reads of a call before it knows whose that is.
const maxHeaderBytes = 64 << 10

func (n *Node) listen(secure *tls.Config) (f *front, err error) {
	listener := n.config.World.Listener
	if listener == nil {
		if listener, err = net.Listen("tcp", cmp.Or(n.config.Listen, n.config.Addr)); err != nil {
			return nil, fmt.Errorf("%w; stop what is using that address, or choose another", err)
		}
	}
	inner := bufconn.Listen(64 << 10)
	f = &front{port: share(listener, secure), grpc: n.grpcServer()}
	if f.loopback, err = directory.Connect("self", func(ctx context.Context, _ string) (net.Conn, error) { return inner.DialContext(ctx) }); err != nil {
		f.port.close()
		return nil, err
	}
	f.http = &http.Server{
		Handler: n.httpHandler(f.loopback), ConnContext: withTrust,
		MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
	}
	// Each of these returns when it is closed.
	n.tasks.Go(func() { _ = f.grpc.Serve(f.port.grpc) })
	n.tasks.Go(func() { _ = f.grpc.Serve(inner) })
	n.tasks.Go(func() { _ = f.http.Serve(f.port.http) })
	n.tasks.Go(func() { n.serveLines(f.port.lines) })
	n.tasks.Go(func() { n.serveWires(f.port.wires) })
	return f, nil
}

func (f *front) close() {
	if f != nil {
		f.port.close()
		_ = f.http.Close()
		_ = f.loopback.Close()
		f.grpc.Stop()
	}
}

func (n *Node) grpcServer() *grpc.Server {
	s := grpc.NewServer(
		grpc.ForceServerCodecV2(api.Codec{}), grpc.MaxRecvMsgSize(workspace.MaxRequestBytes), grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.StaticStreamWindowSize(directory.Window), grpc.StaticConnWindowSize(2*directory.Window),
		grpc.NumStreamWorkers(uint32(16*runtime.GOMAXPROCS(0))), grpc.WaitForHandlers(true), grpc.MaxConcurrentStreams(4096),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 10 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
		grpc.InTapHandle(n.identify), grpc.UnaryInterceptor(n.unary), grpc.StreamInterceptor(n.stream),
	)
	api.RegisterMewsServer(s, n.gateway)
	api.RegisterAdminServer(s, admin{n.membership, n.guard, n.gateway.Relay})
	peerpb.RegisterMembersServer(s, n.membership)
	peerpb.RegisterShardsServer(s, n.replicas)
	replpb.RegisterReplicationServer(s, n.host)
	reflection.Register(s)
	return s
}
