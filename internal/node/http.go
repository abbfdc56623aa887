package node

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/workspace"
)

func (n *Node) httpHandler(direct *directCalls) http.Handler {
	json := runtime.NewServeMux(
		// An unknown field is refused: a misspelt "reads" must not commit unvalidated.
		runtime.WithMarshalerOption(runtime.MIMEWildcard, explicitJSON{&runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}}}),
		runtime.WithErrorHandler(func(ctx context.Context, mux *runtime.ServeMux, m runtime.Marshaler, w http.ResponseWriter, r *http.Request, err error) {
			if body, ok := r.Body.(*jsonBody); ok && body.refusal != nil {
				refuseHTTP(w, r, n.refuse(body.method, body.refusal))
				return
			}
			runtime.DefaultHTTPErrorHandler(ctx, mux, m, w, r, err)
		}),
		runtime.WithForwardResponseOption(func(_ context.Context, w http.ResponseWriter, m proto.Message) error {
			if r, ok := m.(*api.CommitResponse); ok && r.Outcome.GetState() == api.Outcome_ABORTED {
				w.WriteHeader(http.StatusConflict) // so that curl --fail notices
			}
			return nil
		}),
	)
	files := wholeFiles{api.NewMewsClient(direct)}
	// Registering cannot fail.
	_ = api.RegisterMewsHandlerClient(n.ctx, json, files)
	_ = json.HandlePath(http.MethodPost, "/v1/cat", files.cat(json))
	_ = api.RegisterAdminHandlerClient(n.ctx, json, api.NewAdminClient(direct))

	mux := http.NewServeMux()
	if n.config.Console != nil {
		mux.Handle("/", n.privately(n.config.Console))
	}
	// No web page may use its reader's browser to reach an open node on their machine.
	mux.Handle("/v1/", http.NewCrossOriginProtection().Handler(n.withToken(nil, n.chargedHTTP(json))))
	mux.Handle("GET /debug/pprof/", n.withToken(n.isAdmin, http.HandlerFunc(pprof.Index)))
	mux.Handle("GET /debug/pprof/profile", n.withToken(n.isAdmin, http.HandlerFunc(pprof.Profile)))
	mux.Handle("GET /metrics", n.withToken(n.isCurrent, shareScrapes(n.meter.Handler())))
	mux.HandleFunc("GET /readyz", n.readyz)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if !n.serving.Load() {
			http.Error(w, n.errBlank().Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	if n.authority == nil {
		return n.underOwnName(mux)
	}
	return mux
}

// underOwnName guards an open node against a web page whose own name has been made to point at it. To the browser the
// two then have one origin, and only the Host tells. An insecure node may have names that it does not know of, so
// there it refuses only browsers, which send an Origin with every POST.
func (n *Node) underOwnName(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := strings.Trim(hostOf(r.Host), "[]")
		own := host == "" || net.ParseIP(host) != nil || strings.EqualFold(host, "localhost") || strings.EqualFold(host, hostOf(n.config.Addr))
		if !own && (!n.config.Insecure || r.Header.Get("Origin") != "") {
			refuseHTTP(w, r, api.ToStatus(workspace.Errorf(workspace.Denied, "an open node does not answer to the name %.100q; call it at %s", host, n.config.Addr)))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// shareScrapes keeps one identity from taking all of the few scrapes that are served at once, and gives up on one that is not read.
func shareScrapes(next http.Handler) http.Handler {
	const mostEach = 2
	var mu sync.Mutex
	running := map[string]int{}
	add := func(identity string, n int) (now int) {
		mu.Lock()
		defer mu.Unlock()
		if running[identity] += n; running[identity] == 0 {
			delete(running, identity)
		}
		return running[identity]
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(longestWrite))
		identity := guard.CallerOf(r.Context()).Identity()
		defer add(identity, -1)
		if add(identity, 1) > mostEach && identity != "" {
			http.Error(w, fmt.Sprintf("%s has %d scrapes under way, which is the limit; read them first", identity, mostEach), http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// withToken refuses a request that has no genuine token, before reading its body, or that fails a further check.
func (n *Node) withToken(check func(context.Context) error, next http.Handler) http.Handler {
	if n.authority == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, err := n.authenticate(r.Context(), r.Header.Get("Authorization"))
		if exposedIn(r.Context()) {
			err = guard.ErrNoToken
		} else if err == nil && check != nil {
			err = check(ctx)
		}
		if err != nil {
			refuseHTTP(w, r, api.ToStatus(err))
			return
		}
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// refuseHTTP answers, with a gRPC status, a request whose body has not been read. Many clients
// look for an answer only once they have sent everything, so for a few seconds the rest is read and dropped.
func refuseHTTP(w http.ResponseWriter, r *http.Request, err error) {
	refused := status.Convert(err)
	text, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(refused.Proto()) // it has just been made
	if body, ok := r.Body.(*jsonBody); ok {
		_ = body.control.SetReadDeadline(time.Now().Add(2 * time.Second))
		hold := admission.HoldOf(body.ctx)
		hold.Keep(0)
		dropped, _ := io.CopyN(io.Discard, body.ReadCloser, workspace.MaxRequestBytes)
		hold.Carried(int(dropped), 0)
	}
	w.Header().Set("Connection", "close")
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(runtime.HTTPStatusFromCode(refused.Code()))
	_, _ = w.Write(text)
}

// privately sends a browser to TLS before it is asked for a token.
func (n *Node) privately(page http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.authority != nil && exposedIn(r.Context()) {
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
