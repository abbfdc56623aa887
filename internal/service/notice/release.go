package notice

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

const longestBar = 365 * 24 * time.Hour

// Release implements api.AdminServer.
func (r *Relay) Release(ctx context.Context, request *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	switch _, err := workspace.ParseTxnID(request.Txn); {
	case (request.Txn == "") == (request.Identity == ""):
		return nil, workspace.Errorf(workspace.Invalid, "give either a transaction or an identity; mews status names the holders")
	case request.Txn != "" && err != nil:
		return nil, err
	case request.BarMs > uint64(longestBar.Milliseconds()):
		return nil, workspace.Errorf(workspace.Invalid, "an identity can be kept from reserving for a year at most; revoke its tokens instead")
	}
	response, err := r.router.Send(ctx, keys.Hub, &peerpb.Request{Op: &peerpb.Request_Release{Release: request}})
	return response.GetRelease(), err
}

// Holders returns the transactions with reservations that have held others up longest, or none if the hub does not answer soon.
func (r *Relay) Holders(ctx context.Context) []*api.Holder {
	return r.ask(ctx, r.Patience, &peerpb.Request{Op: &peerpb.Request_Holders{Holders: new(api.StatusRequest)}}).GetHolders()
}

// Fenced passes on that a transaction has been decided, so that its reservations end even if its client goes on listening.
func (r *Relay) Fenced(txn workspace.TxnID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.retell([]*peerpb.Hold{{Txn: txn[:], Barred: true}})
	r.keepCalling()
}

// retell queues the holds that bar a transaction for the next exchange. No lease makes up for losing those. It needs the lock.
func (r *Relay) retell(holds []*peerpb.Hold) {
	for _, hold := range holds {
		if hold.Barred && len(r.releases) < remembered {
			r.releases = append(r.releases, hold)
		}
	}
}

func (h *Hub) release(request *api.ReleaseRequest, now time.Time) *api.ReleaseResponse {
	r := &h.reservations
	before := len(r.byTxn)
	if txn, err := workspace.ParseTxnID(request.GetTxn()); err == nil {
		r.bar(txn)
	} else {
		q := h.limits.quota(request.GetIdentity(), now)
		q.barredUntil = now.Add(time.Duration(request.GetBarMs()) * time.Millisecond)
		for txn, holder := range r.byTxn {
			if holder.quota == q {
				r.bar(txn)
			}
		}
	}
	return &api.ReleaseResponse{Released: uint32(before - len(r.byTxn))}
}

func (h *Hub) holders(now time.Time) (listed []*api.Holder) {
	const shown = 100
	all := slices.SortedFunc(maps.Values(h.reservations.byTxn), func(a, b *holder) int {
		return cmp.Or(cmp.Compare(b.waited, a.waited), cmp.Compare(len(b.topics), len(a.topics)), a.txn.Compare(b.txn))
	})
	for _, one := range all[:min(len(all), shown)] {
		listed = append(listed, &api.Holder{
			Identity: one.quota.identity, Txn: one.txn.String(), Paths: uint32(len(one.topics)),
			HeldMs: uint64(now.Sub(one.began).Milliseconds()), WaitedMs: uint64(one.waited.Milliseconds()),
		})
	}
	return listed
}
