package gateway

import (
	"testing"

	"github.com/kestrel-works/mews/internal/state/keys"
)

func TestAChunksHintCoversAsMuchOfItsShardAsItCan(t *testing.T) {
	for _, c := range []struct {
		span keys.Span
		hash string
		want uint32
	}{
		{keys.Chunks, "\x12\x34", 0},
		{keys.Span{Start: "c\x80", End: "d"}, "\xff\xff", 1},
		{keys.Span{Start: "c", End: "c\x30"}, "\x10\x00", 3},
		{keys.Span{Start: "c", End: "c\x30"}, "\x2f\xff", 4},
		{keys.Span{Start: "c\x12\x34\x56", End: "c\x12\x34\x78"}, "\x12\x34\x60", 16}, // no finer, whatever the shard
	} {
		if got := sharedBits(c.span, []byte(c.hash)); got != c.want {
			t.Errorf("%x in %q: got %d bits, want %d", c.hash, c.span, got, c.want)
		}
	}
}
