package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/workspace"
)

func (n *Node) httpHandler(loopback *grpc.ClientConn) http.Handler {
	json := runtime.NewServeMux(
		// An unknown field is refused: a misspelt "reads" must not commit unvalidated.
		runtime.WithMarshalerOption(runtime.MIMEWildcard, explicitJSON{&runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}}}),
		runtime.WithMetadata(func(_ context.Context, r *http.Request) metadata.MD {
			return metadata.MD{api.ClientProtocol.Header: r.Header.Values(api.ClientProtocol.Header)}
		}),
		runtime.WithForwardResponseOption(func(_ context.Context, w http.ResponseWriter, m proto.Message) error {
			if r, ok := m.(*api.CommitResponse); ok && r.Outcome.GetState() == api.Outcome_ABORTED {
				w.WriteHeader(http.StatusConflict) // so that curl --fail notices
			}
			return nil
		}),
	)
	files := wholeFiles{api.NewMewsClient(loopback)}
	// Registering cannot fail.
	_ = api.RegisterMewsHandlerClient(n.ctx, json, files)
	_ = json.HandlePath(http.MethodPost, "/v1/cat", files.cat(json))
	_ = api.RegisterAdminHandlerClient(n.ctx, json, api.NewAdminClient(loopback))

	mux := http.NewServeMux()
	if n.config.Console != nil {
		mux.Handle("/", n.privately(n.config.Console))
	}
	// No web page may use its reader's browser to reach an open node on their machine.
	mux.Handle("/v1/", http.NewCrossOriginProtection().Handler(n.withToken(nil, http.MaxBytesHandler(json, workspace.MaxRequestBytes))))
	mux.Handle("GET /debug/pprof/", n.withToken(n.isAdmin, http.HandlerFunc(pprof.Index)))
	mux.Handle("GET /debug/pprof/profile", n.withToken(n.isAdmin, http.HandlerFunc(pprof.Profile)))
	mux.Handle("GET /metrics", n.withToken(n.isCurrent, n.meter.Handler()))
	mux.HandleFunc("GET /readyz", n.readyz)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if !n.serving.Load() {
			http.Error(w, n.errBlank().Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}

type trustKey struct{}

func withTrust(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, trustKey{}, trustIn(conn.RemoteAddr()))
}

// withToken refuses a request that has no genuine token, before reading its body, or that fails a further check.
func (n *Node) withToken(check func(context.Context) error, next http.Handler) http.Handler {
	if n.authority == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, err := n.guard.Identify(r.Context(), r.Header.Get("Authorization"))
		if r.Context().Value(trustKey{}) == exposed {
			err = guard.ErrNoToken
		} else if err == nil && check != nil {
			err = check(ctx)
		}
		if err == nil {
			next.ServeHTTP(w, r)
			return
		}
		refused := status.Convert(api.ToStatus(err))
		body, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(refused.Proto()) // it has just been made
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(runtime.HTTPStatusFromCode(refused.Code()))
		_, _ = w.Write(body)
	})
}

// privately sends a browser to TLS before it is asked for a token.
func (n *Node) privately(page http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.authority != nil && r.Context().Value(trustKey{}) == exposed {
			http.Redirect(w, r, "https://"+r.Host+"/", http.StatusFound)
			return
		}
		page.ServeHTTP(w, r)
	})
}

func (n *Node) isCurrent(ctx context.Context) error { return n.guard.Confirm(ctx, nil) }

func (n *Node) isAdmin(ctx context.Context) error {
	return cmp.Or(n.isCurrent(ctx), guard.CallerOf(ctx).MayAdminister())
}
