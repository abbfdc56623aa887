package client

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/workspace"
)

// A probed is a node that answers each probe as the function does.
type probed struct {
	api.MewsClient
	answer func() error
}

func (p probed) Begin(context.Context, *api.BeginRequest, ...grpc.CallOption) (*api.BeginResponse, error) {
	return nil, p.answer()
}

// grantsEvery grants one probe in each period, and refuses the others with an error of some kind.
func grantsEvery(period time.Duration, kind workspace.ErrorKind) *node {
	var last time.Time
	return &node{mews: probed{answer: func() error {
		if time.Since(last) < period {
			return api.ToStatus(workspace.Errorf(kind, "not now"))
		}
		last = time.Now()
		return nil
	}}}
}

// stayOn is how long a growing commit waits for n, up to two timeouts.
func stayOn(t *testing.T, n, other *node, timeout time.Duration) time.Duration {
	c, p, began := &Client{open: t.Context(), nodes: []*node{n, other}, timeout: timeout}, long, time.Now()
	p.growing = true
	ctx, stop := c.watch(t.Context(), n, p, began)
	defer stop()
	select {
	case <-ctx.Done():
	case <-time.After(2 * timeout):
	}
	return time.Since(began)
}

func TestAGrowingCommitStaysOnANodeThatIsOnlyBusy(t *testing.T) {
	const timeout, never = 30 * time.Second, time.Hour
	for _, c := range []struct {
		name        string
		own, other  time.Duration // between the probes that each node grants
		refusal     workspace.ErrorKind
		least, most time.Duration // until the client leaves
	}{
		{"busy beside an idle node", 4 * time.Second, 0, workspace.Overloaded, 2 * timeout, never},
		{"all are very busy", never, never, workspace.Overloaded, 2 * timeout, never},
		{"cut off and overloaded", never, 0, workspace.Overloaded, 0, 7 * time.Second},
		{"cut off", never, 0, workspace.Unavailable, 0, 2 * time.Second},
		{"all are cut off", never, never, workspace.Unavailable, timeout, timeout + time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			if took := stayOn(t, grantsEvery(c.own, c.refusal), grantsEvery(c.other, c.refusal), timeout); took < c.least || took > c.most {
				t.Errorf("%s: the client stayed for %v", c.name, took)
			}
		})
	}
}

func TestAGrowingCommitStaysOnANodeThatSeldomGrantsAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 30 * time.Second
		var breach error
		if took := stayOn(t, grantsEvery(10*time.Second, workspace.Overloaded), grantsEvery(0, workspace.Overloaded), timeout); took < timeout {
			breach = fmt.Errorf("the client left after %v", took)
		}
		knownbug.Expect(t, "a-large-rename-is-given-up-on-a-busy-node", breach, "the client left")
	})
}
