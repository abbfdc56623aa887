package node

import (
	"cmp"
	"context"
	"errors"
	"net"
	"runtime/debug"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

// public reports whether a method is one for clients. All others are for nodes.
func public(method string) bool {
	return strings.HasPrefix(method, "/mews.v1.") || strings.HasPrefix(method, "/grpc.reflection.")
}

// identify sees each call before any of its request has been read, so a stranger can make the node hold nothing.
func (n *Node) identify(ctx context.Context, call *tap.Info) (_ context.Context, err error) {
	if err := api.CheckVersions(call.Header); err != nil {
		return ctx, api.ToStatus(err)
	}
	from, _ := peer.FromContext(ctx)
	switch trust, header := trustIn(from.Addr), call.Header["authorization"]; {
	case n.authority == nil:
	case !public(call.FullMethodName) && trust != fellow:
		err = workspace.Errorf(workspace.Denied, "only the cluster's own nodes may call that")
	case !public(call.FullMethodName):
	case trust == exposed || len(header) != 1:
		err = guard.ErrNoToken
	default:
		ctx, err = n.authenticate(ctx, header[0])
	}
	if err != nil {
		from.Addr.(origin).conn.paceRefusals()
	} else if public(call.FullMethodName) {
		charged, cancel := context.WithCancelCause(n.charge(ctx))
		ctx = context.WithValue(charged, cancelKey{}, cancel) // it ends with the stream
	}
	return ctx, api.ToStatus(err)
}

// serveWires lets in those who could make a node's call.
func (n *Node) serveWires(lane net.Listener) {
	for conn, err := lane.Accept(); err == nil; conn, err = lane.Accept() {
		n.tasks.Go(func() {
			if n.serving.Load() && (n.authority == nil || trustIn(conn.RemoteAddr()) == fellow) {
				n.host.Answer(conn)
			} else {
				_ = conn.Close()
			}
		})
	}
}

// defaultDeadline is for a caller that has set none.
const defaultDeadline = 30 * time.Second

// limitTime bounds a call. A few bytes can ask for minutes of renaming or validating, so unless its
// caller has set a plain deadline, a commit or a check goes on for as long as it makes progress.
func limitTime(ctx context.Context, method string) (context.Context, context.CancelFunc) {
	_, hasDeadline := ctx.Deadline()
	stall, asked := api.StallTimeout(ctx)
	switch grows := method == api.Mews_Commit_FullMethodName || method == api.Mews_Check_FullMethodName; {
	case grows && (asked || !hasDeadline):
		ctx, cancel := context.WithTimeout(ctx, api.LongestCall)
		ctx, stop := admission.WhileProgressing(ctx, cmp.Or(stall, defaultDeadline))
		return ctx, func() { stop(); cancel() }
	case !hasDeadline:
		return context.WithTimeout(ctx, defaultDeadline)
	case !public(method):
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, api.LongestCall)
}

func (n *Node) unary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
	ctx, cancel := limitTime(ctx, info.FullMethod)
	defer cancel()
	admitted := func(request any) (any, error) {
		done, err := n.admission.Admit(ctx, request)
		if err != nil {
			return nil, err
		}
		defer done()
		return handler(ctx, request)
	}
	began := time.Now()
	err = n.shield(info.FullMethod, func() (err error) {
		if public(info.FullMethod) {
			response, err = n.guard.Serve(ctx, request, admitted)
			if info.FullMethod != api.Mews_Commit_FullMethodName { // which may have landed, so its error must not read as a refusal
				err = whyCancelled(ctx, err)
			}
		} else {
			response, err = handler(ctx, request)
		}
		return err
	})
	n.meter.Call(info.FullMethod, time.Since(began), request, response, err)
	return response, err
}

// whyCancelled replaces the error of a call that the node itself has cancelled with the reason for that.
func whyCancelled(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		if reason, ok := errors.AsType[*workspace.Error](context.Cause(ctx)); ok && (reason.Kind == workspace.Unauthenticated || reason.Kind == workspace.Overloaded) {
			return reason
		}
	}
	return err
}

func (n *Node) stream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return n.shield(info.FullMethod, func() error {
		if !public(info.FullMethod) {
			return handler(server, stream)
		}
		ctx, hold, err := n.arriveByGRPC(stream.Context(), info.FullMethod)
		if err != nil {
			return err
		}
		defer hold.Close()
		return whyCancelled(ctx, handler(server, chargedStream{stream, n, ctx, info.FullMethod}))
	})
}

// shield stands around every call. It keeps a blank node from answering, gives
// errors their status, and keeps one bad request from taking the node down.
func (n *Node) shield(method string, call func() error) (err error) {
	if !n.serving.Load() && !foundingCalls[method] {
		return api.ToStatus(n.errBlank())
	} else if n.turnsAway(method) {
		return api.ToStatus(n.errStopping())
	} else if err := n.membership.Unconfirmed(); err != nil && public(method) && !unconfirmedCalls[method] {
		return api.ToStatus(err)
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
	api.Admin_Init_FullMethodName: true, api.Admin_Enlist_FullMethodName: true,
	peerpb.Members_Reserve_FullMethodName: true, peerpb.Members_Found_FullMethodName: true, peerpb.Members_Describe_FullMethodName: true,
}

// unconfirmedCalls are those that clients may still make of an unconfirmed node. The rest would only time out, with no word of why.
var unconfirmedCalls = map[string]bool{
	api.Admin_Status_FullMethodName: true, api.Admin_Pulse_FullMethodName: true, api.Admin_ConfirmDisk_FullMethodName: true,
	api.Admin_Init_FullMethodName: true, // which says that there is a cluster already
}

func (n *Node) errBlank() error {
	if former := formerStores(n.config); former != "" {
		return workspace.Errorf(workspace.Unavailable, "%s", former)
	}
	return workspace.Errorf(workspace.Unavailable, "node %s is not in a cluster yet; found one with mews init, or start the node with --join", n.config.Name)
}
