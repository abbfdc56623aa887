// Package account says whom a request is charged to.
//
// On a secured cluster that is the identity in its token. On an open cluster it is the client's
// host. Limits, quotas and fair shares all go by this name, so more connections buy nothing.
package account

import "context"

// A Recorder notes that an identity was refused or slowed by a limit. A node's is meter.Meter.Limited.
type Recorder func(identity, limit string)

type account struct {
	name   string
	record Recorder
}

type key struct{}

// With returns a context whose work is charged to name.
func With(ctx context.Context, name string, record Recorder) context.Context {
	return context.WithValue(ctx, key{}, &account{name, record})
}

// Of returns the name that ctx's work is charged to. It is empty for the cluster's own work.
func Of(ctx context.Context) string {
	if a, ok := ctx.Value(key{}).(*account); ok {
		return a.name
	}
	return ""
}

// Limited records, in the log and the metrics, that a limit refused or slowed ctx's work.
// The limit is a short constant, such as "memory", as listed in docs/operations.md.
func Limited(ctx context.Context, limit string) {
	if a, ok := ctx.Value(key{}).(*account); ok {
		a.record(a.name, limit)
	}
}
