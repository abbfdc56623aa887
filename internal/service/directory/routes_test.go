package directory

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// News of splits arrives late, twice and in any order.
func TestRoutesEndUpRightWhateverTheOrderOfNews(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards := []*statepb.Descriptor{{Id: 1, Generation: 1, Span: statepb.FromSpan(keys.Span{Start: "a", End: "z"})}}
		var news []*statepb.Descriptor
		all := routes(nil).with(shards)
		for _, at := range rapid.SliceOfDistinct(rapid.ByteRange('b', 'y'), rapid.ID).Draw(t, "cuts") {
			for i, d := range shards {
				if d.Span.Keys().Contains(keys.Key(at)) {
					left := &statepb.Descriptor{Id: d.Id, Generation: d.Generation + 1, Span: &statepb.Span{Start: d.Span.Start, End: []byte{at}}}
					right := &statepb.Descriptor{Id: uint64(at), Generation: d.Generation + 1, Span: &statepb.Span{Start: []byte{at}, End: d.Span.End}}
					shards, news = append(shards, right), append(news, left, right, d)
					shards[i] = left
					break
				}
			}
		}
		for _, d := range rapid.Permutation(news).Draw(t, "order") {
			all = all.with([]*statepb.Descriptor{d})
			for k := byte('a'); k < 'z'; k++ {
				if all.find(keys.Key(k)) == nil {
					t.Fatalf("%c has no route", k)
				}
			}
		}
		for _, d := range shards {
			if route := all.find(d.Span.Keys().Start); route.Shard != d || route.Span != d.Span.Keys() {
				t.Fatalf("%q is routed as %q", d.Span.Keys(), route.Span)
			}
		}
	})
}
