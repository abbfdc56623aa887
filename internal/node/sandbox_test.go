package node_test

import (
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// A bare cluster is one node with its disk in memory, spoken to without the SDK and its retries.
type bare struct {
	*nodetest.Cluster
	api.MewsClient
	conn *grpc.ClientConn
}

func startBare(t testing.TB, world func(*node.World)) *bare {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Cuts: []string{"a", "b"}, Configure: func(_ int, c *node.Config) {
		c.Name, c.World.Disk = rand.Text(), vfs.NewMem() // a name that no fuzzer will declare lost
		if world != nil {
			world(&c.World)
		}
	}})
	return connect(t, c)
}

func connect(t testing.TB, c *nodetest.Cluster) *bare {
	conn, err := grpc.NewClient(c.Addrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return &bare{c, api.NewMewsClient(conn), conn}
}

// begin returns the commit of a new transaction that writes each path's own name to it.
func (b *bare) begin(t *testing.T, paths ...string) *api.CommitRequest {
	t.Helper()
	began, err := b.Begin(t.Context(), &api.BeginRequest{})
	must(t, err)
	request := &api.CommitRequest{Txn: began.Txn, Snapshot: began.Snapshot}
	for _, path := range paths {
		request.Changes = append(request.Changes, write(path, path))
	}
	return request
}

func write(path, text string) *api.Change {
	return &api.Change{Path: path, Op: &api.Change_Put_{Put: &api.Change_Put{Text: text}}}
}

func remove(path string) *api.Change {
	return &api.Change{Path: path, Replace: true, Op: &api.Change_Remove_{Remove: &api.Change_Remove{}}}
}

func (b *bare) land(t *testing.T, request *api.CommitRequest) (at uint64) {
	t.Helper()
	response, err := b.Commit(t.Context(), request)
	if response.GetOutcome().GetState() != api.Outcome_COMMITTED {
		t.Fatalf("the commit did not land: %v, %v", response, err)
	}
	return response.Outcome.At
}

// A sandbox shows every input the same tree, so that one that fails does so again by itself.
type sandbox struct {
	*bare
	// Earlier snapshots. The first has files where the tree has directories, and the other way round.
	inverted, halfPlanted uint64
	planted               uint64
	entries, cuts         int
}

func newSandbox(f *testing.F) *sandbox { return &sandbox{bare: startBare(f, nil)} }

func (s *sandbox) begin(t *testing.T) *api.CommitRequest {
	if s.planted == 0 {
		s.inverted = s.land(t, s.bare.begin(t, "a/a", "a/b/a", "c"))
		felling := s.bare.begin(t)
		felling.Changes = []*api.Change{remove("a"), remove("c")}
		s.land(t, felling)
		s.halfPlanted = s.land(t, s.bare.begin(t, "a/a/a", "a/b"))
		s.planted, s.entries = s.land(t, s.bare.begin(t, "a/a/b", "b/b")), 7
	}
	return s.bare.begin(t)
}

// ration keeps a long run from making shards without end.
func (s *sandbox) ration(t *testing.T, route string) {
	if route == "cut" {
		if s.cuts++; s.cuts > 100 {
			t.Skip("enough cuts")
		}
	}
}

// inspect checks that the tree is a tree, and clears it if it has changed.
func (s *sandbox) inspect(t *testing.T) {
	clearing := s.bare.begin(t)
	kinds, changed := map[workspace.Path]api.Kind{workspace.Root: api.Kind_DIR}, false
	list := &api.ListRequest{Snapshot: clearing.Snapshot, Recursive: true, Detail: api.ListRequest_CONTENT}
	for more := true; more; more = len(list.After) > 0 {
		page, err := s.List(t.Context(), list)
		must(t, err)
		for _, item := range page.Items {
			p, err := api.ParsePath(item.Path)
			if err != nil || kinds[p] != api.Kind_NONE || kinds[p.Parent()] != api.Kind_DIR || item.Entry.Size != item.Content.Len() {
				t.Fatalf("%v does not belong in a tree with %v (%v)", item, kinds, err)
			}
			kinds[p], changed = item.Entry.Kind, changed || item.Entry.Version > s.planted
			if p.Parent() == workspace.Root {
				clearing.Changes = append(clearing.Changes, remove(item.Path))
			}
		}
		list.After = page.Next
	}
	if changed || len(kinds)-1 != s.entries {
		s.land(t, clearing)
		s.planted = 0
	}
}
