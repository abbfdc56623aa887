package mcp

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// Calls that a model sends together are one change. Once one of them has failed, none of the rest may land anything.

// straggle is how long the answer to a failed change waits, so that the calls which were sent with it arrive first.
const straggle = 50 * time.Millisecond

// together sees every call, even one that names no tool or that its schema refuses.
func (s *session) together(next sdk.MethodHandler) sdk.MethodHandler {
	return func(ctx context.Context, method string, req sdk.Request) (sdk.Result, error) {
		call, _ := req.(*sdk.CallToolRequest)
		if call == nil || call.Params == nil {
			return next(ctx, method, req)
		}
		call.Params.Arguments = withoutNulls(call.Params.Arguments)
		if call.Params.Name == "begin" && s.txn == nil {
			s.wanted = true
		}
		result, err := next(ctx, method, req)
		r, _ := result.(*sdk.CallToolResult)
		heldBack := s.sending != nil && s.sending.heldBack
		if s.failing = (r == nil || r.IsError) && !s.readOnly[call.Params.Name] && !heldBack; s.failing {
			time.Sleep(straggle)
		}
		return result, err
	}
}

// withoutNulls takes null for an argument that is left out, as models often mean it.
func withoutNulls(arguments json.RawMessage) json.RawMessage {
	var byName map[string]json.RawMessage
	_ = json.Unmarshal(arguments, &byName) // the schema says what is wrong with it
	all := len(byName)
	if maps.DeleteFunc(byName, func(_ string, value json.RawMessage) bool { return string(value) == "null" }); len(byName) < all {
		arguments, _ = json.Marshal(byName) // it cannot fail
	}
	return arguments
}

// holdBack is the refusal of a call that would land something, if it was made before the client knew that a change had failed. Otherwise it is nil.
func (s *session) holdBack() *reply {
	if s.unheardFailures == 0 {
		return nil
	}
	r := failure("NOT COMMITTED, because a call that you sent together with this one has failed. Deal with that first, and then make this call again.")
	r.heldBack = true
	return r
}
