package replica

import (
	"sync/atomic"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// A validation may keep so many bytes of compiled queries, and more only while those of the whole node are few enough.
const ownMatcherBytes, nodeMatcherBytes = 256 << 10, 96 << 20

// matchers keeps the compiled queries of one validation. Many guards may share a query, and a guard is asked for
// once for each key. A short pattern can compile to megabytes, so one that there is no room for is compiled each time.
type matchers struct {
	bytes   int64
	byWords map[string]*api.Matcher
	byGuard map[*statepb.Guard]*api.Matcher
}

// of takes the count of the bytes that all validations keep.
func (ms *matchers) of(g *statepb.Guard, onNode *atomic.Int64) (m *api.Matcher, err error) {
	if m = ms.byGuard[g]; m != nil {
		return m, nil
	} else if ms.byGuard == nil {
		ms.byGuard, ms.byWords = map[*statepb.Guard]*api.Matcher{}, map[string]*api.Matcher{}
	}
	words := g.Query.Words()
	if m = ms.byWords[words]; m == nil {
		if m, err = g.Query.Compile(); err != nil || !ms.makeRoom(int64(m.Weight()), onNode) {
			return m, err
		}
	}
	ms.byGuard[g], ms.byWords[words] = m, m
	return m, nil
}

func (ms *matchers) makeRoom(bytes int64, onNode *atomic.Int64) bool {
	if onNode.Add(bytes) > nodeMatcherBytes && ms.bytes+bytes > ownMatcherBytes {
		onNode.Add(-bytes)
		return false
	}
	ms.bytes += bytes
	return true
}

// release ends the validation.
func (ms *matchers) release(onNode *atomic.Int64) { onNode.Add(-ms.bytes) }
