package guard_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestAnUnknownFieldIsRefusedAtAnyDepth(t *testing.T) {
	t.Parallel()
	r := newRig(t, nodetest.Options{Nodes: 1})
	w := r.wire(0, r.token(team))
	mews := api.NewMewsClient(w)
	content, patch, query := &api.Content{Data: []byte("a")}, &api.Patch{New: []byte("b")}, &api.Query{Pattern: "c"}
	request := &api.CommitRequest{
		Reads: []*api.Observation{{Path: "apps/team", How: api.Observation_SEARCH, Query: query}},
		Changes: []*api.Change{
			{Path: "apps/team/a", Op: &api.Change_Put_{Put: &api.Change_Put{Content: content}}},
			{Path: "apps/team/b", Op: &api.Change_Patches{Patches: &api.Patches{List: []*api.Patch{patch}}}},
		},
	}
	commit := func() error {
		began := must(mews.Begin(w.context(t), &api.BeginRequest{}))(t)
		request.Txn, request.Snapshot = began.Txn, began.Snapshot
		_, err := mews.Commit(w.context(t), request)
		return api.FromStatus(err)
	}
	for name, m := range map[string]proto.Message{"the request": request, "content": content, "a patch": patch, "a query": query} {
		m.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 99, protowire.BytesType), "more"))
		wantKind(t, "an unknown field in "+name, commit(), workspace.Invalid)
		m.ProtoReflect().SetUnknown(nil)
	}
	must(0, commit())(t)
}
