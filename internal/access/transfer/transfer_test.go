package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func dial(t *testing.T) *client.Client {
	c, err := client.Dial(nodetest.Start(t, nodetest.Options{Nodes: 3}).Addrs())
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// file is an entry that holds its own path.
func file(path string) transfer.Entry {
	return transfer.Entry{
		Path: workspace.Path(path), Kind: workspace.File, Size: int64(len(path)),
		Open: func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(path)), nil },
	}
}

func sourceOf(entries ...transfer.Entry) transfer.Source {
	return func(yield func(transfer.Entry, error) bool) {
		for _, e := range entries {
			if !yield(e, nil) {
				return
			}
		}
	}
}

func countShards(t *testing.T, c *client.Client) int {
	status, err := c.Status(t.Context())
	must(t, err)
	return len(status.Shards)
}

func TestALoadResumesWithoutRewritingOrCuttingAgain(t *testing.T) {
	c := dial(t)
	var entries []transfer.Entry
	for i := range 3000 {
		entries = append(entries, file(fmt.Sprintf("src/%02d/%d", i/100, i)))
	}
	before := countShards(t, c)
	sum, err := transfer.Load(t.Context(), c, sourceOf(entries[:2500]...), transfer.Options{})
	must(t, err)
	if added := countShards(t, c) - before; sum.Cuts != 2 || added < 2 { // the cluster may add more by itself
		t.Errorf("the load made %d cuts and added %d shards, want 2 for 3 nodes", sum.Cuts, added)
	}

	sum, err = transfer.Load(t.Context(), c, sourceOf(entries...), transfer.Options{})
	must(t, err)
	if sum.Files != 3000 || sum.Unchanged != 2500 || sum.Commits != 1 || sum.Cuts != 0 {
		t.Errorf("second load: %+v", sum)
	}

	// The export is of its snapshot, whatever happens meanwhile.
	tx, err := c.Begin(t.Context())
	must(t, err)
	must(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.RemoveAll("src") }))
	dir := t.TempDir()
	_, err = transfer.Export(t.Context(), c, tx, workspace.Root, dir, transfer.Options{})
	must(t, err)
	for _, e := range entries {
		if data, err := os.ReadFile(filepath.Join(dir, string(e.Path))); string(data) != string(e.Path) {
			t.Fatalf("%s holds %q (%v)", e.Path, data, err)
		}
	}
}

// withoutCuts returns the address of a proxy for a node, through which no cut succeeds.
func withoutCuts(t *testing.T, addr string) string {
	return proxyFor(t, addr, func(method string, forward func() (*emptypb.Empty, error)) (*emptypb.Empty, error) {
		if method == api.Admin_Cut_FullMethodName {
			return nil, api.ToStatus(workspace.Errorf(workspace.Internal, "no cuts today"))
		}
		return forward()
	})
}

// proxyFor returns the address of a proxy for a node, which leaves each call to answer.
func proxyFor(t *testing.T, addr string, answer func(method string, forward func() (*emptypb.Empty, error)) (*emptypb.Empty, error)) string {
	node, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	proxy := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(call)
		var request, response emptypb.Empty // which keep the fields that they do not know
		if err := call.RecvMsg(&request); err != nil {
			return err
		}
		reply, err := answer(method, func() (*emptypb.Empty, error) {
			return &response, node.Invoke(call.Context(), method, &request, &response)
		})
		if err != nil {
			return err
		}
		return call.SendMsg(reply)
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = proxy.Serve(listener) }()
	t.Cleanup(func() { proxy.Stop(); node.Close() })
	return listener.Addr().String()
}

func TestALoadGoesOnWhenItCannotCut(t *testing.T) {
	c, err := client.Dial([]string{withoutCuts(t, nodetest.Start(t, nodetest.Options{}).Addrs()[0])})
	must(t, err)
	defer c.Close()
	var entries []transfer.Entry
	for i := range 1000 {
		entries = append(entries, file(fmt.Sprintf("src/%02d/%d", i/100, i)))
	}
	var progress strings.Builder
	sum, err := transfer.Load(t.Context(), c, sourceOf(entries...), transfer.Options{Progress: &progress})
	if must(t, err); sum.Files != 1000 || sum.Cuts != 0 || !strings.Contains(progress.String(), "no cuts today") {
		t.Errorf("%+v, having said %q", sum, &progress)
	}
}

func TestWhatCannotBeLoadedIsLeftOutWhole(t *testing.T) {
	c := dial(t)
	vanished, torn, huge := file("vanished"), file("torn"), file("huge")
	vanished.Open = func() (io.ReadCloser, error) { return nil, fs.ErrNotExist }
	torn.Open = func() (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(strings.NewReader("half"), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
	}
	huge.Size = workspace.MaxFileBytes + 1
	long := file(strings.Repeat("n", workspace.MaxNameBytes+1))
	src := sourceOf(vanished, torn, huge, long, file("fine"))

	var left []workspace.Path
	sum, err := transfer.Load(t.Context(), c, src, transfer.Options{LeftOut: func(p workspace.Path, _ error) { left = append(left, p) }})
	must(t, err)
	slices.Sort(left)
	if want := []workspace.Path{"huge", long.Path, "torn", "vanished"}; !slices.Equal(left, want) || sum.LeftOut != 4 {
		t.Errorf("left out %q (%+v), want %q", left, sum, want)
	}
	tx, err := c.Begin(t.Context())
	must(t, err)
	if names, err := tx.ReadDir("."); len(names) != 1 || names[0].Name() != "fine" {
		t.Errorf("the tree holds %v (%v)", names, err)
	}

	if _, err := transfer.Load(t.Context(), c, src, transfer.Options{}); err == nil { // the bad files race to be its error
		t.Error("with nobody to tell, a load of several bad files succeeded")
	}
	if _, err := transfer.Load(t.Context(), c, sourceOf(vanished, file("fine")), transfer.Options{}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with nobody to tell, a load must fail; got %v", err)
	}
}
