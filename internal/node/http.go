package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

func (n *Node) httpHandler(loopback *grpc.ClientConn) http.Handler {
	json := runtime.NewServeMux(
		// An unknown field is refused: a misspelt "reads" must not commit unvalidated.
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}}),
		runtime.WithForwardResponseOption(func(_ context.Context, w http.ResponseWriter, m proto.Message) error {
			if r, ok := m.(*api.CommitResponse); ok && r.Outcome.GetState() == api.Outcome_ABORTED {
				w.WriteHeader(http.StatusConflict) // so that curl --fail notices
			}
			return nil
		}),
	)
	// Registering a client cannot fail.
	_ = api.RegisterMewsHandlerClient(n.ctx, json, api.NewMewsClient(loopback))
	_ = api.RegisterAdminHandlerClient(n.ctx, json, api.NewAdminClient(loopback))

	mux := http.NewServeMux()
	mux.Handle("/v1/", http.MaxBytesHandler(json, workspace.MaxRequestBytes))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if !n.serving.Load() {
			http.Error(w, n.errBlank().Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}
