package mcp

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// Calls that a model sends together are one change. If one of them fails, none of the rest may land anything.
// The protocol does not mark them, so they are those that arrive in a row, before the first has been answered.

// straggle is how long the server waits for another such call, before it lands a change outside a transaction or answers one that has failed.
const straggle = 50 * time.Millisecond

// transactionTools begin, end or alter a transaction, and so are no part of a batch.
var transactionTools = []string{"begin", "commit", "retry", "drop", "abort", "outcome"}

// together sees every call, even one that names no tool or that its schema refuses.
func (s *session) together(next sdk.MethodHandler) sdk.MethodHandler {
	return func(ctx context.Context, method string, req sdk.Request) (sdk.Result, error) {
		call, _ := req.(*sdk.CallToolRequest)
		if call == nil || call.Params == nil {
			return next(ctx, method, req)
		}
		call.Params.Arguments = withoutNulls(call.Params.Arguments)
		if s.followMount(); call.Params.Name == "begin" && s.txn == nil {
			s.wanted = true
		}
		result, err := s.answer(ctx, call.Params, func(params *sdk.CallToolParamsRaw) (sdk.Result, error) {
			return next(ctx, method, &sdk.CallToolRequest{Session: call.Session, Params: params, Extra: call.Extra})
		})
		heldBack := s.sending != nil && s.sending.heldBack
		if s.failing = hasFailed(result) && !s.readOnly[call.Params.Name] && !heldBack; s.failing {
			time.Sleep(straggle)
			if running := s.conn.current(); running != nil {
				s.conn.sentTogether(ctx, running) // the client must not hear of it while it is still sending
			}
		}
		return result, err
	}
}

// answer makes the running call, unless that has been done with a batch, or is to be.
func (s *session) answer(ctx context.Context, params *sdk.CallToolParamsRaw, do func(*sdk.CallToolParamsRaw) (sdk.Result, error)) (sdk.Result, error) {
	running := s.conn.current()
	if running == nil { // it was sent as a notification
		return do(params)
	}
	changes := !s.readOnly[params.Name] && !slices.Contains(transactionTools, params.Name)
	if changes && running.ahead == nil && s.txn == nil && !s.wanted && s.unheardFailures == 0 {
		if calls := s.gather(ctx, running); len(calls) > 1 {
			s.landTogether(ctx, calls, do)
		}
	}
	if running.ahead == nil {
		return do(params)
	} else if ctx.Err() == nil { // or else the client will not look at the reply
		s.sending = running.ahead.reply
	}
	return running.ahead.result, running.ahead.err
}

func hasFailed(result sdk.Result) bool {
	r, _ := result.(*sdk.CallToolResult)
	return r == nil || r.IsError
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
	return heldBack()
}

func heldBack() *reply {
	r := failure("NOT COMMITTED, because a call that you sent together with this one has failed. Deal with that first, and then make this call again.")
	r.heldBack = true
	return r
}
