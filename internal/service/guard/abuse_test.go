package guard_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// sendRaw sends bytes as the request of a method, on a stream if that is Listen.
func (w wire) sendRaw(t *testing.T, method string, request []byte) error {
	raw := new(emptypb.Empty)
	raw.ProtoReflect().SetUnknown(request)
	stream := must(w.NewStream(w.context(t), &grpc.StreamDesc{ServerStreams: true}, method))(t)
	err := stream.SendMsg(raw)
	for err == nil { // Listen sends heartbeats while it reads the request
		err = stream.RecvMsg(new(emptypb.Empty))
	}
	return api.FromStatus(err)
}

func (r *rig) metrics() string {
	request := must(http.NewRequestWithContext(r.t.Context(), http.MethodGet, "https://"+r.Addrs()[0]+"/metrics", nil))(r.t)
	request.Header.Set("Authorization", "Bearer "+r.Token)
	config := r.Authority.Pin().TLS()
	config.NextProtos = nil
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	must(0, err)(r.t)
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body))(r.t))
}

func TestARequestIsMeasuredBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	nobody, agent := r.token(&api.Grant{Identity: "nobody"}), r.token(&api.Grant{Identity: "agent", Write: []string{"mine"}})
	// Each of these ends in rubbish, or names a path that is not granted, so decoding it would give another error.
	emptyElements := func(field byte, n int) []byte { return bytes.Repeat([]byte{field<<3 | 2, 0}, n) }
	rubbish := bytes.Repeat([]byte{0xff}, 2<<20)
	for _, c := range []struct {
		token, method string
		request       []byte
		want          workspace.ErrorKind
	}{
		{nobody, api.Mews_Check_FullMethodName, rubbish, workspace.Denied},
		{nobody, api.Mews_Listen_FullMethodName, rubbish, workspace.Denied},
		{agent, api.Mews_Read_FullMethodName, rubbish, workspace.TooLarge},
		{agent, api.Mews_Check_FullMethodName, rubbish, workspace.Invalid},
		{agent, api.Mews_Check_FullMethodName, emptyElements(2, workspace.MaxRequestElements+1), workspace.TooLarge},
		{agent, api.Mews_Listen_FullMethodName, emptyElements(1, workspace.MaxRequestElements+1), workspace.TooLarge},
	} {
		wantKind(t, c.method, r.wire(0, c.token).sendRaw(t, c.method, c.request), c.want)
	}
	for _, c := range []struct {
		token, path, body string
		want              int
	}{
		{nobody, "/v1/check", string(rubbish), http.StatusForbidden},
		{nobody, "/v1/cat", string(rubbish), http.StatusForbidden},
		{agent, "/v1/check", `{"reads":[` + strings.Repeat("{},", workspace.MaxRequestElements) + "{}]}", http.StatusBadRequest},
	} {
		if got := r.http(http.MethodPost, "https", c.path, c.token, c.body); got != c.want {
			t.Errorf("%s: status %d, want %d", c.path, got, c.want)
		}
	}
	if want := `mews_limited_total{identity="nobody",limit="request-size"} 4`; !strings.Contains(r.metrics(), want) {
		t.Errorf("the metrics lack %s", want)
	}
}

func TestUnreadRepliesAreChargedUntilTheirConnectionEnds(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	files := map[string]string{}
	for i := range 32 {
		files[fmt.Sprint("big/", i)] = strings.Repeat("x", 60<<10)
	}
	r.write("", files)
	token := r.token(&api.Grant{Identity: "mallory", Read: []string{"big"}})
	other := r.wire(0, token)
	snapshot := must(api.NewMewsClient(other).Begin(other.context(t), &api.BeginRequest{}))(t).Snapshot
	request := &api.ListRequest{Snapshot: snapshot, Path: "big", Detail: api.ListRequest_CONTENT}
	list := func() error {
		_, err := api.NewMewsClient(other).List(other.context(t), request)
		return api.FromStatus(err)
	}

	deaf := must(grpc.NewClient(r.Addrs()[0], grpc.WithTransportCredentials(credentials.NewTLS(r.Authority.Pin().TLS())), grpc.WithStaticStreamWindowSize(64<<10)))(t)
	defer deaf.Close()
	for range 150 { // which come to 280 MiB
		stream := must(deaf.NewStream(other.context(t), &grpc.StreamDesc{}, api.Mews_List_FullMethodName))(t)
		_ = stream.SendMsg(request)
		_, _ = stream.Header() // it has been answered or refused
	}
	wantKind(t, "with so many replies unread", list(), workspace.Overloaded)
	r.write("others go on", map[string]string{"f": "x"})

	_ = deaf.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for err := list(); err != nil; err = list() {
		if ctx.Err() != nil {
			t.Fatalf("after the connection has ended: %v", err)
		}
	}
	for range 150 {
		must(0, list())(t) // those that are read are given back
	}
}

func TestACallUnderWayEndsWithItsToken(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	w := r.wire(0, r.token(&api.Grant{Identity: "mallory", Read: []string{"."}}))
	ctx, cancel := context.WithTimeout(w.context(t), 30*time.Second)
	defer cancel()
	// The call waits for a request that never comes, so nothing but cancellation ends it.
	stream := must(w.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, api.Mews_Search_FullMethodName))(t)
	must(0, r.admin.RevokeToken(t.Context(), "mallory"))(t)
	wantKind(t, "the search", api.FromStatus(stream.RecvMsg(new(api.SearchResponse))), workspace.Unauthenticated)
}

func TestARequestThatNeverEndsHoldsNoTurn(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	mallory := r.wire(0, r.token(&api.Grant{Identity: "mallory", Read: []string{"."}}))
	alice := r.wire(0, r.token(&api.Grant{Identity: "alice", Read: []string{"."}}))
	large := &api.CheckRequest{Cluster: strings.Repeat("x", 9<<20)} // such requests are decoded one at a time
	ctx, cancel := context.WithTimeout(alice.context(t), 20*time.Second)
	defer cancel()
	// The whole message is sent, but not the end of the stream.
	stream := must(mallory.NewStream(mallory.context(t), &grpc.StreamDesc{ClientStreams: true}, api.Mews_Check_FullMethodName))(t)
	must(0, stream.SendMsg(large))(t)
	for range 3 { // by the last of which it has surely arrived
		_, err := api.NewMewsClient(alice).Check(ctx, large)
		wantKind(t, "another's large request", api.FromStatus(err), workspace.Invalid)
	}
}

func TestHeadersCannotOutweighWhatACallIsCharged(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	w := r.wire(0, r.Token)
	ctx := metadata.AppendToOutgoingContext(w.context(t), "padding", strings.Repeat("x", 16<<10))
	if _, err := api.NewMewsClient(w).Begin(ctx, &api.BeginRequest{}); err == nil {
		t.Error("the call was served")
	}
}
