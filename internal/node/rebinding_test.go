package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestAnOpenNodeRefusesAPageWhoseNamePointsAtIt(t *testing.T) {
	t.Parallel()
	const loopback, insecure, refused = 0, 1, http.StatusForbidden
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(i int, c *node.Config) { c.Insecure = i == insecure }})
	for _, c := range []struct {
		node       int
		call, host string
		browser    bool
		want       int
	}{
		{loopback, "POST /v1/begin", "page.example:7400", true, refused},
		{loopback, "GET /debug/pprof/", "page.example:7400", false, refused},
		{loopback, "POST /v1/begin", "localhost:7400", true, http.StatusOK},
		{loopback, "POST /v1/begin", "[::1]", true, http.StatusOK},
		{loopback, "POST /v1/begin", cluster.Addrs()[0], false, http.StatusOK},
		{insecure, "POST /v1/begin", "page.example:7400", true, refused},
		{insecure, "POST /v1/begin", "balancer.example", false, http.StatusOK},
	} {
		verb, path, _ := strings.Cut(c.call, " ")
		request, err := http.NewRequestWithContext(t.Context(), verb, "http://"+cluster.Addrs()[c.node]+path, strings.NewReader("{}"))
		must(t, err)
		if request.Host = c.host; c.browser {
			request.Header.Set("Origin", "http://"+c.host)
		}
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		must(t, err)
		if _ = response.Body.Close(); response.StatusCode != c.want {
			t.Errorf("%+v: status %d", c, response.StatusCode)
		}
	}
}
