package guard_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// A rig is a secured cluster.
type rig struct {
	*nodetest.Cluster
	t     *testing.T
	admin *client.Client
}

func newRig(t *testing.T, o nodetest.Options) *rig {
	o.Secure = true
	c := nodetest.Start(t, o)
	return &rig{c, t, c.Client()}
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func wantKind(t *testing.T, what string, err error, kind workspace.ErrorKind) {
	t.Helper()
	if workspace.KindOf(err) != kind {
		t.Errorf("%s: got %v (%s), want %q", what, err, workspace.KindOf(err), kind)
	}
}

func (r *rig) token(g *api.Grant) string {
	return must(r.admin.CreateToken(r.t.Context(), g, time.Hour))(r.t)
}

func (r *rig) as(token string) *client.Client {
	c := must(client.Dial(r.Addrs(), client.WithToken(token), nodetest.Network()))(r.t)
	r.t.Cleanup(func() { _ = c.Close() })
	return c
}

// write commits files as the admin, and returns the transaction.
func (r *rig) write(message string, files map[string]string) workspace.TxnID {
	tx := must(r.admin.Begin(r.t.Context()))(r.t)
	for name, text := range files {
		must(0, tx.WriteFile(name, []byte(text), 0o644))(r.t)
	}
	must(tx.Commit(message))(r.t)
	return tx.ID()
}

// A wire is a bare connection to a node, as an attacker would make.
type wire struct {
	*grpc.ClientConn
	token string
}

// dial makes one, in the clear if config is nil.
func (r *rig) dial(node int, token string, config *tls.Config) wire {
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	conn := must(grpc.NewClient(r.Addrs()[node], grpc.WithTransportCredentials(security), nodetest.GRPCNetwork()))(r.t)
	r.t.Cleanup(func() { _ = conn.Close() })
	return wire{conn, token}
}

func (r *rig) wire(node int, token string) wire { return r.dial(node, token, r.Authority.Pin().TLS()) }

func (w wire) context(t *testing.T) context.Context {
	if w.token == "" {
		return t.Context()
	}
	return metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+w.token)
}

// call sends a request, written as JSON, to a method of any kind, and returns the first response.
func (w wire) call(t *testing.T, m protoreflect.MethodDescriptor, request string) (proto.Message, error) {
	t.Helper()
	blank := func(d protoreflect.MessageDescriptor) proto.Message {
		return must(protoregistry.GlobalTypes.FindMessageByName(d.FullName()))(t).New().Interface()
	}
	in, out := blank(m.Input()), blank(m.Output())
	must(0, protojson.Unmarshal([]byte(request), in))(t)
	ctx, cancel := context.WithCancel(w.context(t))
	defer cancel()
	stream, err := w.NewStream(ctx, &grpc.StreamDesc{ClientStreams: m.IsStreamingClient(), ServerStreams: m.IsStreamingServer()},
		"/"+string(m.Parent().FullName())+"/"+string(m.Name()))
	if err == nil {
		if err = stream.SendMsg(in); err == nil || errors.Is(err, io.EOF) {
			_ = stream.CloseSend()
			err = stream.RecvMsg(out)
		}
	}
	// Listen sends its beats while a request waits to be checked, so only its end says whether that was allowed.
	if m.Name() == "Listen" {
		for err == nil {
			err = stream.RecvMsg(out)
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
	}
	return out, api.FromStatus(err)
}

// methods is all those of the services whose names begin so.
func methods(prefixes ...string) (all []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFiles(func(f protoreflect.FileDescriptor) bool {
		for i := range f.Services().Len() {
			for service, j := f.Services().Get(i), 0; j < service.Methods().Len(); j++ {
				for _, prefix := range prefixes {
					if m := service.Methods().Get(j); strings.HasPrefix(string(m.FullName()), prefix) {
						all = append(all, m)
					}
				}
			}
		}
		return true
	})
	return all
}

func method(name string) protoreflect.MethodDescriptor { return methods("mews.v1.Mews." + name)[0] }

// http makes a request as curl --cacert would, and returns its status.
func (r *rig) http(verb, scheme, path, token, body string) int {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(r.Authority.CertificatePEM())
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true, DisableKeepAlives: true}
	request := must(http.NewRequestWithContext(r.t.Context(), verb, scheme+"://"+r.Addrs()[0]+path, strings.NewReader(body)))(r.t)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := transport.RoundTrip(request)
	must(0, err)(r.t)
	defer response.Body.Close()
	return response.StatusCode
}
