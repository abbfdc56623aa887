package client_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// The tests in this file speak to the nodes without the SDK, as another language would.

func connect(t *testing.T, addr string) *grpc.ClientConn {
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), nodetest.GRPCNetwork())
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func put(path, text string) *api.Change {
	return &api.Change{Path: path, Op: &api.Change_Put_{Put: &api.Change_Put{Text: text}}}
}

func putContent(content *api.Content) *api.Change {
	return &api.Change{Path: "a/new", Op: &api.Change_Put_{Put: &api.Change_Put{Content: content}}}
}

func move(from, to string) *api.Change {
	return &api.Change{Path: to, Op: &api.Change_Move_{Move: &api.Change_Move{From: from}}}
}

func newCommit(t *testing.T, node api.MewsClient, changes ...*api.Change) *api.CommitRequest {
	began, err := node.Begin(t.Context(), &api.BeginRequest{})
	check(t, err)
	return &api.CommitRequest{Txn: began.Txn, Snapshot: began.Snapshot, Changes: changes}
}

func TestBadRequests(t *testing.T) {
	t.Parallel()
	cluster, c := start(t)
	plant(t, c, "a/x=1")
	conn := connect(t, cluster.Addrs()[0])
	node, now := api.NewMewsClient(conn), begin(t, c).Snapshot()
	future := uint64(now.Add(time.Hour))

	commitOf := func(changes ...*api.Change) *api.CommitRequest { return newCommit(t, node, changes...) }
	altered := func(alter func(*api.CommitRequest)) *api.CommitRequest {
		req := commitOf(put("a/new", ""))
		alter(req)
		return req
	}
	var tooMany []*api.Change
	for _, name := range numbered("b/%d", workspace.MaxChanges+1) {
		tooMany = append(tooMany, put(name, ""))
	}
	const invalid, tooLarge = workspace.Invalid, workspace.TooLarge
	for _, test := range []struct {
		name, method string
		req          any
		kind         workspace.ErrorKind
		mentions     string
	}{
		{"dot-dot", "Read", &api.ReadRequest{Snapshot: uint64(now), Path: "a/../x"}, invalid, `".."`},
		{"NUL", "List", &api.ListRequest{Snapshot: uint64(now), Path: "a\x00b"}, invalid, "NUL"},
		{"long name", "Commit", commitOf(put(strings.Repeat("n", 256), "")), tooLarge, "255"},
		{"long path", "Commit", commitOf(put(strings.Repeat("n/", 2049), "")), tooLarge, "4096"},
		{"bad read", "Commit", altered(func(r *api.CommitRequest) { r.Reads = []*api.Observation{{Path: ".."}} }), invalid, `".."`},
		{"root", "Commit", commitOf(put("/", "")), invalid, "root"},

		{"many changes", "Commit", commitOf(tooMany...), tooLarge, "100000"},
		{"long inline", "Commit", commitOf(put("a/new", strings.Repeat("x", 1<<16+1))), tooLarge, "65536"},
		{"long message", "Commit", altered(func(r *api.CommitRequest) { r.Message = strings.Repeat("m", 1<<16+1) }), tooLarge, "65536"},
		{"long chunk", "PutChunk", &api.PutChunkRequest{Data: make([]byte, 1<<20+1)}, tooLarge, "1048576"},

		{"no snapshot", "Read", &api.ReadRequest{Path: "a/x"}, invalid, "snapshot"},
		{"ancient read", "Read", &api.ReadRequest{Snapshot: 1, Path: "a/x"}, workspace.Expired, ""},
		{"future read", "Read", &api.ReadRequest{Snapshot: future, Path: "a/x"}, invalid, ""},
		{"future list", "List", &api.ListRequest{Snapshot: math.MaxUint64}, invalid, ""},
		{"future check", "Check", &api.CheckRequest{Snapshot: future}, invalid, ""},
		{"future commit", "Commit", altered(func(r *api.CommitRequest) { r.Snapshot = future }), invalid, ""},
		{"future observation", "Commit", altered(func(r *api.CommitRequest) { r.Reads = []*api.Observation{{Path: "a/x", At: future}} }), invalid, ""},
		{"future ID", "Outcome", &api.OutcomeRequest{Txn: workspace.NewTxnID(workspace.Timestamp(future)).String()}, invalid, ""},
		{"ancient ID", "Outcome", &api.OutcomeRequest{Txn: workspace.NewTxnID(1).String()}, workspace.Forgotten, ""},

		{"bad ID", "Commit", altered(func(r *api.CommitRequest) { r.Txn = "mine" }), invalid, "32 hex digits"},
		{"no op", "Commit", commitOf(&api.Change{Path: "a/new"}), invalid, "a/new"},
		{"path twice", "Commit", commitOf(put("a/new", "1"), put("a//new", "2")), invalid, "a/new"},
		{"under a file", "Commit", commitOf(put("a/x/y", "")), workspace.NotDir, "a/x"},
		{"over a directory", "Commit", commitOf(put("a", "")), workspace.IsDir, `"a"`},
		{"missing source", "Commit", commitOf(move("none", "b")), workspace.NotExist, "none"},
		{"into itself", "Commit", commitOf(move("a", "a/sub")), invalid, "a"},
		{"short hash", "Commit", commitOf(putContent(&api.Content{Chunks: []*api.Chunk{{Hash: []byte{1}, Size: 1}}})), invalid, "hash"},
		{"no such chunk", "Commit", commitOf(putContent(&api.Content{Chunks: []*api.Chunk{{Hash: noise(1, 32), Size: 1}}})), workspace.MissingChunk, ""},
		{"bad hash", "GetChunk", &api.GetChunkRequest{}, invalid, "hash"},
		{"bad page", "List", &api.ListRequest{Snapshot: uint64(now), Path: "a", After: []byte("\xffjunk")}, invalid, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // the node's own 30 s would make this a test of speed
			defer cancel()
			err := conn.Invoke(ctx, "/mews.v1.Mews/"+test.method, test.req, &api.BeginRequest{})
			wantError(t, api.FromStatus(err), test.kind, test.mentions)
		})
	}
	if err := conn.Invoke(t.Context(), api.Mews_Read_FullMethodName, wrapperspb.String("not a snapshot"), &api.ReadResponse{}); err == nil {
		t.Error("a request of the wrong type was answered")
	}

	// Nothing changed, every node lives, and none believes that the future has come.
	check(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Mkdir("b") }))
	for _, addr := range cluster.Addrs() {
		tx := begin(t, dial(t, []string{addr}))
		wantTree(t, tx, "a/ a/x=1 b/")
		if uint64(tx.Snapshot()) >= future {
			t.Errorf("%s has moved on to the forged time", addr)
		}
	}
}

func TestOutcomes(t *testing.T) {
	t.Parallel()
	cluster, c := start(t)
	var nodes []api.MewsClient
	for _, addr := range cluster.Addrs() {
		nodes = append(nodes, api.NewMewsClient(connect(t, addr)))
	}
	// race sends each request to its own node, all at once. A nil one asks for the outcome.
	race := func(t *testing.T, id string, reqs ...*api.CommitRequest) ([]workspace.Outcome, []error) {
		outcomes, errs := make([]workspace.Outcome, len(reqs)), make([]error, len(reqs))
		var group sync.WaitGroup
		for i, req := range reqs {
			group.Go(func() {
				var resp interface{ GetOutcome() *api.Outcome }
				if req == nil {
					resp, errs[i] = nodes[i].Outcome(t.Context(), &api.OutcomeRequest{Txn: id})
				} else {
					resp, errs[i] = nodes[i].Commit(t.Context(), req)
				}
				outcomes[i], errs[i] = api.ToOutcome(resp.GetOutcome()), api.FromStatus(errs[i])
			})
		}
		group.Wait()
		return outcomes, errs
	}

	t.Run("asking fences an open transaction", func(t *testing.T) {
		plant(t, c)
		tx := begin(t, c)
		check(t, tx.WriteFile("a/late", nil, 0o644))
		for range 2 {
			if outcome, err := c.Outcome(t.Context(), tx.ID()); outcome != (workspace.Outcome{Reason: workspace.Fenced}) {
				t.Fatalf("the outcome is %+v (%v), want fenced", outcome, err)
			}
			_, err := tx.Commit("")
			wantError(t, err, workspace.Fenced)
		}
		wantTree(t, begin(t, c), "")
	})

	t.Run("asking during a commit agrees with it", func(t *testing.T) {
		for range 10 {
			plant(t, c, "a/x=old", "b/x=old")
			req := newCommit(t, nodes[0], put("a/x", "new"), put("b/x", "new"))
			outcomes, errs := race(t, req.Txn, req, nil)
			check(t, errors.Join(errs...))
			if outcomes[0] != outcomes[1] {
				t.Fatalf("commit said %+v, and outcome %+v", outcomes[0], outcomes[1])
			}
			wantTree(t, begin(t, c), map[bool]string{true: "a/ a/x=new b/ b/x=new", false: "a/ a/x=old b/ b/x=old"}[outcomes[0].Committed])
		}
	})

	t.Run("the same commit lands once", func(t *testing.T) {
		for range 10 {
			plant(t, c, "a/x=old")
			req := newCommit(t, nodes[0], move("a", "b"), put("c/x", "new"))
			outcomes, errs := race(t, req.Txn, req, req, req)
			later, laterErrs := race(t, req.Txn, req, nil)
			check(t, errors.Join(append(errs, laterErrs...)...))
			if all := slices.Compact(append(outcomes, later...)); len(all) != 1 || !all[0].Committed {
				t.Fatalf("the outcomes are %+v, want one commit", all)
			}
			wantTree(t, begin(t, c), "b/ b/x=old c/ c/x=new")
		}
	})

	t.Run("of two bodies with one ID, only one is told that it landed", func(t *testing.T) {
		for range 10 {
			plant(t, c, "a/", "b/", "c/")
			first := newCommit(t, nodes[0], put("a/x", "1"), put("b/x", "1"))
			second := &api.CommitRequest{Txn: first.Txn, Snapshot: first.Snapshot, Changes: []*api.Change{put("b/x", "2"), put("c/x", "2")}}
			outcomes, errs := race(t, first.Txn, first, second)
			winner := slices.IndexFunc(outcomes, func(o workspace.Outcome) bool { return o.Committed })
			if winner < 0 {
				t.Fatalf("neither landed: %+v, %v", outcomes, errs)
			}
			wantError(t, errs[1-winner], workspace.Invalid, first.Txn)
			wantTree(t, begin(t, c), []string{"a/ a/x=1 b/ b/x=1 c/", "a/ b/ b/x=2 c/ c/x=2"}[winner])
		}
	})
}

// post makes one JSON call, checks its status, and returns the body.
func post(t *testing.T, addr, call string, status int, format string, args ...any) string {
	t.Helper()
	resp, err := http.Post("http://"+addr+"/v1/"+call, "application/json", strings.NewReader(fmt.Sprintf(format, args...)))
	check(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	check(t, err)
	if resp.StatusCode != status {
		t.Fatalf("%s answered %d %s, want %d", call, resp.StatusCode, body, status)
	}
	return string(body)
}

func TestJSON(t *testing.T) {
	t.Parallel()
	cluster, c := start(t)
	plant(t, c, "a/x=hello")
	addrs := cluster.Addrs()
	mentions := func(body string, words ...string) {
		t.Helper()
		for _, word := range words {
			if !strings.Contains(body, word) {
				t.Errorf("%s does not mention %s", body, word)
			}
		}
	}
	var first, second struct{ Txn, Snapshot string }
	check(t, json.Unmarshal([]byte(post(t, addrs[0], "begin", 200, ``)), &first))
	check(t, json.Unmarshal([]byte(post(t, addrs[0], "begin", 200, `{}`)), &second))

	mentions(post(t, addrs[1], "read", 200, `{"snapshot": %q, "path": "a/x"}`, first.Snapshot), base64.StdEncoding.EncodeToString([]byte("hello")))
	mentions(post(t, addrs[2], "list", 200, `{"snapshot": %q, "path": "a"}`, first.Snapshot), `"a/x"`, `"FILE"`)
	const commit = `{"txn": %q, "snapshot": %q,
		"reads": [{"path": "a/x"}, {"path": "a", "how": "LIST"}],
		"changes": [{"path": "a/x", "remove": {}}, {"path": "b/y", "put": {"text": "goodbye"}}]}`
	mentions(post(t, addrs[0], "commit", 200, commit, first.Txn, first.Snapshot), "COMMITTED")
	mentions(post(t, addrs[1], "outcome", 200, `{"txn": %q}`, first.Txn), "COMMITTED")
	mentions(post(t, addrs[2], "commit", 409, commit, second.Txn, second.Snapshot), "ABORTED", `"a/x"`, first.Txn)

	mentions(post(t, addrs[0], "read", 400, `{"snapshot": %q, "path": ".."}`, first.Snapshot), "not allowed")
	mentions(post(t, addrs[0], "commit", 400, `{"txn": %q, "raeds": []}`, second.Txn), "raeds") // or its reads would go unchecked
	post(t, addrs[0], "commit", 400, `{"txn": `)
	post(t, addrs[0], "read", 400, `{"snapshot": -1}`)
	post(t, addrs[0], "nothing", 404, `{}`)
	wantTree(t, begin(t, c), "a/ b/ b/y=goodbye")
}

// Every page size must give the same items, however the pages fall across shards.
func TestPages(t *testing.T) {
	t.Parallel()
	cluster, c := start(t)
	plant(t, c, "a/1", "a/b/1", "a/b/2", "a/b/deep/1", "a/b.txt", "a/sub/", "a/z/1", "a0", "b/a/1", "c/")
	node, snapshot := api.NewMewsClient(connect(t, cluster.Addrs()[0])), uint64(begin(t, c).Snapshot())
	for _, test := range []struct {
		path      string
		recursive bool
		want      string
	}{
		{"a", false, "a/1 a/b a/b.txt a/sub a/z"},
		{"a", true, "a/1 a/b a/b.txt a/sub a/z a/b/1 a/b/2 a/b/deep a/b/deep/1 a/z/1"},
		{"", true, "a a0 b c a/1 a/b a/b.txt a/sub a/z a/b/1 a/b/2 a/b/deep a/b/deep/1 a/z/1 b/a b/a/1"},
	} {
		for limit := range uint32(6) {
			req := &api.ListRequest{Snapshot: snapshot, Path: test.path, Recursive: test.recursive, Limit: limit}
			var paths []string
			for more := true; more; more = len(req.After) > 0 {
				page, err := node.List(t.Context(), req)
				check(t, err)
				if limit > 0 && len(page.Items) > int(limit) {
					t.Fatalf("a page has %d items, over the limit of %d", len(page.Items), limit)
				}
				for _, item := range page.Items {
					paths = append(paths, item.Path)
				}
				req.After = page.Next
			}
			if got := strings.Join(paths, " "); got != test.want {
				t.Errorf("%q in pages of %d is %s, want %s", test.path, limit, got, test.want)
			}
		}
	}
}
