package guard

import (
	"context"
	"time"
)

// recheckEvery is how often the token of a call that is still running is looked at again.
const recheckEvery = 500 * time.Millisecond

// CancelOnLapse calls cancel, with the reason, if the caller's token is revoked or expires before ctx ends.
// Calling stop at the end of a short call saves it the first look.
func (g *Guard) CancelOnLapse(ctx context.Context, cancel context.CancelCauseFunc) (stop func() bool) {
	c := CallerOf(ctx)
	if c == nil {
		return func() bool { return false }
	}
	return time.AfterFunc(recheckEvery, func() {
		for tick := time.Tick(recheckEvery); ; {
			list := g.revoked.Load()
			if err := g.good(c, list); err != nil {
				cancel(err)
				return
			} else if time.Since(list.asked) >= renewAfter {
				g.renew()
			}
			select {
			case <-tick:
			case <-ctx.Done():
				return
			}
		}
	}).Stop
}

// Lapsed reports whether the caller's token is known to have been revoked, or to have expired. It never waits.
func (g *Guard) Lapsed(ctx context.Context) bool {
	c := CallerOf(ctx)
	return c != nil && g.good(c, g.revoked.Load()) != nil
}

// Powerless reports whether the caller's token grants no path.
func (c *Caller) Powerless() bool { return c != nil && len(c.read) == 0 }
