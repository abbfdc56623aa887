package guard

import (
	"context"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/workspace"
)

// checkAges cuts down each age in a request to what the caller can prove.
func (c *Caller) checkAges(ctx context.Context, request any) {
	switch r := request.(type) {
	case *api.CommitRequest:
		c.checkAge(ctx, r.Txn, &r.FirstTxn, &r.Age)
	case *api.CheckRequest:
		c.checkAge(ctx, r.Txn, &r.FirstTxn, &r.Age)
	case *api.ListenRequest:
		for _, in := range r.Interests {
			if in != nil {
				c.checkAge(ctx, in.Txn, &in.FirstTxn, &in.ReserveAge)
			}
		}
	}
}

// checkAge makes an age, if there is one, the birth of a transaction that the caller's identity began: the first
// of its task if it shows that, and otherwise this one. It refuses nothing, since a task may pass to another
// identity between attempts. The result does not depend on the node or the time, so a commit can be sent again.
func (c *Caller) checkAge(ctx context.Context, txn string, first *string, age *uint64) {
	if *first != "" && c.owns(*first) == nil {
		txn = *first
	} else {
		*first = ""
	}
	if id, err := workspace.ParseTxnID(txn); err == nil && *age != 0 {
		if *age < uint64(id.Birth()) {
			account.Limited(ctx, "task-age")
		}
		*age = uint64(id.Birth())
	}
}
