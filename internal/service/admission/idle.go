package admission

import (
	"context"
	"time"
)

// AwaitIdle returns once no request is running or waiting, or ctx ends.
func (c *Control) AwaitIdle(ctx context.Context) {
	for tick := time.Tick(5 * time.Millisecond); !c.reads.idle() || !c.scans.idle() || !c.commits.idle() || !c.bulk.idle(); {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

func (g *gate) idle() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.running == 0 && len(g.queued) == 0
}
