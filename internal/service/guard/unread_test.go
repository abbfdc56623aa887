package guard_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestRevokingATokenDropsItsUnreadReplies(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	r.write("", map[string]string{"log": strings.Repeat(strings.Repeat("x", 4095)+"\n", 4<<10)}) // more than the sockets hold
	token := r.token(&api.Grant{Identity: "mallory", Read: []string{"log"}})
	w := r.wire(0, token)
	snapshot := must(api.NewMewsClient(w).Begin(w.context(t), &api.BeginRequest{}))(t).Snapshot

	config := r.Authority.Pin().TLS()
	config.NextProtos = nil
	conn := must(tls.Dial("tcp", r.Addrs()[0], config))(t)
	defer conn.Close()
	body := fmt.Sprintf(`{"snapshot": %d, "path": "log", "query": {"pattern": "x"}}`, snapshot)
	must(fmt.Fprintf(conn, "POST /v1/search HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", token, len(body), body))(t)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(0, err)(t)
	defer response.Body.Close()

	// This comes second. It is dropped some seconds after it is queued, and by then the node has long noticed the revocation for HTTP too.
	deaf := must(grpc.NewClient(r.Addrs()[0], grpc.WithTransportCredentials(credentials.NewTLS(r.Authority.Pin().TLS())), grpc.WithStaticStreamWindowSize(64<<10)))(t)
	defer deaf.Close()
	stream := must(deaf.NewStream(w.context(t), &grpc.StreamDesc{}, api.Mews_Search_FullMethodName))(t)
	must(0, stream.SendMsg(&api.SearchRequest{Snapshot: snapshot, Path: "log", Query: &api.Query{Pattern: "x"}}))(t)
	must(stream.Header())(t)

	must(0, r.admin.RevokeToken(t.Context(), "mallory"))(t)
	for end := time.Now().Add(time.Minute); deaf.GetState() == connectivity.Ready; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Error("the gRPC reply is still held")
			break
		}
	}
	if n, err := io.Copy(io.Discard, response.Body); err == nil {
		t.Errorf("the HTTP reply was still held: %s, %d bytes", response.Status, n)
	}
}

func TestUnreadScrapesDoNotKeepTheMetricsFromOthers(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	config := r.Authority.Pin().TLS()
	config.NextProtos = nil
	scrape := []byte("GET /metrics HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer " + r.token(&api.Grant{Identity: "mallory"}) + "\r\n\r\n")
	for range 4 { // one after another, each sends requests until the node, which is stuck in a reply, takes no more
		conn := must(tls.Dial("tcp", r.Addrs()[0], config))(t)
		defer conn.NetConn().Close()
		must(0, conn.NetConn().(*net.TCPConn).SetReadBuffer(4<<10))(t)
		for n, err := 0, error(nil); err == nil && n < 1<<16; n++ {
			_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
			_, err = conn.Write(scrape)
		}
	}
	if got := r.metrics(); !strings.Contains(got, "mews_ready") {
		t.Errorf("another identity got %.200s", got)
	}
}
