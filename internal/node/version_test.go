package node_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestEveryCallOfAnUnknownVersionIsRefused(t *testing.T) {
	addr := nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs()[0]
	for p, services := range map[api.Protocol][]grpc.ServiceDesc{
		api.ClientProtocol: {api.Mews_ServiceDesc, api.Admin_ServiceDesc},
		api.PeerProtocol:   {peerpb.Members_ServiceDesc, peerpb.Shards_ServiceDesc, replpb.Replication_ServiceDesc},
	} {
		p.Version = "99"
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), p.Announce())
		must(t, err)
		defer conn.Close()
		for _, service := range services {
			var methods []string
			for _, m := range service.Methods {
				methods = append(methods, m.MethodName)
			}
			for _, s := range service.Streams {
				methods = append(methods, s.StreamName)
			}
			for _, method := range methods {
				err := api.FromStatus(conn.Invoke(t.Context(), "/"+service.ServiceName+"/"+method, new(api.BeginRequest), new(api.BeginRequest)))
				if !errors.Is(err, p.Refusal) || !strings.Contains(err.Error(), p.Header+` "99"`) {
					t.Errorf("%s: %v", method, err)
				}
			}
		}
	}

	for version, want := range map[string]string{"": "snapshot", api.ClientProtocol.Version: "snapshot", "1": "the same version of mews", "99": "the same version of mews"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+addr+"/v1/begin", nil)
		must(t, err)
		if version != "" {
			request.Header.Set("Mews-Version", version)
		}
		response, err := new(http.Transport).RoundTrip(request)
		must(t, err)
		body, err := io.ReadAll(response.Body)
		if must(t, errors.Join(err, response.Body.Close())); !strings.Contains(string(body), want) {
			t.Errorf("over HTTP, version %q got %s", version, body)
		}
	}
}

func TestClientsAndPeersNameTheirVersions(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		header, _ := metadata.FromIncomingContext(call.Context())
		return api.ToStatus(workspace.Errorf(workspace.Invalid, "client %v, peer %v", header[api.ClientProtocol.Header], header[api.PeerProtocol.Header]))
	}))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	c, err := client.Dial([]string{listener.Addr().String()})
	must(t, err)
	defer c.Close()
	if _, err := c.Begin(t.Context()); !strings.Contains(err.Error(), "client ["+api.ClientProtocol.Version+"], peer []") {
		t.Errorf("a client: %v", err)
	}
	conn, err := directory.Connect(listener.Addr().String(), func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
	must(t, err)
	defer conn.Close()
	if _, err := api.NewMewsClient(conn).Begin(t.Context(), new(api.BeginRequest)); !strings.Contains(err.Error(), "client [], peer ["+api.PeerProtocol.Version+"]") {
		t.Errorf("a peer: %v", err)
	}
}

func TestAStoreThatHasHadAStatelessReplicaOpens(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1})
	must(t, cluster.Node(0).Store().(*pebble.DB).Set(keys.Node("format"), []byte(replication.StatelessFormat), pebble.Sync))
	cluster.Stop(0)
	cluster.Restart(0)
	commitFile(t, cluster.Client(), "f", []byte("text"))
}

// A store from another version is not damaged, and must not be set aside as if it were.
func TestAStoreOfAnUnknownFormatIsRefusedAndKept(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1})
	must(t, cluster.Node(0).Store().(*pebble.DB).Set(keys.Node("format"), []byte("99"), pebble.Sync))
	cluster.Stop(0)
	config := *cluster.Config(0)
	refused := func(words string) {
		t.Helper()
		if _, err := node.Start(config); !errors.Is(err, workspace.Invalid) || !strings.Contains(err.Error(), words) {
			t.Fatalf("starting: %v; want %q", err, words)
		}
		if aside, _ := filepath.Glob(filepath.Join(config.Dir, "damaged-*")); len(aside) > 0 {
			t.Fatalf("it was set aside as %s", aside)
		}
	}
	refused(`format "99"`)

	// Pebble keeps its own version at the end of a file's name.
	markers, err := filepath.Glob(filepath.Join(config.Dir, "store", "marker.format-version.*"))
	must(t, err)
	marker := slices.Max(markers)
	must(t, os.Rename(marker, strings.TrimSuffix(marker, filepath.Ext(marker))+".999"))
	refused("use the version that wrote it (pebble")
}
