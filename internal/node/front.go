package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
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

func (n *Node) listen() (f *front, err error) {
	listener := n.config.World.Listener
	if listener == nil {
		if listener, err = net.Listen("tcp", cmp.Or(n.config.Listen, n.config.Addr)); err != nil {
			return nil, fmt.Errorf("%w; stop what is using that address, or choose another", err)
		}
	}
	inner := bufconn.Listen(64 << 10)
	f = &front{port: share(listener), grpc: n.grpcServer()}
	if f.loopback, err = directory.Connect("self", func(ctx context.Context, _ string) (net.Conn, error) { return inner.DialContext(ctx) }); err != nil {
		f.port.close()
		return nil, err
	}
	f.http = &http.Server{Handler: n.httpHandler(f.loopback), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	// Each of these returns when it is closed.
	n.tasks.Go(func() { _ = f.grpc.Serve(f.port.grpc) })
	n.tasks.Go(func() { _ = f.grpc.Serve(inner) })
	n.tasks.Go(func() { _ = f.http.Serve(f.port.http) })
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
		grpc.ForceServerCodecV2(api.Codec{}), grpc.MaxRecvMsgSize(workspace.MaxRequestBytes),
		grpc.StaticStreamWindowSize(directory.Window), grpc.StaticConnWindowSize(2*directory.Window),
		grpc.NumStreamWorkers(uint32(16*runtime.GOMAXPROCS(0))), grpc.WaitForHandlers(true), grpc.MaxConcurrentStreams(4096),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 10 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
			if _, ok := ctx.Deadline(); !ok {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, defaultDeadline)
				defer cancel()
			}
			began := time.Now()
			err = n.guard(info.FullMethod, func() error {
				done, err := n.admission.Admit(ctx, request)
				if err == nil {
					defer done()
					response, err = handler(ctx, request)
				}
				return err
			})
			n.meter.Call(info.FullMethod, time.Since(began), request, response, err)
			return response, err
		}),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			return n.guard(info.FullMethod, func() error { return handler(server, stream) })
		}),
	)
	api.RegisterMewsServer(s, n.gateway)
	api.RegisterAdminServer(s, n.membership)
	peerpb.RegisterMembersServer(s, n.membership)
	peerpb.RegisterShardsServer(s, n.replicas)
	replpb.RegisterReplicationServer(s, n.host)
	reflection.Register(s)
	return s
}

// defaultDeadline is for a caller that has set none.
const defaultDeadline = 30 * time.Second

// guard stands around every call. It keeps a blank node from answering, gives
// errors their status, and keeps one bad request from taking the node down.
func (n *Node) guard(method string, call func() error) (err error) {
	if !n.serving.Load() && !foundingCalls[method] {
		return api.ToStatus(n.errBlank())
	}
	defer func() {
		if p := recover(); p != nil {
			n.config.Log.Error("a call panicked", "method", method, "panic", p, "stack", string(debug.Stack()))
			err = workspace.Errorf(workspace.Internal, "a bug in mews: %v", p)
			if strings.HasPrefix(method, "/"+replpb.Replication_ServiceDesc.ServiceName) {
				n.cancel(err) // a replica may have been left half changed
			}
		}
		err = api.ToStatus(err)
	}()
	return call()
}

var foundingCalls = map[string]bool{
	api.Admin_Init_FullMethodName: true, peerpb.Members_Reserve_FullMethodName: true, peerpb.Members_Found_FullMethodName: true,
	peerpb.Members_Describe_FullMethodName: true,
}

func (n *Node) errBlank() error {
	return workspace.Errorf(workspace.Unavailable, "node %s is not in a cluster yet; found one with mews init, or start the node with --join", n.config.Name)
}
