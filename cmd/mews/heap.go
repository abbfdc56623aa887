package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
)

// limitHeap has the garbage collector work harder before a node passes its cache by 1 GiB. The limit
// stays above what is really in use, or a node that needs more would do little but collect.
func limitHeap(ctx context.Context, cacheBytes int64) {
	usual := 768<<20 + cacheBytes/6 // that part of the cache is in Go's heap
	if build, ok := debug.ReadBuildInfo(); ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "0"}) {
		usual = 768<<20 + cacheBytes // and without cgo, all of it is
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for tick := time.Tick(time.Second); ; {
		metrics.Read(live)
		debug.SetMemoryLimit(max(usual, int64(live[0].Value.Uint64())*5/4))
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}
