package client

import (
	"context"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// PeekOutcome is [Client.Outcome] without the abort. If the transaction is decided, the
// outcome is final. Otherwise it may still commit, so its work must not be done again.
func (c *Client) PeekOutcome(ctx context.Context, id workspace.TxnID) (outcome workspace.Outcome, decided bool, err error) {
	var resp *api.OutcomeResponse
	_, err = c.call(ctx, c.anyNode(), quick, func(ctx context.Context, n *node) (err error) {
		resp, err = n.mews.PeekOutcome(ctx, &api.OutcomeRequest{Txn: id.String()})
		return err
	})
	if err != nil || resp.GetOutcome().GetState() == api.Outcome_UNDECIDED {
		return workspace.Outcome{}, false, failed("outcome", workspace.Root, err)
	}
	return api.ToOutcome(resp.Outcome), true, nil
}
