package mcp

import (
	"cmp"
	"context"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/internal/access/mount"
)

// withMount keeps each tool call in step with a mount of the same transaction. Otherwise a program there
// could read a file as it was before the call, and write that back. And a retry after the mount
// was killed would carry its half-written files into a transaction that knows nothing of them.
func (s *session) withMount(next sdk.MethodHandler) sdk.MethodHandler {
	return func(ctx context.Context, method string, req sdk.Request) (sdk.Result, error) {
		call, _ := req.(*sdk.CallToolRequest)
		if call == nil || call.Params.Name == "abort" || s.txn == nil || s.txn.Ended() {
			return next(ctx, method, req)
		}
		id := s.txn.ID()
		if err := cmp.Or(mount.Poke(id), mount.Recover(s.txn.Txn, mount.MarkersBeside(s.stateDir))); err != nil {
			return &sdk.CallToolResult{IsError: true, Content: []sdk.Content{&sdk.TextContent{Text: "Nothing was done: " + err.Error()}}}, nil
		}
		defer mount.Poke(id) //nolint:errcheck // the next call will hear of any failure
		return next(ctx, method, req)
	}
}
