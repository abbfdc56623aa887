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

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

// The front is the node's one port, on which it serves gRPC and HTTP.
type front struct {
	port *port
	// On a secured cluster, other nodes have a server of their own. On an open one they cannot be told from clients.
	grpc, peers *grpc.Server
	http        *http.Server
	direct      *directCalls
}

// maxHeaderBytes bounds what a node reads of a call before it knows whose that is. Short headers take ten times their size. One gRPC
// connection carries thousands of calls, so the headers of each must fit in what any call is charged.
const maxHeaderBytes, maxGRPCHeaderBytes = 8 << 10, 8 << 10

// clientWindow is how much a client may send on a stream before the node has asked for it, and so has charged for it.
const clientWindow = 64 << 10

func (n *Node) listen(secure *tls.Config) (f *front, err error) {
	listener := n.config.World.Listener
	if listener == nil {
		if listener, err = net.Listen("tcp", cmp.Or(n.config.Listen, n.config.Addr)); err != nil {
			return nil, fmt.Errorf("%w; stop what is using that address, or choose another", err)
		}
	}
	window := int32(clientWindow)
	if secure == nil {
		window = directory.Window
	}
	f = &front{port: share(listener, secure, newConnections(mostConnections(), n.meter.Limited)), grpc: n.grpcServer(window), peers: n.grpcServer(directory.Window)}
	f.direct = &directCalls{node: n, methods: map[string]directMethod{}}
	api.RegisterMewsServer(f.direct, n.gateway)
	api.RegisterAdminServer(f.direct, n.admin())
	f.http = &http.Server{
		Handler: n.httpHandler(f.direct), ConnContext: withPeer, BaseContext: func(net.Listener) context.Context { return n.ctx },
		MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
	}
	// Each of these returns when it is closed.
	n.tasks.Go(func() { _ = f.grpc.Serve(grpcLane{f.port.grpc, n.guard.Lapsed}) })
	n.tasks.Go(func() { _ = f.peers.Serve(grpcLane{Listener: f.port.peers}) })
	n.tasks.Go(func() { _ = f.http.Serve(f.port.http) })
	n.tasks.Go(func() { n.serveLines(f.port.lines) })
	n.tasks.Go(func() { n.serveWires(f.port.wires) })
	n.tasks.Go(func() { n.serveMesh(f.port.mesh) })
	return f, nil
}

func (f *front) close() {
	if f != nil {
		f.port.close()
		_ = f.http.Close()
		f.grpc.Stop()
		f.peers.Stop()
		f.direct.running.Lock()
	}
}

func (n *Node) grpcServer(window int32) *grpc.Server {
	s := grpc.NewServer(
		grpc.ForceServerCodecV2(api.Codec{}), grpc.MaxRecvMsgSize(workspace.MaxRequestBytes), grpc.MaxHeaderListSize(maxGRPCHeaderBytes),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(2*directory.Window),
		grpc.NumStreamWorkers(uint32(16*runtime.GOMAXPROCS(0))), grpc.WaitForHandlers(true), grpc.MaxConcurrentStreams(4096),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 10 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
		grpc.InTapHandle(n.identify), grpc.UnaryInterceptor(n.unary), grpc.StreamInterceptor(n.stream),
	)
	s.RegisterService(n.charged(api.Mews_ServiceDesc), n.gateway)
	s.RegisterService(n.charged(api.Admin_ServiceDesc), n.admin())
	peerpb.RegisterMembersServer(s, n.membership)
	peerpb.RegisterShardsServer(s, n.replicas)
	replpb.RegisterReplicationServer(s, n.host)
	reflection.Register(s)
	return s
}

func (n *Node) admin() admin { return admin{n.membership, n.guard, n.gateway.Relay} }
