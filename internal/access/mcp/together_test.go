package mcp_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/internal/access/mcp"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/workspace"
)

// A batcher is a client that sends its calls in batches. No call of one is answered before all have been read.
type batcher struct {
	sdk.Connection
	input   chan jsonrpc.Message
	replies chan string
	sending sync.Mutex
	last    int
}

func (w *world) batcher() *batcher {
	b := &batcher{input: make(chan jsonrpc.Message), replies: make(chan string, 100)}
	served := make(chan error)
	go func() { served <- mcp.Serve(context.Background(), w.other, w.config, b) }()
	w.Cleanup(func() { close(b.input); w.check(<-served) })
	b.ask("initialize", `{"protocolVersion":"2025-06-18","capabilities":{},"clientInfo":{"name":"test","version":"1"}}`)
	<-b.replies
	return b
}

func (b *batcher) Connect(context.Context) (sdk.Connection, error) { return b, nil }
func (*batcher) SessionID() string                                 { return "" }
func (*batcher) Close() error                                      { return nil }

func (b *batcher) Read(context.Context) (jsonrpc.Message, error) {
	if msg, ok := <-b.input; ok {
		return msg, nil
	}
	return nil, io.EOF
}

func (b *batcher) Write(_ context.Context, msg jsonrpc.Message) error {
	b.sending.Lock()
	defer b.sending.Unlock()
	if resp, ok := msg.(*jsonrpc.Response); ok {
		b.replies <- fmt.Sprint(string(resp.Result), resp.Error)
	}
	return nil
}

func (b *batcher) ask(method, params string) {
	b.last++
	id, _ := jsonrpc.MakeID(float64(b.last))
	b.input <- &jsonrpc.Request{ID: id, Method: method, Params: []byte(params)}
}

// send takes each call as a tool's name and its arguments, and returns the last reply.
func (b *batcher) send(calls ...string) (last string) {
	b.sending.Lock()
	calls = append([]string{"list_allowed_directories {}"}, calls...) // whose answer holds up the rest
	for _, call := range calls {
		name, arguments, _ := strings.Cut(call, " ")
		b.ask("tools/call", fmt.Sprintf(`{"name":%q,"arguments":%s}`, name, arguments))
	}
	b.input <- &jsonrpc.Request{Method: "notifications/roots/list_changed", Params: []byte("{}")} // once this is read, the last call has been noted
	b.sending.Unlock()
	for range calls {
		last = <-b.replies
	}
	return last
}

func writeOf(path string) string { return fmt.Sprintf(`write_file {"path":%q,"content":"mine"}`, path) }

func TestCallsThatWereSentTogetherDoNotLandInPart(t *testing.T) {
	w := newWorld(t, "unread=theirs")
	for i, failing := range []string{writeOf("unread"), `write_file {"path":"no content"}`, `delete_file {"path":"unread"}`} {
		b, before, after, alone := w.batcher(), fmt.Sprint("before", i), fmt.Sprint("after", i), fmt.Sprint("alone", i)
		if got := b.send("begin {}", writeOf(before), failing, writeOf(after), "commit {}"); !strings.Contains(got, "sent together") {
			t.Fatalf("after %s, the commit said %s", failing, got)
		}
		w.holds(before, "absent")
		b.send(`read_text_file {"path":"missing"}`, "commit {}") // it has heard, and a read that fails changes nothing
		w.holds(after, "mine")

		b.send(failing, writeOf(alone))
		w.holds(alone, "absent")
		b.send(writeOf(alone))
		w.holds(alone, "mine")
	}
}

func TestWithoutBeginCallsThatWereSentTogetherDoNotLandInPart(t *testing.T) {
	w := newWorld(t, "unread=theirs")
	w.batcher().send(writeOf("first"), writeOf("unread"))
	w.holds("unread", "theirs")
	_, err := w.other.Peek(w.Context(), "first")
	if err == nil {
		err = errors.New("the first has landed alone")
	} else if errors.Is(err, workspace.NotExist) {
		err = nil
	}
	knownbug.Expect(t, "without-begin-mcp-lands-the-calls-ahead-of-a-failed-one", err, "landed alone")
}

func TestAReadDoesNotClearTheWayForAWriteThatWasSentWithIt(t *testing.T) {
	w := newWorld(t, "f=theirs", "g=1 2")
	b := w.batcher()
	b.send(`read_text_file {"path":"f"}`, writeOf("f"))
	w.holds("f", "theirs")
	b.send(writeOf("f"))
	w.holds("f", "mine")

	b.send(`read_text_file {"path":"g"}`, `edit_file {"path":"g","edits":[{"oldText":"1","newText":"one"}]}`)
	b.send(`edit_file {"path":"g","edits":[{"oldText":"2","newText":"two"}]}`)
	w.holds("g", "one two")
}

func TestABeginThatItsSchemaRefusesLetsNothingLandSingly(t *testing.T) {
	m := newWorld(t).connect()
	m.fails("begin", "txn", 7)
	m.fails("write_file", "path", "f", "content", "half").says("call begin again")
	m.does("begin", "txn", nil).says("Began")
	m.fails("write_file", "path", "f", "content", nil)
	m.holds("f", "absent")
}
