package mcp_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mcp"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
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
func (b *batcher) send(calls ...string) (last string) { return b.sendAll(calls...)[len(calls)-1] }

// sendAll returns every reply. A call that starts with "!" is cancelled while it waits.
func (b *batcher) sendAll(calls ...string) (replies []string) {
	b.sending.Lock()
	calls = append([]string{"list_allowed_directories {}"}, calls...) // whose answer holds up the rest
	for _, call := range calls {
		name, arguments, _ := strings.Cut(call, " ")
		name, cancelled := strings.CutPrefix(name, "!")
		if b.ask("tools/call", fmt.Sprintf(`{"name":%q,"arguments":%s}`, name, arguments)); cancelled {
			b.input <- &jsonrpc.Request{Method: "notifications/cancelled", Params: fmt.Appendf(nil, `{"requestId":%d}`, b.last)}
		}
	}
	b.input <- &jsonrpc.Request{Method: "notifications/roots/list_changed", Params: []byte("{}")} // once this is read, the last call has been noted
	b.sending.Unlock()
	for range calls {
		replies = append(replies, <-b.replies)
	}
	return replies[1:]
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
	for _, failing := range []string{
		writeOf("unread"), `write_file {"path":"no content"}`, `delete_file {"path":"unread"}`, "!" + writeOf("cancelled"),
		`swap {"path":"unread","oldText":"absent","newText":""}`, // which fails only at the commit
	} {
		replies := w.batcher().sendAll(writeOf("first"), `read_text_file {"path":"first"}`, failing, writeOf("last"))
		for i, want := range map[int]string{0: "sent together", 1: "no such file", 3: "sent together"} {
			if !strings.Contains(replies[i], want) || !strings.Contains(replies[i], `"isError":true`) {
				t.Errorf("beside %s, reply %d is %s", failing, i, replies[i])
			}
		}
		w.holds("unread", "theirs")
		w.holds("first", "absent")
		w.holds("last", "absent")
	}
}

func TestWithoutBeginCallsThatWereSentTogetherLandInOneCommit(t *testing.T) {
	w := newWorld(t, "f=1", "log=a", "board=open", "d/old=1")
	b := w.batcher()
	b.send(`read_text_file {"path":"f"}`, `read_text_file {"path":"log"}`, `peek {"path":"board"}`)
	calls := [][2]string{
		{`append {"path":"f","content":" 2"}`, "committed at once"},
		{`edit_file {"path":"f","edits":[{"oldText":"1","newText":"one"}]}`, "committed at once"},
		{`read_text_file {"path":"f"}`, "one 2"},
		{`list_directory {"path":"d"}`, "[FILE] old"},
		{`move_file {"source":"f","destination":"d/g"}`, "committed at once"},
		{`append {"path":"log","content":"b"}`, "committed at once"},
		{`peek {"path":"log"}`, `"ab"`},
		{`swap {"path":"board","oldText":"open","newText":"taken"}`, "committed at once"},
		{writeOf("new"), "committed at once"},
		{`append {"path":"new","content":" too"}`, "committed at once"},
		{`list_directory {"path":"."}`, "[FILE] new"},
	}
	var sent []string
	for _, call := range calls {
		sent = append(sent, call[0])
	}
	for i, reply := range b.sendAll(sent...) {
		if !strings.Contains(reply, calls[i][1]) || strings.Contains(reply, `"isError":true`) {
			t.Errorf("%s said %s", sent[i], reply)
		}
	}
	tx, err := w.other.Begin(t.Context())
	w.check(err)
	versions := map[uint64]bool{}
	for name, want := range map[string]string{"d/g": "one 2", "log": "ab", "board": "taken", "new": "mine too"} {
		w.holds(name, want)
		entry, _, err := tx.Content(name)
		w.check(err)
		versions[entry.GetVersion()] = true

		b.send(writeOf(name)) // it knows what it has made of each
		w.holds(name, "mine")
	}
	if len(versions) != 1 {
		t.Errorf("they have landed in %d commits", len(versions))
	}
}

// The client must not be taken to know what a change that was held back would have left.
func TestAChangeThatWasHeldBackClearsTheWayForNothing(t *testing.T) {
	w := newWorld(t, "unread=theirs")
	b := w.batcher()
	b.send(writeOf("f"), writeOf("unread"))
	w.put("f=mine")
	b.send(`write_file {"path":"f","content":"other"}`)
	w.holds("f", "mine")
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

func TestAFailureIsNotAnsweredWhileCallsAreStillArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := (&world{T: t, config: mcp.Config{Root: "/", Log: io.Discard}}).batcher()
		const calls = 6
		for i := range calls {
			if len(b.replies) > 0 {
				t.Errorf("call %d would count as having heard that the first has failed", i)
			}
			b.ask("tools/call", `{"name":"drop","arguments":{"path":"f"}}`)
			time.Sleep(30 * time.Millisecond)
		}
		for range calls {
			<-b.replies
		}
	})
}

func TestAFileThatIsReadAndMovedTogetherIsWatchedUnderItsNewName(t *testing.T) {
	const read, move = `read_text_file {"path":"d/f"}`, `move_file {"source":"d","destination":"e"}`
	const moveOn = `move_file {"source":"e/f","destination":"g"}`
	w := newWorld(t)
	for i, test := range []struct {
		at    string
		calls []string
	}{
		{"e/f", []string{read, move}},
		{"e/f", []string{`read_text_file {"path":"e/f"}`, read, move}},
		{"g", []string{writeOf("first"), read, move, moveOn}},
		{"g", []string{"begin {}", read, move, moveOn, "commit {}"}},
		{"d/f", []string{"begin {}", read, move, "abort {}"}},
	} {
		w.check(w.other.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
			return errors.Join(tx.RemoveAll("d"), tx.RemoveAll("e"), tx.RemoveAll("g"))
		}))
		w.put("d/f=1")
		b := w.batcher()
		b.send(test.calls...)
		if got := b.send(writeOf(fmt.Sprint("honest", i))); strings.Contains(got, "CONFLICT") {
			t.Errorf("after %s, with no change by others, a write said %s", test.calls, got)
		}
		w.put(test.at + "=theirs")
		if got := b.send(writeOf(fmt.Sprint("stale", i))); !strings.Contains(got, "/repo/"+test.at) {
			t.Errorf("after %s, and a change to %s, a write said %s", test.calls, test.at, got)
		}
	}
}

func TestACallThatBeginsNothingDoesNotDivideABatch(t *testing.T) {
	w := newWorld(t, "unread=theirs")
	for i, between := range []string{`outcome {"txn":"00000000000000010000000000000001"}`, "commit {}", "retry {}", "abort {}", `drop {"path":"f"}`} {
		first, last := fmt.Sprint("first", i), fmt.Sprint("last", i)
		b := w.batcher()
		b.send(writeOf(first), between, writeOf("unread"))
		w.holds(first, "absent")
		b.send(writeOf(first), between, writeOf(last))
		w.holds(first, "mine")
		w.holds(last, "mine")
	}
}

func TestABeginOrACommitDoesNotDivideABatch(t *testing.T) {
	w := newWorld(t, "unread=theirs")
	for name, calls := range map[string][]string{
		"before-begin":  {writeOf("before-begin"), "begin {}", writeOf("unread"), "commit {}"},
		"before-commit": {"begin {}", writeOf("before-commit"), "commit {}", writeOf("unread")},
	} {
		w.batcher().send(calls...)
		var breach error
		if got := w.batcher().send(fmt.Sprintf(`read_text_file {"path":%q}`, name)); strings.Contains(got, "mine") {
			breach = fmt.Errorf("%s has landed, though a later change has failed", name)
		}
		knownbug.Expect(t, "a-begin-or-a-commit-divides-mcp-calls-that-were-sent-together", breach, "has landed")
	}
}
