package steward

import (
	"time"

	"github.com/kestrel-works/mews/internal/service/placement"
)

// outages adds up a node's time down, until it has stayed up for a while. Otherwise
// one that crashes soon after each start would never be away long enough to be replaced.
type outages struct {
	down    bool
	since   time.Time     // when it last went down, or came back
	earlier time.Duration // of those that have ended
	count   int
}

// longestProbation bounds how long a node must stay up for its outages to be forgotten.
const longestProbation = time.Minute

// givenUp notes how a node is now, and reports whether it has been down for too long to wait for.
func (t *term) givenUp(n *placement.Node, now time.Time, repairAfter time.Duration) bool {
	o := t.outages[n.Id]
	if o == nil && n.Up {
		return false
	} else if o == nil {
		o = new(outages)
		t.outages[n.Id] = o
	}
	lasted := now.Sub(o.since)
	switch {
	case o.down && !n.Up:
		return o.earlier+lasted >= repairAfter
	case o.down:
		t.Log.Info("a node is back", "peer", n.Name, "after", lasted.Round(time.Second))
		o.down, o.since, o.earlier = false, now, o.earlier+lasted
	case !n.Up:
		if !n.Lost && !n.Status.GetStandingAside() && !n.Status.GetStalled() {
			t.Log.Warn("a node does not answer", "peer", n.Name)
		}
		o.down, o.since, o.count = true, now, o.count+1
	case lasted >= min(repairAfter, longestProbation):
		delete(t.outages, n.Id)
		return false
	}
	return o.count > 1 && o.earlier >= repairAfter
}
