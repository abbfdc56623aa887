package client

import (
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
)

// A Hold is searches that the transaction relies on until it turns out that nothing rests on them.
type Hold struct {
	// Txn is where to search. That does not advance the snapshot.
	*Txn
	subjects []txn.Subject // guarded by Txn.mu
}

// Hold returns one that has no searches yet.
func (x Proxy) Hold() *Hold {
	h := new(Hold)
	h.Txn = &Txn{state: x.tx.state, command: x.tx.command, hold: h}
	return h
}

// take makes a search tentative. One that an earlier process has left so is for good. It needs the lock.
func (h *Hold) take(r *txn.Read) {
	held := txn.Read{Subject: r.Subject, Extent: txn.Tentative}
	if r.How != api.Observation_SEARCH || r.Patches != "" || h.holders[r.Subject] == 0 && h.draft.Has(held) {
		return
	}
	if r.Extent = txn.Tentative; slices.Contains(h.subjects, r.Subject) {
		return
	} else if h.holders == nil {
		h.holders = map[txn.Subject]int{}
	}
	h.subjects = append(h.subjects, r.Subject)
	h.holders[r.Subject]++
}

// Withdraw takes back the searches, but for those that another hold has, or that have also been made in the ordinary way.
func (h *Hold) Withdraw() error {
	if h.Ended() {
		return nil
	}
	return h.locked(func() error {
		var e txn.Edit
		for _, s := range h.subjects {
			if h.holders[s]--; h.holders[s] == 0 {
				delete(h.holders, s)
				e.Unsearch = append(e.Unsearch, s)
			}
		}
		if h.subjects = nil; e.Unsearch == nil || h.draft.Sends > 0 {
			return nil
		}
		h.stuck = false // they may have been what was in the way
		return h.record(e)
	})
}
