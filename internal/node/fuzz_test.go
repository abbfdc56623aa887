package node_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// In a request, these stand for the values that Begin has just returned.
const someTxn, someSnapshot = "00000000000000000000000000000001", "987654321"

const (
	work = `"snapshot": ` + someSnapshot + `, "reads": [{"path": "a", "how": "WALK"}, {"path": "b/b", "at": 1}], "changes": [
		{"path": "b/a/f", "put": {"text": "x"}}, {"path": "a/b", "remove": {}}, {"path": "c", "move": {"from": "a/a"}},
		{"path": "b/b", "symlink": {"target": "\u0000ff"}, "replace": true}, {"path": "d/e", "mkdir": {"shared": true}}]`
	someHash = `"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="`
)

// calls is every public method, with a request to start from.
var calls = []struct {
	method, route     string
	request, response proto.Message
	seed              string
}{
	{"Mews/Begin", "begin", &api.BeginRequest{}, &api.BeginResponse{}, `{}`},
	{"Mews/Read", "read", &api.ReadRequest{}, &api.ReadResponse{}, `{"snapshot": ` + someSnapshot + `, "path": "a/b", "stat_only": true}`},
	{"Mews/List", "list", &api.ListRequest{}, &api.ListResponse{}, `{"snapshot": ` + someSnapshot + `, "path": "a", "recursive": true, "detail": "CONTENT", "limit": 1, "after": "dC9hLwBi"}`},
	{"Mews/PutChunk", "put-chunk", &api.PutChunkRequest{}, &api.PutChunkResponse{}, `{"data": "ZGF0YQ=="}`},
	{"Mews/KeepChunks", "keep-chunks", &api.KeepChunksRequest{}, &api.KeepChunksResponse{}, `{"hashes": [` + someHash + `]}`},
	{"Mews/GetChunk", "get-chunk", &api.GetChunkRequest{}, &api.GetChunkResponse{}, `{"hash": ` + someHash + `}`},
	{"Mews/Check", "check", &api.CheckRequest{}, &api.CheckResponse{}, `{` + work + `}`},
	{"Mews/Commit", "commit", &api.CommitRequest{}, &api.CommitResponse{}, `{"txn": "` + someTxn + `", ` + strings.Replace(work, `, "at": 1`, "", 1) + `}`},
	{"Mews/Commit", "commit", &api.CommitRequest{}, &api.CommitResponse{}, `{"txn": "` + someTxn + `", "snapshot": ` + someSnapshot +
		`, "message": "m", "changes": [{"path": "f", "put": {"content": {"chunks": [{"hash": ` + someHash + `, "size": 4}], "data": "eA=="}}}]}`},
	{"Mews/Outcome", "outcome", &api.OutcomeRequest{}, &api.OutcomeResponse{}, `{"txn": "` + someTxn + `"}`},
	{"Admin/Init", "init", &api.InitRequest{}, &api.InitResponse{}, `{"addrs": ["nowhere"], "settings": {"replicas": 5, "retention_ms": 1}}`},
	{"Admin/Status", "status", &api.StatusRequest{}, &api.StatusResponse{}, `{}`},
	{"Admin/DeclareLost", "declare-lost", &api.DeclareLostRequest{}, &api.DeclareLostResponse{}, `{"node": "nobody"}`},
	{"Admin/Cut", "cut", &api.CutRequest{}, &api.CutResponse{}, `{"paths": ["a/a", "/"]}`},
	{"Mews/PeekOutcome", "peek-outcome", &api.OutcomeRequest{}, &api.OutcomeResponse{}, `{"txn": "` + someTxn + `"}`},
}

func FuzzGRPC(f *testing.F) {
	for i, call := range calls {
		request := proto.Clone(call.request)
		if err := protojson.Unmarshal([]byte(call.seed), request); err != nil {
			f.Fatal(err)
		}
		raw, _ := proto.Marshal(request)
		f.Add(uint8(i), raw)
		f.Add(uint8(i), raw[:max(len(raw)-1, 0)])
	}
	s := newSandbox(f)
	f.Fuzz(func(t *testing.T, which uint8, raw []byte) {
		call, began := calls[int(which)%len(calls)], s.begin(t)
		s.ration(t, call.route)
		varint := func(n uint64) string { return string(protowire.AppendVarint(nil, n)) }
		filled := strings.Replace(strings.ReplaceAll(string(raw), someTxn, began.Txn), varint(987654321), varint(began.Snapshot), 1)
		request, reply := new(emptypb.Empty), new(emptypb.Empty)
		request.ProtoReflect().SetUnknown([]byte(filled)) // which is sent as it is
		if err := s.conn.Invoke(t.Context(), "/mews.v1."+call.method, request, reply); err != nil {
			wantRefusal(t, err)
		} else if err := proto.Unmarshal(reply.ProtoReflect().GetUnknown(), proto.Clone(call.response)); err != nil {
			t.Fatalf("an ordinary protobuf library cannot read the reply: %v", err)
		}
		s.inspect(t)
	})
}

func FuzzJSON(f *testing.F) {
	for i, call := range calls {
		f.Add(uint8(i), call.seed)
	}
	s := newSandbox(f)
	f.Fuzz(func(t *testing.T, which uint8, body string) {
		call, began := calls[int(which)%len(calls)], s.begin(t)
		s.ration(t, call.route)
		body = strings.NewReplacer(someTxn, began.Txn, someSnapshot, fmt.Sprint(began.Snapshot)).Replace(body)
		response, err := http.Post("http://"+s.Addrs()[0]+"/v1/"+call.route, "application/json", strings.NewReader(body))
		must(t, err)
		defer response.Body.Close()
		if reply, err := io.ReadAll(response.Body); err != nil || response.StatusCode >= http.StatusInternalServerError {
			t.Fatalf("%s: %s %v", response.Status, reply, err)
		}
		s.inspect(t)
	})
}

// Random bytes seldom make a commit whose changes bear on each other, so here
// every three bytes are a change among a few paths.
func FuzzCommit(f *testing.F) {
	const put, symlink, mkdir, remove, move, swap, add, replacing, half, inverted = 0, 1, 2, 3, 4, 5, 6, 7, 14, 28
	f.Add([]byte{move, 2, 0, put, 8, 0})
	f.Add([]byte{move + replacing, 0, 1, move + replacing, 1, 0, remove, 4, 0})
	f.Add([]byte{remove + replacing, 0, 0, mkdir, 9, 0, move + half, 6, 9})
	f.Add([]byte{swap, 4, 0, add, 7, 1, add, 8, 0})
	for _, op := range []byte{put, symlink, mkdir, remove, add} {
		f.Add([]byte{swap, 7, 0, op + half, 1, 0})      // under a name that was free
		f.Add([]byte{swap, 9, 0, op + inverted, 3, 0})  // under what was a file
		f.Add([]byte{swap, 4, 0, op + inverted, 11, 0}) // in what was a directory
		f.Add([]byte{swap, 9, 0, op + replacing, 0, 0}) // under a directory that goes
	}
	s := newSandbox(f)
	f.Fuzz(func(t *testing.T, script []byte) {
		request := s.begin(t)
		for ; len(script) >= 3 && len(request.Changes) < 6; script = script[3:] {
			request.Changes = append(request.Changes, s.change(int(script[0]), int(script[1]), int(script[2])))
			request.Snapshot = min(request.Snapshot, []uint64{request.Snapshot, s.halfPlanted, s.inverted}[script[0]/half%3])
		}
		if response, err := s.Commit(t.Context(), request); err != nil {
			wantRefusal(t, err)
		} else if response.Outcome.At != 0 {
			s.wantPatched(t, request.Changes, response.Outcome.At)
		}
		s.inspect(t)
	})
}

var fewPaths = strings.Fields("a b c a/a a/b a/c b/a b/b c/a a/a/a a/a/b a/b/a b/a/a c/a/a a/a/a/a")

func (s *sandbox) change(op, which, detail int) *api.Change {
	path, other := fewPaths[which%len(fewPaths)], fewPaths[detail%len(fewPaths)]
	swap, add := &api.Patch{Old: []byte(path), New: []byte("swapped")}, &api.Patch{New: []byte("added")} // a planted file holds its name
	change := []*api.Change{
		{Op: &api.Change_Put_{Put: &api.Change_Put{Text: other}}},
		{Op: &api.Change_Symlink_{Symlink: &api.Change_Symlink{Target: other}}},
		{Op: &api.Change_Mkdir_{Mkdir: &api.Change_Mkdir{Shared: detail%2 == 1}}},
		{Op: &api.Change_Remove_{Remove: &api.Change_Remove{}}},
		{Op: &api.Change_Move_{Move: &api.Change_Move{From: other}}},
		{Op: &api.Change_Patches{Patches: &api.Patches{List: []*api.Patch{swap}}}},
		{Op: &api.Change_Patches{Patches: &api.Patches{List: []*api.Patch{add, swap}[:1+detail%2]}}},
	}[op%7]
	change.Path, change.Replace = path, op/7%2 == 1
	return change
}

// wantPatched checks that a commit has applied each of its patches to what was there just before it.
func (s *sandbox) wantPatched(t *testing.T, changes []*api.Change, at uint64) {
	read := func(path string, at uint64) []byte {
		response, err := s.Read(t.Context(), &api.ReadRequest{Snapshot: at, Path: path})
		must(t, err)
		return response.Content.GetData()
	}
	for _, c := range changes {
		if c.GetPatches() == nil {
			continue
		}
		if want, err := c.GetPatches().Apply(read(c.Path, at-1)); err != nil || string(read(c.Path, at)) != string(want) {
			t.Errorf("%v has landed, and left %q in %s, not %q (%v)", changes, read(c.Path, at), c.Path, want, err)
		}
	}
}

// wantRefusal fails for the kind with which a node reports a panic, and for those that blame the cluster.
func wantRefusal(t *testing.T, err error) {
	t.Helper()
	if strings.Contains(err.Error(), "grpc: failed to unmarshal the received message") {
		return // gRPC's own refusal, which has no kind
	}
	switch err = api.FromStatus(err); workspace.KindOf(err) {
	case workspace.Internal, workspace.Corrupt, workspace.Unavailable:
		t.Fatal(err)
	default:
	}
}
