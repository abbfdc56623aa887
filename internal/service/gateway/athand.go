package gateway

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// AtHand fills in the answer that Read or List would give, if this node can tell from memory, with
// nothing to wait for, and the path is one that the caller sees. It keeps nothing of the question.
func (g *Gateway) AtHand(q *api.Question, sees func(workspace.Path) bool, answer *api.Answer) bool {
	p, err := api.ParsePath(q.Path)
	if err != nil || !sees(p) {
		return false
	}
	var head *shard.Head
	switch at := workspace.Timestamp(q.Snapshot); {
	case q.Want == api.Question_NAMES:
		head = g.Replicas.ListingAtHand(p, at)
	case p != workspace.Root:
		head = g.Replicas.EntryAtHand(keys.Entry(p), at)
	}
	switch {
	case head == nil:
		return false
	case q.Want == api.Question_KIND:
		answer.Response = statepb.Encode(&api.ReadResponse{Entry: head.Version().Shape()})
	case q.Want != api.Question_CONTENT:
		answer.Response = head.Response()
	case head.Inline: // chunks may need seals
		answer.Response, answer.Packed = head.Response(), head.Packed()
	default:
		return false
	}
	return true
}

// Hint says where to take questions like one that has just been answered.
// It names no directory but those of the question's own path, so a narrow token learns nothing from it.
func (g *Gateway) Hint(q *api.Question) *api.Hint {
	dir, _ := api.ParsePath(q.Path)
	k := keys.Children(dir).Start
	if q.Want != api.Question_NAMES && dir != workspace.Root {
		dir, k = dir.Parent(), keys.Entry(dir)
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
