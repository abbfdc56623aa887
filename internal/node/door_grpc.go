package node

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"path"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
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

func (n *Node) arriveByGRPC(ctx context.Context, method string) (context.Context, *admission.Hold, error) {
	return n.arrive(ctx, ctx.Value(cancelKey{}).(context.CancelCauseFunc), method)
}

// charged returns a service whose unary calls are charged for from their first byte to their last.
// Each is registered as a stream of one request and one reply, which lets it see how the sending went.
func (n *Node) charged(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Streams = slices.Clone(service.Streams)
	for _, m := range service.Methods {
		method := path.Join("/", service.ServiceName, m.MethodName)
		service.Streams = append(service.Streams, grpc.StreamDesc{StreamName: m.MethodName, Handler: func(server any, stream grpc.ServerStream) error {
			ctx, hold, err := n.arriveByGRPC(stream.Context(), method)
			if err != nil {
				return n.refuse(method, err)
			}
			response, err := m.Handler(server, ctx, func(request any) error { return n.refuse(method, receiveOnly(ctx, method, request)) }, n.unary)
			if err == nil {
				err = n.refuse(method, sendReply(ctx, stream, response))
			}
			if err != nil {
				hold.Close()
			}
			return err
		}})
	}
	service.Methods = nil
	return &service
}

// refuse counts a call that failed at the door, and gives the error its status.
func (n *Node) refuse(method string, err error) error {
	if err = api.ToStatus(err); err != nil {
		n.meter.Call(method, 0, nil, nil, err)
	}
	return err
}

var errNotOneRequest = workspace.Errorf(workspace.Invalid, "this call takes exactly one request")

// A decoded message keeps the fields that its type lacks. No limit would count them, and they would be stored with it.
var errForeignRequest = workspace.Errorf(workspace.Invalid,
	"the request is not valid protobuf, or has a field that this cluster does not know; use a client of the same version")

// receiveOnly receives a unary call's request.
func receiveOnly(ctx context.Context, method string, request any) error {
	if err := receive(ctx, method, request, true); !errors.Is(err, io.EOF) {
		return err
	}
	return errNotOneRequest
}

// receive reads a stream's next request. It returns io.EOF if there are no more.
//
// The last request has arrived only once the stream has ended. Anything after it would stay in the stream's
// buffer, uncharged, and a client that withheld the end would keep a turn that others are waiting for.
func receive(ctx context.Context, method string, request any, last bool) error {
	stream := grpc.ServerTransportStreamFromContext(ctx).(rawStream)
	var header [5]byte // whether it is compressed, and its size
	if err := stream.ReadMessageHeader(header[:]); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if errors.Is(err, io.EOF) {
		return err
	} else if err != nil || header[0] != 0 {
		return workspace.Errorf(workspace.Invalid, "the request is cut short, or compressed; send it whole and uncompressed")
	}
	var split func([]byte) iter.Seq[[]byte]
	if _, merges := request.(interface{ UnmarshalVT([]byte) error }); merges {
		split = api.SplitFields
	}
	left, surplus, foreign := int(binary.BigEndian.Uint32(header[1:])), false, false
	return admission.HoldOf(ctx).Receive(admission.Request{
		Size: left, Limit: requestLimit(ctx, method), Split: split,
		Read: func(n int) ([]byte, error) {
			data, err := stream.Read(n)
			defer data.Free()
			if left -= n; last && left == 0 && err == nil {
				surplus = !errors.Is(stream.ReadMessageHeader(header[:1]), io.EOF)
			}
			return data.Materialize(), err
		},
		Count: func(wire []byte) int {
			elements := api.CountElements(wire, request.(proto.Message).ProtoReflect().Descriptor())
			foreign = foreign || elements < 0
			return max(elements, 0)
		},
		Decode: func(wire []byte) error {
			if surplus {
				return errNotOneRequest
			} else if foreign {
				return errForeignRequest
			} else if err := (api.Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire)}, request); err != nil {
				return workspace.Errorf(workspace.Invalid, "the request is not valid protobuf: %v", err)
			}
			return nil
		},
	})
}

// sendReply queues a reply that closes its call's hold once gRPC has written it, or the connection has ended.
func sendReply(ctx context.Context, stream grpc.ServerStream, response any) error {
	message, hold := response.(interface {
		SizeVT() int
		MarshalToSizedBufferVT([]byte) (int, error)
	}), admission.HoldOf(ctx)
	size := message.SizeVT()
	if err := holdReply(hold, response, size); err != nil {
		return err
	}
	const smallestPooled = 1<<10 + 1 // gRPC does not hand back a smaller buffer
	buffer := mem.DefaultBufferPool().Get(max(size, smallestPooled))
	*buffer = (*buffer)[:size]
	if _, err := message.MarshalToSizedBufferVT(*buffer); err != nil {
		return err
	}
	from, _ := peer.FromContext(ctx)
	reply := &unsentReply{BufferPool: mem.DefaultBufferPool(), ctx: ctx, hold: hold, conn: from.Addr.(origin).conn, queued: time.Now(), due: time.Now().Add(timeToSend(size))}
	reply.conn.add(reply)
	_ = stream.SendMsg(api.Encoded{mem.NewBuffer(buffer, reply)}) // if that fails, gRPC has ended the call, and hands the buffer back
	reply.abandoned.Store(ctx.Err() != nil)
	return nil
}

// A chargedStream charges for, and checks, each request of a client's stream.
type chargedStream struct {
	grpc.ServerStream
	node   *Node
	ctx    context.Context
	method string
}

func (s chargedStream) Context() context.Context { return s.ctx }

// SendMsg gives up on a client that does not read, since the stream may hold a turn that others are waiting for.
func (s chargedStream) SendMsg(response any) error {
	defer time.AfterFunc(timeToSend(0), func() {
		account.Limited(s.ctx, "slow-client")
		s.ctx.Value(cancelKey{}).(context.CancelCauseFunc)(workspace.Errorf(workspace.Overloaded, "the stream was not read; read it as fast as it is sent"))
	}).Stop()
	return s.ServerStream.SendMsg(response)
}

func (s chargedStream) RecvMsg(request any) error {
	admission.HoldOf(s.ctx).Keep(0) // the previous request has been dealt with
	if err := receive(s.ctx, s.method, request, false); err != nil {
		return err
	}
	return s.node.guard.Allow(s.ctx, request)
}
