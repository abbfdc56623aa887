package replica

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// It measures the heap, so it must not run beside other tests.
func TestShortPatternsCannotFillANode(t *testing.T) {
	const room = 16 << 20
	for _, shape := range []string{`^\pL{990}x%d$`, strings.Repeat(`[a-z]{1000}`, 15) + "%d"} {
		ms, onNode, before := matchers{}, new(atomic.Int64), liveBytes()
		onNode.Store(nodeMatcherBytes - room) // other validations have the rest
		for i := range 60 {
			if m, err := ms.of(&statepb.Guard{Query: &api.Query{Pattern: fmt.Sprintf(shape, i)}}, onNode); err != nil || !m.Greps() {
				t.Fatal(err)
			}
		}
		if kept := liveBytes() - before; kept > room {
			t.Errorf("patterns like %.20s keep %d MiB, where there was room for %d", shape, kept>>20, room>>20)
		}
		if ms.release(onNode); onNode.Load() != nodeMatcherBytes-room {
			t.Error("the room was not given back")
		}
		runtime.KeepAlive(&ms)
	}
	if _, err := (&api.Query{Pattern: strings.Repeat(`\pL.`, 2000)}).Compile(); workspace.KindOf(err) != workspace.TooLarge {
		t.Errorf("a pattern of 2,000 large classes got %v", err)
	}
}
