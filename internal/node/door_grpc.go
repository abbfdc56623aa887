package node

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"path"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/workspace"
)

// A rawStream is gRPC's transport stream. The server would buffer a whole request, of any size up to its one
// limit, before any interceptor saw it. So clients' requests are read from here instead.
type rawStream interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// cancelKey finds the function that cancels a gRPC call, and with it the reading of its stream.
type cancelKey struct{}

func (n *Node) arriveByGRPC(ctx context.Context) (context.Context, *admission.Hold, error) {
	return n.arrive(ctx, ctx.Value(cancelKey{}).(context.CancelCauseFunc))
}

// charged returns a service whose unary calls are charged for from their first byte to their last.
func (n *Node) charged(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for i, m := range service.Methods {
		method := path.Join("/", service.ServiceName, m.MethodName)
		service.Methods[i].Handler = func(server any, ctx context.Context, _ func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			ctx, hold, err := n.arriveByGRPC(ctx)
			if err != nil {
				return nil, n.refuse(method, err)
			}
			response, err := m.Handler(server, ctx, func(request any) error { return n.refuse(method, receiveOnly(ctx, method, request)) }, intercept)
			if err == nil {
				response, err = encodeReply(ctx, response)
				err = n.refuse(method, err)
			}
			if err != nil {
				hold.Close()
			}
			return response, err
		}
	}
	return &service
}

// refuse counts a call that failed at the door, and gives the error its status.
func (n *Node) refuse(method string, err error) error {
	if err = api.ToStatus(err); err != nil {
		n.meter.Call(method, 0, nil, nil, err)
	}
	return err
}

// receiveOnly receives a unary call's request. Anything after it would stay in the stream's buffer, uncharged.
func receiveOnly(ctx context.Context, method string, request any) error {
	err := receive(ctx, method, request)
	if err == nil && !errors.Is(grpc.ServerTransportStreamFromContext(ctx).(rawStream).ReadMessageHeader(make([]byte, 1)), io.EOF) || errors.Is(err, io.EOF) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return workspace.Errorf(workspace.Invalid, "this call takes exactly one request")
	}
	return err
}

// receive reads a stream's next request. It returns io.EOF if there are no more.
func receive(ctx context.Context, method string, request any) error {
	stream := grpc.ServerTransportStreamFromContext(ctx).(rawStream)
	var header [5]byte // whether it is compressed, and its size
	if err := stream.ReadMessageHeader(header[:]); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if errors.Is(err, io.EOF) {
		return err
	} else if err != nil || header[0] != 0 {
		return workspace.Errorf(workspace.Invalid, "the request is cut short, or compressed; send it whole and uncompressed")
	}
	return admission.HoldOf(ctx).Receive(admission.Request{
		Size: int(binary.BigEndian.Uint32(header[1:])), Limit: requestLimit(ctx, method),
		Read: func(n int) ([]byte, error) {
			data, err := stream.Read(n)
			defer data.Free()
			return data.Materialize(), err
		},
		Count: func(wire []byte) int {
			if elements := api.CountElements(wire, request.(proto.Message).ProtoReflect().Descriptor()); elements >= 0 {
				return elements
			}
			return len(wire) / 2 // it is malformed, but the decoder may go further than the count did
		},
		Decode: func(wire []byte) error {
			if err := (api.Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire)}, request); err != nil {
				return workspace.Errorf(workspace.Invalid, "the request is not valid protobuf: %v", err)
			}
			return nil
		},
	})
}

// encodeReply returns a reply that closes its call's hold once gRPC has written it, or the connection has ended.
func encodeReply(ctx context.Context, response any) (api.Encoded, error) {
	message, hold := response.(interface {
		SizeVT() int
		MarshalToSizedBufferVT([]byte) (int, error)
	}), admission.HoldOf(ctx)
	size := message.SizeVT()
	if err := holdReply(hold, response, size); err != nil {
		return nil, err
	}
	const smallestPooled = 1<<10 + 1 // gRPC does not hand back a smaller buffer
	buffer := mem.DefaultBufferPool().Get(max(size, smallestPooled))
	*buffer = (*buffer)[:size]
	if _, err := message.MarshalToSizedBufferVT(*buffer); err != nil {
		return nil, err
	}
	from, _ := peer.FromContext(ctx)
	reply := &unsentReply{BufferPool: mem.DefaultBufferPool(), ctx: ctx, hold: hold, conn: from.Addr.(origin).conn, due: time.Now().Add(timeToSend(size))}
	reply.conn.add(reply)
	return api.Encoded{mem.NewBuffer(buffer, reply)}, nil
}

// A chargedStream charges for, and checks, each request of a client's stream.
type chargedStream struct {
	grpc.ServerStream
	node   *Node
	ctx    context.Context
	method string
}

func (s chargedStream) Context() context.Context { return s.ctx }

func (s chargedStream) RecvMsg(request any) error {
	admission.HoldOf(s.ctx).Keep(0) // the previous request has been dealt with
	if err := receive(s.ctx, s.method, request); err != nil {
		return err
	}
	return s.node.guard.Allow(s.ctx, request)
}
