package api

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"
)

// LongestCall ends a commit or a check even if it is still making progress.
const LongestCall = 15 * time.Minute

const stallHeader = "mews-stall-ms"

// WithStallTimeout asks the node to give up on a commit or a check once that has made no progress for d.
// Only the node can see the progress, so the caller then sets a deadline that is far off.
func WithStallTimeout(ctx context.Context, d time.Duration) context.Context {
	return metadata.AppendToOutgoingContext(ctx, stallHeader, strconv.FormatInt(max(min(d, LongestCall).Milliseconds(), 1), 10))
}

// StallTimeout is what the caller has asked for with [WithStallTimeout], if anything.
func StallTimeout(ctx context.Context) (d time.Duration, asked bool) {
	for _, value := range metadata.ValueFromIncomingContext(ctx, stallHeader) {
		if ms, err := strconv.ParseUint(value, 10, 31); err == nil && ms > 0 {
			return time.Duration(ms) * time.Millisecond, true
		}
	}
	return 0, false
}
