package mcp_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mcp"
)

func TestAToolReliesOnWhatItShows(t *testing.T) {
	m := newWorld(t).connect()
	for _, c := range []struct {
		tool             string
		args             []any
		harmless, breaks string
	}{
		{"read_text_file", []any{"path", "a/x.go"}, "a/new=", "a/x.go=2"},
		{"get_file_info", []any{"path", "a/x.go"}, "a/sub/y=2", "a/x.go=2"},
		{"list_directory", []any{"path", "a"}, "a/x.go=2", "a/new="},
		{"list_directory_with_sizes", []any{"path", "a"}, "a/sub/new=", "a/x.go=2"},
		{"directory_tree", []any{"path", "a"}, "a/sub/y=2", "a/sub/new="},
		{"directory_tree", []any{"path", "a", "excludePatterns", []string{"sub"}}, "a/sub/new=", "a/new="},
		{"search_files", []any{"path", "a", "pattern", "**/*.go"}, "a/new=", "a/sub/new.go="},
		{"grep", []any{"pattern", "old"}, "a/x.go=moved\nold\n", "a/new=old"},
		{"write_file", []any{"path", "a/new", "content", ""}, "a/newer=", "a/new="},
		{"move_file", []any{"source", "a/x.go", "destination", "a/new"}, "a/newer=", "a/new="},
		{"create_directory", []any{"path", "a/new"}, "a/newer=", "a/new="},
		{"swap", []any{"path", "a/x.go", "oldText", "old", "newText", "new"}, "a/x.go=still old", "a/x.go=taken"},
		{"append", []any{"path", "a/x.go", "content", "more"}, "a/x.go=2", ""},
		{"peek", []any{"path", "a/x.go"}, "a/x.go=2", ""},
	} {
		m.change(func(tx *client.Txn) error { return tx.RemoveAll("a") })
		m.put("a/x.go=old\n", "a/sub/y=1")
		m.does("begin")
		m.does(c.tool, c.args...)
		m.put(c.harmless)
		m.does("check").says("No conflicts")
		if path, _, ok := strings.Cut(c.breaks, "="); ok {
			m.put(c.breaks)
			m.does("check").says("CONFLICT", "- "+path+":")
		}
		m.does("abort")
	}
}

func TestRecoveringFromAConflict(t *testing.T) {
	m := newWorld(t, "a/f=1\n2\n3\n", "a/lib=old\n", "b/board=open\n").connect()
	m.does("begin")
	m.does("read_text_file", "path", "a/lib")
	m.does("list_directory", "path", "a")
	m.does("grep", "pattern", "old")
	m.does("edit_file", "path", "a/f", "edits", edits("1", "mine"))
	m.does("swap", "path", "b/board", "oldText", "open", "newText", "me")
	m.does("write_file", "path", "b/kept", "content", "kept").omits("CONFLICT")
	m.holds("b/kept", "absent")

	m.put("a/f=1\n2\ntheirs\n", "a/lib=new\n", "a/more=", "b/board=taken\nfree\n")
	m.does("list_allowed_directories").says("CONFLICT", "a/lib: modified", "-old\n+new", "call retry")
	m.fails("read_text_file").says("CONFLICT").omits("+new")
	m.fails("commit").says("NOT COMMITTED", "-3\n+theirs", "after you wrote it", "call retry")
	m.does("retry").says("-3\n+theirs", "read a/f again", "read a/lib again", "list a again", `search . again for "old"`, "peek at b/board")

	m.fails("edit_file", "path", "a/f", "edits", edits("2", "this would lose the first edit")).says("You have not seen that change")
	m.does("read_text_file", "path", "a/f").is("1\n2\ntheirs\n").says("make your change to a/f again").omits("CONFLICT")
	m.does("diff").says("to be done again", "-1\n+mine")
	m.does("edit_file", "path", "a/f", "edits", edits("1", "mine")).omits("a/f again")
	m.does("peek", "path", "b/board").says("make your change to b/board again")
	m.does("swap", "path", "b/board", "oldText", "free", "newText", "me")
	m.does("list_directory", "path", "a").omits("list a again")
	m.does("grep", "pattern", "old").omits("search . again")
	m.does("drop", "path", "a/lib").omits("threw away").omits("Before you commit")
	id := m.does("commit", "message", "done").txn()
	m.holds("a/f", "mine\n2\ntheirs\n")
	m.holds("b/board", "taken\nme\n")
	m.holds("b/kept", "kept")
	m.fails("commit").says(id, "has committed")
}

func TestASwapThatNeverAppliedCanBeTakenBack(t *testing.T) {
	m := newWorld(t, "f=1").connect()
	m.does("begin")
	m.does("write_file", "path", "g", "content", "g")
	m.does("swap", "path", "f", "oldText", "2", "newText", "3")
	m.fails("commit").says("still open", "drop")
	m.does("drop", "path", "f")
	m.does("commit")
	m.holds("g", "g")
}

func TestATransactionFollows(t *testing.T) {
	m := newWorld(t, "f=old").connect()
	m.does("begin")
	m.put("f=new")
	m.does("grep", "pattern", "new").is("/repo/f:new")
}

func TestWorkOutlivesTheClient(t *testing.T) {
	w := newWorld(t, "f=1")
	var log strings.Builder
	w.config.Log = &log
	m := w.connect()
	id := m.does("begin").txn()
	m.does("edit_file", "path", "f", "edits", edits("1", "mine"))
	m.does("begin").says(id, "already open")
	w.put("f=2")
	id = m.does("retry").txn()
	m.does("write_file", "path", "g", "content", "g")
	if m.disconnect(); !strings.Contains(log.String(), "MEWS_TXN="+id) {
		t.Fatalf("the log is %q", log.String())
	}

	m = w.connect()
	m.fails("commit").says("call begin with its ID")
	m.does("begin", "txn", id).says("2 paths staged", "read f again")
	m.does("drop", "path", "f")
	m.does("commit")
	w.holds("f", "2")
	w.holds("g", "g")
}

func TestJoiningATransaction(t *testing.T) {
	w := newWorld(t)
	tx, err := w.other.BeginIn(t.Context(), w.config.StateDir)
	w.check(err)
	w.config.Join = tx.ID()
	m := w.connect()
	w.check(tx.WriteFile("shell", []byte("s"), 0o644))
	m.does("read_text_file", "path", "shell").is("s")
	m.does("write_file", "path", "model", "content", "m")
	w.holds("model", "absent")
	_, err = tx.Commit("")
	w.check(err)
	w.holds("model", "m")

	m.fails("write_file", "path", "late", "content", "").says("another process")
	w.holds("late", "absent")
	m.does("commit").says("Committed")
}

// A model may send its calls without waiting for the answers, and a script may then close the pipe.
func TestCallsKeepTheirOrder(t *testing.T) {
	w := newWorld(t)
	got := w.pipe(`"commit"`, `"no_such_tool"`, `"list_allowed_directories"`)
	if !strings.Contains(got, "Committed transaction") || strings.Contains(got, "committed at once") || !strings.Contains(got, "Allowed directories") {
		t.Fatalf("the replies are %s", got)
	}
	w.holds("f", "0123456789")
}

// It may have been meant for a part of the change, so the commit that was sent with it is refused. The work is kept.
func TestAnUnknownToolInATransactionHoldsUpNoCallAndLosesNoWork(t *testing.T) {
	w := newWorld(t)
	got := w.pipe(`"no_such_tool"`, `"commit"`)
	id := regexp.MustCompile(`Began transaction (\w+)`).FindStringSubmatch(got)
	if id == nil || !strings.Contains(got, "unknown tool") || !strings.Contains(got, "NOT COMMITTED, because a call that you sent together") || strings.Contains(got, "committed at once") {
		t.Fatalf("the replies are %s", got)
	}
	w.holds("f", "absent")
	m := w.connect()
	m.does("begin", "txn", id[1])
	m.does("commit").says("Committed transaction")
	w.holds("f", "0123456789")
}

// pipe sends begin, ten appends and further calls all at once, closes the input, and returns the replies.
func (w *world) pipe(then ...string) string {
	in := `{"jsonrpc":"2.0","id":"i","method":"initialize","params":{"protocolVersion":"2025-06-18","capabilities":{},"clientInfo":{"name":"sh","version":"1"}}}
{"jsonrpc":"2.0","method":"notifications/initialized"}
`
	calls := append([]string{`"begin"`}, numbered(`"append","arguments":{"path":"f","content":"%d"}`, 10)...)
	for i, call := range append(calls, then...) {
		in += fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"tools/call","params":{"name":%s}}`+"\n", i, call)
	}
	var out output
	w.check(mcp.Serve(w.Context(), w.other, w.config, &sdk.IOTransport{Reader: io.NopCloser(strings.NewReader(in)), Writer: &out}))
	return out.String()
}

func TestAServerThatIsStoppedSaysWhy(t *testing.T) {
	w := newWorld(t)
	var log output
	w.config.Log = &log
	ctx, stop := context.WithCancelCause(t.Context())
	stop(errors.New("a signal"))
	_, far := sdk.NewInMemoryTransports()
	if w.check(mcp.Serve(ctx, w.other, w.config, far)); !strings.Contains(log.String(), "stopped: a signal") {
		t.Errorf("it said %q", log.String())
	}
}

type output struct{ bytes.Buffer }

func (*output) Close() error { return nil }

// A line to the cluster goes dead once a request with the words "cut here" has passed.
type line struct{ armed, dead atomic.Bool }

func (l *line) dial(ctx context.Context, addr string) (net.Conn, error) {
	if l.dead.Load() {
		return nil, net.ErrClosed
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return lineConn{conn, l}, err
}

type lineConn struct {
	net.Conn
	*line
}

func (c lineConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte("cut here")) && c.armed.CompareAndSwap(true, false) {
		c.dead.Store(true)
	} else if c.dead.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c lineConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.dead.Load() {
			return n, err
		}
	}
}

func TestAnUnknownOutcomeIsNotAnAbort(t *testing.T) {
	w := newWorld(t)
	cutOff := func() *model {
		l := new(line)
		l.armed.Store(true)
		return w.connectThrough(w.dial(client.WithDialer(l.dial), client.WithTimeout(3*time.Second)))
	}
	awaitCommit := func(name string) {
		for _, err := range w.other.Watch(t.Context(), name, 0) {
			w.check(err)
			break
		}
	}

	m := cutOff()
	id := m.fails("append", "path", "alone", "content", "cut here").says("OUTCOME UNKNOWN", "Call outcome").omits("abort").txn()
	awaitCommit("alone")
	w.connect().does("outcome", "txn", id).says("committed")

	for tool, want := range map[string]string{"commit": "Committed", "abort": "Too late"} {
		m = cutOff()
		id = m.does("begin").txn()
		m.does("write_file", "path", tool, "content", "1")
		m.fails("commit", "message", "cut here").says("OUTCOME UNKNOWN").omits("NOT COMMITTED").omits("retry")
		awaitCommit(tool)
		m.does("check").says("OUTCOME UNKNOWN")
		m.fails("abort").says("Nothing was thrown away", "OUTCOME UNKNOWN")
		m.disconnect()

		m = w.connect()
		m.does("begin", "txn", id).says("OUTCOME UNKNOWN").omits("CONFLICT")
		m.fails("retry").says("has committed")
		m.call(tool).says(id, want).omits("NOT").omits("Aborted")
		w.holds(tool, "1")
	}

	id = w.connect().does("begin").txn()
	w.connect().does("outcome", "txn", id).says("never will")
}

func TestAnAbortLandsNothing(t *testing.T) {
	m := newWorld(t).connect()
	id := m.does("begin").txn()
	m.does("write_file", "path", "f", "content", "f")
	m.fails("outcome", "txn", id).says("open transaction")
	m.does("abort")
	m.fails("begin", "txn", id)
	m.fails("commit")
	m.holds("f", "absent")
}

func TestASecondConflictHasToBeReadToo(t *testing.T) {
	m := newWorld(t, "f=1").connect()
	m.does("begin")
	m.does("read_text_file", "path", "f")
	m.does("write_file", "path", "f", "content", "1 mine")
	m.put("f=2")
	m.does("retry")
	m.does("read_text_file", "path", "f").is("2")
	m.put("f=3")
	r := m.does("retry")
	m.fails("write_file", "path", "f", "content", "2 mine").says("You have not seen that change")
	r.says("read f again")
	m.does("read_text_file", "path", "f").is("3").omits("read f again")
	m.does("write_file", "path", "f", "content", "3 mine")
	m.does("commit")
	m.holds("f", "3 mine")
}

func TestOnlyAWholeReplyClearsAConflict(t *testing.T) {
	m := newWorld(t, "f=1\n2\n", "gone=1", "binary=1").connect()
	m.does("begin")
	m.does("read_multiple_files", "paths", []string{"f", "gone", "binary"})
	m.does("write_file", "path", "gone", "content", "mine")
	m.put("f=1\n3\n", "binary=\x00\xff")
	if err := m.other.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Remove("gone") }); err != nil {
		t.Fatal(err)
	}
	m.does("retry").says("read f again")
	m.does("read_text_file", "path", "f", "head", 1).says("read f again")
	m.does("get_file_info", "path", "f").says("read f again")
	m.fails("list_directory", "path", "f").says("read f again")
	m.fails("read_text_file", "path", "gone").says("what became of gone")
	m.does("retry", "show", true).says("-2\n+3", "nothing is at gone", "read binary again").omits("read f again")
	m.does("read_text_file", "path", "binary").says("read binary again")
	m.does("read_media_file", "path", "binary").omits("read binary again")
	m.does("drop", "path", "gone").says("threw away your change: modified file gone")
	m.does("commit")
}

func TestWithoutBeginNoChangeIsOverwrittenUnseen(t *testing.T) {
	m := newWorld(t, "f=1\n2\n", "dir/g=1").connect()
	m.does("read_text_file", "path", "f")
	m.does("read_text_file", "path", "dir/g")
	m.fails("read_text_file", "path", "new")
	m.does("move_file", "source", "dir", "destination", "moved")
	m.put("f=1\ntheirs\n", "moved/g=theirs", "new=theirs")
	for _, path := range []string{"f", "f", "moved/g", "new"} {
		m.fails("write_file", "path", path, "content", "mine").says("CONFLICT", "Read it again")
	}
	m.fails("edit_file", "path", "f", "edits", edits("1", "mine")).says("CONFLICT")
	m.does("read_text_file", "path", "f", "head", 1)
	m.fails("write_file", "path", "f", "content", "mine").says("CONFLICT")
	m.does("edit_file", "path", "f", "edits", edits("1", "mine"))
	m.does("read_text_file", "path", "f").is("mine\ntheirs\n")
	m.does("write_file", "path", "f", "content", "once")
	m.does("write_file", "path", "f", "content", "twice")
	m.does("write_file", "path", "dir/g", "content", "again")
	m.put("f=theirs")
	m.fails("write_file", "path", "f", "content", "thrice").says("CONFLICT")
	m.holds("f", "theirs")
}

func TestCommitDoesNotStayInDoubtOnceAnotherProcessHasRetried(t *testing.T) {
	w := newWorld(t)
	tx, err := w.other.BeginIn(t.Context(), w.config.StateDir)
	w.check(err)
	w.config.Join = tx.ID()
	m := w.connect()
	m.does("write_file", "path", "f", "content", "mine")
	w.put("f=theirs")
	m.fails("commit").says("NOT COMMITTED")
	next, _, err := tx.Retry()
	w.check(err)
	defer next.Close()
	m.fails("commit").says("another process").omits("Call commit again")
}

// The calls that were sent together with a begin are meant to land together.
func TestAfterAFailedBeginNothingLandsSingly(t *testing.T) {
	m := newWorld(t).connect()
	m.fails("begin", "txn", strings.Repeat("1", 32))
	m.fails("write_file", "path", "f", "content", "half").says("call begin again")
	m.holds("f", "absent")
	m.does("begin")
	m.does("abort")
	m.does("write_file", "path", "f", "content", "f").says("committed at once")
}

func TestASecondConflictOverWhatCanStillBeDroppedIsNoDoom(t *testing.T) {
	m := newWorld(t, "f=1").connect()
	m.does("begin")
	m.does("read_text_file", "path", "f")
	m.does("write_file", "path", "f", "content", "mine")
	m.does("write_file", "path", "g", "content", "mine")
	m.put("f=2")
	m.does("retry")
	m.put("f=3")
	m.does("check").omits("cannot commit").says("read f again")
	m.does("drop", "path", "f")
	m.does("commit")
	m.holds("g", "mine")
}

func TestTheOutcomeOfARetriedTransactionLeadsToItsWork(t *testing.T) {
	w := newWorld(t)
	m := w.connect()
	first := m.does("begin").txn()
	m.does("append", "path", "log", "content", "once")
	m.does("retry")
	last := m.does("retry").txn()
	w.connect().does("outcome", "txn", first).says(last).omits("never")
	m.does("commit")
	w.connect().does("outcome", "txn", first).says(last).omits("never")
	w.connect().does("outcome", "txn", last).says("committed")
}
