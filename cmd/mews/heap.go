package main

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
)

// limitHeap has the garbage collector work harder before a node passes its cache by 1 GiB.
func limitHeap(ctx context.Context, cacheBytes int64) {
	cacheInHeap := cacheBytes / 6
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "0"}) {
		cacheInHeap = cacheBytes
	}
	s := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for tick := time.Tick(time.Second); ; {
		metrics.Read(s)
		live, heldByGo := int64(s[0].Value.Uint64()), int64(s[1].Value.Uint64()-s[2].Value.Uint64())
		debug.SetMemoryLimit(heapLimit(cacheBytes, cacheInHeap, live, residentBytes()-heldByGo))
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// heapLimit leaves room for what the process holds outside Go's heap. That can be far more than the store's cache,
// since malloc keeps large blocks that have been freed. The limit stays above what is really in use, or a node that
// needs more would do little but collect.
func heapLimit(cacheBytes, cacheInHeap, live, outside int64) int64 {
	const least, usual, margin = 512 << 20, 768 << 20, 128 << 20
	room := cacheBytes + 1<<30 - margin - outside
	return max(min(room, usual+cacheInHeap), least+cacheInHeap, live*5/4)
}

// residentBytes is zero where there is no /proc.
func residentBytes() int64 {
	var size, resident int64
	text, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(text), &size, &resident)
	return resident * int64(os.Getpagesize())
}
