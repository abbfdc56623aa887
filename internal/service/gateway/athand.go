package gateway

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// AtHand answers a question as Read or List would, if this node can do so from memory and with
// nothing to wait for, and the path is one that the caller sees. Otherwise it returns nil.
func (g *Gateway) AtHand(q *api.Question, sees func(workspace.Path) bool) *api.Answer {
	if r := q.GetList(); r != nil {
		p, err := api.ParsePath(r.Path)
		if err != nil || !sees(p) || r.Recursive || r.Detail != api.ListRequest_NAMES || len(r.After) > 0 || r.Limit != 0 {
			return nil
		}
		if head := g.Replicas.ListingAtHand(p, workspace.Timestamp(r.Snapshot)); head != nil {
			return &api.Answer{Id: q.Id, List: head.Packed}
		}
		return nil
	}
	r := q.GetRead()
	p, err := api.ParsePath(r.GetPath())
	if err != nil || p == workspace.Root || !sees(p) {
		return nil
	}
	switch head := g.Replicas.EntryAtHand(keys.Entry(p), workspace.Timestamp(r.Snapshot)); {
	case head == nil:
	case r.KindOnly:
		return &api.Answer{Id: q.Id, Read: &api.ReadResponse{Entry: head.Shape()}}
	case r.StatOnly:
		return &api.Answer{Id: q.Id, Read: &api.ReadResponse{Entry: head.Entry()}}
	case head.Whole() && !head.GetChunked(): // chunks may need seals
		return &api.Answer{Id: q.Id, Read: &api.ReadResponse{Entry: head.Entry()}, Packed: head.Packed}
	}
	return nil
}

// Hint says where to take questions like one that has just been answered.
// It names no directory but those of the question's own path, so a narrow token learns nothing from it.
func (g *Gateway) Hint(q *api.Question) *api.Hint {
	dir, _ := api.ParsePath(q.List.GetPath())
	k := keys.Children(dir).Start
	if p, _ := api.ParsePath(q.Read.GetPath()); p != workspace.Root {
		dir, k = p.Parent(), keys.Entry(p)
	}
	route := g.Router.Directory.Route(k)
	if route == nil {
		return nil
	}
	leader := cmp.Or(g.Replicas.Leader(k), route.Leader.Load())
	hint := new(api.Hint)
	for _, voter := range route.Shard.Voters {
		if m := g.Router.Directory.Member(statepb.NodeOf(voter)); m.GetId() == leader {
			hint.Addrs = slices.Insert(hint.Addrs, 0, m.GetAddr())
		} else {
			hint.Addrs = append(hint.Addrs, m.GetAddr())
		}
	}
	for dir != workspace.Root && route.Span.Covers(keys.Subtree(dir.Parent())) {
		dir = dir.Parent()
	}
	if dir != workspace.Root {
		hint.Depth = uint32(strings.Count(string(dir), "/") + 1)
	}
	return hint
}
