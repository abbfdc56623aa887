package gateway

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// Hint says where to take questions like one that has just been answered.
// It names no directory but those of the question's own path, so a narrow token learns nothing from it.
func (g *Gateway) Hint(q *api.Question) *api.Hint {
	dir, _ := api.ParsePath(q.Path)
	k := keys.Children(dir).Start
	if q.Want != api.Question_NAMES && dir != workspace.Root {
		dir, k = dir.Parent(), keys.Entry(dir)
	}
	hint, span := g.whereIs(k)
	if hint == nil {
		return nil
	}
	for dir != workspace.Root && span.Covers(keys.Subtree(dir.Parent())) {
		dir = dir.Parent()
	}
	if dir != workspace.Root {
		hint.Depth = uint32(strings.Count(string(dir), "/") + 1)
	}
	return hint
}

// chunkHint says where to take the chunks whose hashes are near this one.
func (g *Gateway) chunkHint(hash []byte) *api.Hint {
	hint, span := g.whereIs(keys.Chunk(hash))
	if hint != nil {
		hint.Depth = sharedBits(span, hash)
	}
	return hint
}

// sharedBits is how few of its first bits another hash must share with this one to be in span too.
func sharedBits(span keys.Span, hash []byte) (bits uint32) {
	has := func(top uint16) bool { return span.Contains(keys.Chunk(binary.BigEndian.AppendUint16(nil, top))) }
	for top := binary.BigEndian.Uint16(hash); bits < api.HintBits; bits++ {
		if rest := uint16(1<<(api.HintBits-bits) - 1); has(top&^rest) && has(top|rest) {
			break
		}
	}
	return bits
}

// whereIs names the nodes that have a key, and says what other keys they have with it.
func (g *Gateway) whereIs(k keys.Key) (*api.Hint, keys.Span) {
	route := g.Router.Directory.Route(k)
	if route == nil {
		return nil, keys.Span{}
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
	return hint, route.Span
}
