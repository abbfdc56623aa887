package router

import (
	"context"

	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
)

// Room asks one node, once, about its disk.
func (r *Router) Room(ctx context.Context, node statepb.NodeID) (*peerpb.Room, error) {
	cluster, self := r.Directory.History()
	c := &call{Router: r, self: self}
	response, err := c.invoke(ctx, node, &peerpb.Request{Cluster: cluster, Op: &peerpb.Request_Room{Room: true}})
	return response.GetRoom(), err
}

// TellRevoked gives one node the list of revocations. It tries until that has taken it, or ctx ends.
func (r *Router) TellRevoked(ctx context.Context, node statepb.NodeID, all *statepb.Revocations) {
	cluster, self := r.Directory.History()
	c := &call{Router: r, self: self}
	for round := 0; ; round++ {
		if _, err := c.invoke(ctx, node, &peerpb.Request{Cluster: cluster, Op: &peerpb.Request_Revoked{Revoked: all}}); err == nil || Pause(ctx, round) != nil {
			return
		}
	}
}
