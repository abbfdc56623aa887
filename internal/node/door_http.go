package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/workspace"
)

// chargedHTTP charges for a JSON call from before its body is read until its reply has been written.
func (n *Node) chargedHTTP(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		method := methodAt(r.URL.Path)
		ctx, cancel := context.WithCancelCause(n.charge(r.Context()))
		defer cancel(nil)
		ctx, hold, err := n.arrive(ctx, cancel, method)
		if err == nil {
			defer hold.Close()
			err = api.CheckVersions(metadata.MD{api.ClientProtocol.Header: r.Header.Values(api.ClientProtocol.Header)})
		}
		if err != nil {
			refuseHTTP(w, r, n.refuse(method, err))
			return
		}
		r = r.WithContext(ctx)
		r.Body = &jsonBody{ReadCloser: r.Body, ctx: ctx, control: http.NewResponseController(w), size: int(r.ContentLength), method: method}
		next.ServeHTTP(&chargedWriter{ResponseWriter: w, ctx: ctx}, r)
	})
}

// methodAt is the method, if any, that is served at a URL's path.
func methodAt(urlPath string) string {
	for _, service := range []*grpc.ServiceDesc{&api.Mews_ServiceDesc, &api.Admin_ServiceDesc} {
		for _, m := range service.Methods {
			if strings.EqualFold(m.MethodName, strings.ReplaceAll(path.Base(urlPath), "-", "")) {
				return path.Join("/", service.ServiceName, m.MethodName)
			}
		}
	}
	return ""
}

// A jsonBody is the body of a request. Only decode reads it, so that nothing is held uncharged.
type jsonBody struct {
	io.ReadCloser
	ctx     context.Context
	control *http.ResponseController
	size    int
	method  string
	// refusal is why it could not be received. The JSON gateway would call any such error a bad request.
	refusal error
}

func (*jsonBody) Read([]byte) (int, error) { return 0, io.EOF }

func (b *jsonBody) decode(unmarshal func([]byte) error) (malformed error) {
	defer context.AfterFunc(b.ctx, func() { _ = b.control.SetReadDeadline(time.Now()) })()
	b.refusal = admission.HoldOf(b.ctx).Receive(admission.Request{
		Size: b.size, Limit: min(2*requestLimit(b.ctx, b.method), workspace.MaxRequestBytes), // for base64, names and spaces
		Read: func(n int) ([]byte, error) {
			piece := make([]byte, n)
			n, err := io.ReadFull(b.ReadCloser, piece)
			if errors.Is(err, io.ErrUnexpectedEOF) {
				err = io.EOF
			}
			return piece[:n], err
		},
		Count: api.CountJSONElements,
		Decode: func(text []byte) error {
			if malformed = io.EOF; len(bytes.TrimSpace(text)) > 0 {
				malformed = unmarshal(text)
			}
			return nil
		},
	})
	return errors.Join(b.refusal, malformed)
}

// A chargedWriter charges for each part of a reply while it is being written, and gives up on a client that does not read.
type chargedWriter struct {
	http.ResponseWriter
	ctx context.Context
}

func (w *chargedWriter) Write(p []byte) (int, error) {
	admission.HoldOf(w.ctx).Keep(2 * len(p)) // the message that it was made from is still in use
	control, due := http.NewResponseController(w.ResponseWriter), time.Now().Add(timeToSend(len(p)))
	_ = control.SetWriteDeadline(due) // the server clears it after the reply
	if w.ctx.Err() == nil {           // or else this is the error that says why the call was ended
		defer context.AfterFunc(w.ctx, func() { _ = control.SetWriteDeadline(time.Now()) })()
	}
	n, err := w.ResponseWriter.Write(p)
	if err != nil && time.Now().After(due) {
		account.Limited(w.ctx, "slow-client")
	}
	return n, err
}

// directCalls is a gRPC connection to this node with no wire, so JSON requests meet the same checks and are not copied.
type directCalls struct {
	node    *Node
	methods map[string]directMethod
	// running is held for reading by each call, so that the node can wait for them all.
	running sync.RWMutex
}

type directMethod struct {
	server  any
	handler grpc.MethodHandler
}

// RegisterService implements grpc.ServiceRegistrar.
func (d *directCalls) RegisterService(service *grpc.ServiceDesc, server any) {
	for _, m := range service.Methods {
		d.methods[path.Join("/", service.ServiceName, m.MethodName)] = directMethod{server, m.Handler}
	}
}

// Invoke implements grpc.ClientConnInterface.
func (d *directCalls) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	if !d.running.TryRLock() {
		return api.ToStatus(d.node.errStopping())
	}
	defer d.running.RUnlock()
	ctx = metadata.NewOutgoingContext(ctx, nil) // or the caller's headers would be passed on to other nodes
	m := d.methods[method]
	response, err := m.handler(m.server, ctx, func(any) error { return nil },
		func(ctx context.Context, _ any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			return d.node.unary(ctx, request, info, handler)
		})
	if err != nil {
		return err
	}
	if _, isPart := response.(*api.GetChunkResponse); !isPart { // of a file that has been charged for whole, or is being streamed
		if err := holdReply(admission.HoldOf(ctx), response, jsonCopies*proto.Size(response.(proto.Message))); err != nil {
			return api.ToStatus(err)
		}
	}
	proto.Merge(reply.(proto.Message), response.(proto.Message))
	return nil
}

// jsonCopies is about how many times its size a message takes while it is made into JSON.
const jsonCopies = 4

// NewStream implements grpc.ClientConnInterface.
func (*directCalls) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, api.ToStatus(workspace.Errorf(workspace.Invalid, "streams are served only over gRPC"))
}

// withPeer tells an HTTP connection's calls where they come from, as gRPC does.
func withPeer(ctx context.Context, conn net.Conn) context.Context {
	return peer.NewContext(ctx, &peer.Peer{Addr: conn.RemoteAddr()})
}

func exposedIn(ctx context.Context) bool {
	from, _ := peer.FromContext(ctx)
	return trustIn(from.Addr) == exposed
}
