package admission

import (
	"context"
	"time"
)

type progressKey struct{}

// WhileProgressing returns a context that ends once stall has passed without a call of [Progressed].
func WhileProgressing(ctx context.Context, stall time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(stall, cancel)
	return context.WithValue(ctx, progressKey{}, func() { timer.Reset(stall) }), func() {
		timer.Stop()
		cancel()
	}
}

// Progressed says that a call has finished one of a finite number of steps. Trying the same step again is not progress.
func Progressed(ctx context.Context) {
	if note, ok := ctx.Value(progressKey{}).(func()); ok {
		note()
	}
}
