package node

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/workspace"
)

// A client's call comes through one of three doors: gRPC, HTTP or a line. Each door
// checks the token, calls arrive, has the hold receive the request, and closes the hold once the reply has gone.

// authenticate is guard.Identify, and names whoever goes on using a token that is no longer good.
func (n *Node) authenticate(ctx context.Context, authorization string) (context.Context, error) {
	ctx, err := n.guard.Identify(ctx, authorization)
	if err != nil && ctx != nil {
		n.meter.Limited(guard.CallerOf(ctx).Identity(), "token")
	}
	return ctx, err
}

// charge names whom a client's call is charged to: the identity in its token, or on an open cluster its host.
func (n *Node) charge(ctx context.Context) context.Context {
	from, _ := peer.FromContext(ctx)
	name := guard.CallerOf(ctx).Identity()
	if name == "" {
		name = hostOf(from.Addr.String())
	}
	from.Addr.(origin).counted.identify(name)
	return account.With(ctx, name, n.meter.Limited)
}

// arrive begins to charge for a call, and has it cancelled if its token lapses before ctx ends.
func (n *Node) arrive(ctx context.Context, cancel context.CancelCauseFunc, method string) (_ context.Context, hold *admission.Hold, err error) {
	if caller := guard.CallerOf(ctx); strings.HasPrefix(method, "/"+api.Admin_ServiceDesc.ServiceName+"/") && caller.MayAdminister() == nil {
		ctx, hold, err = n.admission.ArriveAsAdmin(ctx, cancel)
	} else {
		ctx, hold, err = n.admission.Arrive(ctx, cancel, caller.Powerless())
	}
	if err == nil {
		hold.OnClose = n.guard.CancelOnLapse(ctx, cancel)
	}
	return ctx, hold, err
}

// requestLimit is the size of the largest request that the caller may send to a method, in protobuf.
func requestLimit(ctx context.Context, method string) int {
	const small = 128 << 10 // a path, a pattern or a commit's message, however it is escaped
	if guard.CallerOf(ctx).Powerless() {
		return small
	}
	switch method {
	case api.Mews_Commit_FullMethodName, api.Mews_Check_FullMethodName, api.Mews_Listen_FullMethodName:
		return workspace.MaxRequestBytes
	case api.Mews_PutChunk_FullMethodName:
		return workspace.MaxChunkBytes + small
	case api.Mews_KeepChunks_FullMethodName:
		return 4 << 20
	}
	if guard.CallerOf(ctx).MayAdminister() == nil {
		return 1 << 20
	}
	return small
}

// holdReply charges for a reply in place of its request. The reply of a call that changed nothing is dropped if there is no room for it.
func holdReply(hold *admission.Hold, response any, size int) error {
	listing, _ := response.(*api.ListResponse)
	hold.Carried(size, len(listing.GetItems()))
	switch response.(type) {
	case *api.ReadResponse, *api.ListResponse, *api.SearchResponse, *api.GetChunkResponse, *api.LogResponse, *api.WatchResponse, *api.CheckResponse:
		if size > 4<<10 {
			// No reply is too large to send at all. The very largest need a node on which little else is held.
			if err := hold.TakeForReply(min(size, admission.LargestHold*3/4)); err != nil {
				return err
			}
		}
	}
	hold.Keep(size)
	return nil
}

// timeToSend is how long a client may take over a reply before it is cut off.
func timeToSend(size int) time.Duration {
	const slowestBytesPerSecond = 64 << 10
	return 30*time.Second + time.Duration(size/slowestBytesPerSecond)*time.Second
}
