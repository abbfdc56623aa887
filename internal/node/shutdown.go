package node

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

// A node that is shutting down waits this long for the calls under way, and then for its successors.
const finishWithin, resignWithin = 3 * time.Second, time.Second

// Shutdown stops the node so that others hardly notice. Clients are sent elsewhere, the calls
// under way finish, and other nodes take over its shards. All this only saves time: whatever
// is not done within a few seconds is cut short, as in a crash.
func (n *Node) Shutdown() error {
	if n.serving.Load() && !n.stopping.Swap(true) {
		began := time.Now()
		n.within(finishWithin, n.admission.AwaitIdle)
		n.within(resignWithin, n.host.Resign)
		n.config.Log.Info("stopping", "took", time.Since(began).Round(time.Millisecond))
	}
	return n.Stop()
}

func (n *Node) within(limit time.Duration, wait func(context.Context)) {
	ctx, cancel := context.WithTimeout(n.ctx, limit)
	defer cancel()
	wait(ctx)
}

// turnsAway says if a call comes too late. Other nodes are served to the
// end, but a survey finds this one down, so that it is given no more to lead.
func (n *Node) turnsAway(method string) bool {
	return n.stopping.Load() && (public(method) || method == peerpb.Members_Describe_FullMethodName)
}

func (n *Node) errStopping() error {
	return workspace.Errorf(workspace.Unavailable, "node %s is stopping; try another", n.config.Name)
}

// unready is why the node should not be counted on yet, or any longer.
func (n *Node) unready() error {
	switch unconfirmed := n.membership.Unconfirmed(); {
	case !n.serving.Load():
		return n.errBlank()
	case n.stopping.Load():
		return n.errStopping()
	case unconfirmed != nil:
		return unconfirmed
	case !n.replicas.Ready():
		return workspace.Errorf(workspace.Unavailable, "node %s has replicas that have not caught up; see mews status", n.config.Name)
	}
	return nil
}

func (n *Node) readyz(w http.ResponseWriter, _ *http.Request) {
	if err := n.unready(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}
