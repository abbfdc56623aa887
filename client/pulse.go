package client

import (
	"context"

	"github.com/kestrel-works/mews/api"
)

// Pulse returns what each node that is up has counted since it started.
func (c *Client) Pulse(ctx context.Context) (resp *api.PulseResponse, err error) {
	err = c.administer(ctx, "pulse", survey, func(ctx context.Context, n *node) (err error) {
		resp, err = n.admin.Pulse(ctx, &api.PulseRequest{})
		return err
	})
	return resp, err
}
