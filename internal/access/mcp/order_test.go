package mcp

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// A scripted connection has messages to read, and takes any answer.
type scripted struct {
	sdk.Connection
	input chan jsonrpc.Message
}

func (c scripted) Connect(context.Context) (sdk.Connection, error) { return c, nil }
func (c scripted) Read(context.Context) (jsonrpc.Message, error)   { return <-c.input, nil }
func (scripted) Write(context.Context, jsonrpc.Message) error      { return nil }

func TestAnAnswerIsNotGivenWhileACallWaitsNorOnceCancelled(t *testing.T) {
	for cancelled, want := range map[string][]int{"1": {2}, "7": {1, 2}} {
		synctest.Test(t, func(t *testing.T) {
			var answers int
			var given []int
			script := scripted{input: make(chan jsonrpc.Message, 3)}
			conn, _ := inOrder{script, func(bool) func() {
				answers++
				n := answers
				return func() { given = append(given, n) }
			}}.Connect(t.Context())
			first, _ := jsonrpc.MakeID(1.0)
			second, _ := jsonrpc.MakeID(2.0)
			script.input <- &jsonrpc.Request{ID: first, Method: methodCall}
			script.input <- &jsonrpc.Request{ID: second, Method: methodCall}
			script.input <- &jsonrpc.Request{Method: methodCancelled, Params: []byte(`{"requestId":` + cancelled + `}`)}
			go func() {
				for range 3 {
					_, _ = conn.Read(t.Context())
				}
			}()
			synctest.Wait()
			_ = conn.Write(t.Context(), &jsonrpc.Response{ID: first})
			if synctest.Wait(); len(given) > 0 {
				t.Errorf("the first answer counts for the call that was sent without it")
			}
			_ = conn.Write(t.Context(), &jsonrpc.Response{ID: second})
			if !slices.Equal(given, want) {
				t.Errorf("with call %s cancelled, answers %v count, and not %v", cancelled, given, want)
			}
		})
	}
}
