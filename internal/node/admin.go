package node

import (
	"context"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/internal/service/membership"
	"github.com/kestrel-works/mews/internal/service/notice"
)

// admin joins the parts of api.AdminServer.
type admin struct {
	*membership.Service
	*guard.Guard
	*notice.Relay
}

// Status asks for the holders of reservations while it surveys the nodes, since either may be slow when some are down.
func (a admin) Status(ctx context.Context, r *api.StatusRequest) (*api.StatusResponse, error) {
	holders := make(chan []*api.Holder, 1)
	go func() { holders <- a.Holders(ctx) }()
	status, err := a.Service.Status(ctx, r)
	if listed := <-holders; err == nil {
		status.Holders = listed
	}
	return status, err
}
