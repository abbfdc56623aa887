package mcp

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// A scripted connection has messages to read, and takes any answer.
type scripted struct {
	sdk.Connection
	input chan jsonrpc.Message
}

func (c scripted) Connect(context.Context) (sdk.Connection, error) { return c, nil }
func (scripted) Write(context.Context, jsonrpc.Message) error      { return nil }

func (c scripted) Read(context.Context) (jsonrpc.Message, error) {
	if msg, ok := <-c.input; ok {
		return msg, nil
	}
	return nil, io.EOF
}

// An exchange numbers its calls and their answers from one.
type exchange struct {
	*testing.T
	script scripted
	conn   sdk.Connection
	given  []int
}

func converse(t *testing.T, talk func(*exchange)) {
	synctest.Test(t, func(t *testing.T) {
		x, answers := &exchange{T: t, script: scripted{input: make(chan jsonrpc.Message)}}, 0
		x.conn, _ = inOrder{x.script, func(bool) func(bool) {
			answers++
			n := answers
			return func(heard bool) {
				if heard {
					x.given = append(x.given, n)
				}
			}
		}}.Connect(t.Context())
		go func() {
			for err := error(nil); err == nil; {
				_, err = x.conn.Read(t.Context())
			}
		}()
		talk(x)
		x.leave()
	})
}

func idOf(n int) jsonrpc.ID {
	id, _ := jsonrpc.MakeID(float64(n))
	return id
}

func (x *exchange) send(msg jsonrpc.Message) {
	x.script.input <- msg
	synctest.Wait()
}

func (x *exchange) call(n int) { x.send(&jsonrpc.Request{ID: idOf(n), Method: methodCall}) }

func (x *exchange) cancel(id string) {
	x.send(&jsonrpc.Request{Method: methodCancelled, Params: []byte(`{"requestId":` + id + `}`)})
}

func (x *exchange) answer(n int) {
	_ = x.conn.Write(x.Context(), &jsonrpc.Response{ID: idOf(n)})
	synctest.Wait()
}

func (x *exchange) leave() {
	if x.script.input != nil {
		close(x.script.input)
		x.script.input = nil
	}
}

func (x *exchange) counts(want ...int) {
	x.Helper()
	if synctest.Wait(); !slices.Equal(x.given, want) {
		x.Errorf("answers %v count, and not %v", x.given, want)
	}
}

func TestAnAnswerIsNotGivenWhileACallWaitsNorOnceCancelled(t *testing.T) {
	for cancelled, want := range map[string][]int{"1": {2}, "7": {1, 2}} {
		converse(t, func(x *exchange) {
			x.call(1)
			x.call(2)
			x.cancel(cancelled)
			x.answer(1)
			time.Sleep(time.Hour)
			x.counts()
			x.answer(2)
			x.call(3)
			x.counts(want...)
			x.answer(3)
		})
	}
}

func TestACancellationMayCrossItsAnswer(t *testing.T) {
	converse(t, func(x *exchange) {
		x.call(1)
		x.answer(1)
		x.cancel("1")
		x.call(2)
		x.counts()
		x.answer(2)
	})
}

// Another process may be the next to act in the transaction.
func TestTheLastAnswerCountsWithoutAFurtherCall(t *testing.T) {
	converse(t, func(x *exchange) {
		x.call(1)
		x.answer(1)
		time.Sleep(lateCancel)
		x.counts(1)
		x.call(2)
		x.answer(2)
		x.leave()
		x.counts(1, 2)
	})
}
