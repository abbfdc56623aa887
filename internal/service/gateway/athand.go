package gateway

import (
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
